#include "cli/attach/device_holder.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "cli/attach/port_query.h"
#include "common/command_error.h"
#include "common/local_socket.h"
#include "protocol/policy/claim_request.h"
#include "switch/io/attach_socket.h"
#include "switch/io/packet_socket.h"
#include "switch/keeper/keeper_process.h"
#include "switch/pipeline/io.h"

namespace epochwall::attach {
namespace {

constexpr Duration kAcceptTimeout = 5s;
// Part of the time that a restarted switch takes to carry the port's packets.
constexpr Duration kReconnectInterval = 5ms;
// The descriptor keeps a deleted namespace alive, for at most this long.
constexpr Duration kExistenceCheckInterval = 250ms;
constexpr Duration kRemovalCheckInterval = 1s;
// From a notice's connection to its message. Senders repeat their notices.
constexpr Duration kNoticeTimeout = 100ms;
// Half of what a switch receives as one message.
constexpr size_t kMaxOfferSize = 64 << 10;

bool IsExternal(const proto::TunOffer& offer) { return PortId{offer.port()} == datapath::kExternalPort; }

}  // namespace

DeviceHolder::DeviceHolder(Device& device, TrustedUsers trusted_users, PortId port, uint64_t port_fingerprint,
                           Endpoint tunnel_address, Epoch epoch)
    : device_(device), tunnel_address_(tunnel_address), trusted_users_(std::move(trusted_users)) {
  offer_.set_format_version(vswitch::kAttachFormatVersion);
  offer_.set_port(ToNumber(port));
  offer_.set_port_fingerprint(port_fingerprint);
  offer_.set_epoch(epoch);
}

void DeviceHolder::LendToSwitch(uint64_t attach_time) {
  const std::string subject = "the switch at " + tunnel_address_.ToString();
  offer_.set_attach_time(attach_time);
  const ConnectResult result = Connect();
  if (result == ConnectResult::kAbsent)
    throw CommandError(ExitCode::kUnavailable, subject + " is not running on this machine");
  if (result == ConnectResult::kUntrusted) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format(
            "the process that listens as {} belongs to neither root, the user epochwall nor the owner of --state-dir",
            subject));
  }
  std::optional<proto::TunStatus> status = WaitForStatus(kAcceptTimeout);
  // From the shutdown on, the switch cannot send an acceptance, and so keeps the port's current device.
  if (!status && shutdown(socket_.get(), SHUT_RDWR) == 0) status = WaitForStatus(0s);
  if (!status) throw CommandError(ExitCode::kUnavailable, subject + " did not answer");
  if (!status->has_accepted_in_cluster()) {
    throw CommandError(ExitCode::kFailure, fmt::format("{} refused the device: {}", subject, status->refusal()));
  }
  offer_.set_cluster_id(status->accepted_in_cluster());
  ClaimNoticeSocket();
}

void DeviceHolder::KeepLending(ExternalRoutes* routes, const std::function<bool()>& is_removed) {
  Instant next_removal_check_time;
  while (device_.Exists() && ReceiveNotices() && ReceiveReleaseRequest()) {
    device_.RestoreSettings();
    ClaimNoticeSocket();
    if (!socket_.is_open() && !outage_start_time_) outage_start_time_ = BootClock::now();
    if (!socket_.is_open() && Connect() != ConnectResult::kConnected) {
      if (const Instant now = BootClock::now(); is_removed && now >= next_removal_check_time) {
        if (is_removed()) return;
        next_removal_check_time = now + kRemovalCheckInterval;
      }
      DiscardStalePackets();
      std::this_thread::sleep_for(kReconnectInterval);
      continue;
    }
    if (!outage_start_time_) ReportOverflow(routes);
    const std::optional<proto::TunStatus> status = WaitForStatus(
        routes != nullptr ? ExternalRoutes::kHeartbeatTimeout : kExistenceCheckInterval, /*watches_device=*/true);
    if (routes != nullptr)
      status && status->has_heartbeat() ? routes->HandleHeartbeat(status->heartbeat()) : routes->WithdrawRoutes();
    if (!socket_.is_open() && outage_start_time_) {  // The switch closed the connection without accepting the offer.
      DiscardStalePackets();
      std::this_thread::sleep_for(kReconnectInterval);
    }
    if (status && status->has_refusal()) return;
    if (status && status->has_accepted_in_cluster()) {
      outage_start_time_.reset();
      offer_.clear_announced_addresses();
      offer_.clear_vrrp_packets();
    }
    if (status && status->has_moved()) FollowPort(status->moved());
  }
}

