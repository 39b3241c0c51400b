// Plays both ends of many TCP connections between VMs and the outside, open-loop, and prints a JSON report.
//
// A connection's tuple follows from its index, so separate runs continue the same connections. The VMs are sockets on
// the VM link, and the outside is a TUN device. Every packet that arrives is compared with the one that was sent.
// With `--direction opens`, the VMs instead open connections through SNAT, and each end answers what it receives.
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
// A thread sleeps on a timer, not on its descriptors. Otherwise the node under test would pay for waking an idle core
// with each packet, which it does not for a NIC.
constexpr Duration kPollInterval = 100us;
constexpr size_t kMaxBurstSize = 64;
constexpr uint32_t kOutsideAddressCount = 100;
constexpr size_t kLabelSize = 12;
constexpr uint32_t kOutsidePortCount = 16;  // Of each outside address, for opens.

struct Options {
  std::vector<std::tuple<uint64_t, std::string, std::string, std::string, std::string>> vms;
  std::string namespace_name;
  std::string device_name;
  std::string first_outside_address;
  std::string direction = "both";
  int tcp_flags = packet::kTcpAck;
  uint32_t connection_count = 0;
  uint32_t first_connection = 0;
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
        arrivals_(size_t{packets_per_thread_} * options.thread_count),
        is_opening_(options.direction == "opens"),
        latencies_(arrivals_.size()),
        public_ports_(is_opening_ ? arrivals_.size() : 0) {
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

  // A segment of the handshake with `index` in `arrivals_`. A `public_port` of 0 selects the form at the VM.
  packet::Bytes BuildHandshakePacket(uint32_t index, uint8_t flags, uint16_t public_port = 0) const {
    const uint32_t connection = options_.first_connection + index;
    const Vm& vm = vms_[connection % vms_.size()];
    const uint32_t index_in_vm = connection / vms_.size();
    const uint32_t port_index = index_in_vm / kOutsideAddressCount;
    const packet::PacketBuilder outbound(
        public_port != 0 ? vm.public_address : vm.private_address,
        IpAddress::FromV4(first_outside_address_ + index_in_vm % kOutsideAddressCount));
    const uint16_t vm_port = public_port != 0 ? public_port : 1024 + port_index / kOutsidePortCount;
    const uint16_t outside_port = 8000 + port_index % kOutsidePortCount;
    if (flags == packet::kTcpSyn) return outbound.BuildTcp({vm_port, outside_port, flags, index, 0});
    if (flags == packet::kTcpAck) return outbound.BuildTcp({vm_port, outside_port, flags, index + 1, index + 1});
    return outbound.Reverse().BuildTcp({outside_port, vm_port, flags, index, index + 1});
  }

  void SendFromOutside(uint32_t thread_index, const packet::Bytes& bytes) const {
    if (write(queues_[thread_index].get(), bytes.data(), bytes.size()) < 0) ThrowSystemError("write to the device");
  }

  static void SendFromVm(const Vm& vm, const packet::Bytes& bytes) {
    const packet::Bytes frame = packet::BuildVmFrame(vm.port, bytes);
    sendto(vm.socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&vm.vm_link),
           sizeof vm.vm_link);
  }

  // A run without `seconds` takes each connection in turn. Otherwise 1% of them get half of the packets.
  void SendPacket(uint32_t thread_index, uint32_t sequence, std::minstd_rand& random) {
    if (is_opening_) {
      const uint32_t index = thread_index * packets_per_thread_ + sequence;
      return SendFromVm(vms_[(options_.first_connection + index) % vms_.size()],
                        BuildHandshakePacket(index, packet::kTcpSyn));
    }
    Label label{thread_index, sequence, sequence / direction_count_ * options_.thread_count + thread_index};
    if (options_.seconds > 0) label.connection = random() % (options_.connection_count / (random() % 2 == 0 ? 100 : 1));
    if (IsInbound(sequence)) return SendFromOutside(thread_index, BuildPacket(label, /*is_private=*/false));
    SendFromVm(GetVm(label), BuildPacket(label, /*is_private=*/true));
  }

  // Only the TTL and the IP header's checksum may differ.
  static bool IsSamePacket(const packet::IpPacket& ip, packet::ByteSpan expected) {
    constexpr size_t kAddressOffset = 12;
    return std::ranges::equal(ip.bytes.subspan(kAddressOffset), expected.subspan(kAddressOffset));
  }

  // Returns false for a duplicate.
  bool RecordArrival(size_t index) {
    if (arrivals_[index].exchange(true)) return false;
    latencies_[index] = static_cast<float>(ToSeconds(BootClock::now() - GetDueTime(index % packets_per_thread_)));
    return true;
  }

  // These two return false for a wrong packet. `vm` is null for the outside.
  bool HandleLabelledPacket(const packet::IpPacket& ip, const Vm* vm) {
    Label label{UINT32_MAX};
    if (ip.GetPayloadSize() >= kLabelSize) std::memcpy(&label, &ip.bytes[ip.payload_offset], kLabelSize);
    return label.thread_index < options_.thread_count && label.sequence < packets_per_thread_ &&
           vm == (IsInbound(label.sequence) ? &GetVm(label) : nullptr) &&
           IsSamePacket(ip, BuildPacket(label, vm != nullptr)) &&
           RecordArrival(size_t{label.thread_index} * packets_per_thread_ + label.sequence);
  }

