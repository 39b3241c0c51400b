#include "switch/pipeline/datapath.h"

#include "switch/pipeline/backup_placement.h"
#include "switch/pipeline/inspection.h"
#include "switch/pipeline/outbound.h"
#include "switch/pipeline/record_server.h"
#include "switch/pipeline/recovery.h"
#include "switch/pipeline/sweeper.h"

namespace epochwall::datapath {
namespace {

// Ranking costs O(hosts), so a burst of host edits is handled together.
constexpr Duration kMinPlacementInterval = 200ms;

template <typename Function>
void ForEachBatch(std::span<const Datagram> datagrams, Function process) {
  for (size_t offset = 0; offset < datagrams.size(); offset += kBatchSize) {
    process(datagrams.subspan(offset, std::min(kBatchSize, datagrams.size() - offset)));
  }
}

}  // namespace

struct Datapath::Stages {
  Stages(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
         Output& output, Time time)
      : host_id(config.host_id),
        large_fleet_host_count(config.large_fleet_host_count),
        core(config, store, leases, storage, output, time),
        attached_entry_count(core.tracker.table().size()),
        record_server(core, config.max_entries) {}

  void SetTime(Time time) {
    const Instant previous = std::exchange(core.context.time, time).now;
    core.tracker.AdvanceClock(previous);
  }
  void FinishBatch() {
    core.context.SignPackets();
    backup_sender.CollectChanges();
  }
  void RefreshHost();
  void RefreshPorts();
  void RefreshPlacementIfDue();
  bool HandleMessage(const packet::TunnelDatagram& message);
  void ReplayPacket(const HeldPacket& held);

