// delay-network: joins the TUN devices tun0, tun1, ... with a delay and a rate limit for each sender, on kernels
// without netem. A packet for 10.88.N.X goes to device N. bench/delayed_cluster.py uses it.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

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

[[noreturn]] void ForwardPackets(std::vector<pollfd> devices, Duration delay, double bytes_per_second) {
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
      std::ignore = write(devices[get_destination(packet)].fd, packet.data(), packet.size());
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
  CLI::App app("Joins TUN devices with a delay and a rate limit.");
  app.add_option("--devices", device_count)->required()->check(CLI::Range(2, 256));
  app.add_option("--round-trip-ms", round_trip_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--mbit", megabits_per_second, "Each sender's rate")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<pollfd> devices(device_count);
  for (size_t index = 0; index < device_count; ++index) devices[index] = epochwall::OpenDevice(index);
  std::cout << "ready\n" << std::flush;
  epochwall::ForwardPackets(devices, epochwall::FromSeconds(round_trip_ms / 2e3), megabits_per_second * 1e6 / 8);
}
