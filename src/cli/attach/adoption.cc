#include "cli/attach/adoption.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "cli/attach/background_process.h"
#include "cli/attach/device_holder.h"
#include "cli/attach/host_filter.h"
#include "cli/attach/netlink_events.h"
#include "common/command_error.h"
#include "common/local_socket.h"
#include "common/logging.h"

namespace epochwall::attach {
namespace {

// For a port that has yet to reach its switch, and for a holder that was killed.
constexpr Duration kScanInterval = 250ms;
// Creating a device causes several events.
constexpr Duration kMinScanInterval = 10ms;
// For a device that has had a holder before, which must not displace the port's newer device.
constexpr uint64_t kOldestAttachTime = 1;

// "tap" and the first 11 characters of a UUID.
bool IsNovaDeviceName(std::string_view name) {
  return name.size() == 14 && name.starts_with("tap") && name[11] == '-' &&
         std::ranges::count_if(name.substr(3), absl::ascii_isxdigit) == 10;
}

// A switch that is cut off still has the ports that have left it.
bool IsPreferred(const PortLocation& location, const PortLocation& other) {
  return std::pair(!location.port.is_arriving(), location.port.epoch()) >
         std::pair(!other.port.is_arriving(), other.port.epoch());
}

template <typename Function>
void RunAndLogNewError(std::string_view action, std::string& last_error, Function function) try {
  function();
  last_error.clear();
} catch (const std::exception& error) {
  if (std::exchange(last_error, error.what()) != error.what()) spdlog::error("cannot {}: {}", action, error.what());
}

class Adopter {
 public:
  // Throws CommandError.
  Adopter(const std::filesystem::path& directory, std::string host_id);

  void ScanDevices();

 private:
  struct TapDevice {
    std::string name;
    bool was_attached = false;
    std::string last_error;
  };
  using PortsByFingerprint = std::map<uint64_t, PortLocation>;

  void UpdateSwitches();
  // Returns the indexes of the other devices whose names start with "tap".
  std::set<uint32_t> UpdateDevices();
  std::map<std::string, PortsByFingerprint> FindPorts();
  void ReconcileDevice(uint32_t index, TapDevice& tap, const PortsByFingerprint& ports);

