// Reads and validates workload files.
#pragma once

#include <algorithm>
#include <filesystem>
#include <vector>

#include "bench/workload/run_time.h"
#include "proto/workload.pb.h"

namespace epochwall::workload {

// Both throw std::invalid_argument, naming the field and its value.
proto::Workload ParseWorkload(const std::string& json_text);
proto::Workload ReadWorkload(const std::filesystem::path& path);

inline double GetSteadySeconds(const proto::Workload& workload) {
  return workload.has_steady_duration_s() ? workload.steady_duration_s() : workload.duration_s();
}

// The load's type in lower case.
std::string GetHeavyLoadName(const proto::HeavyLoad& load);
// Removes the heavy loads that are not in `names`. Throws std::invalid_argument if a name matches none.
void SelectHeavyLoads(proto::Workload& workload, const std::vector<std::string>& names);

// One repetition of an event or a fault.
template <typename Entry>
struct Occurrence {
  const Entry* entry;
  RunTime begin;
  RunTime end;
};

// Returns all repetitions of `entries` in time order.
template <typename Entry>
std::vector<Occurrence<Entry>> ListOccurrences(const google::protobuf::RepeatedPtrField<Entry>& entries) {
  std::vector<Occurrence<Entry>> occurrences;
  for (const Entry& entry : entries) {
    for (uint32_t repetition = 0; repetition < entry.repeat_count(); ++repetition) {
      const RunTime begin = ConvertSeconds(entry.at_s() + repetition * entry.repeat_interval_s());
      occurrences.push_back({&entry, begin, begin + ConvertSeconds(entry.duration_s())});
    }
  }
  std::ranges::stable_sort(occurrences, {}, &Occurrence<Entry>::begin);
  return occurrences;
}

// How far from its schedule a fault may begin and end if another process injects it.
inline double GetSlackSeconds(const proto::Workload& workload, const proto::WorkloadFault& fault) {
  return fault.has_slack_s() ? fault.slack_s() : workload.external_fault_slack_s();
}

}  // namespace epochwall::workload
