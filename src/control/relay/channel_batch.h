// The messages of many switches as one message between a leaf and a voting relay.
//
// The updates of one edit differ only in their last bytes, so a frame omits the prefix that it shares with the previous
// one. An edit then crosses the network once for each leaf, plus about 15 bytes for each switch.
#pragma once

#include <string>
#include <string_view>

#include "proto/control.pb.h"
#include "protocol/replication/link.h"

namespace epochwall::relay {

class ChannelBatch {
 public:
  proto::ChannelFrame& AddMessage(uint64_t channel, std::string_view message);
  void AddClose(uint64_t channel);
  void AddHeartbeat() { batch_.set_heartbeat(true); }
  // Sends the batch unless it is empty, and starts the next.
  void Flush(replication::LinkTransport& transport, replication::LinkId link);
  bool IsFull() const;

 private:
  proto::ControlMessage batch_;
  std::string previous_message_;
  size_t byte_count_ = 0;
};

// Turns `message` from the batch's previous message into that of `frame`. Returns false if `frame` is malformed.
bool ExpandFrame(const proto::ChannelFrame& frame, std::string& message);

}  // namespace epochwall::relay
