#include "cli/attach/adoption.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include "absl/strings/ascii.h"
#include "cli/attach/background_process.h"
#include "cli/attach/device_holder.h"
#include "common/command_error.h"
#include "common/local_socket.h"
#include "common/logging.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

constexpr Duration kQueryTimeout = 1s;
// For a port that has yet to reach its switch, and for a holder that was killed.
constexpr Duration kScanInterval = 250ms;
// Creating a device causes several events.
constexpr Duration kMinScanInterval = 10ms;

std::vector<Endpoint> ListTunnelAddresses(const cluster::ClusterDirectory& directory, const std::string& host_id) {
  std::vector<Endpoint> addresses;
  for (const cluster::Node* node : directory.GetLocalNodes()) {
    if (node->role() == kSwitchRole && (host_id.empty() || node->host_id() == host_id))
      addresses.push_back(Endpoint::ParseField("tunnel_address", node->tunnel_address()));
  }
  if (!addresses.empty()) return addresses;
  throw CommandError(ExitCode::kUsage, fmt::format("no switch{} runs from {}", host_id.empty() ? "" : " of " + host_id,
                                                   directory.path().string()));
}

// "tap" and the first 11 characters of a UUID.
bool IsNovaDeviceName(std::string_view name) {
  return name.size() == 14 && name.starts_with("tap") && name[11] == '-' &&
         std::ranges::count_if(name.substr(3), absl::ascii_isxdigit) == 10;
}

std::map<uint32_t, std::string> ListUnheldDevices() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> links(if_nameindex(), if_freenameindex);
  std::map<uint32_t, std::string> devices;
  for (const auto* link = links.get(); link != nullptr && link->if_index != 0; ++link) {
    if (IsNovaDeviceName(link->if_name) && !EthernetDevice::IsHeld(link->if_index))
      devices[link->if_index] = link->if_name;
  }
  return devices;
}

FileDescriptor SubscribeToLinkEvents() {
  FileDescriptor events(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (bind(events.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    ThrowSystemError("subscribe to link events");
  return events;
}

// A device whose port no switch knows may be another network system's, and stays as it is.
void AdoptDevice(const cluster::ClusterDirectory& directory, const std::string& host_id, const std::string& name) {
  const std::optional<PortLocation> location = FindPortByDeviceName(directory, host_id, name);
  if (!location) return;
  EthernetDevice device(name);
  if (device.BelongsToOtherPort(location->fingerprint))
    throw CommandError(ExitCode::kFailure, "it has served another port; delete it, or use `port attach --device`");
  ServeEthernetDevice(device, *location, directory.path());
  spdlog::info("adopted device {} for port {}", name, ToNumber(location->port));
}

}  // namespace

std::optional<PortLocation> FindPortByDeviceName(const cluster::ClusterDirectory& directory, const std::string& host_id,
                                                 const std::string& device_name) {
  TrustedUsers trusted_users(directory.path());
  proto::TunOffer query;
  query.set_format_version(vswitch::kAttachFormatVersion);
  query.set_queried_device_name(device_name);
  for (const Endpoint address : ListTunnelAddresses(directory, host_id)) {
    const FileDescriptor socket = vswitch::ConnectForAttachment(address);
    proto::TunStatus status;
    if (socket.is_open() && trusted_users.IncludesPeer(socket) && vswitch::SendAttachMessage(socket, query) &&
        WaitUntilReadable(socket, BootClock::now() + kQueryTimeout) &&
        vswitch::ReceiveAttachMessage(socket, status) == vswitch::ReceiveResult::kReceived && status.has_found_port()) {
      const proto::TunStatus::FoundPort& found = status.found_port();
      return PortLocation{PortId{found.port()}, found.port_fingerprint(), address, found.epoch()};
    }
  }
  return std::nullopt;
}

void ServeEthernetDevice(EthernetDevice& device, const PortLocation& location,
                         const std::filesystem::path& cluster_directory) {
  device.Configure(location.fingerprint);
  DeviceHolder holder(device, TrustedUsers(cluster_directory), location.port, location.fingerprint,
                      location.tunnel_address, location.epoch);
  holder.LendToSwitch();
  RunInBackground([&] { holder.KeepLending(); });
}

void AdoptDevices(const cluster::ClusterDirectory& directory, const std::string& host_id) {
  spdlog::info("adopting TAP devices; switch count: {}", ListTunnelAddresses(directory, host_id).size());
  const FileDescriptor events = SubscribeToLinkEvents();
  std::map<uint32_t, std::string> last_errors;
  while (true) {
    std::map<uint32_t, std::string> errors;
    for (const auto& [index, name] : ListUnheldDevices()) {
      try {
        AdoptDevice(directory, host_id, name);
      } catch (const std::exception& error) {
        errors[index] = error.what();
        if (errors[index] != last_errors[index]) spdlog::error("cannot adopt device {}: {}", name, error.what());
      }
    }
    last_errors = std::move(errors);
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    WaitUntilReadable(events, BootClock::now() + kScanInterval);
    std::this_thread::sleep_for(kMinScanInterval);
    while (recv(events.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) continue;
  }
}

}  // namespace epochwall::attach
