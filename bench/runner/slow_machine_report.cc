// The report's section "slow_machines".
#include <fmt/format.h>

#include "bench/runner/report.h"

namespace epochwall::bench {

// The slow hosts' losses are excused, so only these counters show whether they kept their leases.
void AddSlowMachineSection(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures) {
  const auto is_slow_machine = [](const Fault& fault) {
    return fault.spec->type() == proto::WorkloadFault::SLOW_MACHINE;
  };
  if (std::ranges::none_of(record.faults, is_slow_machine)) return;
  boost::json::object& section = report["slow_machines"].emplace_object();
  for (const auto& [name, must_be_zero] : {std::pair("lease_lapses", true),
                                           {"drops.lease_expired", true},
                                           {"drops.admission_closed", true},
                                           {"drops.holder_timeout", false},
                                           {"subscriptions", false}}) {
    uint64_t count = 0;
    for (const HostRecord& host : record.hosts) {
      if (const auto found = host.switch_counters.find(name); found != host.switch_counters.end())
        count += found->second;
    }
    section[name] = count;
    if (must_be_zero && count > 0 && std::ranges::all_of(record.faults, is_slow_machine))
      failures.push_back(fmt::format("{} is {} beside a slow machine; expected 0", name, count));
  }
}

}  // namespace epochwall::bench