void DeviceHolder::ClaimNoticeSocket() {
  if (notice_listener_.is_open() || !device_.FollowsPort() || IsExternal(offer_)) return;
  notice_listener_ = vswitch::ListenForNotices(offer_.cluster_id(), PortId{offer_.port()});
  if (notice_listener_.is_open()) return;
  proto::TunNotice notice;
  notice.set_attach_time(offer_.attach_time());
  vswitch::SendNotice(offer_.cluster_id(), PortId{offer_.port()}, notice);
}

bool DeviceHolder::ReceiveNotices() {
  for (int count = 0; count < SOMAXCONN; ++count) {
    const FileDescriptor socket = AcceptLocally(notice_listener_);
    if (!socket.is_open()) break;
    proto::TunNotice notice;
    if (!trusted_users_.IncludesPeer(socket) || !WaitUntilReadable(socket, BootClock::now() + kNoticeTimeout) ||
        vswitch::ReceiveAttachMessage(socket, notice) != vswitch::ReceiveResult::kReceived) {
      continue;
    }
    if (notice.attach_time() > offer_.attach_time()) return false;
    // A switch that is cut off still claims the ports that have left it.
    if (notice.moved().epoch() > offer_.epoch()) FollowPort(notice.moved());
  }
  return true;
}

bool DeviceHolder::ReceiveReleaseRequest() {
  const FileDescriptor socket = AcceptLocally(device_.lock());
  if (!socket.is_open() || !IsPeerOfSameUser(socket)) return true;
  const std::optional<LocalMessage> message = ReceiveLocalMessage(socket, BootClock::now() + kNoticeTimeout);
  proto::ReleaseRequest request;
  if (!message || !request.ParseFromString(message->bytes) || !ShouldRelease(request)) return true;
  shutdown(socket_.get(), SHUT_RDWR);
  device_.Unlock();  // The sender takes the lock when `socket` closes.
  return false;
}

bool DeviceHolder::ShouldRelease(const proto::ReleaseRequest& request) {
  const proto::TunStatus::FoundPort& port = request.port();
  if (port.port_fingerprint() == offer_.port_fingerprint()) {
    if (port.port() == offer_.port() && request.tunnel_address() == tunnel_address_.ToString()) return false;
    // A switch that is cut off still claims the ports that have left it.
    if (!port.is_arriving()) return port.epoch() >= offer_.epoch();
  } else if (!request.is_from_operator()) {
    return false;
  }
  // A device is not taken from a port that its switch may still have.
  if (!socket_.is_open()) return request.is_from_operator();
  proto::TunOffer query;
  query.mutable_port_query()->add_ports(offer_.port());
  const proto::TunStatus status = SwitchQuerier(tunnel_address_).SendQuery(query, trusted_users_, kNoticeTimeout);
  return status.has_port_list() && status.port_list().ports().empty();
}

void DeviceHolder::FollowPort(const proto::TunStatus::Move& move) {
  const Endpoint address = Endpoint::ParseField("moved.tunnel_address", move.tunnel_address());
  offer_.set_epoch(move.epoch());
  if (std::exchange(tunnel_address_, address) == address) return;
  shutdown(socket_.get(), SHUT_RDWR);  // The parent process may still have the socket open.
  socket_ = FileDescriptor();
}

