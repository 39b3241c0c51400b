// Plays both ends of many TCP connections between VMs and the outside, open-loop, and prints a JSON report.
//
// A connection's tuple follows from its index, so separate runs continue the same connections. The VMs are sockets on
// the VM link, and the outside is a TUN device. Every packet that arrives is compared with the one that was sent.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <future>
#include <iostream>
#include <random>
#include <thread>

#include "common/files.h"
#include "switch/io/udp_socket.h"
#include "switch/packet/builder.h"

namespace epochwall::load {
namespace {

namespace json = boost::json;

constexpr Duration kDrainTime = 300ms;
constexpr size_t kMaxBurstSize = 64;
constexpr uint32_t kOutsideAddressCount = 100;
constexpr size_t kLabelSize = 12;

struct Options {
  std::vector<std::tuple<uint64_t, std::string, std::string, std::string, std::string>> vms;
  std::string namespace_name;
  std::string device_name;
  std::string first_outside_address;
  std::string direction = "both";
  int tcp_flags = packet::kTcpAck;
  uint32_t connection_count = 0;
  uint32_t thread_count = 1;
  double rate = 0;
  double seconds = 0;
  size_t packet_size = 64;
};

struct Vm {
  PortId port{};
  IpAddress private_address;
  IpAddress public_address;
  FileDescriptor socket;
  sockaddr_in vm_link{};
};

// Identifies a packet, in its payload.
struct Label {
  uint32_t thread_index = 0;
  uint32_t sequence = 0;
  uint32_t connection = 0;
};

std::vector<FileDescriptor> OpenTunQueues(const Options& options) {
  const FileDescriptor network_namespace = OpenFile("/run/netns/" + options.namespace_name, O_RDONLY);
  if (setns(network_namespace.get(), CLONE_NEWNET) != 0) ThrowSystemError("enter the namespace");
  std::vector<FileDescriptor> queues;
  while (queues.size() < options.thread_count) {
    ifreq request{};
    options.device_name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
    if (ioctl(queues.emplace_back(OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK)).get(), TUNSETIFF, &request) != 0)
      ThrowSystemError("open device " + options.device_name);
  }
  return queues;
}

class Load {
 public:
  explicit Load(const Options& options)
      : options_(options),
        first_outside_address_(IpAddress::Parse(options.first_outside_address).value().low),
        queues_(std::async(std::launch::async, OpenTunQueues, std::cref(options)).get()),
        direction_count_(options.direction == "both" ? 2 : 1),
        packets_per_thread_((options.seconds > 0 ? static_cast<uint32_t>(options.seconds * options.rate)
                                                 : options.connection_count * direction_count_) /
                            options.thread_count),
        arrivals_(size_t{packets_per_thread_} * options.thread_count) {
    for (const auto& [port, private_address, public_address, udp_address, vm_link] : options.vms) {
      vms_.push_back({PortId{port}, IpAddress::Parse(private_address).value(), IpAddress::Parse(public_address).value(),
                      vswitch::OpenUdpSocket(Endpoint::ParseField("udp_address", udp_address)),
                      Endpoint::ParseField("vm_link", vm_link).ToSocketAddress()});
      const int is_enabled = 0;
      setsockopt(vms_.back().socket.get(), SOL_UDP, UDP_GRO, &is_enabled, sizeof is_enabled);
    }
  }

  json::object Run() {
    start_time_ = BootClock::now() + 100ms;
    std::vector<std::jthread> threads;
    threads.reserve(options_.thread_count);
    for (uint32_t index = 0; index < options_.thread_count; ++index)
      threads.emplace_back(&Load::RunThread, this, index);
    threads.clear();
    return MakeReport();
  }

 private:
  Instant GetDueTime(uint32_t sequence) const {
    return start_time_ + FromSeconds(sequence * (options_.thread_count / options_.rate));
  }
  bool IsInbound(uint32_t sequence) const {
    return direction_count_ == 2 ? sequence % 2 == 0 : options_.direction == "inbound";
  }
  const Vm& GetVm(const Label& label) const { return vms_[label.connection % vms_.size()]; }

