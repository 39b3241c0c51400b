#include "world.h"

#include <algorithm>
#include <span>
#include <utility>

namespace epochwall::model {

World::World(Variant variant, bool is_tcp, int host_count)
    : variant_(variant), is_tcp_(is_tcp), host_count_(host_count) {
  for (int host = 0; host < host_count; ++host) {
    for (int offset = 1; offset < std::min(host_count, 4); ++offset)
      host_holders_[host][(host + offset) % host_count] = 1;
  }
  vms_[1].host = 1 % host_count;
  AppendPlacements({Placement{vms_[0].host, 1}, Placement{vms_[1].host, 1}});
  RunUntilIdle();
}

void World::AppendEpoch(Value allowed_openers) {
  log_.push_back({allowed_openers, log_.back().placements});
  if (!are_commits_stalled_) committed_epoch_ = GetHead();
}

// A port's effective holders are its exceptions, and its host's other holders from the binding on.
void World::AppendPlacements(ByPort<Placement> placements) {
  AppendEpoch(log_.back().allowed_openers);
  for (const int port : {0, 1}) {
    Placement& placement = placements[port];
    placement.listed_since = exceptions_[port];
    for (int holder = 0; holder < host_count_; ++holder) {
      const Value since = host_holders_[placement.host][holder];
      if (since && !placement.listed_since[holder]) placement.listed_since[holder] = std::max(since, placement.binding);
    }
    if (placement != GetPlacement(port)) placement.epoch = GetHead();
  }
  log_.back().placements = placements;
  ObserveFault(/*may_lose_entries=*/false);
}

void World::Migrate(int port, int host) {
  ByPort<Placement> placements = log_.back().placements;
  Placement& placement = placements[port];
  if (placement.host == host) return;
  // The controller delays the write, because a reboot has left the previous host's table unlisted.
  if (variant_ != Variant::kEarlyReturn) ExpireLeasesBefore(boot_epochs_[port]);
  exceptions_[port] = placement.listed_since;
  placement.prepared_epoch = placement.listed_since[host] && !placement.deferred_by[host] ? placement.epoch : 0;
  const bool has_deferred_holder = placement.deferred_by != ByHost<Value>{};
  if (placement.deferred_by[placement.host] && !placement.udp_kept_since[placement.host])
    placement.udp_kept_since[placement.host] = placement.listed_since[placement.host];
  placement.deferred_since[placement.host] = 0;
  if (std::exchange(placement.deferred_by[placement.host], 0) || !exceptions_[port][placement.host])
    exceptions_[port][placement.host] = placement.binding;
  placement.host = vms_[port].host = host;
  placement.binding = GetHead() + 1;
  AppendPlacements(placements);
  ObserveFault(/*may_lose_entries=*/is_tcp_ && has_deferred_holder);
}

// The operator declares it, so the port starts again without entries. The VM starts once that is committed and applied.
void World::RebootVm(int port, int host) {
  if (hosts_[host].is_cut_off || are_commits_stalled_) return;
  std::erase_if(held_packets_, [&](const Message& packet) { return packet.port == port; });
  ByPort<Placement> placements = log_.back().placements;
  boot_epochs_[port] = GetHead() + 1;
  vms_[port] = {static_cast<Value>(host)};
  placements[port] = {vms_[port].host, boot_epochs_[port]};
  exceptions_[port] = {};
  AppendPlacements(placements);
  ApplyEpoch(host, GetHead());
  ObserveFault(/*may_lose_entries=*/true);
}

// At the request of the port's table, which must lose nothing. A request that outlives its table names no current one.
void World::DeferHolder(int port, int holder) {
  ByPort<Placement> placements = log_.back().placements;
  Placement& placement = placements[port];
  if (holder == placement.host || !placement.listed_since[holder] || placement.deferred_by[holder]) return;
  if (variant_ != Variant::kEarlyDeferral) ExpireLeasesBefore(placement.binding);
  const Table& table = hosts_[placement.host].partitions[port].table;
  const bool is_current = table.binding == placement.binding;
  exceptions_[port][holder] = placement.listed_since[holder];
  placement.deferred_by[holder] = is_current ? table.writer : ++last_id_;
  placement.deferred_since[holder] = GetHead() + 1;
  AppendPlacements(placements);
  ObserveFault(/*may_lose_entries=*/is_tcp_ && !is_current);
}

// The previous host is deferred, misses its next binding, and then returns as a holder or as the port's host.
void World::MigrateThroughDeferredHolder(int port, unsigned argument) {
  const int previous_host = GetPlacement(port).host;
  RunAction(kEvacuate, port, argument);
  if (!GetPlacement(port).deferred_by[previous_host]) return;
  Migrate(port, previous_host);
  Migrate(port, argument / 32 % host_count_);
  if (argument / 256 % 2 != 0) Migrate(port, previous_host);
  hosts_[previous_host].is_cut_off = false;
}

// The new host may record an entry. Then any hosts restart without the binding, and the VM returns to the previous one.
void World::MigrateWithoutCommit(int port, unsigned argument) {
  const int previous_host = GetPlacement(port).host;
  const int opener = argument / 8 % 2;
  are_commits_stalled_ = true;
  Migrate(port, argument % host_count_);
  RunAction(kReuseTuple, opener);
  RunUntilIdle();
  const bool wipes_all_others = argument / 16 % 2 != 0;
  for (int host = 0; host < host_count_; ++host) {
    if (wipes_all_others ? host == GetPlacement(port).host : (argument / 32 >> host & 1) == 0) continue;
    RunAction(kWipe, port, host);
    ApplyEpoch(host, committed_epoch_);
  }
  RunAction(kMoveVm, port, previous_host);
  for (const int end : {0, 1}) RunAction(kClose, end);
  for (const Action step : {kConnect, kSend}) {
    SyncAllHolders();
    RunAction(step, 1 - opener);
  }
}

// Gives a handshake the round trip that each end with a deferred holder adds.
void World::ReplicateOverrides(int opener) {
  for (const int port : {1 - opener, opener}) {
    if (!GetVmPartition(port).table.deferral_epoch) continue;
    RunUntilIdle();
    for (size_t count = held_packets_.size(); count > 0; --count) ReleasePacket(1 - opener);
    RunUntilIdle();
    RunAction(kSend, opener);
  }
}

// The tuple may be reversed under a deferral, which one holder may miss. Then the port migrates or loses its table,
// and one other holder is wiped or delisted.
void World::ReplaceDeferringTable(int port, unsigned argument) {
  const auto draw = [&](unsigned count) { return std::exchange(argument, argument / count) % count; };
  const int opener = draw(2);
  RunAction(kReuseTuple, opener);
  RunUntilIdle();
  RunAction(kEvacuate, port, draw(host_count_));
  const int holder = draw(host_count_);
  const Action fault = std::array{kToggleCut, kWipe, kToggleHolder, kSync}[draw(4)];
  if (fault == kToggleCut) {
    RunAction(kExpire, port);
    RunUntilIdle();
    RunAction(fault, port, holder);
  }
  if (draw(4) != 0) {
    RunAction(kReuseTuple, 1 - opener);
    ReplicateOverrides(1 - opener);
    RunUntilIdle();
  }
  if (draw(2) != 0) RunAction(kExpire, port);
  RunUntilIdle();
  RunAction(fault, port, holder);
  // Of the hosts that the override has reached, any may lose it.
  const bool wipes_all = draw(2) != 0;
  for (int host = 0; host < host_count_; ++host) {
    if (!hosts_[host].is_cut_off && host != holder && (wipes_all || draw(2) != 0)) RunAction(kWipe, port, host);
  }
  Migrate(port, draw(host_count_));
  for (Host& host : hosts_) host.is_cut_off &= draw(4) == 0;
}

// The VM boots away from its cut-off host and opens the tuple there. It returns, and the other VM opens it.
void World::RebootAndReturn(int port, unsigned argument) {
  const int previous_host = GetPlacement(port).host;
  hosts_[previous_host].is_cut_off = true;
  RebootVm(port, argument % host_count_);
  RunAction(kReuseTuple, argument / 8 % 2);
  RunUntilIdle();
  Migrate(port, previous_host);
  RunAction(kReuseTuple, argument / 16 % 2);
}

// A SYN-ACK may wait at the new host while the VM returns to the previous one, which has missed the binding, and takes
// part in a later handshake there.
void World::ReturnDuringRestore(int port, unsigned argument) {
  const int previous_host = GetPlacement(port).host;
  const auto reconnect = [&](int opener) {
    for (const int end : {0, 1}) RunAction(kClose, end);
    RunAction(kConnect, opener);
    DeliverPending();
  };
  Migrate(port, argument % host_count_);
  ApplyEpoch(GetPlacement(port).host, GetHead());
  reconnect(1 - port);
  RunAction(kMoveVm, port, previous_host);
  reconnect(port);
  RunUntilIdle();
  ReleasePacket(port);
}

void World::SetHolder(int port, int holder, bool is_listed) {
  ByPort<Placement> placements = log_.back().placements;
  Placement& placement = placements[port];
  Value& exception = exceptions_[port][holder];
  Value& host_listing = host_holders_[placement.host][holder];
  // The host's own listing of that holder must not make a deferred replica valid again.
  const bool was_deferred = std::exchange(placement.deferred_by[holder], 0);
  placement.udp_kept_since[holder] = placement.deferred_since[holder] = 0;
  // Nor may it make an empty replica count as a witness of a deferral.
  const bool may_seem_witness =
      exception && placement.deferred_since != ByHost<Value>{} && variant_ != Variant::kBackdatedWitness;
  const bool needs_new_listing =
      host_listing && (was_deferred || may_seem_witness || std::max(host_listing, placement.binding) < exception);
  (exception ? exception : host_listing) = is_listed || needs_new_listing ? GetHead() + 1 : 0;
  AppendPlacements(placements);
}

void World::ExpireLeasesBefore(Value epoch) {
  committed_epoch_ = std::max(committed_epoch_, epoch);
  epoch_floor_ = std::max(epoch_floor_, epoch);
}

void World::SendMessage(const Message& message) {
  const size_t index = std::ranges::find(history_, message) - history_.begin();
  if (index == history_.size()) history_.push_back(message);
  pending_indexes_.push_back(index);
}

// Packets go to whichever host runs the VM, which covers forwarding by former hosts.
void World::DeliverMessage(Message message, bool crosses_cuts) {
  const bool is_packet = message.kind <= kConfirmation;
  const int other_host = is_packet ? vms_[1 - message.port].host : message.holder;
  if (!crosses_cuts && hosts_[message.owner].is_cut_off != hosts_[other_host].is_cut_off) return;
  if (message.kind == kConfirmation) return ConfirmEntry(1 - message.port, message.entry.id);
  if (is_packet) return ReceivePacket(message);
  message.kind <= kPush ? ReceiveAtHolder(message) : ReceiveAtOwner(message);
}

void World::DeliverPending() {
  for (size_t index = 0; index < pending_indexes_.size(); ++index) {
    DeliverMessage(history_[pending_indexes_[index]], /*crosses_cuts=*/false);
  }
  pending_indexes_.clear();
}

void World::RunUntilIdle() {
  for (int host = 0; host < host_count_; ++host) ApplyEpoch(host, GetHead());
  SyncAllHolders();
}

void World::SyncAllHolders() {
  constexpr int kRoundCount = 3;  // A rejection, an open and a push.
  // A deferred holder may be read only after another one.
  int round_count = kRoundCount;
  for (const Placement& placement : log_.back().placements)
    round_count += std::ranges::count_if(placement.deferred_since, std::identity());
  DeliverPending();
  for (int round = 0; round < round_count; ++round) {
    for (int index = 0; index < 2 * host_count_ * host_count_; ++index) {
      SyncHolder(index / 2 / host_count_, index % 2, index / 2 % host_count_);
    }
    DeliverPending();
  }
}

void World::RunAction(Action action, int port, unsigned argument) {
  const int index = argument % host_count_;
  Host& host = hosts_[index];
  Vm& vm = vms_[port];
  // Removing one of a host's holders delists it for both ports if they share that host.
  const auto is_delisted_too = [&](int other) {
    return other == port || (!exceptions_[port][index] && !exceptions_[other][index] &&
                             GetPlacement(other).host == GetPlacement(port).host);
  };
  switch (action) {
    case kSend:
      SendFromVm(port);
      break;
    case kConnect:
      if (is_tcp_ && vm.state == kClosed) {
        vm = {vm.host, kSynSent, ++last_id_, 0, GetOpener(port)};
        SendFromVm(port);
      } else if (vm.state >= kSynReceived) {
        SendPacket(
            {.kind = kSyn, .port = static_cast<Value>(port), .sequence = ++last_id_, .true_openers = GetOpener(port)});
      }
      break;
    case kSendStraySynAck:
      if (!is_tcp_) break;
      SendPacket({.kind = kSynAck,
                  .port = static_cast<Value>(port),
                  .sequence = ++last_id_,
                  .acknowledgement = kStrayAcknowledgement,
                  .true_openers = GetOpener(1 - port)});
      break;
    case kRefuse:
      if (vm.state != kSynReceived) break;
      SendSegment(port, kRefusal);
      [[fallthrough]];
    case kClose:
      vm = {vm.host};
      break;
    case kExpire:
      if (!GetVmPartition(port).table.binding) break;
      GetVmPartition(port).entry = {};
      GetVmPartition(port).table.adopted_stamp = 0;
      oracle_.retentions[port] = {};
      break;
    case kReuseTuple:  // A common sequence as one action, which shortens counterexamples.
      for (const Action step : {kClose, kExpire}) {
        for (const int end : {0, 1}) RunAction(step, end);
      }
      for (const Action step : {kConnect, kSend}) {
        RunUntilIdle();
        RunAction(step, port);
      }
      break;
    case kReleasePacket:
      ReleasePacket(port);
      break;
    case kMigrate:
      Migrate(port, index);
      break;
    case kMoveVm:
      if (host.partitions[port].table.binding >= std::max<Value>(boot_epochs_[port], 1)) vm.host = index;
      break;
    case kDeferHolder:
      DeferHolder(port, index);
      break;
    case kEvacuate:  // Like kReuseTuple, a sequence that random actions rarely form.
      if (host.is_cut_off || GetPlacement(port).host == index) break;
      hosts_[GetPlacement(port).host].is_cut_off = true;
      Migrate(port, index);
      RunUntilIdle();
      for (int holder = 0; holder < host_count_; ++holder) {
        if (hosts_[holder].is_cut_off) DeferHolder(port, holder);
      }
      if (argument / 8 % 2 == 0) break;
      RunAction(kReuseTuple, argument / 16 % 2);
      ReplicateOverrides(argument / 16 % 2);
      break;
    case kMigrateThroughDeferredHolder:  // Another such sequence.
      MigrateThroughDeferredHolder(port, argument);
      break;
    case kMigrateWithoutCommit:
      MigrateWithoutCommit(port, argument);
      break;
    case kReplaceDeferringTable:
      ReplaceDeferringTable(port, argument);
      break;
    case kRebootAndReturn:
      RebootAndReturn(port, argument);
      break;
    case kReturnDuringRestore:
      ReturnDuringRestore(port, argument);
      break;
    case kRebootVm:
      RebootVm(port, index);
      break;
    case kToggleHolder: {  // Lists a holder, or delists one that may be unread.
      const bool was_listed = GetPlacement(port).listed_since[index];
      if (!was_listed && GetPlacement(port).host == index) break;
      for (const int other : {0, 1}) {
        if (was_listed && is_delisted_too(other) && variant_ != Variant::kEarlyDelisting) {
          ExpireLeasesBefore(GetPlacement(other).binding);
        }
      }
      SetHolder(port, index, !was_listed);
      ObserveFault(/*may_lose_entries=*/was_listed);
      break;
    }
    case kReleaseHolder: {  // At a restored host's request, which must lose nothing.
      const auto is_ready = [&](int other) {
        const Placement& placement = GetPlacement(other);
        const Table& table = hosts_[placement.host].partitions[other].table;
        const bool is_committed = placement.binding <= committed_epoch_ || variant_ == Variant::kUncommittedRelease;
        return !is_delisted_too(other) || (table.binding == placement.binding && IsRestored(table) && is_committed) ||
               (variant_ == Variant::kEarlyRelease && epoch_floor_ >= placement.binding);
      };
      if (GetPlacement(port).listed_since[index] && is_ready(0) && is_ready(1))
        SetHolder(port, index, /*is_listed=*/false);
      break;
    }
    case kWipe:
      host = {0, variant_ == Variant::kStaleStartEpoch ? epoch_floor_ : committed_epoch_, host.is_cut_off, host.files};
      std::erase_if(held_packets_, [&](const Message& packet) { return packet.owner == index; });
      ObserveWipe();
      break;
    case kRestart:  // The entry and the notes survive.
      for (Stream& stream : host.partitions[port].table.streams) stream.token = stream.nonce = 0;
      host.partitions[port].token = 0;
      host.files[port] = host.partitions[port].entry;
      if (std::exchange(host.partitions[port].table.own_deferred_entry, {}).status)
        ObserveFault(/*may_lose_entries=*/true);
      std::erase_if(held_packets_, [&](const Message& packet) { return packet.owner == index; });
      break;
    case kToggleCut:
      host.is_cut_off = !host.is_cut_off;
      break;
    case kEditPolicy:
      AppendEpoch(1 + argument % 3);
      break;
    case kExpireLeases:
      ExpireLeasesBefore(committed_epoch_);
      break;
    case kToggleCommits:
      are_commits_stalled_ = !are_commits_stalled_ && argument % 4 == 0;
      committed_epoch_ = GetHead();
      break;
    case kApply:
      ApplyEpoch(index, GetHead() - argument / 8 % (GetHead() - std::max(host.applied_epoch, host.start_epoch) + 1));
      break;
    case kSync:
      SyncHolder(argument / 8 % 2 != 0 ? vm.host : argument / 16 % host_count_, port, index);
      break;
    case kReplay:
      if (!history_.empty()) DeliverMessage(history_.rbegin()[argument % history_.size()], /*crosses_cuts=*/true);
      break;
    default: {
      if (pending_indexes_.empty()) break;
      const auto position = pending_indexes_.begin() + argument % pending_indexes_.size();
      const Message message = history_[*position];
      pending_indexes_.erase(position);
      const bool is_lost = argument / 64 % 8 == 0;
      if (!is_lost) DeliverMessage(message, /*crosses_cuts=*/message.kind <= kConfirmation);
    }
  }
  // A broken variant must fail on packets.
  if (variant_ == Variant::kCorrect) CheckInvariant();
}

uint64_t World::ComputeHash() {
  uint64_t hash = (epoch_floor_ << 16 | committed_epoch_) * 2 + are_commits_stalled_;
  const auto add_bytes = [&](const auto& values) {
    const auto bytes = std::as_bytes(std::span(values));
    hash = hash * 0x9e3779b97f4a7c15 +
           std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  };
  for (Vm& vm : vms_) vm.received_count = 0;
  add_bytes(log_);
  add_bytes(host_holders_);
  add_bytes(exceptions_);
  add_bytes(boot_epochs_);
  add_bytes(hosts_);
  add_bytes(vms_);
  add_bytes(held_packets_);
  add_bytes(history_);
  add_bytes(std::array{oracle_});
  return hash;
}

}  // namespace epochwall::model
