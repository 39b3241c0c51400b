// Keeps one outgoing link to each relay of a set, reopening those that close or fall silent.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/lease/timings.h"
#include "protocol/replication/messages.h"

namespace epochwall::replication {

// A larger message between controllers and relays is mostly a snapshot, whose deltas are deferred.
inline constexpr size_t kMaxDecodedLogBytes = size_t{1} << 20;

class RelayLinks {
 public:
  struct Peer {
    proto::Relay relay;
    LinkId link = LinkId::kNone;
    Instant deadline = Instant::min();  // For the next message or, without a link, the next attempt.
    std::string refusal;                // The last, until the relay accepts a link.
    MessageDecoder decoder;
    bool has_answered = false;  // On the current link.
    bool is_handshake_extended = false;
  };

  // `handle_close` hears of every link that ends, for whatever reason. It must not call this object.
  RelayLinks(std::string cluster_id, LinkTransport& transport, std::function<void(LinkId)> handle_close,
             Duration timeout = lease::kRelayLinkTimeout)
      : cluster_id_(std::move(cluster_id)),
        transport_(transport),
        handle_close_(std::move(handle_close)),
        timeout_(timeout) {}

  // Links to relays that remain in the set stay open. The next Poll opens the others.
  void SetRelays(const std::vector<proto::Relay>& relays);
  // Returns nothing for an unknown link, and after closing the link for a refusal or a malformed message.
  std::optional<proto::ControlMessage> DecodeMessage(Instant now, LinkId link, std::string_view bytes);
  void HandleClose(Instant now, LinkId link);
  Instant Poll(Instant now);
  void Broadcast(const proto::ControlMessage& message);

  const std::vector<Peer>& peers() const { return peers_; }
  const Peer* FindPeer(LinkId link) const;

 private:
  void CloseLink(Peer& peer, Instant next_attempt);

  std::string cluster_id_;
  LinkTransport& transport_;
  std::function<void(LinkId)> handle_close_;
  Duration timeout_;
  std::vector<Peer> peers_;
};

}  // namespace epochwall::replication
