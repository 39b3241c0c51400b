// Derives each packet's expected receiver from what the VMs sent and received. It reads the pin only to name a limit.
#include <fmt/format.h>

#include <span>

#include "tests/model/pins/world.h"
#include "tests/model/world.h"

namespace epochwall::model::pins {

void World::RecordExemption(int port) {
  exemption_ = IsSoleOwner(port) && (port == kFixedIpOwner || IsRestoring())
                   ? std::optional(Exemption{port, epoch_, IsRestoring()})
                   : std::nullopt;
}

void World::RecordLimit(Limit limit) {
  if (variant_ == Variant::kNoExemption) throw Violation(fmt::format("the absence of limits: {}", kLimitNames[limit]));
  limits_.set(limit);
}

void World::ReportMisrouting(const std::string& message) {
  const int newest_epoch = std::max({epoch_, highest_stamp_, std::ranges::max(delivered_stamps_)});
  const auto has_held_since = [&](const Exemption& exemption, bool (Policy::*predicate)(int) const) {
    return std::ranges::all_of(std::span(log_).subspan(exemption.epoch, newest_epoch - exemption.epoch + 1),
                               [&](const Policy& policy) { return (policy.*predicate)(exemption.port); });
  };
  if (pin_.number != 0 && overwritten_numbers_.contains(pin_.number)) return RecordLimit(kRepeatedSynToNewOwner);
  if (orphaned_numbers_.contains(pin_.number)) return RecordLimit(kRepeatedSynAfterDeletion);
  for (const Exemption& exemption : lost_exemptions_) {
    if (!has_held_since(exemption, &Policy::IsSoleOwner)) return RecordLimit(kPinLostThenOwnersChanged);
    if (is_tcp_ && pin_.IsSet() && pin_.port != exemption.port && pin_.number == 0) {
      return RecordLimit(kPinLostThenOtherOwnerSent);
    }
    if (exemption.was_restoring) return RecordLimit(kRestoreInterrupted);
  }
  for (const Exemption& exemption : restore_exemptions_) {
    if (!has_held_since(exemption, &Policy::IsOnlyReceiver)) return RecordLimit(kOwnersChangedAfterRestoreExemption);
  }
  throw Violation("routing: " + message);
}

void World::DeliverPacket(const Packet& packet) {
  if (packet.kind != kSyn && packet.kind != kData) RecordExemption(packet.port);
  if (!is_tcp_) {
    const int stamp = std::max(packet.stamp, delivered_stamps_[packet.port]);
    delivered_stamps_ = {};
    delivered_stamps_[packet.port] = stamp;
  }
  if (packet.kind == kRequest) {
    expected_ports_ = PortSet().set(packet.port);
    lost_exemptions_.clear();
    restore_exemptions_.clear();
  } else if (packet.kind == kResponse) {
    // A response moves a pin, but does not replace one that was lost.
    const bool may_be_unpinned = expected_ports_[kNoPort] || !lost_exemptions_.empty();
    const bool may_be_pinned = expected_ports_.reset(kNoPort).any();
    expected_ports_ = PortSet().set(kNoPort, may_be_unpinned).set(packet.port, may_be_pinned);
  } else if (packet.kind == kSyn && socket_.kind == kNone) {
    socket_ = {.kind = kSynAck, .port = packet.port, .number = packet.number, .responder_number = ++last_number_};
  } else if (packet.kind == kSynAck && socket_.kind == kSyn && packet.number == socket_.number) {
    socket_ = {kData, packet.port, packet.number};
    lost_exemptions_.clear();
  } else if (packet.kind == kData && socket_.kind == kData && packet.port != socket_.port && !IsRestoring()) {
    ReportMisrouting(
        fmt::format("a segment from port {} entered a connection with port {}", packet.port, socket_.port));
  }
}

void World::ForwardPacket(const Packet& packet, int port) {
  last_destination_ = port;
  if (port == kNoPort) return;
  if (!is_tcp_) {
    if (expected_ports_[port]) return;
    if (!expected_ports_[kNoPort] || port != GetPolicy().FindActiveOwner()) {
      return ReportMisrouting(
          fmt::format("a datagram went to port {}, outside the set {}", port, expected_ports_.to_string()));
    }
    expected_ports_ = PortSet().set(kNoPort);
  } else if (packet.kind == kSyn) {
    network_.push_back({kSynAck, port, packet.number});
  } else if (port != packet.port) {
    if (packet.kind == kSynAck && misrouted_numbers_.contains(packet.number)) return;  // Counted when first sent.
    ReportMisrouting(fmt::format("a segment went to port {} instead of port {}", port, packet.port));
  } else if (packet == socket_ && packet.kind == kSynAck && Draw(2) == 0) {  // The final ACK arrives.
    socket_.kind = kData;
    lost_exemptions_.clear();
    ReceiveSegment({kData, port});
  }
}

void World::UpdateExpectedPorts() {
  for (int port = 0; port < kPortCount; ++port) {
    if (expected_ports_[port] && !GetPolicy().CanReceive(port) && epoch_ >= delivered_stamps_[port]) {
      expected_ports_.set(kNoPort);
    }
  }
}

void World::DrainQueues() {
  for (int round = 0; !queues_[kIncoming].empty() || !queues_[kOutgoing].empty(); ++round) {
    if (round == 200) throw Violation("progress: packets wait without a fault");
    for (Holder& holder : holders_) {
      holder.is_silent = false;
      AdvanceHolder(holder);
    }
    ProcessQueue(kIncoming);
    UpdateExpectedPorts();
    ProcessQueue(kOutgoing);
  }
}

// After the faults stop, a TCP peer that retains the connection gets replies once it sends.
void World::CheckRecovery() {
  const auto is_other_port = [&](const Pin& pin) { return pin.IsSet() && pin.port != socket_.port; };
  const auto has_other_port = [&](const Holder& holder) {
    return is_other_port(holder.pin) || std::ranges::any_of(holder.pushes, is_other_port);
  };
  if (socket_.kind != kData || is_other_port(pin_) || std::ranges::any_of(holders_, has_other_port)) return;
  queues_[kIncoming].push_back({kData, socket_.port});
  queues_[kOutgoing].push_back(socket_);
  DrainQueues();
  if (last_destination_ != socket_.port) {
    throw Violation(fmt::format("recovery: replies go to port {} instead of port {}", last_destination_, socket_.port));
  }
}

}  // namespace epochwall::model::pins
