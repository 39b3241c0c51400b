#include "switch/pipeline/deletion_log.h"

#include "absl/hash/hash.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kMaxDeletionCountPerPort = 3500;

}  // namespace

DeletionLog::PortDeletions& DeletionLog::StartRecord(PortId port) {
  ++sequence_;
  PortDeletions& deletions = ports_[port];
  deletions.expiry.reset();
  return deletions;
}

void DeletionLog::RecordDeletion(PortId port, PortId remote_port, const conntrack::Key& key) {
  PortDeletions& deletions = StartRecord(port);
  deletions.sequences[absl::HashOf(remote_port, key)] = sequence_;
  if (deletions.sequences.size() <= kMaxDeletionCountPerPort) return;
  deletions.sequences.clear();
  deletions.overflow_sequence = sequence_;
}

void DeletionLog::RecordScan(PortId port) {
  PortDeletions& deletions = StartRecord(port);
  deletions.scan_sequence = sequence_;
}

bool DeletionLog::MayBeDeleted(const Admission& admission) const {
  const auto port = ports_.find(admission.port);
  if (port == ports_.end()) return false;
  const PortDeletions& deletions = port->second;
  const auto found = deletions.sequences.find(absl::HashOf(admission.remote_port, admission.key));
  return admission.deletion_sequence <
         std::max({deletions.overflow_sequence, admission.has_entry ? 0 : deletions.scan_sequence,
                   found != deletions.sequences.end() ? found->second : 0});
}

void DeletionLog::EraseExpired(Instant now) {
  for (auto& [port, deletions] : ports_) deletions.expiry = deletions.expiry.value_or(now + 2 * kMaxAdmissionAge);
  absl::erase_if(ports_, [&](const auto& item) { return item.second.expiry <= now; });
}

}  // namespace epochwall::datapath
