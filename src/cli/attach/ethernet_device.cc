#include "cli/attach/ethernet_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <span>

#include "cli/attach/foreign_sockets.h"
#include "cli/attach/host_filter.h"
#include "cli/attach/ingress_program.h"
#include "cli/attach/iproute.h"
#include "cli/attach/netlink_events.h"
#include "cli/attach/queue_steering.h"
#include "cli/client/json_fields.h"
#include "cli/client/output.h"
#include "common/command_error.h"
#include "common/local_socket.h"
#include "common/mtu.h"
#include "switch/io/packet_socket.h"

namespace epochwall::attach {
namespace {

namespace json = boost::json;
using client::GetText;

// Each holds what the VM sends while its switch restarts. The kernel allocates it only while it is used.
constexpr int kReceiveBufferSize = 4 << 20;
// A namespace's sockets charge the sender for the packets that they have not read.
constexpr int kSendBufferSize = 64 << 20;

constexpr sock_filter kRejectAll[] = {BPF_STMT(BPF_RET | BPF_K, 0)};
// The kernel has removed a VLAN tag by now, and the frame must not pass for an untagged one.
constexpr sock_filter kAcceptUntaggedInput[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 3, 0),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
    BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
    BPF_STMT(BPF_RET | BPF_K, 0)};
// A classic BPF program, as `tc` reads it, that returns TC_ACT_SHOT.
constexpr char kDropProgram[] = "1,6 0 0 2";
// As `tc` lists that program's filter, and the flow cache's program that takes its place.
constexpr char kFilterDescription[] = "pref 1 bpf chain 0 handle 0x1 ";
// libvirt builds a bandwidth limit with several commands, and fails to start the VM if its qdisc vanishes between them.
constexpr Duration kQdiscRemovalDelay = 1s;

std::string GetLockName(uint32_t index) { return fmt::format("epochwall/ethernet/{}", index); }

std::string MakeAlias(uint64_t port_fingerprint) { return MakeLinkAlias(fmt::format("{:016x}", port_fingerprint)); }

[[noreturn]] void ThrowUnusable(const std::string& name, std::string_view problem) {
  throw CommandError(ExitCode::kUsage, fmt::format("device '{}' {}", client::EscapeText(name), problem));
}

template <typename Value>
void SetOption(const FileDescriptor& socket, int level, int option, const Value& value) {
  if (setsockopt(socket.get(), level, option, &value, sizeof value) != 0)
    ThrowSystemError(fmt::format("set option {} of a packet socket", option));
}

void SetFilter(const FileDescriptor& socket, std::span<const sock_filter> program) {
  SetOption(socket, SOL_SOCKET, SO_ATTACH_FILTER,
            sock_fprog{static_cast<uint16_t>(program.size()), const_cast<sock_filter*>(program.data())});
}

// It receives nothing until its filter is replaced.
FileDescriptor OpenPacketSocket(uint32_t index) {
  FileDescriptor queue(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!queue.is_open()) ThrowSystemError("open a packet socket");
  SetFilter(queue, kRejectAll);
  SetOption(queue, SOL_PACKET, PACKET_VNET_HDR, 1);
  SetOption(queue, SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferSize);
  SetOption(queue, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferSize);
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = static_cast<int>(index)};
  if (bind(queue.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    ThrowSystemError("bind a packet socket");
  return queue;
}

FileDescriptor SubscribeToQdiscEvents(uint32_t index) {
  FileDescriptor events = SubscribeToEvents(NETLINK_ROUTE, RTNLGRP_TC);
  const sock_filter accept_device[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, NLMSG_HDRLEN + offsetof(tcmsg, tcm_ifindex)),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(index), 0, 1),
                                       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)};
  SetFilter(events, accept_device);
  return events;
}

bool HasDropFilter(const std::string& name) {
  return RunNetworkCommand("tc", {}, fmt::format("filter show dev {} ingress", name)).find(kFilterDescription) !=
         std::string::npos;
}

