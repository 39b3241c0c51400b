#include "switch/pipeline/outside_opens.h"

#include "switch/conntrack/pins.h"

namespace epochwall::datapath {
namespace {

// At the maximum rate, the oldest has had over a second.
constexpr size_t kMaxHandshakeCount = 16'384;

size_t GetPortEntryLimit(const Core& core, const LocalPort& port) {
  return std::min<size_t>(port.tenant->quota, core.tracker.max_entries()) / 4 + 1;
}

void EvictHandshake(Core& core, LocalPort& port, const OutsideOpens::Handshake& handshake) {
  conntrack::Table& table = core.context.table;
  conntrack::Partition& partition = *port.partition;
  const FlowSlots flow = table.FindFlow(partition, table.Hash(partition, handshake.key), handshake.assignment);
  if (const Slot syn_entry = flow[EntryType::kReceivedSyn]; syn_entry != kNoSlot)
    core.tracker.DeleteEntry(port, syn_entry, CloseReason::kEvicted);
  const Slot slot = flow[EntryType::kConnection];
  if (slot == kNoSlot || !IsUnacknowledgedHandshake(table.GetEntry(slot))) return;
  core.tracker.DeleteEntry(port, slot, CloseReason::kEvicted);
  // A pin would keep the tombstone.
  if (table.GetEntry(slot).HasAny(Entry::kPinned))
    MovePin(table, partition, table.ListKeyEntries(partition, slot), kNoSlot);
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

void RecordOutsideOpen(Core& core, LocalPort& port, const conntrack::Key& key, PortId assignment) {
  OutsideOpens& opens = port.GetExternalState().opens;
  opens.limiter.TakeToken(core.context.now);
  if (!key.IsTcp()) return;
  opens.handshakes.push_back({key, assignment, core.context.now});
  const size_t max_count = std::min(kMaxHandshakeCount, GetPortEntryLimit(core, port) / 2 + 1);
  for (; opens.handshakes.size() > max_count; opens.handshakes.pop_front())
    EvictHandshake(core, port, opens.handshakes.front());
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
