// A StoreWrite as an etcd transaction.
//
// etcd handles each call on a goroutine of its own, so a pipelined write can overtake its predecessors. It would then
// fail its comparison and be repeated, which made a third of the slowest commits (journal/etcd-commit-path.md). So a
// transaction that finds the head that an outstanding predecessor expects applies the writes from that one on. That is
// the effect of attempting each of them again, in order, which LogStore allows.
#pragma once

#include <span>

#include "proto/etcd.pb.h"
#include "sequencer/log_store.h"

namespace epochwall::controller {

// Each write is sent again with its successors, so only a small one is worth keeping as a predecessor.
bool CanBePredecessor(const sequencer::StoreWrite& write);
// `outstanding_writes` are in the order of their calls. Either branch of the result ends by reading the head.
proto::etcd::TxnRequest BuildTransaction(const sequencer::StoreWrite& write,
                                         std::span<const sequencer::StoreWrite* const> outstanding_writes);
void SetHeadRange(proto::etcd::RangeRequest& request);

}  // namespace epochwall::controller