void PutDropFilter(const std::string& name) {
  RunNetworkCommand("tc", {}, fmt::format("qdisc replace dev {} ingress", name));
  RunNetworkCommand("tc", {}, fmt::format("filter replace dev {} ingress pref 1 handle 1 bpf da bytecode", name),
                    kDropProgram);
}

// A frame must not wait in a qdisc after its lease has expired.
void RemoveRootQdisc(const std::string& name) {
  RunNetworkCommand("tc", {}, fmt::format("qdisc replace dev {} root noqueue", name));
}

}  // namespace

bool EthernetDevice::IsHeld(uint32_t index) {
  return !ListenLocally(GetLockName(index)).is_open() && !IsForeignSocket(GetLockName(index));
}

void EthernetDevice::RequestRelease(uint32_t index, const proto::ReleaseRequest& request, Duration timeout) {
  const FileDescriptor socket = ConnectLocally(GetLockName(index));
  const Instant deadline = BootClock::now() + timeout;
  if (socket.is_open() && IsPeerOfSameUser(socket) &&
      SendLocalMessage(socket, request.SerializeAsString(), {}, deadline))
    WaitUntilReadable(socket, deadline);
}

// Serving a device cuts it off from this machine, so one that the machine may be using is refused.
EthernetDevice::EthernetDevice(std::string name) : name_(std::move(name)), index_(if_nametoindex(name_.c_str())) {
  if (index_ == 0) ThrowUnusable(name_, "does not exist in this network namespace");
  const json::value link = ListNetworkObjects({}, "-details address show dev " + name_).at(0);
  const json::value* const details = link.as_object().if_contains("linkinfo");
  const std::string kind = details != nullptr ? GetText(*details, "info_kind") : "";
  if (GetText(link, "link_type") != "ether" || (kind != "tun" && kind != "veth"))
    ThrowUnusable(name_, "is neither a TAP device nor a veth end");
  if (link.as_object().contains("master")) ThrowUnusable(name_, "belongs to a bridge or another switch");
  const auto is_configured = [](const json::value& address) { return GetText(address, "scope") != "link"; };
  if (std::ranges::any_of(link.at("addr_info").as_array(), is_configured))
    ThrowUnusable(name_, "has an IP address; expected the host's end of the guest's link");
  name_ = GetText(link, "ifname");
  alias_ = GetText(link, "ifalias");
  lock_ = ListenLocally(GetLockName(index_));
  if (lock_.is_open()) return;
  if (!IsForeignSocket(GetLockName(index_)))
    throw CommandError(ExitCode::kFailure, fmt::format("device {} is already attached", client::EscapeText(name_)));
  lock_ = ListenLocally(GetLockName(index_));  // A holder may have just exited.
}

bool EthernetDevice::IsMarked() const { return alias_.starts_with(MakeLinkAlias("")); }

bool EthernetDevice::IsMarkedFor(uint64_t port_fingerprint) const { return alias_ == MakeAlias(port_fingerprint); }

void EthernetDevice::MarkAmbiguous() {
  alias_ = MakeLinkAlias("ambiguous");
  RunNetworkCommand("ip", {}, fmt::format("link set dev {} alias {}", name_, alias_));
}

void EthernetDevice::Configure(uint64_t port_fingerprint, size_t queue_count) {
  // Without the lock, nothing shows whether the other port's holder still runs.
  if (!lock_.is_open() && IsMarked() && !IsMarkedFor(port_fingerprint))
    ThrowUnusable(name_, fmt::format("has served another port, and another user has bound @{}", GetLockName(index_)));
  ingress_program_ = AttachIngressProgram(index_);
  events_ = SubscribeToQdiscEvents(index_);
  PutDropFilter(name_);
  RemoveRootQdisc(name_);
  // The machine would send its own router solicitations from a link-local address.
  if (const std::string path = fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", name_);
      std::filesystem::exists(path))
    WriteAll(OpenFile(path, O_WRONLY | O_CLOEXEC), "1");
  // The switch enforces the network's MTU.
  RunNetworkCommand("ip", {},
                    fmt::format("link set dev {} alias {} mtu {} group {} up", name_, MakeAlias(port_fingerprint),
                                kMaxNetworkMtu, kAttachedDeviceGroup));
  OpenQueues(queue_count);
}

