#include "switch/pipeline/datapath.h"

#include "switch/pipeline/inspection.h"
#include "switch/pipeline/io_drops.h"
#include "switch/pipeline/outbound.h"
#include "switch/pipeline/pending_packets.h"
#include "switch/pipeline/sweeper.h"
#include "switch/replica/holder_ranking.h"

namespace epochwall::datapath {
namespace {

// Ranking costs O(hosts), so a burst of host edits is handled together.
constexpr Duration kMinRankingInterval = 200ms;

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
      : host_id(config.host_id), core(config, store, leases, storage, output, time) {
    for (const auto& [id, partition] : core.context.table.partitions()) {
      if (partition.IsTable()) attached_entry_count += partition.usage.entry_count;
    }
  }

  void SetTime(Time time) {
    core.context.wall_time = time.wall;
    core.tracker.AdvanceClock(std::exchange(core.context.now, time.now));
  }
  void FinishCall();
  void RefreshHost();
  void RankHoldersIfDue();
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes);

  std::string host_id;
  Core core;
  size_t attached_entry_count = 0;
  Inbound inbound{core};
  Outbound outbound{core, inbound};
  Sweeper sweeper{core};
  Instant ranking_time = Instant::max();
  Instant earliest_ranking_time = Instant::min();
};

// Releases waiting packets and sends the pushes that others wait for, without the delay of another wake-up.
void Datapath::Stages::FinishCall() {
  core.held.ReplayIfDue([&](const HeldPacket& held, packet::ByteSpan bytes) { ReplayPacket(held, bytes); });
  core.replicator.RunStreams();
  core.context.outbox.Flush();
  core.context.SignPackets();
}

void Datapath::Stages::RefreshHost() {
  Context& context = core.context;
  const policy::Host* host = context.store.FindHostById(host_id);
  context.host = host != nullptr ? host->number : HostNumber{};
  if (host == nullptr) return;
  context.address = host->tunnel;
  ranking_time = std::max(context.now, earliest_ranking_time);
}

void Datapath::Stages::RankHoldersIfDue() {
  const Context& context = core.context;
  if (context.now < ranking_time) return;
  ranking_time = Instant::max();
  earliest_ranking_time = context.now + kMinRankingInterval;
  const policy::Host* host = context.store.FindHost(context.host);
  if (host == nullptr) return;
  std::vector<HostNumber> candidates = replica::RankHolders(*host, context.store.ListHosts());
  std::vector<Endpoint> peers(candidates.size());
  std::ranges::transform(candidates, peers.begin(), [&](HostNumber number) { return context.FindTunnel(number); });
  core.peer_leases.SetFallbackPeers(std::move(peers));
  core.replicator.planner().SetCandidates(std::move(candidates));
}

bool Datapath::Stages::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  Context& context = core.context;
  switch (type) {
    case MessageType::kLeaseGrant:
      core.held.RequestReplayOfAll();
      [[fallthrough]];
    case MessageType::kLeaseRequest:
      return core.peer_leases.HandleMessage(peer, type, body);
    case MessageType::kConfirmation:
    case MessageType::kVerdictRequest:
    case MessageType::kVerdict:
      return core.exchange.HandleMessage(peer, type, body);
    case MessageType::kAnnouncement:
    case MessageType::kAnnouncementAck:
      return core.routes.HandleMessage(peer, type, body);
    case MessageType::kCountRequest:
    case MessageType::kCountAnswer:
      return core.paths.HandleMessage(peer, type, body);
    case MessageType::kPing:
      // A switch without its relays would not learn that it has been listed.
      if (core.replicator.is_active() && context.CanAdmit(context.now)) {
        context.outbox.Add(peer, MessageWriter(MessageType::kPong, {ToNumber(context.host)}));
      }
      return true;
    case MessageType::kPong:
      core.replicator.planner().HandlePong(HostNumber{body.Read<uint64_t>()});
      return body.is_valid();
    default:
      const size_t old_entry_count = context.table.usage().entry_count;
      const bool is_valid = core.replicator.HandleMessage(peer, type, body);
      context.counters.restored_connections += context.table.usage().entry_count - old_entry_count;
      return is_valid;
  }
}

void Datapath::Stages::ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes) {
  if (held.stage == HeldPacket::Stage::kFrame)
    return outbound.ProcessBatch(std::array{Datagram{held.header.sender, bytes}});
  IpPacket ip;
  if (!ParseWithHeader(bytes, held.header, ip)) return;
  if (held.stage == HeldPacket::Stage::kInbound) return inbound.ProcessPacket(held.header, ip);
  // If the port has been away, its VM may have sent later packets through another switch.
  LocalPort* port = core.ports.Find(held.header.source_port);
  if (port != nullptr && port->binding == held.header.source_binding) return outbound.ProcessPacket(*port, ip);
  core.drops.Record({DropReason::kUnknownPort}, {port, held.header.source_port});
}