  // As it is at the VM if `is_private`, or else as it is outside.
  packet::Bytes BuildPacket(const Label& label, bool is_private) const {
    packet::Bytes payload(options_.packet_size - packet::kIpv4HeaderSize - packet::kTcpHeaderSize);
    std::memcpy(payload.data(), &label, kLabelSize);
    const uint32_t index_in_vm = label.connection / vms_.size();
    const packet::PacketBuilder outbound(
        is_private ? GetVm(label).private_address : GetVm(label).public_address,
        IpAddress::FromV4(first_outside_address_ + index_in_vm % kOutsideAddressCount));
    const uint16_t vm_port = 443, outside_port = 1024 + index_in_vm / kOutsideAddressCount;
    const auto flags = static_cast<uint8_t>(options_.tcp_flags);
    const uint32_t sequence = (flags & packet::kTcpSyn) != 0 ? 0 : 1;
    return IsInbound(label.sequence) ? outbound.Reverse().BuildTcp({outside_port, vm_port, flags, sequence, 1}, payload)
                                     : outbound.BuildTcp({vm_port, outside_port, flags, sequence, 1}, payload);
  }

  // A run without `seconds` takes each connection in turn. Otherwise 1% of them get half of the packets.
  void SendPacket(uint32_t thread_index, uint32_t sequence, std::minstd_rand& random) {
    Label label{thread_index, sequence, sequence / direction_count_ * options_.thread_count + thread_index};
    if (options_.seconds > 0) label.connection = random() % (options_.connection_count / (random() % 2 == 0 ? 100 : 1));
    if (IsInbound(sequence)) {
      const packet::Bytes bytes = BuildPacket(label, /*is_private=*/false);
      if (write(queues_[thread_index].get(), bytes.data(), bytes.size()) < 0) ThrowSystemError("write to the device");
      return;
    }
    const Vm& vm = GetVm(label);
    const packet::Bytes frame = packet::BuildVmFrame(vm.port, BuildPacket(label, /*is_private=*/true));
    sendto(vm.socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&vm.vm_link),
           sizeof vm.vm_link);
  }

  // `vm` is null for the outside. Only the TTL and the IP header's checksum may differ.
  void CheckPacket(packet::ByteSpan bytes, const Vm* vm) {
    constexpr size_t kAddressOffset = 12;
    const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(bytes);
    // The namespaces send their own, as when a packet loops during a route's withdrawal.
    if (ip && (ip->tuple.protocol != IPPROTO_TCP || ip->is_icmp_error)) return;
    Label label{UINT32_MAX};
    if (ip && ip->GetPayloadSize() >= kLabelSize) std::memcpy(&label, &bytes[ip->payload_offset], kLabelSize);
    if (label.thread_index >= options_.thread_count || label.sequence >= packets_per_thread_ ||
        vm != (IsInbound(label.sequence) ? &GetVm(label) : nullptr) ||
        !std::ranges::equal(ip->bytes.subspan(kAddressOffset),
                            std::span<const uint8_t>(BuildPacket(label, vm != nullptr)).subspan(kAddressOffset)) ||
        arrivals_[size_t{label.thread_index} * packets_per_thread_ + label.sequence].exchange(true)) {
      ++wrong_count_;
    }
  }

