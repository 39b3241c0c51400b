#include "bench/workload/tunnel_balance.h"

#include <algorithm>

namespace epochwall::workload {

void TunnelBalance::AddPacket(uint32_t stream, uint32_t host, uint32_t sequence, int32_t count) {
  AddDifference({stream, host, sequence}, count);
  AddDifference({stream, host, sequence + 1}, -count);
}

void TunnelBalance::AddDifference(const Key& key, int32_t difference) {
  const auto entry = differences_.try_emplace(key).first;
  entry->second += difference;
  if (entry->second == 0) differences_.erase(entry);
}

proto::TunnelCapture TunnelBalance::Encode() const {
  proto::TunnelCapture capture;
  for (const auto& [key, difference] : differences_) {
    const auto [stream, host, sequence] = key;
    proto::TunnelCapture::Entry& entry = *capture.add_entries();
    entry.set_stream(stream);
    entry.set_host(host);
    entry.set_sequence(sequence);
    entry.set_difference(difference);
  }
  return capture;
}

void TunnelBalance::Merge(const proto::TunnelCapture& capture) {
  for (const proto::TunnelCapture::Entry& entry : capture.entries())
    AddDifference({entry.stream(), entry.host(), entry.sequence()}, entry.difference());
}

RangesByStream TunnelBalance::ListLostPackets(
    absl::FunctionRef<bool(uint32_t stream, uint32_t host)> is_included) const {
  std::vector<std::pair<Key, int32_t>> entries(differences_.begin(), differences_.end());
  std::ranges::sort(entries);
  RangesByStream ranges;
  // The differences of one stream and host sum to 0.
  for (int32_t balance = 0; const auto& [key, difference] : entries) {
    const auto [stream, host, sequence] = key;
    const bool was_lost = balance > 0;
    balance += difference;
    if ((balance > 0) != was_lost && is_included(stream, host)) ranges[stream].push_back(sequence);
  }
  return ranges;
}

}  // namespace epochwall::workload