  const std::filesystem::path directory_;
  const std::string host_id_;
  TrustedUsers trusted_users_{directory_};
  TapFilter filter_;
  std::filesystem::file_time_type manifest_time_;
  std::vector<SwitchQuerier> switches_;
  std::map<uint32_t, TapDevice> devices_;
  std::string last_filter_error_;
  std::string last_manifest_error_;
};

Adopter::Adopter(const std::filesystem::path& directory, std::string host_id)
    : directory_(directory), host_id_(std::move(host_id)) {
  UpdateSwitches();
  if (switches_.empty()) {
    throw CommandError(ExitCode::kUsage, fmt::format("no switch{} runs from {}",
                                                     host_id_.empty() ? "" : " of " + host_id_, directory_.string()));
  }
  filter_.Update(UpdateDevices());
  spdlog::info("adopting TAP devices; switch count: {}", switches_.size());
}

void Adopter::UpdateSwitches() {
  const auto manifest_time = std::filesystem::last_write_time(directory_ / "cluster.json");
  if (manifest_time == manifest_time_) return;
  const auto directory = cluster::ClusterDirectory::Open(directory_);
  std::vector<SwitchQuerier> switches;
  for (const cluster::Node* node : directory.GetLocalNodes()) {
    if (node->role() == kSwitchRole && (host_id_.empty() || node->host_id() == host_id_))
      switches.emplace_back(Endpoint::ParseField("tunnel_address", node->tunnel_address()));
  }
  switches_ = std::move(switches);
  manifest_time_ = manifest_time;
}

std::set<uint32_t> Adopter::UpdateDevices() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> links(if_nameindex(), if_freenameindex);
  if (links == nullptr) ThrowSystemError("list the network devices");
  std::map<uint32_t, TapDevice> devices;
  std::set<uint32_t> other_indexes;
  std::optional<std::string> routes;
  // Another network system routes to such a device. A guest cannot create an IPv4 route.
  const auto has_route = [&](const std::string& name) {
    if (!routes) routes = ReadFile("/proc/self/net/route");
    return absl::StrContains(*routes, "\n" + name + "\t");
  };
  for (const auto* link = links.get(); link->if_index != 0; ++link) {
    const std::string name = link->if_name;
    if (!name.starts_with("tap")) continue;
    const auto known = devices_.find(link->if_index);
    TapDevice tap = known != devices_.end() && known->second.name == name ? known->second : TapDevice{name};
    if (IsNovaDeviceName(name) && (tap.was_attached || !has_route(name))) {
      devices[link->if_index] = std::move(tap);
    } else {
      other_indexes.insert(link->if_index);
    }
  }
  devices_ = std::move(devices);
  return other_indexes;
}

std::map<std::string, Adopter::PortsByFingerprint> Adopter::FindPorts() {
  std::vector<std::string> names;
  names.reserve(devices_.size());
  for (const auto& [index, tap] : devices_) names.push_back(tap.name);
  std::map<std::string, PortsByFingerprint> ports;
  for (SwitchQuerier& querier : switches_) {
    for (const PortLocation& location : querier.FindPorts(names, trusted_users_)) {
      PortLocation& best =
          ports[location.port.device_name()].try_emplace(location.port.port_fingerprint(), location).first->second;
      if (IsPreferred(location, best)) best = location;
    }
  }
  return ports;
}

void Adopter::ReconcileDevice(uint32_t index, TapDevice& tap, const PortsByFingerprint& ports) {
  const auto has_device = [](const auto& entry) { return entry.second.port.has_device(); };
  if (tap.was_attached && std::ranges::all_of(ports, has_device)) return;
  if (EthernetDevice::IsHeld(index)) {
    tap.was_attached = true;
    for (const auto& [fingerprint, location] : ports) {
      if (!location.port.has_device())
        EthernetDevice::RequestRelease(index, location.MakeReleaseRequest(/*is_from_operator=*/false), 0s);
    }
    return;
  }
  EthernetDevice device(tap.name);
  if (!device.IsMarked() && ports.size() > 1) device.MarkAmbiguous();
  tap.was_attached = device.IsMarked();
  const auto own_port = std::ranges::find_if(
      ports, [&](const auto& entry) { return !device.IsMarked() || device.IsMarkedFor(entry.first); });
  if (own_port == ports.end()) {
    throw CommandError(ExitCode::kFailure,
                       "several ports had its name, or it has served another port; delete it, or use `port attach "
                       "--device`");
  }
  if (tap.was_attached && has_device(*own_port)) return;
  ServeEthernetDevice(device, own_port->second, directory_,
                      tap.was_attached ? kOldestAttachTime : vswitch::ReadAttachTime());
  tap.was_attached = true;
  spdlog::info("adopted device {} for port {}", tap.name, own_port->second.port.port());
}

// A device whose port no switch knows may be another network system's, and stays as it is.
void Adopter::ScanDevices() {
  RunAndLogNewError("filter the TAP devices", last_filter_error_, [&] { filter_.Update(UpdateDevices()); });
  RunAndLogNewError("list the switches", last_manifest_error_, [&] { UpdateSwitches(); });
  const std::map<std::string, PortsByFingerprint> ports = FindPorts();
  for (auto& entry : devices_) {
    TapDevice& tap = entry.second;
    const auto found = ports.find(tap.name);
    if (found == ports.end()) continue;
    RunAndLogNewError("adopt device " + tap.name, tap.last_error,
                      [&] { ReconcileDevice(entry.first, tap, found->second); });
  }
}

}  // namespace

void ServeEthernetDevice(EthernetDevice& device, const PortLocation& location,
                         const std::filesystem::path& cluster_directory, uint64_t attach_time) {
  const proto::TunStatus::FoundPort& port = location.port;
  device.Configure(port.port_fingerprint(), location.queue_count);
  DeviceHolder holder(device, TrustedUsers(cluster_directory), PortId{port.port()}, port.port_fingerprint(),
                      location.tunnel_address, port.epoch());
  holder.LendToSwitch(attach_time);
  RunInBackground([&] { holder.KeepLending(); });
}

void AdoptDevices(const cluster::ClusterDirectory& directory, const std::string& host_id) {
  const FileDescriptor events = SubscribeToEvents(NETLINK_ROUTE, RTNLGRP_LINK);
  Adopter adopter(directory.path(), host_id);
  while (true) {
    adopter.ScanDevices();
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    WaitUntilReadable(events, BootClock::now() + kScanInterval);
    std::this_thread::sleep_for(kMinScanInterval);
    DiscardEvents(events);
  }
}

}  // namespace epochwall::attach
