#include "switch/pipeline/outside_opens.h"

#include "switch/conntrack/pins.h"

namespace epochwall::datapath {
namespace {

// At the maximum rate, the oldest has had over a second.
constexpr size_t kMaxHandshakeCount = 16'384;
constexpr size_t kPagesPerScanStep = 4;

size_t GetPortEntryLimit(const Core& core, const LocalPort& port) {
  return std::min<size_t>(port.tenant->quota, core.tracker.max_entries()) / 4 + 1;
}

// Nothing unless the entry is that of an unfinished handshake from the outside.
std::optional<uint32_t> FindSynSequence(const conntrack::Table& table, Slot slot) {
  const Entry& entry = table.GetEntry(slot);
  if (!entry.IsExternal()) return std::nullopt;
  if (entry.GetType() == EntryType::kReceivedSyn) return entry.syn.sequence;
  if (!entry.IsConnection() || !IsUnacknowledgedHandshake(entry)) return std::nullopt;
  return uint32_t{table.GetProvenance(slot).syn_sequence};
}

// The entries that `handshake` still has. Its tuple may have been reused.
FlowSlots FindUnfinishedEntries(const conntrack::Table& table, const LocalPort& port,
                                const OutsideOpens::Handshake& handshake) {
  FlowSlots flow = table.FindFlow(*port.partition, table.Hash(*port.partition, handshake.key), handshake.assignment);
  for (Slot& slot : flow.slots) {
    if (slot != kNoSlot && FindSynSequence(table, slot) != handshake.syn_sequence) slot = kNoSlot;
  }
  return flow;
}

void EvictHandshake(Core& core, LocalPort& port, const OutsideOpens::Handshake& handshake) {
  conntrack::Table& table = core.context.table;
  conntrack::Partition& partition = *port.partition;
  const FlowSlots flow = FindUnfinishedEntries(table, port, handshake);
  if (const Slot syn_entry = flow[EntryType::kReceivedSyn]; syn_entry != kNoSlot)
    core.tracker.DeleteEntry(port, syn_entry, CloseReason::kEvicted);
  const Slot slot = flow[EntryType::kConnection];
  if (slot == kNoSlot) return;
  core.tracker.DeleteEntry(port, slot, CloseReason::kEvicted);
  // A pin would keep the tombstone.
  if (table.GetEntry(slot).HasAny(Entry::kPinned))
    MovePin(table, partition, table.ListKeyEntries(partition, slot), kNoSlot);
}

void EvictExcessHandshakes(Core& core, LocalPort& port) {
  OutsideOpens& opens = port.external->opens;
  const size_t max_count = std::min(kMaxHandshakeCount, GetPortEntryLimit(core, port) / 2 + 1);
  const auto is_finished = [&](const OutsideOpens::Handshake& handshake) {
    const FlowSlots flow = FindUnfinishedEntries(core.context.table, port, handshake);
    return flow[EntryType::kReceivedSyn] == kNoSlot && flow[EntryType::kConnection] == kNoSlot;
  };
  for (; opens.handshakes.size() > max_count; opens.handshakes.pop_front()) {
    // Finished handshakes make room first. That costs each open at most four lookups.
    if (opens.added_count > max_count / 4 && !is_finished(opens.handshakes.front())) {
      opens.added_count = 0;
      std::erase_if(opens.handshakes, is_finished);
      if (opens.handshakes.size() <= max_count) return;
    }
    EvictHandshake(core, port, opens.handshakes.front());
  }
}

void ContinueHandshakeScan(Core& core, LocalPort& port) {
  OutsideOpens& opens = port.GetExternalState().opens;
  const conntrack::Table& table = core.context.table;
  if (opens.scan_cursor == conntrack::Table::kScanEnd || !port.replicas->IsRestored()) return;
  if (!opens.start_clock) opens.start_clock = core.context.pages.progress().clock;
  opens.scan_cursor = table.Scan(*port.partition, opens.scan_cursor, kPagesPerScanStep, [&](Slot slot) {
    const Entry& entry = table.GetEntry(slot);
    if (const auto sequence = FindSynSequence(table, slot); sequence && entry.last_seen <= *opens.start_clock)
      opens.handshakes.push_front({table.GetKey(slot), entry.remote_port, *sequence, core.context.now});
    return true;
  });
}

}  // namespace

PacketDisposition CheckOutsideOpen(const Core& core, const LocalPort& port) {
  const Instant now = core.context.now;
  const auto is_nearly_full = [](size_t count, size_t limit) { return count >= limit - limit / 4; };
  const bool is_refused = (port.external && port.external->opens.limiter.GetReadyTime(now) > now) ||
                          port.partition->usage.entry_count >= GetPortEntryLimit(core, port) ||
                          is_nearly_full(port.tenant->usage.Load().entry_count, port.tenant->quota) ||
                          is_nearly_full(core.context.table.GetUsage().entry_count, core.tracker.max_entries());
  return is_refused ? PacketDisposition{DropReason::kOutsideOpenLimit} : kForward;
}

void RecordOutsideOpen(Core& core, LocalPort& port, const conntrack::Key& key, PortId assignment,
                       uint32_t syn_sequence) {
  OutsideOpens& opens = port.GetExternalState().opens;
  opens.limiter.TakeToken(core.context.now);
  if (!key.IsTcp()) return;
  opens.handshakes.push_back({key, assignment, syn_sequence, core.context.now});
  ++opens.added_count;
  EvictExcessHandshakes(core, port);
}

void EvictInheritedHandshakes(Core& core, LocalPort& port) {
  ContinueHandshakeScan(core, port);
  EvictExcessHandshakes(core, port);
}

void ExpireExternalState(Instant now, LocalPort& port) {
  ExternalState& state = *port.external;
  std::deque<OutsideOpens::Handshake>& handshakes = state.opens.handshakes;
  const Instant min_start_time = now - std::chrono::seconds(conntrack::kTcpHandshakeTimeoutSeconds);
  while (!handshakes.empty() && handshakes.front().start_time < min_start_time) handshakes.pop_front();
  if (state.fragments && state.fragments->IsIdle(now)) state.fragments.reset();
  for (std::unique_ptr<Ipv4IdTranslator>* const ids : {&state.outbound_ids, &state.inbound_ids}) {
    if (*ids && (*ids)->IsIdle(now)) ids->reset();
  }
}

}  // namespace epochwall::datapath
