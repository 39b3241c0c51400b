// A network path with delay, loss and a rate limit for real TCP, in a private network namespace, without netem.
//
// Packets for kRemoteAddress leave through a TUN device and come back with their two addresses swapped, which keeps the
// checksums valid. So a client that connects to kRemoteAddress reaches the server on kLocalAddress.
#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <thread>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall::relay::testing {

// Holds the calling thread, and the threads that it starts, in the namespace. Throws without CAP_SYS_ADMIN.
class EmulatedNetwork {
 public:
  static constexpr uint32_t kLocalAddress = 0x0a000001;
  static constexpr uint32_t kRemoteAddress = 0x0a000002;
  static constexpr uint16_t kServerPort = 5700;

  struct Options {
    Duration round_trip{};
    double loss_probability = 0;
    Duration packet_time{};  // The server's interface passes one packet at a time in each direction.
  };

  explicit EmulatedNetwork(const Options& options) : options_(options) {
    if (unshare(CLONE_NEWNET) != 0) ThrowSystemError("cannot create a network namespace");
    device_ = OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK);
    ifreq request{.ifr_ifrn = {"path"}};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (ioctl(device_.get(), TUNSETIFF, &request) != 0) ThrowSystemError("cannot create a TUN device");
    if (std::system("ip address add 10.0.0.1/24 dev path && ip link set path txqueuelen 20000 up") != 0) {
      throw std::runtime_error("cannot configure the TUN device with `ip`");
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) ForwardPackets();
    });
  }
  ~EmulatedNetwork() { setns(original_namespace_.get(), CLONE_NEWNET); }

  std::jthread& thread() { return thread_; }

 private:
  struct Direction {
    Instant idle_at;
    std::deque<std::pair<Instant, std::string>> packets;
  };

  void ForwardPackets() {
    std::array<uint8_t, 2048> buffer;
    for (ssize_t size = 0; (size = read(device_.get(), buffer.data(), buffer.size())) > 0;) {
      if (buffer[0] != 0x45 || std::bernoulli_distribution(options_.loss_probability)(random_)) continue;
      std::swap_ranges(&buffer[12], &buffer[16], &buffer[16]);
      Direction& direction = directions_[(buffer[20] << 8 | buffer[21]) == kServerPort ? 1 : 0];
      direction.idle_at = std::max(direction.idle_at, BootClock::now()) + options_.packet_time;
      direction.packets.emplace_back(direction.idle_at + options_.round_trip / 2,
                                     std::string(buffer.begin(), buffer.begin() + size));
    }
    const Instant now = BootClock::now();
    Instant next = now + 10ms;
    for (auto& [idle_at, packets] : directions_) {
      for (; !packets.empty() && packets.front().first <= now; packets.pop_front()) {
        WriteAll(device_, packets.front().second);
      }
      if (!packets.empty()) next = std::min(next, packets.front().first);
    }
    pollfd request{device_.get(), POLLIN, 0};
    const timespec timeout{0, std::max(next - BootClock::now(), Duration::zero()).count()};
    ppoll(&request, 1, &timeout, nullptr);
  }

  Options options_;
  FileDescriptor original_namespace_ = OpenFile("/proc/thread-self/ns/net", O_RDONLY);
  FileDescriptor device_;
  std::mt19937_64 random_{3};
  std::array<Direction, 2> directions_;
  std::jthread thread_;
};

}  // namespace epochwall::relay::testing