Datapath::Datapath(const Config& config, const policy::Store& store, lease::LeaseSet& leases,
                   conntrack::Storage& storage, Output& output, Time time)
    : stages_(std::make_unique<Stages>(config, store, leases, storage, output, time)) {
  stages_->RefreshHost();
  stages_->core.replicator.ActivateIfReady();
}

Datapath::~Datapath() = default;

size_t Datapath::GetMaxStorageSize(uint32_t max_entries) {
  // Each entry may have a tombstone, a switch may hold more than its share of replicas, and every port takes a page.
  constexpr size_t kCopyCount = 2 + 3 * replica::kHolderCount;
  constexpr size_t kMinEntryCount = 100'000;
  return conntrack::Table::GetStorageSize(kCopyCount * (max_entries + Tracker::GetReserveSize(max_entries)) +
                                          kMinEntryCount);
}

void Datapath::ProcessVmFrames(Time time, std::span<const Datagram> frames) {
  stages_->SetTime(time);
  stages_->core.context.counters.vm_frames += frames.size();
  ForEachBatch(frames, [&](std::span<const Datagram> batch) { stages_->outbound.ProcessBatch(batch); });
  stages_->FinishCall();
}

void Datapath::ProcessTunnelDatagrams(Time time, std::span<const Datagram> datagrams) {
  stages_->SetTime(time);
  stages_->core.context.counters.tunnel_datagrams += datagrams.size();
  const auto handle_messages = [&](const packet::TunnelDatagram& datagram) {
    const bool is_valid = replica::ForEachMessage(datagram.payload, [&](MessageType type, packet::Reader body) {
      return stages_->HandleMessage(datagram.header.sender, type, body);
    });
    if (!is_valid) stages_->core.drops.Record({DropReason::kMalformedTunnel});
  };
  ForEachBatch(datagrams,
               [&](std::span<const Datagram> batch) { stages_->inbound.ProcessBatch(batch, handle_messages); });
  stages_->FinishCall();
}

void Datapath::HandlePolicyChange(Time time, const policy::CommitResult& result) {
  stages_->SetTime(time);
  Core& core = stages_->core;
  if (result.hosts_changed) stages_->RefreshHost();
  core.replicator.HandlePolicyChange(result);
  core.ports.Refresh(result);
  core.routes.EraseAppliedRoutes();
  core.held.RequestReplayOfAll();
}

void Datapath::HandleLease(Time time) {
  stages_->SetTime(time);
  stages_->core.held.RequestReplayOfAll();
}

bool Datapath::NeedsStartEpoch() const { return stages_->core.replicator.NeedsStartEpoch(); }

bool Datapath::IsActive() const { return stages_->core.replicator.is_active(); }

void Datapath::SetStartEpoch(Time time, Epoch epoch) {
  stages_->SetTime(time);
  stages_->core.replicator.SetStartEpoch(epoch);
}

void Datapath::SetCommittedEpoch(Time time, Epoch epoch) {
  stages_->SetTime(time);
  stages_->core.replicator.SetCommittedEpoch(epoch);
}

std::optional<policy::PlacementRequest> Datapath::TakePlacementRequest() {
  return stages_->core.replicator.planner().TakeRequest();
}

void Datapath::Tick(Time time) {
  Stages& stages = *stages_;
  stages.SetTime(time);
  stages.RankHoldersIfDue();
  stages.core.peer_leases.Tick();
  stages.core.replicator.Tick();
  stages.core.routes.Tick();
  stages.core.paths.Tick();
  stages.sweeper.Tick();
  stages.FinishCall();
}

Instant Datapath::GetNextDeadline() const {
  const Core& core = stages_->core;
  return std::min({stages_->ranking_time, core.peer_leases.GetNextDeadline(), core.replicator.GetNextDeadline(),
                   core.routes.GetNextDeadline(), core.paths.GetNextDeadline(), core.held.GetNextDeadline(),
                   stages_->sweeper.GetNextDeadline()});
}

void Datapath::SetKeys(std::span<const packet::TunnelKey> keys) { stages_->core.context.codec.SetKeys(keys); }

void Datapath::RecordSentPackets(TenantId tenant, Endpoint peer, uint64_t packet_count) {
  stages_->core.paths.RecordSent(tenant, peer, packet_count);
}

