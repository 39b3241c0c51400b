// Control links: ordered, length-prefixed messages over TCP with mutual TLS.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "common/ip_address.h"
#include "common/tls_context.h"

namespace epochwall {

inline constexpr size_t kMaxLinkMessageBytes = size_t{1} << 30;

// Destroying a link closes it, also from inside one of its handlers; no handler is called afterwards.
// Handlers never run inside a call to the link. The link has no heartbeat: its user detects silence.
// It closes within 5 s of a reload that replaces this node's certificate or withdraws the peer's authority.
class MessageLink {
 public:
  struct Handlers {
    std::function<void()> on_open;  // Outgoing links only: the handshake has finished and peer() is valid.
    std::function<void(std::string_view message)> on_message;
    std::function<void(std::string_view reason)> on_close;  // Also reports a failure to connect. Called at most once.
  };
  struct State;

  // Binds to the IPv4 address `local_address` unless it is 0. Send may be called at once.
  static std::unique_ptr<MessageLink> Connect(EventLoop& loop, TlsContext& tls, uint32_t local_address, Endpoint remote,
                                              Handlers handlers);
  MessageLink(EventLoop& loop, std::shared_ptr<State> state);
  ~MessageLink();

  // Starts reading on a link that a MessageListener accepted.
  void Start(Handlers handlers);
  // Writes at once if the link is idle. Messages that queue behind a write go out together in the next one.
  void Send(std::string_view message);
  size_t GetQueuedByteCount() const;
  const PeerIdentity& peer() const;
  // Call before the first Send, and then call GetAcknowledgedByteCount regularly.
  void TrackAcknowledgements();
  // The peer's kernel has this many bytes of the messages and their 4-byte lengths.
  uint64_t GetAcknowledgedByteCount();
  // These three are as in Stream.
  Duration GetRoundTripTime() const;
  Endpoint GetPeerEndpoint() const;
  std::string ExportSecret(std::string_view label, size_t byte_count) const;

 private:
  void ScheduleCredentialCheck(Duration delay);

  std::shared_ptr<State> state_;
  Timer credential_timer_;
};

class MessageListener {
 public:
  // `on_accept` gets each link whose peer presented a valid certificate. Throws if `address` cannot be bound.
  MessageListener(EventLoop& loop, TlsContext& tls, Endpoint address,
                  std::function<void(std::unique_ptr<MessageLink>)> on_accept);
  ~MessageListener();

  Endpoint GetLocalEndpoint() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace epochwall