// Frames bypass a qdisc only until it can be removed, because that drops a burst which the device cannot take whole.
void EthernetDevice::RestoreSettings() try {
  const Instant now = BootClock::now();
  if (!lock_.is_open()) lock_ = ListenLocally(GetLockName(index_));
  if (DiscardEvents(events_)) {
    const std::string name = vswitch::GetBoundDeviceName(queues_[0]);
    const bool has_qdisc = GetText(ListNetworkObjects({}, "link show dev " + name).at(0), "qdisc") != "noqueue";
    SetQdiscBypass(has_qdisc);
    const bool has_filter = HasDropFilter(name);
    if (!has_filter) FilterAttachedDevices();  // A reload of the machine's firewall may have deleted the rules.
    qdisc_removal_time_ = has_qdisc || !has_filter ? std::optional(now + kQdiscRemovalDelay) : std::nullopt;
  } else if (qdisc_removal_time_ && now >= *qdisc_removal_time_) {
    qdisc_removal_time_ = now + kQdiscRemovalDelay;
    const std::string name = vswitch::GetBoundDeviceName(queues_[0]);
    if (!HasDropFilter(name)) PutDropFilter(name);
    RemoveRootQdisc(name);
  }
} catch (const CommandError&) {
  // The device was deleted, or the machine cannot start a process now.
  SetQdiscBypass(true);
  qdisc_removal_time_ = BootClock::now() + kQdiscRemovalDelay;
}

void EthernetDevice::SetQdiscBypass(bool is_enabled) const {
  for (const FileDescriptor& queue : queues_) SetOption(queue, SOL_PACKET, PACKET_QDISC_BYPASS, int{is_enabled});
}

void EthernetDevice::OpenQueues(size_t queue_count) {
  queues_.push_back(OpenPacketSocket(index_));
  // Without the program, only a single queue keeps flows in order. It sees a frame from its IP header on.
  if (const FileDescriptor steering = LoadQueueSteeringProgram(/*is_external=*/false); steering.is_open()) {
    SetOption(queues_.front(), SOL_PACKET, PACKET_FANOUT, (PACKET_FANOUT_EBPF | PACKET_FANOUT_FLAG_UNIQUEID) << 16);
    SetOption(queues_.front(), SOL_PACKET, PACKET_FANOUT_DATA, steering.get());
    int group = 0;
    socklen_t size = sizeof group;
    if (getsockopt(queues_.front().get(), SOL_PACKET, PACKET_FANOUT, &group, &size) != 0)
      ThrowSystemError("read a packet socket's fanout group");
    while (queues_.size() < queue_count)
      SetOption(queues_.emplace_back(OpenPacketSocket(index_)), SOL_PACKET, PACKET_FANOUT,
                PACKET_FANOUT_EBPF << 16 | (group & 0xffff));
  }
  for (const FileDescriptor& queue : queues_) SetFilter(queue, kAcceptUntaggedInput);
}

bool EthernetDevice::Exists() const { return !vswitch::GetBoundDeviceName(queues_.front()).empty(); }

uint64_t EthernetDevice::ReadOverflowCount() const {
  for (const FileDescriptor& queue : queues_) {
    tpacket_stats counts{};
    socklen_t size = sizeof counts;
    if (getsockopt(queue.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size) == 0) overflow_count_ += counts.tp_drops;
  }
  return overflow_count_;
}

}  // namespace epochwall::attach
