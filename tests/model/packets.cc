// What switches do with packets.
#include <algorithm>

#include "world.h"

namespace epochwall::model {
namespace {

constexpr size_t kMaxHeldPacketCount = 3;

}  // namespace

using enum Variant;

// A VM's packets wait in order. A full queue drops them.
void World::SendPacket(Message packet) {
  packet.owner = vms_[packet.port].host;
  packet.binding = GetVmPartition(packet.port).table.binding;
  packet.sender_had_entry = true;
  ObserveSend(packet);
  const bool is_behind = variant_ != kUnorderedQueue && std::ranges::any_of(held_packets_, [&](const Message& held) {
                           return held.port == packet.port && held.owner == packet.owner;
                         });
  if ((is_behind || ForwardPacket(packet) == Outcome::kWait) && held_packets_.size() < kMaxHeldPacketCount) {
    held_packets_.push_back(packet);
  }
}

void World::ReleasePacket(int port) {
  const auto first = std::ranges::find(held_packets_, port, &Message::port);
  if (first == held_packets_.end()) return;
  ObserveSend(*first);
  if (ForwardPacket(*first) != Outcome::kWait) held_packets_.erase(first);
}

// Until the restore has fenced the previous table, that may record a later handshake, which this SYN's would replace.
bool World::CanRecordSyn(const Partition& partition, Value opener) const {
  if (variant_ == kAdmitOnPeer) return true;
  const Table& table = partition.table;
  const bool may_have_earlier_table =
      !table.placement_epoch || std::ranges::any_of(table.streams, [&](const Stream& stream) {
        return stream.listing && stream.listing < table.binding && !stream.deferred_by;
      });
  return CanCreateEntry(table) || partition.entry.opener == opener ||
         (partition.entry.opener && (!may_have_earlier_table || variant_ == kSynInRestore));
}

World::Outcome World::PassSynAck(int host, int port, Value opener, bool matches_note) {
  if (hosts_[host].partitions[port].entry.opener == opener) return Outcome::kPass;
  return matches_note || variant_ == kNoSynMatch ? CreateEntry(host, port, {opener, kConfirmed}) : Outcome::kDrop;
}

World::Outcome World::ForwardPacket(Message packet) {
  const int host = packet.owner;
  const int port = packet.port;
  const Entry& entry = hosts_[host].partitions[port].entry;
  Table& table = hosts_[host].partitions[port].table;
  if (!table.binding || table.binding != packet.binding) return Outcome::kDrop;
  if (packet.kind == kSyn) {
    if (!CanAdmit(host, GetOpener(port))) return Outcome::kDrop;
    if (!CanRecordSyn(hosts_[host].partitions[port], GetOpener(port))) return Outcome::kWait;
    table.sent_isn = packet.sequence;
  } else if (packet.kind == kSynAck) {
    table.sent_isn = 0;
    const Outcome outcome = PassSynAck(host, port, GetOpener(1 - port), packet.acknowledgement == table.received_isn);
    if (outcome != Outcome::kPass) return outcome;
  } else if (!is_tcp_ && !entry.opener && CreateEntry(host, port, {GetOpener(port), kTentative}) == Outcome::kWait) {
    return Outcome::kWait;
  }
  if (!entry.opener && packet.kind != kSyn && !IsRestored(table) && !(is_tcp_ && variant_ == kTcpInRestore))
    return Outcome::kWait;
  const Partition& peer = GetVmPartition(1 - port);
  if (variant_ == kAskPeer && is_tcp_ && packet.kind == kData && !entry.opener && peer.entry.opener &&
      peer.table.binding == GetPlacement(1 - port).binding) {
    CreateEntry(host, port, peer.entry);
    oracle_.retentions[port] = {};
  }

  const bool is_adopted = table.adopted_stamp > hosts_[host].applied_epoch && packet.kind != kSyn;
  const bool covers_both = packet.kind == kSyn || (!is_adopted && entry.status != kConfirmed);
  packet.entry = entry;
  packet.stamp = is_adopted ? table.adopted_stamp : hosts_[host].applied_epoch;
  packet.stamped_openers = log_[packet.stamp].allowed_openers & (covers_both ? kBothOpeners : entry.opener);
  packet.target_binding = is_adopted ? table.adopted_binding : log_[packet.stamp].placements[1 - port].binding;
  SendMessage(packet);
  return Outcome::kPass;
}

World::Requirement World::FindRequirement(const Message& packet, const Partition& partition) const {
  const Value sender = GetOpener(packet.port);
  const Value receiver = GetOpener(1 - packet.port);
  const Table& table = partition.table;
  const Entry& local = partition.entry;
  const Entry& remote = packet.entry;
  const bool matches_note = packet.acknowledgement == table.sent_isn;
  const bool is_simultaneous_open = packet.sequence == table.received_isn && local.opener == sender;
  if (packet.kind == kSyn) return {sender, true};
  if (packet.kind == kSynAck ? !is_simultaneous_open : packet.kind == kRefusal && matches_note) return {receiver, true};
  if ((!local.opener && !remote.opener && variant_ != kNoChallenge) || variant_ == kNoteAlwaysAdmits) {
    if (packet.kind == kEmptyAck && table.sent_isn) return {receiver, true};
    if (packet.kind == kReset && table.received_isn) return {sender, true};
  }
  if (variant_ == kHeaderOnly && remote.status == kConfirmed) return {remote.opener};
  if (local.status == remote.status || variant_ == kNoOverride)
    return {static_cast<Value>(local.opener | remote.opener)};
  return {local.status > remote.status ? local.opener : remote.opener};
}

// The newer of the receiver's verdict and the packet's stamp decides. An entry with that orientation adopts the stamp.
bool World::PassDeliveryGate(const Message& packet, Value opener) {
  Partition& partition = GetVmPartition(1 - packet.port);
  Table& table = partition.table;
  Value epoch = hosts_[vms_[1 - packet.port].host].applied_epoch;
  Value source_binding = log_[epoch].placements[packet.port].binding;
  bool is_allowed = log_[epoch].allowed_openers & opener;
  const auto adopt_stamp = [&](Value stamp, Value binding) {
    if (stamp <= epoch || variant_ == kNoAdoption) return;
    epoch = stamp;
    source_binding = binding;
    is_allowed = true;
    if (partition.entry.opener != opener) return;
    table.adopted_stamp = stamp;
    table.adopted_binding = binding;
  };
  if (partition.entry.opener == opener) adopt_stamp(table.adopted_stamp, table.adopted_binding);
  if (packet.stamped_openers & (variant_ == kStampCoversBoth ? kBothOpeners : opener))
    adopt_stamp(packet.stamp, packet.binding);
  // A receiver without a lease asks the sender for a verdict that the stamp does not cover.
  if (epoch < epoch_floor_ && (log_[packet.stamp].allowed_openers & opener)) adopt_stamp(packet.stamp, packet.binding);
  // A former binding speaks for its port only at its own stamp.
  const bool is_from_former_binding = source_binding > packet.stamp && variant_ != kNoSourceBinding;
  return is_allowed && (is_from_former_binding ? packet.stamp : epoch) >= epoch_floor_;
}

void World::ReceivePacket(const Message& packet) {
  const Value port = 1 - packet.port;
  const Value host = vms_[port].host;
  const Value sender = GetOpener(packet.port);
  Partition& partition = GetVmPartition(port);
  Table& table = partition.table;
  const Entry& local = partition.entry;
  const Entry& remote = packet.entry;
  if (!table.binding || (packet.target_binding > table.binding && variant_ != kNoTargetBinding)) return;
  if (variant_ == kLearnHeader && is_tcp_ && !local.opener && remote.opener && packet.kind == kData) {
    CreateEntry(host, port, remote);
    oracle_.retentions[port] = {};
  }
  if (variant_ == kTieBreak && local.status == kTentative && remote.status == kTentative && port == 1)
    partition.entry = {};

  const Requirement requirement = FindRequirement(packet, partition);
  if (!requirement.openers) return;
  for (const Value opener : {GetOpener(0), GetOpener(1)}) {
    if ((requirement.openers & opener) && !PassDeliveryGate(packet, opener)) return;
  }
  const bool matches_note = packet.acknowledgement == table.sent_isn;
  const bool is_admission = remote.status == kTentative && !local.opener;
  if (packet.kind == kSyn) {
    if (!CanAdmit(host, sender) || !CanRecordSyn(partition, sender)) return;
    table.received_isn = packet.sequence;
  } else if (packet.kind == kSynAck && requirement.is_admitted_by_note) {
    if (PassSynAck(host, port, requirement.openers, matches_note) != Outcome::kPass) return;
  } else if (is_admission &&
             CreateEntry(host, port, {.opener = sender, .status = kConfirmed, .opener_id = remote.id}) !=
                 Outcome::kPass) {
    return;
  }
  if ((packet.kind == kSynAck || packet.kind == kRefusal) && matches_note) table.sent_isn = 0;
  // During a restore only a SYN, its refusal or a TCP sender's confirmed entry decides alone.
  const bool decides_alone = packet.kind == kSyn || (packet.kind == kRefusal && matches_note) ||
                             (remote.status == kConfirmed && (is_tcp_ || variant_ == kUdpInRestore)) ||
                             (is_tcp_ && variant_ == kTcpInRestore);
  if (!local.opener && !IsRestored(table) && !decides_alone) return;

  if (remote.status == kTentative && local.opener == sender) {
    SendMessage({.kind = kConfirmation, .port = port, .owner = host, .entry = remote});
  }
  if (!is_tcp_ && remote.opener == GetOpener(port)) ConfirmEntry(port, remote.opener_id);
  ObserveDelivery(packet, requirement.openers, is_admission);
  const bool uses_entry = local.opener && (packet.kind == kSynAck || !requirement.is_admitted_by_note);
  if (packet.owner == host && uses_entry) {
    if (!IsReplicated(partition) && variant_ != kNoSameHostWait) return;
    ObserveSameHostDelivery(port);
  }
  ReceiveAtVm(port, packet);
}

void World::ConfirmEntry(int port, Value id) {
  Partition& partition = GetVmPartition(port);
  Entry& entry = partition.entry;
  if (!partition.table.binding || entry.status != kTentative || (entry.id != id && variant_ != kNoConfirmationId))
    return;
  entry.status = kConfirmed;
  partition.table.is_entry_unreplicated = true;
  oracle_.retentions[port].status = std::max(oracle_.retentions[port].status, GetCopyStatus(port));
}

}  // namespace epochwall::model
