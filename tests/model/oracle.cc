// The oracle takes TCP orientations from the VMs' sockets, and UDP orientations from the order of sends and admissions.
// To judge a packet it reads switches only for the ID and status of the copies that exist, never for an orientation.
#include <algorithm>

#include "world.h"

namespace epochwall::model {

// Whether the port's table has each override of the deferred holder's entry, or a switch that was never wiped has.
bool World::AreOverridesKnown(int port, int holder) const {
  const Placement& placement = GetPlacement(port);
  const Value since = placement.deferred_since[holder];
  const Table& table = hosts_[placement.host].partitions[port].table;
  if (table.binding == placement.binding && table.writer == placement.deferred_by[holder]) return true;
  for (int other = 0; other < host_count_; ++other) {
    if (!placement.listed_since[other] || placement.listed_since[other] > since || hosts_[other].start_epoch >= since)
      continue;
    if (!placement.deferred_by[other]) return true;
    if (other != placement.host && placement.deferred_since[other] > since && AreOverridesKnown(port, other))
      return true;
  }
  return false;
}

// A deferred holder's TCP entry counts until a handshake overrides it, or nothing can show that none has.
bool World::IsVoid(int port, int holder) const {
  const Placement& placement = GetPlacement(port);
  if (!is_tcp_ || !placement.deferred_by[holder]) return false;
  return oracle_.override_epochs[port] >= placement.deferred_since[holder] || !AreOverridesKnown(port, holder);
}

std::vector<Entry> World::ListCopies(int port) const {
  std::vector<Entry> copies;
  for (int host = 0; host < host_count_; ++host) {
    const Partition& partition = hosts_[host].partitions[port];
    if (!IsListed(partition, GetPlacement(port), host)) continue;
    const bool is_table = partition.table.binding == GetPlacement(port).binding;
    if (is_table || !IsVoid(port, host)) copies.push_back(partition.entry);
    if (is_table && partition.table.own_deferred_since && GetPlacement(port).deferred_by[host] && !IsVoid(port, host))
      copies.push_back(partition.table.own_deferred_entry);
  }
  return copies;
}

EntryStatus World::GetCopyStatus(int port) const {
  EntryStatus status = kAbsent;
  for (const Entry& copy : ListCopies(port)) {
    if (copy.id == oracle_.retentions[port].id) status = std::max(status, copy.status);
  }
  return status;
}

// Only a wipe, a reboot or the delisting of an unread holder excuses the loss of an entry. So does, for a deferred
// holder's TCP entry, the end of the table after every witness is lost, or of that holder's own table before it has
// read one.
void World::ObserveFault(bool may_lose_entries) {
  for (const int port : {0, 1}) {
    Retention& retention = oracle_.retentions[port];
    if (may_lose_entries) retention.status = std::min(retention.status, GetCopyStatus(port));
    retention.has_seen_fault = true;
    retention.must_survive_wipe = false;
    if (!retention.status) retention = {};
  }
}

void World::ObserveWipe() {
  for (const int port : {0, 1}) {
    RequireLiveness(!oracle_.retentions[port].must_survive_wipe || GetCopyStatus(port) == kConfirmed,
                    "one wipe lost a same-host connection");
  }
  ObserveFault(/*may_lose_entries=*/true);
}

// Called again when a held packet is released.
void World::ObserveSend(Message& packet) {
  const Retention& retention = oracle_.retentions[packet.port];
  packet.sender_had_entry &= retention.status != kAbsent;
  packet.recorded_openers = oracle_.last_recorded_openers[packet.port];
  if (is_tcp_) return;
  if (!retention.is_in_flow) oracle_.possible_openers |= GetOpener(packet.port);
  packet.true_openers = retention.is_in_flow ? oracle_.opener : oracle_.possible_openers;
  packet.flow_number = oracle_.flow_number;
}

void World::ObserveDelivery(const Message& packet, Value required_openers, bool is_admission) {
  Retention& sender = oracle_.retentions[packet.port];
  Retention& receiver = oracle_.retentions[1 - packet.port];
  const bool has_flow = sender.is_in_flow || receiver.is_in_flow;
  Value expected = packet.true_openers;
  if (is_tcp_ && packet.kind >= kData &&
      !(packet.is_sender_established && AreVmsConnected() && IsInConnection(vms_[1 - packet.port], packet))) {
    // One VM is not in the segment's connection. A later handshake may have replaced the sender's entry, and without
    // one the segment is judged by the receiver's.
    expected |=
        packet.recorded_openers | (packet.sender_had_entry ? 0 : oracle_.last_recorded_openers[1 - packet.port]);
  }
  if (!packet.sender_had_entry && !receiver.status) {
    if (packet.kind == kEmptyAck) expected |= GetOpener(1 - packet.port);
    if (packet.kind == kReset) expected |= GetOpener(packet.port);
  }
  if (!is_tcp_) expected |= oracle_.possible_openers;
  if (has_flow && packet.flow_number == oracle_.flow_number) expected = oracle_.opener;
  Value allowed = 0;
  for (int epoch = epoch_floor_; epoch <= GetHead(); ++epoch) allowed |= log_[epoch].allowed_openers;
  if (!(expected & required_openers & allowed))
    throw Violation("safety: a packet passed though its true orientation is denied");
  if (!is_admission) return;

  const bool is_late = sender.id != packet.entry.id;  // The datagram outlived the entry that sent it.
  const Value opener = GetOpener(packet.port);
  if (!has_flow) oracle_.opener = opener;
  if (oracle_.opener == opener) {
    receiver.is_in_flow = true;
    sender.is_in_flow |= !is_late;
  }
  oracle_.possible_openers = is_late ? oracle_.possible_openers | opener : opener;
  oracle_.is_ambiguous = is_late && oracle_.possible_openers == kBothOpeners;
  ++oracle_.flow_number;
}

void World::ObserveSameHostDelivery(int port) {
  const Placement& placement = GetPlacement(port);
  int holder_count = 0;
  for (int host = 0; host < host_count_; ++host)
    holder_count += host != placement.host && placement.listed_since[host] && !placement.deferred_by[host];
  Retention& retention = oracle_.retentions[port];
  retention.must_survive_wipe = holder_count > 0 && retention.status == kConfirmed && !retention.has_seen_fault;
}

void World::CheckInvariant() const {
  for (const int port : {0, 1}) {
    for (const Entry& copy : ListCopies(port)) {
      if (copy.opener & ~oracle_.last_recorded_openers[port]) throw Violation("invariant: a listed copy is stale");
    }
  }
}

void World::CheckProperties(int first_port) const {
  World(*this).CheckSafety(first_port);
  World(*this).CheckLiveness(first_port);
}

// Makes every table of `port`, those of former bindings too, decide alone.
void World::CheckSafety(int port) {
  AppendEpoch(kBothOpeners);
  RunUntilIdle();
  RunAction(kExpire, 1 - port);
  for (int host = 0; host < host_count_; ++host) {
    RunAction(kMoveVm, port, host);
    for (const int sender : {0, 1}) SendFromVm(sender);
    DeliverPending();
  }
}

void World::CheckLiveness(int first_port) {
  constexpr int kNoHost = -1;
  for (Host& host : hosts_) host.is_cut_off = false;
  for (const int port : {0, 1}) vms_[port].host = GetPlacement(port).host;
  are_commits_stalled_ = false;
  committed_epoch_ = GetHead();
  pending_indexes_.clear();
  held_packets_.clear();
  RunUntilIdle();
  for (const Entry& copy : ListCopies(first_port)) {
    RequireLiveness(copy == GetVmPartition(first_port).entry, "a replica is incomplete");
  }
  const auto end_count = std::ranges::count_if(oracle_.retentions, [&](const Retention& retention) {
    return retention.status == kConfirmed && (is_tcp_ || retention.is_in_flow);
  });
  const Value udp_openers = end_count > 0 && !oracle_.is_ambiguous ? oracle_.opener : kBothOpeners;
  const Value openers = is_tcp_ ? vms_[0].opener | vms_[1].opener : udp_openers;
  if (!is_tcp_ || (AreVmsConnected() && end_count > 0)) {
    ProbeTraffic(first_port, openers, kNoHost, "an allowed connection is blocked");
    if (end_count == 2 && vms_[0].host != vms_[1].host) {
      ProbeTraffic(first_port, openers, vms_[first_port].host, "an allowed connection is blocked with one end cut off");
    }
  }

  // The server keeps an established socket, so that the client needs a challenge ACK to reset it.
  RunAction(kClose, first_port);
  if (vms_[1 - first_port].state != kEstablished) RunAction(kClose, 1 - first_port);
  for (const int port : {0, 1}) RunAction(kExpire, port);
  AppendEpoch(GetOpener(first_port));
  for (const Action step : {kConnect, kSend, kSend}) {
    RunUntilIdle();
    RunAction(step, first_port);
  }
  ReplicateOverrides(first_port);
  DeliverPending();
  RequireLiveness(!is_tcp_ || AreVmsConnected(), "a handshake is refused");
  ProbeTraffic(first_port, GetOpener(first_port), kNoHost, "a new connection is blocked");
}

void World::ProbeTraffic(int first_port, Value allowed_openers, int cut_off_host, const char* description) {
  AppendEpoch(allowed_openers);
  ExpireLeasesBefore(GetHead());
  for (int host = 0; host < host_count_; ++host) {
    if (host != cut_off_host) ApplyEpoch(host, GetHead());
  }
  for (const int port : {first_port, 1 - first_port}) {
    if (is_tcp_ && vms_[port].state != kEstablished) continue;
    vms_[1 - port].received_count = 0;
    SendFromVm(port);
    if (vms_[0].host == vms_[1].host) {
      // The packet may wait for replication.
      const std::vector<Value> waiting_indexes = pending_indexes_;
      RunUntilIdle();
      pending_indexes_ = waiting_indexes;
    }
    DeliverPending();
    RequireLiveness(vms_[1 - port].received_count > 0, description);
  }
}

void World::RequireLiveness(bool condition, const char* description) const {
  if (!condition && ChecksLiveness(variant_)) throw Violation(std::string("liveness: ") + description);
}

}  // namespace epochwall::model
