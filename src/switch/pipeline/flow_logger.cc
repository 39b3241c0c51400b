// FlowLogger's records. flow_logger_scan.cc has its projects and its scan.
#include "switch/pipeline/flow_logger.h"

#include "absl/hash/hash.h"
#include "switch/conntrack/admitting_rules.h"
#include "switch/pipeline/public_end.h"

namespace epochwall::datapath {
namespace {

using conntrack::FlowCounters;

// Asking the storage for room takes a system call.
constexpr Duration kAllocationRetryInterval = 100ms;
constexpr Duration kTimePerVerdict = 200ns;
constexpr Duration kTimePerVisit = 8ns;

std::string_view GetReasonName(CloseReason reason) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"finished", "reset", "refused", "unanswered", "idle_timeout", "replaced",
                                       "deleted", "evicted", "port_missing", "port_unbound"});
  static_assert(kNames.size() == static_cast<size_t>(CloseReason::kPortUnbound) + 1);
  return kNames[static_cast<size_t>(reason)];
}

WallTime ToWallTime(int64_t unix_ns) { return WallTime(Duration(unix_ns)); }

VerdictRecord DescribeVerdict(const policy::Verdict& verdict, Epoch epoch) {
  return {verdict.IsAllowed(), epoch, verdict.egress_rule, verdict.ingress_rule};
}

// `local_tuple` is as the VM of `port` sends it.
void SetEnds(const LocalPort& port, PortId remote_port, bool is_initiator, const packet::Tuple& local_tuple,
             FlowLogRecord& record) {
  // An assignment's number stands for the outside, and is no port.
  const PortId other_port = policy::IsAssignment(remote_port) ? PortId{} : remote_port;
  record.initiator_port = is_initiator ? port.id : other_port;
  record.responder_port = is_initiator ? other_port : port.id;
  record.tuple = is_initiator ? local_tuple : local_tuple.Reverse();
}

bool IsLoggingEnd(const Entry& entry) { return entry.IsListed() || entry.IsExternal(); }

}  // namespace

void FlowLogger::CountFurtherSegments(const IpPacket& burst, uint16_t gso_size, conntrack::TrafficCount& count) {
  const size_t segment_count = (std::max<size_t>(burst.bytes.size() - burst.payload_offset, 1) - 1) / gso_size;
  count.packet_count += segment_count;
  count.byte_count += segment_count * burst.payload_offset;
}

void FlowLogger::CountRepeatedSyn(const LocalPort& port, Slot slot, conntrack::Sender sender, const IpPacket& ip) {
  const Entry& entry = table_.GetEntry(slot);
  if (entry.IsConnection() || !IsLoggingEnd(entry)) return;
  const conntrack::HashedKey key = table_.Hash(*port.partition, table_.GetKey(slot));
  const Slot connection = table_.FindFlow(*port.partition, key, entry.remote_port)[EntryType::kConnection];
  if (connection != kNoSlot) CountPacket(port, connection, sender, ip);
}

policy::LogEvents FlowLogger::SelectEvents(const LocalPort& port, PortId remote_port) const {
  if (port.log_events == policy::kAllEvents) return port.log_events;
  const policy::Port* const remote = context_.store.FindPort(remote_port);
  return port.log_events | (remote != nullptr ? port.flow_log->table->GetEvents(*remote) : 0);
}

PolicyHistory::Connection FlowLogger::DescribeEnds(const LocalPort& port, Slot slot) const {
  const Entry& entry = table_.GetEntry(slot);
  const packet::Tuple tuple = table_.GetKey(slot).ToTuple();
  if (entry.IsInitiator()) return {port.id, entry.remote_port, MakeFlow(tuple)};
  return {entry.remote_port, port.id, MakeFlow(tuple.Reverse())};
}

FlowCounters* FlowLogger::StartCounters(const LocalPort& port, Slot slot, const FlowCounters& counters) {
  FlowCounters* const row = table_.HasCounterPage(slot) || context_.now >= next_allocation_time_
                                ? table_.StartCounters(slot, counters.start_unix_ns)
                                : nullptr;
  if (row != nullptr) return &(*row = counters);
  if (context_.now >= next_allocation_time_) next_allocation_time_ = context_.now + kAllocationRetryInterval;
  queue_->CountOmittedRecords(*port.flow_log->account, OmissionCause::kNoMemory, 1);
  return nullptr;
}

void FlowLogger::PutCounters(const LocalPort& port, Slot slot, const FlowCounters& counters) {
  RecordLoggedClose(port, slot, CloseReason::kReplaced);  // A new connection may reuse the entry of an earlier one.
  StartCounters(port, slot, counters);
}