  bool HandleHandshakePacket(uint32_t thread_index, const packet::IpPacket& ip, const Vm* vm) {
    constexpr uint8_t kSynAck = packet::kTcpSyn | packet::kTcpAck;
    const uint32_t index = ip.tcp_sequence - (ip.tcp_flags == packet::kTcpAck ? 1 : 0);
    if (index >= arrivals_.size()) return false;
    if (vm != nullptr) {
      SendFromVm(*vm, BuildHandshakePacket(index, packet::kTcpAck));
      return vm == &vms_[(options_.first_connection + index) % vms_.size()] &&
             IsSamePacket(ip, BuildHandshakePacket(index, kSynAck));
    }
    if (!ip.IsSyn())
      return IsSamePacket(ip, BuildHandshakePacket(index, packet::kTcpAck, public_ports_[index])) &&
             RecordArrival(index);
    const uint16_t public_port = public_ports_[index] = ip.tuple.ports.src_port;
    SendFromOutside(thread_index, BuildHandshakePacket(index, kSynAck, public_port));
    return IsSamePacket(ip, BuildHandshakePacket(index, packet::kTcpSyn, public_port));
  }

  void CheckPacket(uint32_t thread_index, packet::ByteSpan bytes, const Vm* vm) {
    const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(bytes);
    // The namespaces send their own, as when a packet loops during a route's withdrawal.
    if (ip && (ip->tuple.protocol != IPPROTO_TCP || ip->is_icmp_error)) return;
    if (!ip || !(is_opening_ ? HandleHandshakePacket(thread_index, *ip, vm) : HandleLabelledPacket(*ip, vm)))
      ++wrong_count_;
  }

  // `descriptors` has the TUN queue, and then the sockets of `vms`.
  // Returns false if there was none.
  bool ReceivePackets(uint32_t thread_index, std::span<pollfd> descriptors, std::span<const Vm* const> vms) {
    if (poll(descriptors.data(), descriptors.size(), 0) <= 0) return false;
    std::array<uint8_t, 2048> buffer;
    for (size_t index = 0; index < descriptors.size(); ++index) {
      const size_t offset = index == 0 ? 0 : packet::kVmLinkHeaderSize;
      for (size_t count = 0; descriptors[index].revents != 0 && count < 4 * kMaxBurstSize; ++count) {
        const ssize_t size = index == 0 ? read(descriptors[0].fd, buffer.data(), buffer.size())
                                        : recv(descriptors[index].fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
        if (size < static_cast<ssize_t>(offset)) break;
        CheckPacket(thread_index, std::span(buffer).first(size).subspan(offset), index == 0 ? nullptr : vms[index - 1]);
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
      if (!ReceivePackets(thread_index, descriptors, vms) && BootClock::now() < GetDueTime(sequence))
        std::this_thread::sleep_for(kPollInterval);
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
      if (ReceivePackets(thread_index, descriptors, vms)) {
        last_receive_time_ = receive_time = BootClock::now();
      } else {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }

  // Times are those at which the packets were due, in seconds of CLOCK_BOOTTIME.
  json::object MakeReport() const {
    std::vector<float> latencies;
    std::array<std::optional<uint32_t>, 2> last_sequences;  // Of a lost packet, and of a received one.
    size_t lost_inbound_count = 0;
    for (size_t index = 0; index < arrivals_.size(); ++index) {
      if (arrivals_[index]) latencies.push_back(latencies_[index]);
      if (!arrivals_[index] && IsInbound(index % packets_per_thread_)) ++lost_inbound_count;
      std::optional<uint32_t>& last = last_sequences[arrivals_[index] ? 1 : 0];
      last = std::max<uint32_t>(last.value_or(0), index % packets_per_thread_);
    }
    const auto format_time = [&](std::optional<uint32_t> sequence) {
      return sequence ? ToSeconds(GetDueTime(*sequence).time_since_epoch()) : 0;
    };
    std::ranges::sort(latencies);
    const auto get_percentile_us = [&](size_t percent) {
      return latencies.empty() ? 0 : 1e6 * latencies[latencies.size() * percent / 100];
    };
    return {{"sent", arrivals_.size()},
            {"received", latencies.size()},
            {"lost_inbound", lost_inbound_count},
            {"p50_us", get_percentile_us(50)},
            {"p99_us", get_percentile_us(99)},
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
  std::vector<std::atomic<bool>> arrivals_;  // Of each packet, or of each handshake's ACK.
  const bool is_opening_;
  std::vector<float> latencies_;  // In seconds since the packet or the SYN was due.
  std::vector<std::atomic<uint16_t>> public_ports_;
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
  app.add_option("--direction", options.direction)->check(CLI::IsMember({"inbound", "outbound", "both", "opens"}));
  app.add_option("--flags", options.tcp_flags, "Of each TCP segment");
  app.add_option("--connections", options.connection_count)->required()->check(CLI::Range(100, 10'000'000));
  app.add_option("--first-connection", options.first_connection, "Of the opens");
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 64));
  app.add_option("--rate", options.rate, "Packets or opens a second")->required()->check(CLI::PositiveNumber);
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
