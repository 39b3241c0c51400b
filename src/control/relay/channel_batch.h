// The messages of many switches as one message between a leaf and a voting relay.
//
// Ordinary updates and grants go into shared updates (shared_update.h), and large messages into chunks (chunk_cache.h).
// The frame of any other message omits the prefix that it shares with the previous one, so a query also crosses the
// network once for each leaf.
#pragma once

#include <string>
#include <string_view>

#include "control/relay/shared_update.h"
#include "proto/control.pb.h"
#include "protocol/replication/link.h"

namespace epochwall::relay {

class ChannelBatch {
 public:
  proto::ChannelFrame& AddMessage(uint64_t channel, std::string_view message);
  // Returns the size of `message`.
  size_t AddChunkedMessage(uint64_t channel, proto::ChunkedMessage message);
  // Returns how many bytes that adds.
  size_t AddUpdate(uint64_t channel, const replication::Replica& replica, const DeltaUpdate& update,
                   const GrantMessage& grant);
  void AnnounceUpdate(uint64_t channel) { AddFrame(channel).set_announces_update(true); }
  void AddClose(uint64_t channel) { AddFrame(channel).set_is_close(true); }
  void EnableRuns() { encoder_.EnableRuns(); }
  void AddBatchAck() { batch_.set_batch_ack(true); }
  void AddHeartbeat() { batch_.set_heartbeat(true); }
  // Sends the batch unless it is empty, and starts the next.
  void Flush(replication::LinkTransport& transport, replication::LinkId link);
  bool IsFull() const;

 private:
  proto::ChannelFrame& AddFrame(uint64_t channel);

  proto::ControlMessage batch_;
  SharedUpdateEncoder encoder_;
  std::string previous_message_;
  size_t byte_count_ = 0;
};

// Turns `message` from the batch's previous message into that of `frame`. Returns false if `frame` is malformed.
bool ExpandFrame(const proto::ChannelFrame& frame, std::string& message);

}  // namespace epochwall::relay