  // `descriptors` has the TUN queue, and then the sockets of `vms`.
  // Returns false if there was none.
  bool ReceivePackets(std::span<pollfd> descriptors, std::span<const Vm* const> vms, Duration timeout) {
    const timespec wait_time{0, std::clamp<Duration>(timeout, 0ms, 1ms).count()};
    if (ppoll(descriptors.data(), descriptors.size(), &wait_time, nullptr) <= 0) return false;
    std::array<uint8_t, 2048> buffer;
    for (size_t index = 0; index < descriptors.size(); ++index) {
      const size_t offset = index == 0 ? 0 : packet::kVmLinkHeaderSize;
      for (size_t count = 0; descriptors[index].revents != 0 && count < 4 * kMaxBurstSize; ++count) {
        const ssize_t size = index == 0 ? read(descriptors[0].fd, buffer.data(), buffer.size())
                                        : recv(descriptors[index].fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
        if (size < static_cast<ssize_t>(offset)) break;
        CheckPacket(std::span(buffer).first(size).subspan(offset), index == 0 ? nullptr : vms[index - 1]);
      }
    }
    return true;
  }

  void RunThread(uint32_t thread_index) {
    std::vector<pollfd> descriptors{{queues_[thread_index].get(), POLLIN}};
    std::vector<const Vm*> vms;
    for (size_t index = thread_index; index < vms_.size(); index += options_.thread_count)
      descriptors.push_back({vms.emplace_back(&vms_[index])->socket.get(), POLLIN});
    std::minstd_rand random(thread_index + 1);
    for (uint32_t sequence = 0; sequence < packets_per_thread_;) {
      ReceivePackets(descriptors, vms, GetDueTime(sequence) - BootClock::now());
      const Instant now = BootClock::now();
      for (size_t count = 0; count < kMaxBurstSize && sequence < packets_per_thread_ && GetDueTime(sequence) <= now;
           ++count)
        SendPacket(thread_index, sequence++, random);
    }
    const Instant end_time = BootClock::now();
    send_end_time_ = end_time;
    --sending_thread_count_;
    // An overloaded queue may hold packets for seconds, and the next run must not get them.
    for (Instant receive_time = end_time;
         sending_thread_count_ > 0 || BootClock::now() < std::max(receive_time, send_end_time_.load()) + kDrainTime;) {
      if (ReceivePackets(descriptors, vms, 1ms)) last_receive_time_ = receive_time = BootClock::now();
    }
  }

  // Times are those at which the packets were due, in seconds of CLOCK_BOOTTIME.
  json::object MakeReport() const {
    size_t received_count = 0;
    std::array<std::optional<uint32_t>, 2> last_sequences;  // Of a lost packet, and of a received one.
    for (size_t index = 0; index < arrivals_.size(); ++index) {
      received_count += arrivals_[index] ? 1 : 0;
      std::optional<uint32_t>& last = last_sequences[arrivals_[index] ? 1 : 0];
      last = std::max<uint32_t>(last.value_or(0), index % packets_per_thread_);
    }
    const auto format_time = [&](std::optional<uint32_t> sequence) {
      return sequence ? ToSeconds(GetDueTime(*sequence).time_since_epoch()) : 0;
    };
    return {{"sent", arrivals_.size()},
            {"received", received_count},
            {"wrong", wrong_count_.load()},
            {"seconds", ToSeconds(send_end_time_.load() - start_time_)},
            {"receive_seconds", ToSeconds(std::max(last_receive_time_.load(), send_end_time_.load()) - start_time_)},
            {"last_lost_time", format_time(last_sequences[0])},
            {"last_received_time", format_time(last_sequences[1])}};
  }

  const Options& options_;
  const uint32_t first_outside_address_;
  const std::vector<FileDescriptor> queues_;
  const uint32_t direction_count_;
  const uint32_t packets_per_thread_;
  std::vector<Vm> vms_;
  std::vector<std::atomic<bool>> arrivals_;
  Instant start_time_;
  std::atomic<Instant> send_end_time_{};
  std::atomic<Instant> last_receive_time_{};
  std::atomic<uint32_t> sending_thread_count_ = options_.thread_count;
  std::atomic<uint64_t> wrong_count_ = 0;
};

int RunProgram(int argc, char** argv) {
  Options options;
  CLI::App app("The load of bench/gateways.py.");
  app.add_option("--vm", options.vms, "Its port number, private and public address, udp_address and VM link")
      ->required();
  app.add_option("--netns", options.namespace_name, "The outside")->required();
  app.add_option("--device", options.device_name, "A multi-queue TUN device there")->required();
  app.add_option("--outside", options.first_outside_address, "The first of 100 addresses behind it")->required();
  app.add_option("--direction", options.direction)->check(CLI::IsMember({"inbound", "outbound", "both"}));
  app.add_option("--flags", options.tcp_flags, "Of each TCP segment");
  app.add_option("--connections", options.connection_count)->required()->check(CLI::Range(100, 10'000'000));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 64));
  app.add_option("--rate", options.rate, "Packets a second")->required()->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Without it, each connection gets one packet in each direction");
  app.add_option("--size", options.packet_size, "Of each IP packet")->check(CLI::Range(52, 1400));
  CLI11_PARSE(app, argc, argv);
  std::cout << Load(options).Run() << '\n';
  return 0;
}

}  // namespace
}  // namespace epochwall::load

int main(int argc, char** argv) try {
  return epochwall::load::RunProgram(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
