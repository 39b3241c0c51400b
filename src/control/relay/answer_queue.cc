#include "control/relay/answer_queue.h"

namespace epochwall::relay {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

}  // namespace

void AnswerQueue::AddMessage(uint64_t channel, std::string_view message, bool is_fragment) {
  if (!is_fragment && byte_count_ > kMaxQueuedBytes) return;
  byte_count_ += message.size();
  messages_.emplace_back(channel, message);
}

void AnswerQueue::RemoveChannel(uint64_t channel) {
  std::erase_if(messages_, [&](const auto& entry) {
    if (entry.first == channel) byte_count_ -= entry.second.size();
    return entry.first == channel;
  });
}

bool AnswerQueue::SendMessages(Instant now, ChannelBatch& batch, replication::LinkTransport& transport,
                               replication::LinkId link) {
  if (messages_.empty()) return false;
  const size_t old_count = messages_.size();
  window_.DecayIfUnused(now, transport, link);
  for (; !messages_.empty() && window_.IsOpen(); messages_.pop_front()) {
    const auto& [channel, message] = messages_.front();
    window_.AddBytes(batch.AddMessage(channel, message).suffix().size());
    byte_count_ -= message.size();
    if (!window_.NeedsAckRequest()) continue;
    batch.Flush(transport, link);
    window_.SendAckRequest(now, transport, link);
  }
  return messages_.size() < old_count;
}

}  // namespace epochwall::relay
