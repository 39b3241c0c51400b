#include "bench/workload/tunnel_balance.h"

#include <algorithm>

namespace epochwall::workload {
namespace {

// Further late packets stay unproved.
constexpr size_t kMaxLateArrivalCount = 1'000'000;

proto::TunnelCapture::Entry& SetKey(proto::TunnelCapture::Entry* entry,
                                    const std::tuple<uint32_t, uint32_t, uint32_t>& key) {
  const auto [stream, host, sequence] = key;
  entry->set_stream(stream);
  entry->set_host(host);
  entry->set_sequence(sequence);
  return *entry;
}

}  // namespace

void TunnelBalance::RecordTime(bool is_arrival, uint32_t stream, uint32_t host, uint32_t sequence, RunTime send_time,
                               RunTime time) {
  if (time - send_time < kInFlightTime) return;
  if (!is_arrival) {
    late_departures_.emplace(stream, host, sequence);
  } else if (late_arrivals_.size() < kMaxLateArrivalCount) {
    late_arrivals_.try_emplace({stream, host, sequence}, time);
  }
}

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
  for (const auto& [key, difference] : differences_) SetKey(capture.add_entries(), key).set_difference(difference);
  for (const auto& [key, time] : late_arrivals_) SetKey(capture.add_late_arrivals(), key).set_time_us(time);
  for (const Key& key : late_departures_) SetKey(capture.add_late_departures(), key);
  return capture;
}

void TunnelBalance::Merge(const proto::TunnelCapture& capture) {
  for (const proto::TunnelCapture::Entry& entry : capture.entries())
    AddDifference({entry.stream(), entry.host(), entry.sequence()}, entry.difference());
  for (const proto::TunnelCapture::Entry& entry : capture.late_arrivals())
    late_arrivals_.try_emplace({entry.stream(), entry.host(), entry.sequence()}, entry.time_us());
  for (const proto::TunnelCapture::Entry& entry : capture.late_departures())
    late_departures_.emplace(entry.stream(), entry.host(), entry.sequence());
}

LateArrivals TunnelBalance::ListLateArrivals(
    absl::FunctionRef<bool(uint32_t stream, uint32_t host)> is_included) const {
  const std::map<Key, int32_t> differences(differences_.begin(), differences_.end());
  LateArrivals arrivals;
  auto next = differences.begin();
  int32_t balance = 0;
  for (const auto& [key, time] : late_arrivals_) {
    for (; next != differences.end() && next->first <= key; ++next) balance += next->second;
    const auto [stream, host, sequence] = key;
    // A negative balance is a duplicate, which may have arrived in time, or a departure of unknown time.
    if (balance == 0 && !late_departures_.contains(key) && is_included(stream, host)) arrivals[stream][sequence] = time;
  }
  return arrivals;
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
