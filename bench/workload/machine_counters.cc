#include "bench/workload/machine_counters.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_split.h"
#include "common/files.h"

namespace epochwall::workload {
namespace {

using Row = std::vector<std::string>;

std::vector<Row> SplitTable(std::string_view table) {
  std::vector<Row> rows;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(table.data(), table.size()), '\n', absl::SkipWhitespace())) {
    rows.push_back(absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty()));
  }
  return rows;
}

uint64_t SumColumns(const Row& row, std::initializer_list<size_t> indexes) {
  uint64_t sum = 0;
  for (const size_t index : indexes) sum += std::stoull(row.at(index));
  return sum;
}

// Each protocol has a row of names, followed by a row of values.
uint64_t GetProtocolCounter(const std::vector<Row>& rows, std::string_view protocol, std::string_view name) {
  const size_t index = std::ranges::find(rows, protocol, [](const Row& row) { return row.at(0); }) - rows.begin();
  const Row& names = rows.at(index);
  return std::stoull(rows.at(index + 1).at(std::ranges::find(names, name) - names.begin()));
}

}  // namespace

CounterMap ParseMachineCounters(std::string_view cpu_table, std::string_view interface_table,
                                std::string_view protocol_table) {
  enum CpuColumn : size_t { kUser = 1, kNice, kSystem, kIdle, kIoWait, kInterrupt, kSoftInterrupt, kSteal };
  enum InterfaceColumn : size_t { kReceiveErrors = 3, kReceiveDrops, kTransmitErrors = 11, kTransmitDrops };
  constexpr size_t kInterfaceHeaderRowCount = 2;

  CounterMap counters;
  const Row cpu = SplitTable(cpu_table).at(0);
  counters[kBusyTicks] = SumColumns(cpu, {kUser, kNice, kSystem, kInterrupt, kSoftInterrupt});
  counters[kStolenTicks] = SumColumns(cpu, {kSteal});
  counters[kTotalTicks] = counters[kBusyTicks] + SumColumns(cpu, {kIdle, kIoWait, kSteal});
  const std::vector<Row> interfaces = SplitTable(interface_table);
  for (size_t index = kInterfaceHeaderRowCount; index < interfaces.size(); ++index) {
    counters[kInterfaceDrops] +=
        SumColumns(interfaces[index], {kReceiveErrors, kReceiveDrops, kTransmitErrors, kTransmitDrops});
  }
  const std::vector<Row> protocols = SplitTable(protocol_table);
  counters[kUdpReceiveOverflows] = GetProtocolCounter(protocols, "Udp", "RcvbufErrors");
  counters[kTcpRetransmissions] = GetProtocolCounter(protocols, "Tcp", "RetransSegs");
  return counters;
}

CounterMap ReadMachineCounters() {
  return ParseMachineCounters(ReadFile("/proc/stat"), ReadFile("/proc/net/dev"), ReadFile("/proc/net/snmp"));
}

CounterMap SubtractCounters(CounterMap last, const CounterMap& first) {
  for (const auto& [name, count] : first) {
    if (last[name] >= count) last[name] -= count;
  }
  return last;
}

double GetTickShare(CounterMap counters, const std::string& name) {
  return static_cast<double>(counters[name]) / static_cast<double>(std::max<uint64_t>(counters[kTotalTicks], 1));
}

}  // namespace epochwall::workload
