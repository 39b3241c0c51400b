#include "cli/attach/tun_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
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
#include "common/command_error.h"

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

std::string GetNamespacePath(const std::string& name) { return "/run/netns/" + name; }

// Moves the calling thread into the namespace.
FileDescriptor OpenDevice(const FileDescriptor& network_namespace, const std::string& name) {
  if (setns(network_namespace.get(), CLONE_NEWNET) != 0) ThrowDeviceError("enter the network namespace");
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device.is_open()) ThrowDeviceError("open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) {
    if (errno == EBUSY) throw CommandError(ExitCode::kFailure, fmt::format("device {} is already attached", name));
    ThrowDeviceError("create device " + name);
  }
  if (ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6) != 0 ||
      ioctl(device.get(), TUNSETPERSIST, 1) != 0) {
    ThrowDeviceError("set up device " + name);
  }
  return device;
}

// `command` has no argument with a space in it. `ip` reports its own errors on stderr.
void RunIpCommand(std::string namespace_name, const std::string& command) {
  std::vector<std::string> words = absl::StrSplit(command, ' ');
  words.insert(words.begin(), {"ip", "-netns", std::move(namespace_name)});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t process = 0;
  errno = posix_spawnp(&process, "ip", nullptr, nullptr, arguments.data(), environ);
  if (errno != 0) ThrowDeviceError("run ip, from the package iproute2");
  int status = 0;
  if (waitpid(process, &status, 0) != process || status != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("'ip {}' failed", command));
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
    descriptor_ = OpenDevice(network_namespace, name_);
    statistics_ = FileDescriptor(open("/proc/thread-self/net/dev", O_RDONLY | O_CLOEXEC));
  }).get();
}

void TunDevice::Configure(const DeviceSettings& settings) const {
  const auto run = [this](const std::string& command) { RunIpCommand(namespace_name_, command); };
  run("link set lo up");
  run(fmt::format("link set {} mtu {} txqueuelen {}", name_, settings.mtu, kTransmitQueueLength));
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
         status.st_dev == namespace_status_.st_dev && ioctl(descriptor_.get(), TUNGETIFF, &request) == 0;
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
