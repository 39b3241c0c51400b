// Keeps StoreHead.history_loss, which stops edits while the log lacks records that a relay or a switch has seen.
//
// A witness that is ahead may only show that this controller was replaced. But the write that stores it succeeds only
// on the current head, so a stored loss is real, and it outlasts the witness and the controller.
#pragma once

#include <string>

#include "proto/store.pb.h"
#include "protocol/replication/replicator.h"

namespace epochwall::sequencer {

// `head` is that of the next write.
void UpdateHistoryLoss(const replication::Replicator& replicator, proto::StoreHead& head);
std::string DescribeHistoryLoss(const proto::HistoryLoss& loss);

}  // namespace epochwall::sequencer