FlowCounters* FlowLogger::FindOrAdoptCounters(const LocalPort& port, Slot slot) {
  if (FlowCounters* const counters = table_.FindCounters(slot)) return counters;
  const Entry& entry = table_.GetEntry(slot);
  if (!entry.IsConnection() || !IsLoggingEnd(entry) || conntrack::MayBeClosed(entry)) return nullptr;
  FlowCounters counters{.start_unix_ns = GetUnixNanoseconds(),
                        .last_unix_ns = GetUnixNanoseconds(),
                        .events = SelectEvents(port, entry.remote_port)};
  if (counters.events == 0) return nullptr;
  // A restored entry has no verdict. If it is denied, its previous table may not have seen the edit.
  counters.is_cut = entry.GetVerdictEpoch() != 0 && !entry.IsAllowed();
  counters.known_epoch =
      entry.GetVerdictEpoch() != 0 ? entry.GetVerdictEpoch() : table_.GetProvenance(slot).admission_epoch;
  // An idle entry has not seen the edits from before its log.
  if (const PolicyHistory& history = port.flow_log->history;
      entry.GetVerdictEpoch() != 0 && entry.GetVerdictEpoch() < std::min(port.last_change, history.oldest_epoch()) &&
      history.oldest_epoch() <= port.flow_log->unlogged_epoch) {
    const policy::Verdict verdict = history.ComputeOldestVerdict(DescribeEnds(port, slot));
    AddScanCost(verdict);
    counters.is_cut = !verdict.IsAllowed();
    counters.known_epoch = history.oldest_epoch();
  }
  return StartCounters(port, slot, counters);
}

FlowLogRecord* FlowLogger::AddRecord(const LocalPort& port, FlowEvent event, std::string_view reason) {
  FlowLogAccount& account = *port.flow_log->account;
  if (!queue_->TryAdmit(context_.now, account, event, batch_.records.size())) return nullptr;
  const WallTime time = context_.wall_time;
  return &batch_.records.emplace_back(&account, event, reason, time, time, time);
}

FlowLogRecord* FlowLogger::AddRecord(const LocalPort& port, Slot slot, const FlowCounters& counters, FlowEvent event,
                                     std::string_view reason) {
  FlowLogRecord* const record = AddRecord(port, event, reason);
  if (record == nullptr) return nullptr;
  const Entry& entry = table_.GetEntry(slot);
  const packet::Tuple local_tuple = table_.GetKey(slot).ToTuple();
  SetEnds(port, entry.remote_port, entry.IsInitiator(), local_tuple, *record);
  if (entry.IsExternal()) {
    record->public_end = DescribePublicEnd(port.flow_log->history.FindAssignment(entry.remote_port), local_tuple.source,
                                           entry.GetPublicL4Port());
  }
  record->start_time = ToWallTime(counters.start_unix_ns);
  record->last_packet_time = ToWallTime(counters.last_unix_ns);
  record->original = entry.IsInitiator() ? counters.sent : counters.received;
  record->reply = entry.IsInitiator() ? counters.received : counters.sent;
  const conntrack::Provenance& provenance = table_.GetProvenance(slot);
  record->admission = {true, provenance.admission_epoch, GetAdmittingEgressRule(provenance),
                       GetAdmittingIngressRule(provenance)};
  record->verdict = counters.is_cut ? VerdictRecord{.epoch = counters.known_epoch} : record->admission;
  return record;
}

void FlowLogger::RecordLoggedOpen(const LocalPort& port, Slot slot) {
  const Entry& entry = table_.GetEntry(slot);
  if (!IsLoggingEnd(entry)) return;
  const FlowCounters counters{.start_unix_ns = GetUnixNanoseconds(),
                              .last_unix_ns = GetUnixNanoseconds(),
                              .known_epoch = entry.GetVerdictEpoch(),
                              .events = SelectEvents(port, entry.remote_port)};
  if (counters.events == 0) return;
  PutCounters(port, slot, counters);
  if ((counters.events & policy::kAcceptEvents) != 0) AddRecord(port, slot, counters, FlowEvent::kOpen, {});
}

void FlowLogger::AddCloseRecord(const LocalPort& port, Slot slot, const FlowCounters& counters, CloseReason reason) {
  if ((counters.events & policy::kAcceptEvents) != 0)
    AddRecord(port, slot, counters, FlowEvent::kClose, GetReasonName(reason));
}

void FlowLogger::RecordLoggedClose(const LocalPort& port, Slot slot, CloseReason reason) {
  // The scan may not have reached a restored connection yet.
  const bool may_adopt = reason == CloseReason::kPortMissing || reason == CloseReason::kDeleted;
  FlowCounters* const counters = may_adopt ? FindOrAdoptCounters(port, slot) : table_.FindCounters(slot);
  if (counters == nullptr) return;
  // All connections of a port end within one call, which has no time for their verdicts.
  if (reason != CloseReason::kPortUnbound) RefreshVerdict(port, slot, *counters);
  if (!counters->is_closed) AddCloseRecord(port, slot, *counters, reason);
  *counters = {};
}

bool FlowLogger::ShouldDeferClose(const LocalPort& port, Slot slot) const {
  const FlowCounters* const counters = port.flow_log != nullptr ? table_.FindCounters(slot) : nullptr;
  return counters != nullptr && !counters->is_closed &&
         counters->known_epoch < std::min(port.last_change, port.flow_log->history.newest_epoch()) &&
         queue_->ShouldDefer(context_.now, *port.flow_log->account);
}

