#include "control/relay/answer_queue.h"

namespace epochwall::relay {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
// Such answers pass the others, so that a small query does not wait for another tenant's large one.
constexpr size_t kMaxSmallAnswerBytes = 1024;

}  // namespace

void AnswerQueue::AddMessage(uint64_t channel, std::string_view message, bool is_fragment) {
  if (!is_fragment && byte_count_ > kMaxQueuedBytes) return;
  byte_count_ += message.size();
  const bool is_small = !is_fragment && message.size() <= kMaxSmallAnswerBytes;
  (is_small ? small_answers_ : other_messages_).emplace_back(channel, message);
}

void AnswerQueue::RemoveChannel(uint64_t channel) {
  for (Queue* const queue : {&small_answers_, &other_messages_}) {
    std::erase_if(*queue, [&](const auto& entry) {
      if (entry.first == channel) byte_count_ -= entry.second.size();
      return entry.first == channel;
    });
  }
}

bool AnswerQueue::SendMessages(Instant now, ChannelBatch& batch, replication::LinkTransport& transport,
                               replication::LinkId link) {
  if (byte_count_ == 0) return false;
  const size_t old_byte_count = byte_count_;
  window_.DecayIfUnused(now, transport, link);
  for (Queue* const queue : {&small_answers_, &other_messages_}) {
    for (; !queue->empty() && window_.IsOpen(); queue->pop_front()) {
      const auto& [channel, message] = queue->front();
      window_.AddBytes(batch.AddMessage(channel, message).suffix().size());
      byte_count_ -= message.size();
      if (!window_.NeedsAckRequest()) continue;
      batch.Flush(transport, link);
      window_.SendAckRequest(now, transport, link);
    }
  }
  return byte_count_ < old_byte_count;
}

}  // namespace epochwall::relay
