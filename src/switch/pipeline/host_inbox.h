// What a worker reports to the HostServices.
#pragma once

#include <vector>

#include "switch/pipeline/inbox.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

struct OwnedMessage {
  explicit OwnedMessage(const PeerMessage& message)
      : peer(message.peer), type(message.type), body(message.body.begin(), message.body.end()) {}

  Endpoint peer;
  replica::MessageType type;
  packet::Bytes body;
};

struct ReceivedPackets {
  Endpoint peer;
  uint8_t send_time = 0;  // See send_time.h.
  uint32_t packet_count = 0;
};

// A drop outside any shard. Without a tenant, it is charged to that of its local port.
struct IoDropSample : DropSample {
  bool is_tunnel = false;
};

struct HostInbox {
  // Otherwise it has only counts, which can wait.
  bool IsUrgent() const { return !messages.empty() || !lease_senders.empty() || needs_plan || needs_update; }
  bool IsEmpty() const {
    return !IsUrgent() && received_counts.empty() && sent_counts.empty() && drops.empty() && watched_peers.empty();
  }
  void Clear();
  // Merges counts, so that the size stays bounded while nobody empties this inbox.
  void AppendInbox(const HostInbox& other);

  Time time;
  std::vector<OwnedMessage> messages;
  std::vector<ReceivedPackets> received_counts;
  std::vector<SentPackets> sent_counts;
  std::vector<IoDropSample> drops;
  std::vector<Endpoint> lease_senders;  // Their packets failed the delivery gate.
  std::vector<Endpoint> watched_peers;  // For PeerOutages.
  bool needs_plan = false;              // As in replica::Scheduler.
  bool needs_update = false;            // A packet waits for a port whose creation the relay may have deferred.
};

}  // namespace epochwall::datapath
