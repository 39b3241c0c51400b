#include "control/sequencer/history_loss.h"

#include <fmt/format.h>

namespace epochwall::sequencer {

void UpdateHistoryLoss(const replication::Replicator& replicator, proto::StoreHead& head) {
  if (const proto::HistoryLoss& loss = head.history_loss();
      loss.epoch() != 0 && replicator.HasPosition({loss.epoch(), loss.hash()})) {
    const bool is_forced = loss.is_forced();
    head.clear_history_loss();
    if (is_forced) head.mutable_history_loss()->set_is_forced(true);
  }
  const std::optional<replication::HistoryWitness> witness = replicator.FindWitness();
  if (!witness || witness->position.epoch < head.history_loss().epoch()) return;
  proto::HistoryLoss& loss = *head.mutable_history_loss();
  loss.set_witness(witness->name);
  loss.set_epoch(witness->position.epoch);
  loss.set_hash(witness->position.hash);
  loss.set_is_diverged(loss.is_diverged() || witness->is_diverged);
}

std::string DescribeHistoryLoss(const proto::HistoryLoss& loss) {
  const std::string cause =
      loss.is_forced()     ? "etcd was recovered with ETCD_FORCE_NEW_CLUSTER, and may lack acknowledged edits"
      : loss.is_diverged() ? fmt::format("the history of {} has diverged from etcd's", loss.witness())
                           : fmt::format("etcd has lost epoch {}, which {} has reported", loss.epoch(), loss.witness());
  return cause + "; writes are stopped until etcd is restored: see \"Lost history\" in docs/storage.md";
}

}  // namespace epochwall::sequencer
