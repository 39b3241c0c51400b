// The kernel's counters that tell a fault of the machine from a fault of a switch.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace epochwall::workload {

using CounterMap = std::map<std::string, uint64_t>;

// CPU time of all cores, in clock ticks. Stolen time is time in which the hypervisor did not run a runnable core.
inline constexpr char kTotalTicks[] = "cpu_ticks";
inline constexpr char kBusyTicks[] = "busy_ticks";
inline constexpr char kStolenTicks[] = "stolen_ticks";
// Of all interfaces and UDP sockets in this network namespace.
inline constexpr char kInterfaceDrops[] = "interface_drops";
inline constexpr char kUdpReceiveOverflows[] = "udp_receive_overflows";
inline constexpr char kTcpRetransmissions[] = "tcp_retransmissions";

// The arguments are the contents of /proc/stat, /proc/net/dev and /proc/net/snmp.
CounterMap ParseMachineCounters(std::string_view cpu_table, std::string_view interface_table,
                                std::string_view protocol_table);
CounterMap ReadMachineCounters();

// Returns `last` minus `first`. A counter that fell was reset, and counts from 0.
CounterMap SubtractCounters(CounterMap last, const CounterMap& first);
// Returns the share of kTotalTicks that the counter `name` holds, or 0 if there are none.
double GetTickShare(CounterMap counters, const std::string& name);

}  // namespace epochwall::workload