void Datapath::RecordIoDrop(Time time, const IoDrop& drop) {
  stages_->SetTime(time);
  datapath::RecordIoDrop(stages_->core, drop);
}

void Datapath::ProbePath(Time time, Endpoint peer) {
  stages_->SetTime(time);
  stages_->core.paths.SendRequest(peer);
  stages_->FinishCall();
}

void Datapath::TrackPageChanges() { stages_->core.context.table.TrackPageChanges(); }

void Datapath::ExportPendingPackets(proto::PendingPackets& packets) const {
  datapath::ExportPendingPackets(stages_->core, packets);
}

void Datapath::ImportPendingPackets(Time time, const proto::PendingPackets& packets) {
  stages_->SetTime(time);
  datapath::ImportPendingPackets(stages_->core, packets, [&](const HeldPacket& held, packet::ByteSpan bytes) {
    stages_->ReplayPacket(held, bytes);
  });
  stages_->FinishCall();
}

TunnelTotals Datapath::GetTunnelTotals() const {
  const conntrack::PageStore::Progress& progress = stages_->core.context.pages.progress();
  return {progress.creation_unix_ns, progress.start_count, progress.tunnel_overflow_count};
}

std::vector<PortId> Datapath::ListPortsWithoutDevice(Instant now) const {
  return datapath::ListPortsWithoutDevice(stages_->core, now);
}

PathView Datapath::DescribePath(Instant now, TenantId tenant, Endpoint peer) const {
  return stages_->core.paths.DescribePath(now, tenant, peer);
}

std::vector<PathView> Datapath::ListPaths(Instant now, TenantId tenant) const {
  return stages_->core.paths.ListPaths(now, tenant);
}

const Counters& Datapath::GetCounters() const { return stages_->core.context.counters; }

const conntrack::Table& Datapath::GetTable() const { return stages_->core.context.table; }

Status Datapath::GetStatus() const {
  Core& core = stages_->core;
  return {.entry_count = core.context.table.usage().entry_count,
          .max_entries = core.tracker.max_entries(),
          .has_refused_for_room = core.drops.HasRecentTableFullDrop(),
          .attached_entry_count = stages_->attached_entry_count,
          .discarded_state_file = core.context.pages.was_discarded(),
          .missing_replica_count = core.replicator.CountMissingReplicas(),
          .awaits_first_holders = core.replicator.planner().AwaitsFirstHolders(),
          .is_restoring = !core.replicator.is_active() || core.replicator.CountRestoringPorts() > 0,
          .has_pending_import = core.replicator.HasPendingImport()};
}

DropCounts Datapath::GetDropCounts(TenantId tenant) const { return stages_->core.drops.GetCounts(tenant); }

std::vector<DropSample> Datapath::ListDrops(TenantId tenant, uint64_t after_sequence) const {
  return stages_->core.drops.ListSamples(tenant, after_sequence);
}

std::vector<RuleHits> Datapath::ListRuleHits(TenantId tenant) const {
  std::vector<RuleHits> hits;
  for (const auto& [id, state] : stages_->core.ports.tenants()) {
    if (tenant != TenantId{} && tenant != id) continue;
    for (const auto& [rule, count] : state.rule_hits) hits.push_back({id, rule, count});
  }
  return hits;
}

uint32_t Datapath::ScanConnections(TenantId tenant, uint32_t cursor, uint32_t slot_count,
                                   absl::FunctionRef<void(const ConnectionView&)> visit) const {
  stages_->sweeper.PostponeCompaction();
  return ScanSlots(stages_->core, tenant, cursor, slot_count,
                   [&](LocalPort&, Slot, const ConnectionView& view) { visit(view); });
}

uint32_t Datapath::DeleteConnections(Time time, TenantId tenant, uint32_t cursor, uint32_t slot_count,
                                     absl::FunctionRef<bool(const ConnectionView&)> should_delete) {
  stages_->SetTime(time);
  stages_->sweeper.PostponeCompaction();
  cursor =
      ScanSlots(stages_->core, tenant, cursor, slot_count, [&](LocalPort& port, Slot slot, const ConnectionView& view) {
        if (!should_delete(view)) return;
        stages_->core.context.table.Delete(*port.partition, slot);
        port.replicas->Flush();
      });
  stages_->FinishCall();
  return cursor;
}

TraceResult Datapath::TracePacket(Instant now, PortId source_port, const packet::Tuple& tuple) const {
  return datapath::TracePacket(stages_->core, now, source_port, tuple);
}

}  // namespace epochwall::datapath