// The queues are non-blocking. A short read discards the rest of its packet.
void DeviceHolder::DiscardStalePackets() {
  const Instant now = BootClock::now();
  if (now < outage_start_time_.value_or(now) + keeper::kMaxOutage) return;
  const bool is_ethernet = vswitch::IsPacketSocket(device_.queues().front());
  for (bool has_read = true; has_read && BootClock::now() < now + kReconnectInterval;) {
    const uint64_t earlier_count = discarded_count_;
    for (const FileDescriptor& queue : device_.queues()) {
      MessagePrefix message{};
      const ssize_t size = read(queue.get(), message.data(), message.size());
      if (size <= 0) continue;
      ++discarded_count_;
      if (std::optional<VrrpPacket> packet = FindVrrpPacket(message, size, is_ethernet))
        RecordVrrpPacket(*std::move(packet));
      if (std::optional<std::string> address = FindAnnouncedAddress(message, is_ethernet))
        RecordAnnouncement(*std::move(address));
    }
    has_read = discarded_count_ > earlier_count;
  }
}

void DeviceHolder::RecordAnnouncement(std::string address) {
  const auto& addresses = offer_.announced_addresses();
  if (IsExternal(offer_) || std::cmp_greater_equal(addresses.size(), policy::kMaxClaimsPerPort)) return;
  if (std::ranges::count(addresses, address) == 0) offer_.add_announced_addresses(std::move(address));
}

void DeviceHolder::RecordVrrpPacket(VrrpPacket packet) {
  auto& packets = *offer_.mutable_vrrp_packets();
  const auto previous = std::ranges::find(packets, packet.router_key, &proto::TunOffer::VrrpPacket::router_key);
  if (previous != packets.end()) packets.erase(previous);
  if (IsExternal(offer_) || offer_.ByteSizeLong() > kMaxOfferSize) return;
  proto::TunOffer::VrrpPacket& recorded = *packets.Add();
  recorded.set_router_key(packet.router_key);
  recorded.set_ip_packet(std::move(packet.bytes));
  recorded.set_read_time(BootClock::now().time_since_epoch().count());
}

void DeviceHolder::ReportOverflow(ExternalRoutes* routes) {
  const uint64_t count = device_.ReadOverflowCount() + discarded_count_;
  if (count <= reported_overflow_count_ && routes == nullptr) return;
  proto::TunOverflow overflow;
  overflow.set_message_count(count - std::min(count, reported_overflow_count_));
  if (routes != nullptr) routes->ReportUplink(overflow);
  if (vswitch::SendAttachMessage(socket_, overflow)) reported_overflow_count_ += overflow.message_count();
}

DeviceHolder::ConnectResult DeviceHolder::Connect() {
  FileDescriptor socket = vswitch::ConnectForAttachment(tunnel_address_);
  if (!socket.is_open()) return ConnectResult::kAbsent;
  if (!trusted_users_.IncludesPeer(socket)) return ConnectResult::kUntrusted;
  if (!vswitch::SendAttachMessage(socket, offer_, device_.queues())) return ConnectResult::kAbsent;
  socket_ = std::move(socket);
  return ConnectResult::kConnected;
}

std::optional<proto::TunStatus> DeviceHolder::WaitForStatus(Duration timeout, bool watches_device) {
  std::array requests{pollfd{socket_.get(), POLLIN}, pollfd{notice_listener_.get(), POLLIN},
                      pollfd{device_.lock().get(), POLLIN}, pollfd{device_.events().get(), POLLIN}};
  if (poll(requests.data(), watches_device ? requests.size() : 2, static_cast<int>(timeout / 1ms)) <= 0)
    return std::nullopt;
  proto::TunStatus status;
  const vswitch::ReceiveResult result = vswitch::ReceiveAttachMessage(socket_, status);
  if (result == vswitch::ReceiveResult::kReceived) {
    if (status.has_accepted_in_cluster()) device_.LimitQueueCount(std::max(status.queue_count(), 1U));
    return status;
  }
  if (result == vswitch::ReceiveResult::kClosed) socket_ = FileDescriptor();
  return std::nullopt;
}

}  // namespace epochwall::attach
