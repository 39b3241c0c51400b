// delay-network: joins the TUN devices tun0, tun1, ... with a delay and a rate limit for each sender, on kernels
// without netem. A packet for 10.88.N.X goes to device N. bench/delayed_cluster.py uses it.
//
// With --tunnel-device, that device's packets first pass a thread named "tunnel", as in a network that is tunnelled
// through user space. Each line on stdin sets that thread's packets a second, and its CPU microseconds for each.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <map>
#include <optional>
#include <thread>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall {
namespace {

constexpr size_t kDeviceIndexOffset = 18;  // In an IPv4 header.

pollfd OpenDevice(size_t index) {
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "tun{}", index);
  if (ioctl(descriptor, TUNSETIFF, &request) != 0) ThrowSystemError("create a TUN device");
  return {descriptor, POLLIN, 0};
}

struct TunnelLimits {
  std::atomic<double> packets_per_second = 1e9;
  std::atomic<double> cpu_microseconds = 0;
};

// The device's own queue holds the packets that wait.
[[noreturn]] void RunTunnel(pollfd device, int output, const TunnelLimits& limits) {
  prctl(PR_SET_NAME, "tunnel");
  std::string buffer(1 << 16, '\0');
  for (Instant send_time = BootClock::now();;) {
    const ssize_t size = read(device.fd, buffer.data(), buffer.size());
    if (size < 0) {
      poll(&device, 1, -1);
      continue;
    }
    const Instant now = BootClock::now();
    for (const Instant end_time = now + FromSeconds(limits.cpu_microseconds / 1e6); BootClock::now() < end_time;) {
    }
    send_time = std::max(send_time, now - 20ms) + FromSeconds(1 / limits.packets_per_second);
    if (send_time > now + 2ms) std::this_thread::sleep_for(send_time - now);
    std::ignore = write(output, buffer.data(), size);
  }
}

// Returns the descriptor from which the packets of `device` can be read.
int StartTunnel(pollfd device) {
  static TunnelLimits limits;
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) != 0 || fcntl(ends[0], F_SETFL, O_NONBLOCK) != 0)
    ThrowSystemError("create a socket pair");
  std::thread(RunTunnel, device, ends[1], std::cref(limits)).detach();
  std::thread([] {
    for (double rate = 0, microseconds = 0; std::cin >> rate >> microseconds;) {
      limits.packets_per_second = rate;
      limits.cpu_microseconds = microseconds;
    }
  }).detach();
  return ends[0];
}

[[noreturn]] void ForwardPackets(std::vector<pollfd> devices, std::optional<size_t> tunnel_index, Duration delay,
                                 double bytes_per_second) {
  const std::vector<pollfd> outputs = devices;
  if (tunnel_index) devices.at(*tunnel_index).fd = StartTunnel(devices.at(*tunnel_index));
  std::vector<Instant> link_idle_times(devices.size());
  std::multimap<Instant, std::string> packets;  // By arrival time.
  std::string buffer(1 << 16, '\0');
  const auto get_destination = [](const std::string& packet) {
    return static_cast<uint8_t>(packet[kDeviceIndexOffset]);
  };
  while (true) {
    const Instant now = BootClock::now();
    for (; !packets.empty() && packets.begin()->first <= now; packets.erase(packets.begin())) {
      const std::string& packet = packets.begin()->second;
      std::ignore = write(outputs[get_destination(packet)].fd, packet.data(), packet.size());
    }
    const Duration wait = packets.empty() ? 1s : std::max<Duration>(packets.begin()->first - BootClock::now(), 0s);
    const timespec timeout{wait / 1s, wait % 1s / 1ns};
    ppoll(devices.data(), devices.size(), &timeout, nullptr);
    for (size_t index = 0; index < devices.size(); ++index) {
      if (devices[index].revents == 0) continue;
      for (ssize_t size = 0; (size = read(devices[index].fd, buffer.data(), buffer.size())) > 0;) {
        if (buffer[0] >> 4 != 4 || get_destination(buffer) >= devices.size()) continue;
        Instant& idle_time = link_idle_times[index];
        idle_time = std::max(idle_time, BootClock::now()) + FromSeconds(size / bytes_per_second);
        packets.emplace(idle_time + delay, buffer.substr(0, size));
      }
    }
  }
}

}  // namespace
}  // namespace epochwall

int main(int argc, char** argv) {
  size_t device_count = 0;
  double round_trip_ms = 2.3;
  double megabits_per_second = 300;
  std::optional<size_t> tunnel_index;
  CLI::App app("Joins TUN devices with a delay and a rate limit.");
  app.add_option("--devices", device_count)->required()->check(CLI::Range(2, 256));
  app.add_option("--round-trip-ms", round_trip_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--mbit", megabits_per_second, "Each sender's rate")->check(CLI::PositiveNumber);
  app.add_option("--tunnel-device", tunnel_index);
  CLI11_PARSE(app, argc, argv);
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<pollfd> devices(device_count);
  for (size_t index = 0; index < device_count; ++index) devices[index] = epochwall::OpenDevice(index);
  std::cout << "ready\n" << std::flush;
  epochwall::ForwardPackets(devices, tunnel_index, epochwall::FromSeconds(round_trip_ms / 2e3),
                            megabits_per_second * 1e6 / 8);
}