  std::string host_id;
  size_t large_fleet_host_count;
  Core core;
  size_t attached_entry_count;
  Inbound inbound{core};
  Outbound outbound{core, inbound};
  Sweeper sweeper{core};
  BackupSender backup_sender{core.context, core.tracker.table()};
  RecordServer record_server;
  Recovery recovery{core, backup_sender};
  Instant placement_time = Instant::max();
  Instant earliest_placement_time = Instant::min();
};

void Datapath::Stages::RefreshHost() {
  Context& context = core.context;
  const policy::Host* host = context.store.FindHostById(host_id);
  const HostNumber previous = std::exchange(context.host, host != nullptr ? host->number : HostNumber{});
  if (host == nullptr) return;
  context.address = host->tunnel;
  placement_time = std::max(context.time.now, earliest_placement_time);
  if (context.host == previous) return;
  for (const policy::Port* port : context.store.ListPortsOnHost(context.host)) {
    core.ports.FindOrCreate(port->id, core.tracker.clock());
  }
}

void Datapath::Stages::RefreshPorts() {
  for (LocalPort* port : core.ports.Refresh(core.tracker.clock())) recovery.StartMigration(*port);
}

void Datapath::Stages::RefreshPlacementIfDue() {
  const Context& context = core.context;
  if (context.time.now < placement_time) return;
  placement_time = Instant::max();
  earliest_placement_time = context.time.now + kMinPlacementInterval;
  const policy::Host* host = context.store.FindHost(context.host);
  if (host == nullptr) return;
  const BackupPlacement placement = PlaceBackups(*host, context.store.ListHosts(), large_fleet_host_count);
  backup_sender.SetPlacement(placement);
  recovery.SetPlacement(placement);
  core.peer_leases.SetFallbackPeers(placement.sources);
}

bool Datapath::Stages::HandleMessage(const packet::TunnelDatagram& message) {
  const Endpoint peer = message.header.sender;
  const packet::Reader body(message.payload);
  switch (const auto type = static_cast<MessageType>(message.message_type)) {
    case MessageType::kLeaseGrant:
      core.held.RequestReplay();
      [[fallthrough]];
    case MessageType::kLeaseRequest:
      return core.peer_leases.HandleMessage(peer, type, body);
    case MessageType::kEntryRequest:
    case MessageType::kEntryAnswer:
    case MessageType::kNoEntry:
      return core.exchange.HandleMessage(peer, type, body);
    case MessageType::kBackupPush:
      return record_server.HandlePush(peer, body);
    case MessageType::kBackupAck:
      return backup_sender.HandleAck(body);
    case MessageType::kBackupRelease:
      return record_server.HandleRelease(body);
    case MessageType::kInventoryRequest:
      backup_sender.CheckHolder(peer);
      return record_server.HandleInventoryRequest(peer, body);
    case MessageType::kInventory:
    case MessageType::kMirrorInventory:
      return recovery.HandleInventory(type, body);
    case MessageType::kFetchRequest:
      return record_server.HandleFetchRequest(peer, body);
    case MessageType::kFetchAnswer:
      return recovery.HandleFetchAnswer(body);
  }
  return false;
}

void Datapath::Stages::ReplayPacket(const HeldPacket& held) {
  packet::IpPacket ip;
  if (!ParseWithHeader(held.bytes, held.header, ip)) return;
  if (!held.is_from_vm) {
    inbound.ProcessPacket(held.header, ip);
  } else if (LocalPort* port = core.ports.FindBound(held.header.source_port)) {
    outbound.ProcessPacket(*port, ip);
  } else {
    core.drops.Record({DropReason::kUnknownPort}, {nullptr, held.header.source_port});
  }
}

Datapath::Datapath(const Config& config, const policy::Store& store, lease::LeaseSet& leases,
                   conntrack::Storage& storage, Output& output, Time time)
    : stages_(std::make_unique<Stages>(config, store, leases, storage, output, time)) {
  stages_->RefreshHost();
  stages_->RefreshPorts();
}

Datapath::~Datapath() = default;

size_t Datapath::GetMaxStorageSize(uint32_t max_entries) {
  const size_t segment_count =
      conntrack::Table::GetMaxSegmentCount(max_entries) + RecordServer::GetMaxSegmentCount(max_entries);
  return conntrack::kFileHeaderSize + segment_count * conntrack::kSegmentSize;
}

void Datapath::ProcessVmFrames(Time time, std::span<const Datagram> frames) {
  stages_->SetTime(time);
  stages_->core.context.counters.vm_frames += frames.size();
  ForEachBatch(frames, [&](std::span<const Datagram> batch) {
    stages_->outbound.ProcessBatch(batch);
    stages_->FinishBatch();
  });
}

void Datapath::ProcessTunnelDatagrams(Time time, std::span<const Datagram> datagrams) {
  stages_->SetTime(time);
  stages_->core.context.counters.tunnel_datagrams += datagrams.size();
  ForEachBatch(datagrams, [&](std::span<const Datagram> batch) {
    stages_->inbound.ProcessBatch(batch, [&](const packet::TunnelDatagram& message) {
      if (!stages_->HandleMessage(message)) stages_->core.drops.Record({DropReason::kMalformedTunnel});
    });
    stages_->FinishBatch();
  });
}

void Datapath::HandlePolicyChange(Time time, const policy::CommitResult& result) {
  stages_->SetTime(time);
  Core& core = stages_->core;
  if (result.hosts_changed) {
    stages_->RefreshHost();
    if (core.context.host != HostNumber{}) stages_->record_server.EraseMirrorsOfRemovedHosts();
  }
  for (const policy::PortChange& change : result.port_changes) {
    if (change.new_host != HostNumber{} && change.new_host == core.context.host) {
      core.ports.FindOrCreate(change.port, core.tracker.clock());
    }
  }
  stages_->RefreshPorts();
  core.held.RequestReplay();
}

void Datapath::Tick(Time time) {
  Stages& stages = *stages_;
  stages.SetTime(time);
  stages.RefreshPlacementIfDue();
  stages.core.peer_leases.Tick();
  stages.recovery.Tick();
  stages.core.held.ReplayIfDue([&](const HeldPacket& held) { stages.ReplayPacket(held); });
  stages.sweeper.Tick();
  stages.FinishBatch();
  stages.backup_sender.Tick();
}

Instant Datapath::GetNextDeadline() const {
  const Stages& stages = *stages_;
  return std::min({stages.placement_time, stages.core.peer_leases.GetNextDeadline(), stages.recovery.GetNextDeadline(),
                   stages.core.held.GetNextDeadline(), stages.sweeper.GetNextDeadline(),
                   stages.backup_sender.GetNextDeadline()});
}

void Datapath::SetKeys(std::span<const packet::TunnelKey> keys) { stages_->core.context.codec.SetKeys(keys); }

const Counters& Datapath::GetCounters() const { return stages_->core.context.counters; }

const conntrack::Table& Datapath::GetTable() const { return stages_->core.tracker.table(); }

Status Datapath::GetStatus() const {
  const Core& core = stages_->core;
  return {.entry_count = core.tracker.table().size(),
          .max_entries = core.tracker.table().max_entries(),
          .attached_entry_count = stages_->attached_entry_count,
          .discarded_state_file = core.file.was_discarded(),
          .missing_backup_count =
              stages_->backup_sender.CountMissingBackups() + (stages_->recovery.MayLackMirrors() ? 1 : 0),
          .is_restoring = core.context.is_restoring};
}

DropCounts Datapath::GetDropCounts(TenantId tenant) const { return stages_->core.drops.GetCounts(tenant); }

std::vector<DropSample> Datapath::ListDrops(TenantId tenant, uint64_t after_sequence) const {
  return stages_->core.drops.ListSamples(tenant, after_sequence);
}

absl::btree_map<RuleId, uint64_t> Datapath::GetRuleHits(TenantId tenant) const {
  absl::btree_map<RuleId, uint64_t> hits;
  for (const auto& [id, state] : stages_->core.ports.tenants()) {
    const policy::Scope* scope = stages_->core.context.store.FindScope(id);
    if (scope == nullptr || (tenant != TenantId{} && tenant != id)) continue;
    for (const auto& [rule, count] : state.rule_hits) {
      if (scope->HasRule(rule)) hits[rule] = count;
    }
  }
  return hits;
}

uint32_t Datapath::ScanConnections(TenantId tenant, uint32_t cursor, uint32_t slot_count,
                                   absl::FunctionRef<void(const ConnectionView&)> visit) const {
  const Core& core = stages_->core;
  const conntrack::Table& table = core.tracker.table();
  const auto end = static_cast<Slot>(std::min<uint64_t>(uint64_t{cursor} + slot_count, table.GetSlotLimit()));
  for (Slot slot = cursor; slot < end; ++slot) {
    if (!table.IsLive(slot)) continue;
    if (tenant != TenantId{} && core.ports.Find(table.GetEntry(slot).port)->tenant->id != tenant) continue;
    if (const auto view = DescribeConnection(core, slot)) visit(*view);
  }
  return end == table.GetSlotLimit() ? 0 : end;
}

TraceResult Datapath::TracePacket(Instant now, PortId source_port, const packet::Tuple& tuple) const {
  return datapath::TracePacket(stages_->core, now, source_port, tuple);
}

}  // namespace epochwall::datapath
