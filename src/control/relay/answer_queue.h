// The answers to queries that a leaf has yet to pass on. Its switches share the link to the upstream relay, so their
// answers share one window there, and the renewals pass those that wait.
#pragma once

#include <deque>
#include <string>

#include "control/relay/channel_batch.h"
#include "protocol/replication/link_window.h"

namespace epochwall::relay {

class AnswerQueue {
 public:
  // A whole answer may be dropped, like any that is late. The switch's own window bounds its fragments.
  void AddMessage(uint64_t channel, std::string_view message, bool is_fragment);
  void RemoveChannel(uint64_t channel);
  // Adds what the window admits to `batch`, and may flush it. Returns whether it added any.
  bool SendMessages(Instant now, ChannelBatch& batch, replication::LinkTransport& transport, replication::LinkId link);
  void HandleAck(Instant now) { window_.HandleAck(now); }

 private:
  using Queue = std::deque<std::pair<uint64_t, std::string>>;  // Messages with their channels.

  Queue small_answers_;
  Queue other_messages_;
  size_t byte_count_ = 0;
  replication::LinkWindow window_;
};

}  // namespace epochwall::relay