// A later segment may show that a RST was stray. The connection then gets another record when it ends.
[[gnu::noinline]] void FlowLogger::RecordTcpClose(const LocalPort& port, Slot slot, FlowCounters& counters) {
  const Entry& entry = table_.GetEntry(slot);
  if (std::exchange(counters.is_closed, conntrack::IsClosed(entry)) || !counters.is_closed) return;
  const bool is_reset = entry.tcp.HasAny(conntrack::TcpState::kResetInSequence);
  AddCloseRecord(port, slot, counters, is_reset ? CloseReason::kReset : CloseReason::kFinished);
}

[[gnu::noinline]] void FlowLogger::RecordLoggedRevalidation(const LocalPort& port, Slot slot,
                                                            const policy::Verdict& verdict) {
  FlowCounters* const counters = FindOrAdoptCounters(port, slot);
  if (counters == nullptr || counters->is_closed) return;
  FlowLogAccount& account = *port.flow_log->account;
  if (counters->is_cut == verdict.IsAllowed()) {
    if (queue_->ShouldDefer(context_.now, account)) return;  // The scan records it once the rate allows.
  } else if (const Entry& entry = table_.GetEntry(slot);
             entry.GetVerdictEpoch() > counters->known_epoch && entry.IsAllowed() != verdict.IsAllowed()) {
    queue_->CountOmittedRecords(account, OmissionCause::kRateLimit, 2);  // A deferred change has been undone.
  }
  ApplyNewestVerdict(port, slot, *counters, verdict);
}

void FlowLogger::RecordDenial(const LocalPort& port, PortId remote_port, bool is_initiator, const IpPacket& ip,
                              const VersionedVerdict& verdict) {
  if (verdict.IsAllowed() || ip.fragment == packet::FragmentKind::kLater ||
      (SelectEvents(port, remote_port) & policy::kDropEvents) == 0)
    return;
  const policy::Verdict& rules = verdict.verdict;
  const uint64_t hash = absl::HashOf(port.id, remote_port, conntrack::Key::FromTuple(ip.tuple), ip.tcp_sequence,
                                     rules.reason, rules.egress_rule, rules.ingress_rule);
  if (!port.flow_log->denied_flows.Add(context_.now, hash)) return;
  FlowLogRecord* const record = AddRecord(port, FlowEvent::kDeny, policy::GetReasonName(rules.reason));
  if (record == nullptr) return;
  const packet::Tuple local_tuple = is_initiator ? ip.tuple : ip.tuple.Reverse();
  SetEnds(port, remote_port, is_initiator, local_tuple, *record);
  record->public_end = DescribePublicEnd(FindAssignment(port, remote_port), local_tuple.source, 0);
  record->original = {1, ip.bytes.size()};
  record->verdict = DescribeVerdict(rules, verdict.epoch);
}

void FlowLogger::AddScanCost(const policy::Verdict& verdict) {
  scan_cost_ += kTimePerVerdict + kTimePerVisit * verdict.visit_count;
}

void FlowLogger::RefreshVerdict(const LocalPort& port, Slot slot, FlowCounters& counters) {
  const PolicyHistory& history = port.flow_log->history;
  if (counters.is_closed || counters.known_epoch >= std::min(port.last_change, history.newest_epoch())) return;
  if (counters.known_epoch >= port.last_change_beside_removals &&
      context_.store.FindPort(table_.GetEntry(slot).remote_port) != nullptr)
    return;
  const policy::Verdict verdict = history.ComputeNewestVerdict(DescribeEnds(port, slot));
  AddScanCost(verdict);
  ApplyNewestVerdict(port, slot, counters, verdict);
}

void FlowLogger::ApplyNewestVerdict(const LocalPort& port, Slot slot, FlowCounters& counters,
                                    const policy::Verdict& verdict) {
  const PolicyHistory& history = port.flow_log->history;
  const Epoch known_epoch = counters.known_epoch;
  if (known_epoch >= history.newest_epoch()) return;
  if (counters.is_cut == verdict.IsAllowed()) {
    counters.is_cut = !verdict.IsAllowed();
    if (counters.events == 0) counters.events = SelectEvents(port, table_.GetEntry(slot).remote_port);
    const FlowEvent event = counters.is_cut ? FlowEvent::kCut : FlowEvent::kResume;
    if (FlowLogRecord* const record = counters.events != 0 ? AddRecord(port, slot, counters, event, {}) : nullptr) {
      const PolicyHistory::Change change = history.FindChange(DescribeEnds(port, slot), known_epoch, verdict);
      if (counters.is_cut) record->reason = policy::GetReasonName(change.verdict.reason);
      record->verdict = DescribeVerdict(change.verdict, change.epoch);
      record->first_epoch = change.first_epoch;
    }
  }
  counters.known_epoch = history.newest_epoch();
}

}  // namespace epochwall::datapath
