// The rules of pins.
#include <fmt/format.h>

#include <utility>

#include "tests/model/pins/world.h"
#include "tests/model/world.h"

namespace epochwall::model::pins {

bool World::IsRestoring() const { return !std::ranges::all_of(holders_, &Holder::is_read); }

bool World::IsSoleOwner(int port) const { return variant_ != Variant::kNoExemption && GetPolicy().IsSoleOwner(port); }

// An unread holder may have a pin, but not of a port that can receive.
bool World::MaySkipRestore(int port) const {
  return variant_ != Variant::kNoExemption && !pin_.IsSet() && GetPolicy().IsOnlyReceiver(port);
}

void World::PushPin() {
  for (Holder& holder : holders_) {
    if (!holder.is_read || holder.possible_pins.back() == pin_) continue;
    holder.pushes.push_back(pin_);
    holder.possible_pins.push_back(pin_);
  }
}

void World::SetPin(Pin pin) {
  if (std::exchange(pin_, pin) != pin) PushPin();
}

// Overwrite before use: whether a packet that depends on `pin_` may pass.
bool World::IsReplicated(bool allows_exemption) const {
  const bool is_exempt =
      allows_exemption && (IsSoleOwner(pin_.port) || (variant_ == Variant::kExemptActiveOwner && pin_.IsSet() &&
                                                      pin_.port == GetPolicy().FindActiveOwner()));
  const auto is_conflicting = [&](const Pin& pin) {
    return pin.IsSet() && (is_exempt ? pin != kUnknownPin && pin.port != pin_.port : pin != pin_);
  };
  size_t acknowledged_count = 0;
  for (const Holder& holder : holders_) {
    if (variant_ != Variant::kIgnoreStaleHolder && std::ranges::any_of(holder.possible_pins, is_conflicting)) {
      return false;
    }
    if (holder.possible_pins.size() == 1 && holder.possible_pins[0] == pin_) ++acknowledged_count;
  }
  const size_t required_count =
      variant_ == Variant::kTwoAcknowledgements ? 2 : std::max<size_t>(2, holders_.size() - 1);
  const bool skips_quorum = is_exempt && (pin_.port == kFixedIpOwner || variant_ == Variant::kExemptActiveOwner ||
                                          variant_ == Variant::kExemptAddressPair);
  return !pin_.IsSet() || skips_quorum || acknowledged_count >= required_count;
}

// One change at a time. Returns false while the previous change, or its packet, waits.
bool World::TryChangePin(Direction direction, Pin pin) {
  if (pin == pin_) return true;
  if (variant_ != Variant::kConcurrentChanges &&
      (changing_direction_.value_or(direction) != direction || !IsReplicated())) {
    return false;
  }
  SetPin(pin);
  changing_direction_ = direction;
  if (++change_count_ > 8) throw Violation(fmt::format("progress: {} pin changes passed no packet", change_count_));
  return true;
}

bool World::RecordHandshake(Direction direction, Pin pin, bool has_note) {
  const bool clears_notes = has_note || pin != pin_;
  if (!TryChangePin(direction, pin)) return false;
  notes_[direction == kIncoming ? kOutgoing : kIncoming][pin.port] = 0;
  if (clears_notes && variant_ != Variant::kKeepOtherNotes) notes_ = {};
  if (direction == kOutgoing && variant_ != Variant::kKeepOwnSynNotes) notes_[kOutgoing] = {};
  return IsReplicated();
}

bool World::ReceiveDatagram(const Packet& packet) {
  const Pin sender{packet.port};
  if (IsRestoring() && pin_ != sender) {
    if (packet.kind == kRequest || !MaySkipRestore(packet.port)) return false;
    DeliverPacket(packet);
    restore_exemptions_.push_back({packet.port, epoch_});
    return true;
  }
  // An admitted datagram counts even if a wipe then discards it.
  if (packet.kind == kRequest || expected_ports_ != PortSet().set(kNoPort)) expected_ports_.set(packet.port);
  if (variant_ == Variant::kEraseThenWrite && pin_ != sender && packet.kind == kRequest) {
    SetPin({});
    if (!IsReplicated()) return false;
  }
  const bool pins_sender =
      pin_.IsSet() ? variant_ != Variant::kKeepFirstPin : packet.kind == kRequest || variant_ == Variant::kPinResponses;
  if (pins_sender && !TryChangePin(kIncoming, sender)) return false;
  highest_stamp_ = std::max(highest_stamp_, packet.stamp);
  if (!IsReplicated()) return false;
  DeliverPacket(packet);
  return true;
}

bool World::SendDatagram(const Packet& packet) {
  const bool is_current = epoch_ >= highest_stamp_ || variant_ == Variant::kIgnoreStamp;
  if (pin_.IsSet() && (GetPolicy().CanReceive(pin_.port) || !is_current)) {
    ForwardPacket(packet, pin_.port);
    return true;
  }
  const int active_owner = GetPolicy().FindActiveOwner();
  if (IsRestoring()) {
    if (MaySkipRestore(active_owner)) {
      restore_exemptions_.push_back({active_owner, epoch_});
    } else if (variant_ != Variant::kSendDuringRestore) {
      return false;
    }
  } else {
    if (variant_ != Variant::kKeepPinAfterFallback && !TryChangePin(kOutgoing, {})) return false;
    if (variant_ != Variant::kUnawaitedUnpinning && !IsReplicated()) return false;
    if (variant_ == Variant::kPinOutgoingFlow) SetPin({active_owner});
  }
  ForwardPacket(packet, active_owner);
  return true;
}

bool World::ReceiveSegment(const Packet& packet) {
  if (IsRestoring() && packet.kind != kData) return false;
  if (packet.kind == kSyn) {
    notes_[kIncoming][packet.port] = packet.number;
  } else if (packet.kind == kSynAck) {
    const bool has_note = notes_[kOutgoing][packet.port] == packet.number;
    if (!has_note && pin_.IsSet() && pin_ != Pin{packet.port, packet.number}) {
      if (pin_.port != packet.port || !IsSoleOwner(packet.port)) return true;
      overwritten_numbers_.insert(pin_.number);
    }
    if (!RecordHandshake(kIncoming, {packet.port, packet.number}, has_note)) return false;
  } else if (!pin_.IsSet()) {
    if (!IsRestoring() && variant_ != Variant::kNoPinFromSegment) SetPin({packet.port});
  } else if (pin_.port != packet.port && variant_ != Variant::kDeliverOtherOwner) {
    return true;
  }
  DeliverPacket(packet);
  return true;
}

bool World::SendSegment(Packet& packet) {
  int port = pin_.IsSet() ? pin_.port : GetPolicy().FindActiveOwner();
  const bool knows_port = pin_.IsSet() || (variant_ == Variant::kSegmentDuringRestore && MaySkipRestore(port));
  if (IsRestoring() && (!knows_port || packet.kind != kData)) return false;
  if (packet.kind == kSynAck) return SendSynAck(packet, port);
  if (packet.kind == kSyn) {
    SendSyn(packet);
    return true;
  }
  if (variant_ == Variant::kTcpFallback && !GetPolicy().CanReceive(port)) port = GetPolicy().FindActiveOwner();
  ForwardPacket(packet, port);
  return true;
}

void World::SendSyn(const Packet& packet) {
  bool follows_pin = pin_.number == packet.number && variant_ != Variant::kRepeatedSynToActiveOwner;
  if (follows_pin && GetPolicy().deleted[pin_.port] && variant_ != Variant::kNoExemption) {
    follows_pin = false;
    orphaned_numbers_.insert(packet.number);
  }
  const int port = follows_pin ? pin_.port : GetPolicy().FindActiveOwner();
  notes_[kOutgoing][port] = packet.number;
  ForwardPacket(packet, port);
}

// `port` is the pinned port, or else the active owner.
bool World::SendSynAck(Packet& packet, int port) {
  const auto* const note = std::ranges::find(notes_[kIncoming], packet.number);
  const bool has_note = note != notes_[kIncoming].end();
  if (has_note) {
    port = static_cast<int>(note - notes_[kIncoming].begin());
  } else if (pin_ != Pin{port, packet.number} && variant_ != Variant::kUncheckedSynAck) {
    if (!IsSoleOwner(port)) return true;
    if (std::exchange(packet.port, port) != port) {
      RecordLimit(kSynAckToSoleOwner);
      misrouted_numbers_.insert(packet.number);
    }
  }
  if (has_note || pin_.IsSet()) {
    if (!RecordHandshake(kOutgoing, {port, packet.number}, has_note)) return false;
  }
  RecordExemption(port);
  ForwardPacket(packet, port);
  return true;
}

void World::ProcessQueue(Direction direction) {
  std::vector<Packet>& queue = queues_[direction];
  if (queue.empty()) return;
  Packet& packet = queue.front();
  const bool is_done = direction == kIncoming ? (is_tcp_ ? ReceiveSegment(packet) : ReceiveDatagram(packet))
                                              : (is_tcp_ ? SendSegment(packet) : SendDatagram(packet));
  if (!is_done) return;
  queue.erase(queue.begin());
  if (changing_direction_ == direction) changing_direction_.reset();
  change_count_ = 0;
}

}  // namespace epochwall::model::pins
