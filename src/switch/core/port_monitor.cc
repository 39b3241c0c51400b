#include "switch/core/port_monitor.h"

namespace epochwall::vswitch {
namespace {

// Just below the interval of the reports that go with lease renewals.
constexpr Duration kMinPollInterval = 150ms;
// Each active port is polled at least once a second, and each other port with every report.
constexpr size_t kActivePortDivisor = 5;
// Each takes a system call on a forwarding thread.
constexpr size_t kMaxPolledPortCount = 128;

}  // namespace

void PortMonitor::HandlePolicyChange(const policy::CommitResult& result) {
  if (host_ == HostNumber{}) return;
  for (const policy::PortChange& change : result.port_changes) {
    if (change.old_host == host_ || change.new_host == host_) changed_ports_.insert(change.port);
  }
  changed_ports_.insert(result.placement_changes.begin(), result.placement_changes.end());
}

const proto::PortReport& PortMonitor::UpdateReport() {
  const policy::Host* const host = store_.FindHostById(host_id_);
  if (const HostNumber number = host != nullptr ? host->number : HostNumber{}; number != host_) ReloadPorts(number);
  for (const PortId id : std::exchange(changed_ports_, {})) RefreshPort(id);
  if (now_ >= next_poll_time_) {
    next_poll_time_ = now_ + kMinPollInterval;
    PollPorts(down_, down_.ports.size());
    const size_t count = active_.ports.size();
    // With those that are down, so that the rate does not fall while many lose their devices.
    if (const size_t total_count = count + down_.ports.size(); total_count > kMaxPolledPortCount) {
      PollPorts(active_, std::min(count, (total_count + kActivePortDivisor - 1) / kActivePortDivisor));
    } else if (++poll_count_ >= std::min(count, kActivePortDivisor)) {
      poll_count_ = 0;
      PollPorts(active_, count);  // Together, so that they share the probes of their sockets.
    }
  }
  socket_states_.clear();
  if (std::exchange(is_report_stale_, false)) EncodeDownPorts();
  return report_;
}

void PortMonitor::ReloadPorts(HostNumber host) {
  host_ = host;
  changed_ports_.merge(active_.ports);
  changed_ports_.insert(down_.ports.begin(), down_.ports.end());
  for (const PortId id : store_.ListPlacedPorts()) changed_ports_.insert(id);
}

void PortMonitor::PollPorts(PortSet& set, size_t count) {
  for (count = std::min(count, kMaxPolledPortCount); count > 0 && !set.ports.empty(); --count) {
    const auto next = set.ports.upper_bound(set.last_polled_port);
    set.last_polled_port = next != set.ports.end() ? *next : *set.ports.begin();
    RefreshPort(set.last_polled_port);
  }
}

// A port has a placement, but is not in the store, while its tenant is being preloaded.
void PortMonitor::RefreshPort(PortId id) {
  const policy::Port* const port = store_.FindPort(id);
  std::optional<Epoch> binding;
  if (port != nullptr) {
    if (port->host_number == host_) binding = port->binding;
  } else if (const auto placement = store_.FindPlacement(id); placement && placement->host == host_) {
    binding = placement->binding;
  }
  const bool is_local = binding && host_ != HostNumber{};
  const bool is_active = is_local && port != nullptr && !port->disabled && HasDevice(*port);
  if (is_local) report_.set_newest_binding(std::max(report_.newest_binding(), *binding));
  if (is_active) {
    active_.ports.insert(id);
  } else {
    active_.ports.erase(id);
  }
  is_report_stale_ |= is_local && !is_active ? down_.ports.insert(id).second : down_.ports.erase(id) != 0;
}

bool PortMonitor::HasDevice(const policy::Port& port) {
  if (port.udp_address == Endpoint{}) return probe_device_(port);
  const auto [state, is_new] = socket_states_.try_emplace(port.udp_address);
  if (is_new) state->second = probe_device_(port);
  return state->second;
}

void PortMonitor::EncodeDownPorts() {
  uint64_t number = 0;
  for (const uint64_t gap : report_.down_port_gaps()) {
    number += gap;
    if (!down_.ports.contains(PortId{number})) report_.set_removal_count(report_.removal_count() + 1);
  }
  report_.clear_down_port_gaps();
  number = 0;
  for (const PortId id : down_.ports) report_.add_down_port_gaps(ToNumber(id) - std::exchange(number, ToNumber(id)));
}

}  // namespace epochwall::vswitch
