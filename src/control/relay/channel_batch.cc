#include "control/relay/channel_batch.h"

#include <algorithm>

#include "protocol/replication/messages.h"

namespace epochwall::relay {

proto::ChannelFrame& ChannelBatch::AddMessage(uint64_t channel, std::string_view message) {
  const size_t shared_size = std::ranges::mismatch(message, previous_message_).in1 - message.begin();
  proto::ChannelFrame& frame = AddFrame(channel);
  frame.set_shared_prefix_size(shared_size);
  frame.set_suffix(std::string(message.substr(shared_size)));
  byte_count_ += frame.suffix().size();
  ExpandFrame(frame, previous_message_);
  return frame;
}

size_t ChannelBatch::AddChunkedMessage(uint64_t channel, proto::ChunkedMessage message) {
  const size_t size = message.ByteSizeLong();
  byte_count_ += size;
  *AddFrame(channel).mutable_chunked_message() = std::move(message);
  return size;
}

size_t ChannelBatch::AddUpdate(uint64_t channel, const replication::Replica& replica, const DeltaUpdate& update,
                               const GrantMessage& grant) {
  auto& frames = *batch_.mutable_frames();
  if (frames.empty() || !frames.rbegin()->has_shared_update() ||
      !SharedUpdateEncoder::CanAddTarget(replica, grant, frames.rbegin()->shared_update())) {
    encoder_.StartUpdate(replica, *frames.Add()->mutable_shared_update());
  }
  const size_t size =
      encoder_.AddTarget(replica.GetPolicy(), channel, update, grant, *frames.rbegin()->mutable_shared_update());
  byte_count_ += size;
  return size;
}

proto::ChannelFrame& ChannelBatch::AddFrame(uint64_t channel) {
  proto::ChannelFrame& frame = *batch_.add_frames();
  frame.set_channel(channel);
  return frame;
}

void ChannelBatch::Flush(replication::LinkTransport& transport, replication::LinkId link) {
  if (batch_.frames().empty() && !batch_.heartbeat() && !batch_.batch_ack()) return;
  replication::SendMessage(transport, link, batch_);
  batch_ = {};
  previous_message_ = std::string();
  byte_count_ = 0;
}

bool ChannelBatch::IsFull() const { return byte_count_ >= 2 * replication::kFragmentBytes; }

bool ExpandFrame(const proto::ChannelFrame& frame, std::string& message) {
  if (frame.event_case() != proto::ChannelFrame::EVENT_NOT_SET) return true;
  if (frame.shared_prefix_size() > message.size()) return false;
  message.resize(frame.shared_prefix_size());
  message += frame.suffix();
  return true;
}

}  // namespace epochwall::relay
