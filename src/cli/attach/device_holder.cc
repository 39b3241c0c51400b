#include "cli/attach/device_holder.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "common/command_error.h"
#include "switch/io/attach_socket.h"
#include "switch/keeper/keeper_process.h"

namespace epochwall::attach {
namespace {

constexpr Duration kAcceptTimeout = 5s;
// Part of the time that a restarted switch takes to carry the port's packets.
constexpr Duration kReconnectInterval = 5ms;
// The descriptor keeps a deleted namespace alive, for at most this long.
constexpr Duration kExistenceCheckInterval = 250ms;

}  // namespace

DeviceHolder::DeviceHolder(TunDevice& device, PortId port, uint64_t port_fingerprint, Endpoint tunnel_address,
                           Epoch epoch)
    : device_(device), tunnel_address_(tunnel_address) {
  offer_.set_format_version(vswitch::kAttachFormatVersion);
  offer_.set_port(ToNumber(port));
  offer_.set_port_fingerprint(port_fingerprint);
  offer_.set_epoch(epoch);
}

void DeviceHolder::LendToSwitch() {
  const std::string subject = "the switch at " + tunnel_address_.ToString();
  if (!Connect()) throw CommandError(ExitCode::kUnavailable, subject + " is not running on this machine");
  const std::optional<proto::TunStatus> status = WaitForStatus(kAcceptTimeout);
  if (!status) throw CommandError(ExitCode::kUnavailable, subject + " did not answer");
  if (!status->has_accepted_in_cluster()) {
    throw CommandError(ExitCode::kFailure, fmt::format("{} refused the device: {}", subject, status->refusal()));
  }
  offer_.set_cluster_id(status->accepted_in_cluster());
}

void DeviceHolder::KeepLending() {
  while (device_.Exists()) {
    if (!socket_.is_open() && !outage_start_time_) outage_start_time_ = BootClock::now();
    if (!socket_.is_open() && !Connect()) {
      DiscardStalePackets();
      std::this_thread::sleep_for(kReconnectInterval);
      continue;
    }
    if (!outage_start_time_) ReportOverflow();
    const std::optional<proto::TunStatus> status = WaitForStatus(kExistenceCheckInterval);
    if (status && status->has_refusal()) return;
    if (status && status->has_accepted_in_cluster()) outage_start_time_.reset();
    if (status && status->has_moved()) {
      tunnel_address_ = Endpoint::ParseField("moved.tunnel_address", status->moved().tunnel_address());
      offer_.set_epoch(status->moved().epoch());
      socket_ = FileDescriptor();
    }
  }
}

// The queues are non-blocking. A short read discards the rest of its packet.
void DeviceHolder::DiscardStalePackets() {
  const Instant now = BootClock::now();
  if (now < outage_start_time_.value_or(now) + keeper::kMaxOutage) return;
  std::array<char, 64> buffer{};
  for (bool has_read = true; has_read && BootClock::now() < now + kReconnectInterval;) {
    const uint64_t earlier_count = discarded_count_;
    for (const FileDescriptor& queue : device_.queues()) {
      if (read(queue.get(), buffer.data(), buffer.size()) > 0) ++discarded_count_;
    }
    has_read = discarded_count_ > earlier_count;
  }
}

void DeviceHolder::ReportOverflow() {
  const uint64_t count = device_.ReadOverflowCount() + discarded_count_;
  if (count <= reported_overflow_count_) return;
  proto::TunOverflow overflow;
  overflow.set_message_count(count - reported_overflow_count_);
  if (vswitch::SendAttachMessage(socket_, overflow)) reported_overflow_count_ = count;
}

// Any user can listen at an abstract address while the switch is down, so the first switch's user is pinned.
bool DeviceHolder::Connect() {
  FileDescriptor socket = vswitch::ConnectForAttachment(tunnel_address_);
  const std::optional<uid_t> user = vswitch::GetPeerUser(socket);
  if (!switch_user_) switch_user_ = user;
  if (!user || (user != switch_user_ && user != 0)) return false;
  if (!vswitch::SendAttachMessage(socket, offer_, device_.queues())) return false;
  socket_ = std::move(socket);
  return true;
}

std::optional<proto::TunStatus> DeviceHolder::WaitForStatus(Duration timeout) {
  pollfd request{socket_.get(), POLLIN};
  if (poll(&request, 1, static_cast<int>(timeout / 1ms)) <= 0) return std::nullopt;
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
