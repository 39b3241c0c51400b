#include "control/relay/channel_batch.h"

#include <algorithm>

#include "protocol/replication/messages.h"

namespace epochwall::relay {

proto::ChannelFrame& ChannelBatch::AddMessage(uint64_t channel, std::string_view message) {
  const size_t shared_size = std::ranges::mismatch(message, previous_message_).in1 - message.begin();
  proto::ChannelFrame& frame = *batch_.add_frames();
  frame.set_channel(channel);
  frame.set_shared_prefix_size(shared_size);
  frame.set_suffix(std::string(message.substr(shared_size)));
  byte_count_ += frame.suffix().size();
  ExpandFrame(frame, previous_message_);
  return frame;
}

void ChannelBatch::AddClose(uint64_t channel) {
  proto::ChannelFrame& frame = *batch_.add_frames();
  frame.set_channel(channel);
  frame.set_is_close(true);
}

void ChannelBatch::Flush(replication::LinkTransport& transport, replication::LinkId link) {
  if (batch_.frames().empty() && !batch_.heartbeat()) return;
  replication::SendMessage(transport, link, batch_);
  *this = {};
}

bool ChannelBatch::IsFull() const { return byte_count_ >= 2 * replication::kFragmentBytes; }

bool ExpandFrame(const proto::ChannelFrame& frame, std::string& message) {
  if (frame.is_close()) return true;
  if (frame.shared_prefix_size() > message.size()) return false;
  message.resize(frame.shared_prefix_size());
  message += frame.suffix();
  return true;
}

}  // namespace epochwall::relay
