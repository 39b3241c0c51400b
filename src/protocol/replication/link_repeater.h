// Runs a RedundantStream beside each of a LinkDriver's links to or from a switch or leaf, on UDP sockets.
//
// The accepting end uses the number of its TCP port. The connecting end names its port in the link's first message.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "common/files.h"
#include "common/message_link.h"
#include "common/metrics.h"
#include "protocol/replication/datagram_cipher.h"
#include "protocol/replication/link.h"

namespace epochwall::replication {

class LinkRepeater {
 public:
  using MessageHandler = std::function<void(LinkId link, std::string_view message)>;

  // `handle_message` gets each message once and in order, and may call this object.
  LinkRepeater(EventLoop& loop, uint32_t local_address, MessageHandler handle_message);
  ~LinkRepeater();

  // Throws if `address` cannot be bound.
  void Listen(Endpoint address);
  // `stream` must live until RemoveLink.
  void AddLink(LinkId link, MessageLink& stream, bool is_connecting_end);
  // Call once the TLS handshake has finished.
  void OpenLink(LinkId link);
  void RemoveLink(LinkId link);
  // Returns what to send by TCP: `message`, or a longer one that is valid until the next call.
  std::string_view AddMessage(LinkId link, std::string_view message);
  // Like AddMessage, this also serves links that have not been added.
  void HandleTcpMessage(LinkId link, std::string_view message);
  bool HasOverdueBytes(LinkId link);
  // The other links that this end has opened send no datagrams. Without answers, their peers soon send only probes.
  void set_primary_link(LinkId link) { primary_link_ = link; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Socket;
  struct Link {
    MessageLink* tcp = nullptr;
    bool is_connecting_end = false;
    bool has_offer = false;  // The link's first message has been sent or read.
    bool is_queued = false;
    Endpoint peer;  // Its port is 0 until it is known.
    std::optional<DatagramCipher> cipher;
    RedundantStream stream;
  };

  Link* FindLink(LinkId link);
  void ReadDatagrams(const Socket& socket);
  void DeliverMessage(LinkId link, Link& state, std::string_view message);
  void DeliverRepeatedMessages(LinkId link);
  void EnqueueLink(LinkId link, Link& state, Duration delay);
  void SendDatagrams();
  void SendToPeer(const Link& state, const std::vector<RedundantStream::Datagram>& datagrams);

  EventLoop& loop_;
  MessageHandler handle_message_;
  std::unique_ptr<Socket> connecting_socket_;
  std::unique_ptr<Socket> accepting_socket_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Link>> links_;
  absl::flat_hash_map<uint64_t, LinkId> links_by_tag_;
  std::deque<LinkId> queue_;  // The links that may have work. The timer runs unless it is empty.
  LinkId primary_link_ = LinkId::kNone;
  Timer timer_;
  std::string first_message_;
  uint64_t sent_datagram_count_ = 0;
  uint64_t tick_datagram_count_ = 0;  // `sent_datagram_count_` after the last tick.
  uint64_t repeated_message_count_ = 0;
};

}  // namespace epochwall::replication
