#include "cli/attach/tun_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "cli/attach/iproute.h"
#include "cli/attach/orphaned_queues.h"
#include "cli/attach/queue_steering.h"
#include "cli/client/output.h"
#include "common/command_error.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

[[noreturn]] void ThrowDeviceError(const std::string& operation) {
  const int error = errno;
  const char* const hint = error == EPERM || error == EACCES ? "; attaching a port needs root" : "";
  throw CommandError(ExitCode::kFailure,
                     fmt::format("cannot {}: {}{}", operation, std::generic_category().message(error), hint));
}

[[noreturn]] void ThrowAlreadyAttached(const std::string& name) {
  throw CommandError(ExitCode::kFailure, fmt::format("device {} is already attached; to attach it again, first end the "
                                                     "background process of the earlier `port attach`, and resume or "
                                                     "kill any paused switch that has the device open",
                                                     client::EscapeText(name)));
}

constexpr int kDeviceFlags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;

ifreq MakeRequest(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

// A TUN device has a carrier while any of its queues is open.
bool HasCarrier(const std::string& name) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_value link{ETHTOOL_GLINK};
  ifreq request = MakeRequest(name);
  request.ifr_data = reinterpret_cast<char*>(&link);
  return ioctl(control.get(), SIOCETHTOOL, &request) == 0 && link.data != 0;
}

// A device that exists keeps its IFF_MULTI_QUEUE, which then replaces that of `flags`.
FileDescriptor OpenQueue(const std::string& name, int& flags) {
  FileDescriptor queue(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!queue.is_open()) ThrowDeviceError("open /dev/net/tun");
  for (const int candidate : {flags, flags ^ IFF_MULTI_QUEUE}) {
    ifreq request = MakeRequest(name);
    request.ifr_flags = static_cast<int16_t>(flags = candidate);
    if (ioctl(queue.get(), TUNSETIFF, &request) == 0) return queue;
    if (errno != EINVAL) break;
  }
  if (errno == EBUSY) ThrowAlreadyAttached(name);
  ThrowDeviceError("create device " + name);
}

// In the calling thread's network namespace.
std::vector<FileDescriptor> OpenQueues(const std::string& name, const struct stat& namespace_status, bool is_external) {
  if (HasCarrier(name)) {
    std::vector<FileDescriptor> orphans = DuplicateOrphanedQueues(name, namespace_status);
    ifreq request{};
    if (orphans.empty() || ioctl(orphans.front().get(), TUNGETIFF, &request) != 0) ThrowAlreadyAttached(name);
    if ((request.ifr_flags & IFF_MULTI_QUEUE) == 0) {  // The kernel can neither detach that queue nor add one.
      orphans.resize(1);
      return orphans;
    }
    request.ifr_flags = IFF_DETACH_QUEUE;
    for (const FileDescriptor& queue : orphans) {
      // EINVAL means that it is detached already.
      if (ioctl(queue.get(), TUNSETQUEUE, &request) != 0 && errno != EINVAL)
        ThrowDeviceError("detach a queue of device " + name);
    }
  }
  // Without the program, only a single queue keeps flows in order.
  const FileDescriptor steering = LoadQueueSteeringProgram(is_external);
  int flags = kDeviceFlags | (steering.is_open() ? IFF_MULTI_QUEUE : 0);
  std::vector<FileDescriptor> queues;
  const int device = queues.emplace_back(OpenQueue(name, flags)).get();
  // Without an owner, any user in the namespace could open a further queue.
  if (ioctl(device, TUNSETOWNER, uintptr_t{geteuid()}) != 0 ||
      ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6) != 0) {
    ThrowDeviceError("set up device " + name);
  }
  if (!steering.is_open() || (flags & IFF_MULTI_QUEUE) == 0) return queues;
  if (int program = steering.get(); ioctl(device, TUNSETSTEERINGEBPF, &program) != 0)
    ThrowDeviceError("set the steering program of device " + name);
  while (queues.size() < (is_external ? vswitch::kExternalQueueCount : vswitch::kMaxTunQueueCount))
    queues.push_back(OpenQueue(name, flags));
  return queues;
}

// "ew" and the number in decimal or, where that exceeds the kernel's 15 characters, "e" and the number in hexadecimal.
std::string GetDeviceName(PortId port) {
  const std::string decimal_name = fmt::format("ew{}", ToNumber(port));
  return decimal_name.size() < IFNAMSIZ ? decimal_name : fmt::format("e{:x}", ToNumber(port));
}

}  // namespace

bool IsDeviceName(std::string_view name) {
  if (name.starts_with("ew")) return name.size() > 2 && std::ranges::all_of(name.substr(2), absl::ascii_isdigit);
  constexpr size_t kMinHexadecimalSize = 12;
  return name.starts_with('e') && name.size() >= kMinHexadecimalSize &&
         std::ranges::all_of(name.substr(1), absl::ascii_isxdigit);
}

std::set<IpFamily> ListFamilies(const std::vector<IpAddress>& addresses) {
  std::set<IpFamily> families;
  for (const IpAddress& address : addresses) families.insert(address.family);
  return families;
}

TunDevice::TunDevice(std::string namespace_name, PortId port_number, std::string port_id)
    : TunDevice(std::move(namespace_name), GetDeviceName(port_number), std::move(port_id), /*is_external=*/false) {}

