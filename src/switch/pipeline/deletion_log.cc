#include "switch/pipeline/deletion_log.h"

#include "absl/hash/hash.h"

namespace epochwall::datapath {

void DeletionLog::RecordDeletion(PortId port, PortId remote_port, const conntrack::Key& key) {
  current_[absl::HashOf(port, remote_port, key)] = ++sequence_;
}

void DeletionLog::RecordScan(PortId port) { current_[absl::HashOf(port)] = ++sequence_; }

uint64_t DeletionLog::FindSequence(uint64_t hash) const {
  for (const Sequences* sequences : {&current_, &previous_}) {
    if (const auto found = sequences->find(hash); found != sequences->end()) return found->second;
  }
  return 0;
}

bool DeletionLog::MayBeDeleted(const DeliveryRecord& record) const {
  return record.deletion_sequence < std::max(FindSequence(absl::HashOf(record.port, record.remote_port, record.key)),
                                             record.has_entry ? 0 : FindSequence(absl::HashOf(record.port)));
}

void DeletionLog::EraseExpired(Instant now) {
  if (!previous_expiry_) previous_expiry_ = now + kMaxDeliveryRecordAge;
  if (now < *previous_expiry_) return;
  previous_ = std::exchange(current_, {});
  previous_expiry_.reset();
}

}  // namespace epochwall::datapath
