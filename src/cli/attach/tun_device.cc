#include "cli/attach/tun_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "cli/attach/queue_steering.h"
#include "common/command_error.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

// Holds what the VM sends while its switch restarts.
constexpr int kTransmitQueueLength = 4096;

[[noreturn]] void ThrowDeviceError(const std::string& operation) {
  const int error = errno;
  const char* const hint = error == EPERM || error == EACCES ? "; attaching a port needs root" : "";
  throw CommandError(ExitCode::kFailure,
                     fmt::format("cannot {}: {}{}", operation, std::generic_category().message(error), hint));
}

[[noreturn]] void ThrowAlreadyAttached(const std::string& name) {
  throw CommandError(ExitCode::kFailure, fmt::format("device {} is already attached", name));
}

std::string GetNamespacePath(const std::string& name) { return "/run/netns/" + name; }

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

// Moves the calling thread into the namespace.
std::vector<FileDescriptor> OpenQueues(const FileDescriptor& network_namespace, const std::string& name) {
  if (setns(network_namespace.get(), CLONE_NEWNET) != 0) ThrowDeviceError("enter the network namespace");
  if (HasCarrier(name)) ThrowAlreadyAttached(name);
  // Without the program, only a single queue keeps flows in order.
  const FileDescriptor steering = LoadQueueSteeringProgram();
  int flags = kDeviceFlags | (steering.is_open() ? IFF_MULTI_QUEUE : 0);
  std::vector<FileDescriptor> queues;
  const int device = queues.emplace_back(OpenQueue(name, flags)).get();
  // Without an owner, any user in the namespace could open a further queue.
  if (ioctl(device, TUNSETOWNER, uintptr_t{geteuid()}) != 0 ||
      ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6) != 0 || ioctl(device, TUNSETPERSIST, 1) != 0) {
    ThrowDeviceError("set up device " + name);
  }
  if (!steering.is_open() || (flags & IFF_MULTI_QUEUE) == 0) return queues;
  if (int program = steering.get(); ioctl(device, TUNSETSTEERINGEBPF, &program) != 0)
    ThrowDeviceError("set the steering program of device " + name);
  while (queues.size() < vswitch::kMaxTunQueueCount) queues.push_back(OpenQueue(name, flags));
  return queues;
}

// `command` has no argument with a space in it. `program` is from iproute2, and reports its own errors on stderr.
void RunNetworkCommand(const char* program, std::string namespace_name, const std::string& command) {
  std::vector<std::string> words = absl::StrSplit(command, ' ');
  words.insert(words.begin(), {program, "-netns", std::move(namespace_name)});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t process = 0;
  errno = posix_spawnp(&process, program, nullptr, nullptr, arguments.data(), environ);
  if (errno == ENOENT) {  // Even root's PATH may lack the directory of `tc`.
    errno =
        posix_spawn(&process, fmt::format("/sbin/{}", program).c_str(), nullptr, nullptr, arguments.data(), environ);
  }
  if (errno != 0) ThrowDeviceError(fmt::format("run {}, from the package iproute2", program));
  int status = 0;
  if (waitpid(process, &status, 0) != process || status != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("'{} {}' failed", program, command));
  }
}

// "ew" and the number in decimal or, where that exceeds the kernel's 15 characters, "e" and the number in hexadecimal.
std::string GetDeviceName(PortId port) {
  const std::string decimal_name = fmt::format("ew{}", ToNumber(port));
  return decimal_name.size() < IFNAMSIZ ? decimal_name : fmt::format("e{:x}", ToNumber(port));
}

}  // namespace

TunDevice::TunDevice(std::string namespace_name, PortId port)
    : namespace_name_(std::move(namespace_name)), name_(GetDeviceName(port)) {
  const FileDescriptor network_namespace(open(GetNamespacePath(namespace_name_).c_str(), O_RDONLY | O_CLOEXEC));
  if (namespace_name_.find('/') != std::string::npos || fstat(network_namespace.get(), &namespace_status_) != 0) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--netns is '{}', which is not a network namespace; create it with 'ip netns add'",
                                   namespace_name_));
  }
  std::async(std::launch::async, [&] {
    queues_ = OpenQueues(network_namespace, name_);
    statistics_ = FileDescriptor(open("/proc/thread-self/net/dev", O_RDONLY | O_CLOEXEC));
  }).get();
}

void TunDevice::Configure(const DeviceSettings& settings) const {
  const auto run = [this](const std::string& command) { RunNetworkCommand("ip", namespace_name_, command); };
  run("link set lo up");
  run(fmt::format("link set {} mtu {} txqueuelen {}", name_, settings.mtu, kTransmitQueueLength));
  // The device's own queues hold the backlog. Default qdiscs for all 256 possible queues would take up to 25 MB.
  RunNetworkCommand("tc", namespace_name_, fmt::format("qdisc replace dev {} root noqueue", name_));
  std::set<IpFamily> families;
  for (const IpAddress& address : settings.addresses) families.insert(address.family);
  // A link-local address would only send router solicitations, which the switch drops as spoofed.
  if (std::filesystem::exists("/proc/sys/net/ipv6")) run(fmt::format("link set {} addrgenmode none", name_));
  run(fmt::format("link set {} up", name_));
  for (const IpAddress& address : settings.addresses) {
    const auto subnet = std::ranges::find_if(settings.subnets, [&](auto& prefix) { return prefix.Contains(address); });
    run(fmt::format("address replace {}/{} dev {}{}", address.ToString(),
                    subnet == settings.subnets.end() ? GetBitCount(address.family) : subnet->length, name_,
                    address.family == IpFamily::kV6 ? " nodad" : ""));
  }
  // The metric differs between devices, so several ports can share a namespace.
  const std::string route_suffix =
      fmt::format("dev {} metric {}", name_, 1024 + std::hash<std::string>()(name_) % 65536);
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
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = pread(statistics_.get(), buffer.data(), buffer.size(), std::ssize(text))) > 0;) {
    text.append(buffer.data(), size);
  }
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<absl::string_view> columns = absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    uint64_t count = 0;
    if (columns.size() > kTransmitDropColumn && columns[0] == name_ &&
        absl::SimpleAtoi(columns[kTransmitDropColumn], &count)) {
      return count;
    }
  }
  return 0;
}

}  // namespace epochwall::attach