TunDevice::TunDevice(std::string namespace_name, const std::string& gateway_name)
    : TunDevice(std::move(namespace_name), "ew-" + gateway_name, /*port_id=*/"", /*is_external=*/true) {}

TunDevice::TunDevice(std::string namespace_name, std::string name, std::string port_id, bool is_external)
    : namespace_name_(std::move(namespace_name)),
      name_(std::move(name)),
      port_id_(std::move(port_id)),
      namespace_(open(GetNamespacePath(namespace_name_).c_str(), O_RDONLY | O_CLOEXEC)) {
  if (namespace_name_.find('/') != std::string::npos || fstat(namespace_.get(), &namespace_status_) != 0) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--netns is '{}', which is not a network namespace; create it with 'ip netns add'",
                                   namespace_name_));
  }
  RunInNamespace([&] {
    for (const TunLink& link : ListTunLinks(namespace_name_)) {  // The VM may have renamed the device.
      if (!port_id_.empty() && link.port_id == port_id_) name_ = link.name;
    }
    queues_ = OpenQueues(name_, namespace_status_, is_external);
    index_ = if_nametoindex(name_.c_str());
    statistics_ = FileDescriptor(open("/proc/thread-self/net/dev", O_RDONLY | O_CLOEXEC));
  });
}

void TunDevice::RunInNamespace(const std::function<void()>& work) const {
  std::async(std::launch::async, [&] {
    if (setns(namespace_.get(), CLONE_NEWNET) != 0) ThrowDeviceError("enter the network namespace");
    work();
  }).get();
}

// Closing the queues is not enough while an offer waits in the socket of a paused switch.
TunDevice::~TunDevice() {
  ifreq request{};
  if (queues_.empty() || ioctl(queues_.front().get(), TUNGETIFF, &request) != 0 ||
      (request.ifr_flags & IFF_PERSIST) != 0)
    return;
  try {
    RunNetworkCommand("ip", namespace_name_, "link delete dev " + name_);
  } catch (const std::exception& error) {
    ReportCommandError(error);
  }
}

void TunDevice::MakePersistent() const {
  if (ioctl(queues_.front().get(), TUNSETPERSIST, 1) != 0) ThrowDeviceError("set up device " + name_);
}

void TunDevice::Configure(const DeviceSettings& settings) const {
  const auto run = [this](const std::string& command) { RunNetworkCommand("ip", namespace_name_, command); };
  run("link set lo up");
  if (!port_id_.empty()) run(fmt::format("link set dev {} alias {}", name_, MakeLinkAlias(port_id_)));
  run(fmt::format("link set dev {} mtu {} txqueuelen {}", name_, settings.mtu, settings.queue_length));
  // The device's own queues hold the backlog. Default qdiscs for all 256 possible queues would take up to 25 MB.
  RunNetworkCommand("tc", namespace_name_, fmt::format("qdisc replace dev {} root noqueue", name_));
  const std::set<IpFamily> families = ListFamilies(settings.addresses);
  // A link-local address would only send router solicitations, which the switch drops as spoofed.
  if (std::filesystem::exists("/proc/sys/net/ipv6")) run(fmt::format("link set dev {} addrgenmode none", name_));
  run(fmt::format("link set dev {} up", name_));
  for (const IpAddress& address : settings.addresses) {
    const auto subnet = std::ranges::find_if(settings.subnets, [&](auto& prefix) { return prefix.Contains(address); });
    run(fmt::format("address replace {}/{} dev {}{}", address.ToString(),
                    subnet == settings.subnets.end() ? GetBitCount(address.family) : subnet->length, name_,
                    address.family == IpFamily::kV6 ? " nodad" : ""));
  }
  const std::string route_suffix = fmt::format("dev {} metric {}", name_, GetRouteMetric(index_));
  for (const IpPrefix& subnet : settings.subnets) {
    if (families.contains(subnet.address.family))
      run(fmt::format("route replace {} {}", subnet.ToString(), route_suffix));
  }
  for (const IpFamily family : families) {
    run(fmt::format("{} route replace default {}", family == IpFamily::kV4 ? "-4" : "-6", route_suffix));
  }
}

bool TunDevice::Exists() const {
  struct stat status{};
  ifreq request{};
  return stat(GetNamespacePath(namespace_name_).c_str(), &status) == 0 && status.st_ino == namespace_status_.st_ino &&
         status.st_dev == namespace_status_.st_dev && ioctl(queues_.front().get(), TUNGETIFF, &request) == 0;
}

uint64_t TunDevice::ReadOverflowCount() const {
  constexpr size_t kTransmitDropColumn = 12;
  ifreq request{};  // Gets the current name.
  if (ioctl(queues_.front().get(), TUNGETIFF, &request) != 0) return 0;
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = pread(statistics_.get(), buffer.data(), buffer.size(), std::ssize(text))) > 0;) {
    text.append(buffer.data(), size);
  }
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<absl::string_view> columns = absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    uint64_t count = 0;
    if (columns.size() > kTransmitDropColumn && columns[0] == request.ifr_name &&
        absl::SimpleAtoi(columns[kTransmitDropColumn], &count)) {
      return count;
    }
  }
  return 0;
}

}  // namespace epochwall::attach
