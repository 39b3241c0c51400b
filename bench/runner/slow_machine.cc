#include "bench/runner/slow_machine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <mutex>
#include <random>

#include "bench/runner/private_network.h"
#include "bench/runner/progress.h"
#include "cli/cluster/node_process.h"
#include "common/clock.h"

namespace epochwall::bench {
namespace {

constexpr int kFirstRoutingTable = 1000;
constexpr Duration kMeanCpuPeriod = 100ms;

FileDescriptor CreateDevice(const std::string& name) {
  FileDescriptor device = OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) ThrowSystemError("create the TUN device " + name);
  // Loopback addresses must be able to leave by the device, and to return by it.
  for (const auto& [setting, value] : {std::pair(name + "/route_localnet", "1"),
                                       {name + "/accept_local", "1"},
                                       {name + "/rp_filter", "0"},
                                       {"all/rp_filter", "0"}}) {
    WriteAll(OpenFile("/proc/sys/net/ipv4/conf/" + setting, O_WRONLY | O_CLOEXEC), value);
  }
  return device;
}

void ReturnPackets(const std::stop_token& stop_token, int device, Duration delay, double loss_share) {
  std::mt19937_64 random;
  std::deque<std::pair<Instant, std::string>> packets;
  std::string buffer(1 << 16, '\0');
  while (!stop_token.stop_requested() || !packets.empty()) {
    for (; !packets.empty() && packets.front().first <= BootClock::now(); packets.pop_front()) {
      std::ignore = write(device, packets.front().second.data(), packets.front().second.size());
    }
    pollfd request{device, POLLIN, 0};
    poll(&request, 1, 1);
    for (ssize_t size = 0; (size = read(device, buffer.data(), buffer.size())) > 0;) {
      if (!std::bernoulli_distribution(loss_share)(random))
        packets.emplace_back(BootClock::now() + delay, buffer.substr(0, size));
    }
  }
}

void StealCpuTime(const std::stop_token& stop_token, const cluster::NodeList& nodes, double share) {
  std::mt19937_64 random;
  while (!stop_token.stop_requested()) {
    const double period_seconds = std::uniform_real_distribution(0.0, 2 * ToSeconds(kMeanCpuPeriod))(random);
    for (const auto& [signal_number, period_share] : {std::pair(SIGSTOP, share), {SIGCONT, 1 - share}}) {
      for (const cluster::Node* node : nodes) cluster::SignalNode(*node, signal_number);
      std::this_thread::sleep_for(FromSeconds(period_seconds * period_share));
    }
  }
}

}  // namespace

SlowMachine::SlowMachine(int index, const proto::WorkloadFault& spec, const cluster::NodeList& nodes,
                         const cluster::NodeList& other_nodes) {
  const std::string name = fmt::format("slow{}", index);
  const int table = kFirstRoutingTable + index;
  device_ = CreateDevice(name);
  // The rule for local addresses must follow those below.
  static std::once_flag once_flag;
  std::call_once(once_flag, RunIp, "rule add priority 2 lookup local\nrule delete priority 0\n");
  std::string script =
      fmt::format("link set {0} txqueuelen 10000 up\nroute add default dev {0} table {1}\n", name, table);
  for (const cluster::Node* node : nodes) {
    for (const cluster::Node* other : other_nodes) {
      for (const auto& [source, destination] : {std::pair(node, other), {other, node}}) {
        const std::string rule = fmt::format("priority 1 iif lo from {} to {} lookup {}\n", source->address(),
                                             destination->address(), table);
        script += "rule add " + rule;
        removal_script_ += "rule delete " + rule;
      }
    }
  }
  network_thread_ =
      std::jthread(ReturnPackets, device_.get(), FromSeconds(spec.round_trip_ms() / 2e3), spec.loss_share());
  RunIp(script);
  if (spec.stolen_cpu_share() > 0) cpu_thread_ = std::jthread(StealCpuTime, nodes, spec.stolen_cpu_share());
}

SlowMachine::~SlowMachine() {
  try {
    RunIp(removal_script_);
  } catch (const std::exception& error) {
    PrintProgress(error.what());
  }
}

}  // namespace epochwall::bench
