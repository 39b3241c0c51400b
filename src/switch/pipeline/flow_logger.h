// Makes one shard's flow records. See docs/flow-logs.md and journal/flow-logs.md.
//
// A connection is logged at one end, the one that listings show, if a log selects either of its ports. That end keeps
// FlowCounters beside the entry. The logger changes no entry, so a log changes no packet's fate and no timeout.
//
// An idle entry sees no edit. So a paced scan follows each edit, and compares every logged connection's verdict with
// the one that its counters store. A packet's revalidation does the same, if it comes first.
//
// The inline methods cost a port without a log one test of `LocalPort::flow_log`.
#pragma once

#include "protocol/policy/flow_log_table.h"
#include "switch/conntrack/lifetime.h"
#include "switch/pipeline/flow_log_queue.h"
#include "switch/pipeline/policy_history.h"
#include "switch/pipeline/versioned_verdict.h"

namespace epochwall::datapath {

enum class CloseReason : uint8_t {
  kFinished,
  kReset,
  kRefused,
  kUnanswered,
  kIdleTimeout,
  kReplaced,
  kDeleted,
  kEvicted,
  kPortMissing,
  kPortUnbound,
};

// The state of a project that has a log, and ports in the shard.
struct ProjectLog {
  FlowLogAccount* account = nullptr;
  std::shared_ptr<const policy::FlowLogTable> table;
  PolicyHistory history;
  RecentFlows denied_flows;
  size_t port_count = 0;

  // The scan. A pass visits the ports that were changed when it began.
  absl::btree_set<PortId> changed_ports;
  absl::btree_set<PortId> pass_ports;  // The first is being scanned.
  Epoch requested_epoch = 0;  // Every port that a version up to it has changed is in one of these, or was scanned.
  Epoch pass_epoch = 0;       // The `requested_epoch` when the pass began.
  // A connection that has no counters was not selected at this epoch, so the edits up to it are owed no record.
  Epoch unlogged_epoch = 0;
  bool has_new_port = false;  // Since the pass began.
  bool is_scanned = false;    // It is in FlowLogger::scanned_projects_.
  uint32_t cursor = 0;
  std::shared_ptr<void> scan_pin;
  absl::btree_set<PortId> restoring_ports;  // Scanned again once all their entries have arrived.
};

class FlowLogger {
 public:
  // Without a `queue`, nothing is logged.
  FlowLogger(const Context& context, PortTable& ports, FlowLogQueue* queue)
      : context_(context), table_(context.table), ports_(ports), queue_(queue) {}

  // These follow the PortTable's methods, except that RemovePort precedes Erase.
  void AddPort(LocalPort& port);
  void RemovePort(LocalPort& port);
  // `previous_epoch` is at most the applied epoch before the update.
  void RefreshTenant(TenantId id, Epoch previous_epoch = 0);
  bool HasLogs() const { return !projects_.empty(); }

  // For a packet that is sent or delivered, after Tracker::RecordPacket. `slot` may be kNoSlot. With a `gso_size`, `ip`
  // is a burst.
  void CountPacket(const LocalPort& port, Slot slot, conntrack::Sender sender, const IpPacket& ip,
                   uint16_t gso_size = 0) {
    if (port.flow_log == nullptr) [[likely]]
      return;
    conntrack::FlowCounters* const counters = table_.FindCounters(slot);
    if (counters == nullptr && ip.IsSyn() && slot != kNoSlot) return CountRepeatedSyn(port, slot, sender, ip);
    if (counters == nullptr || ip.is_icmp_error) return;
    conntrack::TrafficCount& count = sender == conntrack::Sender::kLocal ? counters->sent : counters->received;
    ++count.packet_count;
    count.byte_count += ip.bytes.size();
    counters->last_unix_ns = GetUnixNanoseconds();
    if (gso_size != 0) CountFurtherSegments(ip, gso_size, count);
    if (counters->is_closed || (ip.tuple.protocol == IPPROTO_TCP && table_.GetEntry(slot).tcp.HasAny(kClosingFlags)))
        [[unlikely]]
      RecordTcpClose(port, slot, *counters);
  }
  // For a new connection or SYN entry.
  void RecordOpen(const LocalPort& port, Slot slot) {
    if (port.flow_log != nullptr) RecordLoggedOpen(port, slot);
  }
  // Precedes the deletion of a connection or a SYN entry.
  void RecordClose(const LocalPort& port, Slot slot, CloseReason reason) {
    if (port.flow_log != nullptr) RecordLoggedClose(port, slot, reason);
  }
  // Whether the entry may be owed a cut that the rate limit would omit now, so that its deletion should wait.
  bool ShouldDeferClose(const LocalPort& port, Slot slot) const;
  // Precedes the entry's change to `verdict`, which is that of the applied epoch.
  void RecordRevalidation(const LocalPort& port, Slot slot, const policy::Verdict& verdict) {
    if (port.flow_log != nullptr) RecordLoggedRevalidation(port, slot, verdict);
  }
  // For a packet that is dropped instead of opening a connection. Only the first of a flow gets a record, and only if
  // the policy has denied it. `ip` is in the original direction.
  void RecordRefusedOpen(const LocalPort& port, PortId remote_port, conntrack::Sender sender, const IpPacket& ip,
                         const PacketDisposition& drop, const VersionedVerdict& verdict) {
    if (port.flow_log != nullptr && drop.reason == DropReason::kPolicyDenied)
      RecordDenial(port, remote_port, sender == conntrack::Sender::kLocal, ip, verdict);
  }
  // These two move the counters of a SYN entry to the entry that replaces it. `slot` may be kNoSlot in the first.
  std::optional<conntrack::FlowCounters> TakeCounters(const LocalPort& port, Slot slot) {
    conntrack::FlowCounters* const counters = port.flow_log != nullptr ? table_.FindCounters(slot) : nullptr;
    return counters != nullptr ? std::optional(std::exchange(*counters, {})) : std::nullopt;
  }
  void PutCounters(const LocalPort& port, Slot slot, const conntrack::FlowCounters& counters);

  // For each port, about once a second.
  void MaintainPort(const LocalPort& port) {
    if (port.flow_log != nullptr && port.replicas->IsRestored() && port.flow_log->restoring_ports.erase(port.id) != 0)
      RequestScan(port);
  }
  void Tick();
  // Hands the records to the writer.
  void Flush() {
    if (!batch_.IsEmpty()) queue_->TryPush(batch_);
  }
  Instant GetNextDeadline() const {
    if (!batch_.IsEmpty()) return context_.now;
    return scanned_projects_.empty() ? Instant::max() : next_scan_time_;
  }

 private:
  // A closed connection has one of them.
  static constexpr unsigned kClosingFlags = conntrack::TcpState::kResetInSequence | conntrack::TcpState::kLocalFinAcked;

  int64_t GetUnixNanoseconds() const { return Duration(context_.wall_time.time_since_epoch()).count(); }
  static void CountFurtherSegments(const IpPacket& burst, uint16_t gso_size, conntrack::TrafficCount& count);

  // flow_logger.cc: the records.
  // For a SYN whose entry has no counters, because the SYN-ACK has moved them to its connection.
  void CountRepeatedSyn(const LocalPort& port, Slot slot, conntrack::Sender sender, const IpPacket& ip);
  policy::LogEvents SelectEvents(const LocalPort& port, PortId remote_port) const;
  PolicyHistory::Connection DescribeEnds(const LocalPort& port, Slot slot) const;
  // Null if the storage has no room.
  conntrack::FlowCounters* StartCounters(const LocalPort& port, Slot slot, const conntrack::FlowCounters& counters);
  // Also starts them for a selected connection that is older than its log, or that was restored.
  conntrack::FlowCounters* FindOrAdoptCounters(const LocalPort& port, Slot slot);
  // Both return null if the record is omitted.
  FlowLogRecord* AddRecord(const LocalPort& port, FlowEvent event, std::string_view reason);
  FlowLogRecord* AddRecord(const LocalPort& port, Slot slot, const conntrack::FlowCounters& counters, FlowEvent event,
                           std::string_view reason);
  void RecordLoggedOpen(const LocalPort& port, Slot slot);
  void RecordLoggedClose(const LocalPort& port, Slot slot, CloseReason reason);
  void RecordTcpClose(const LocalPort& port, Slot slot, conntrack::FlowCounters& counters);
  void AddCloseRecord(const LocalPort& port, Slot slot, const conntrack::FlowCounters& counters, CloseReason reason);
  void RecordLoggedRevalidation(const LocalPort& port, Slot slot, const policy::Verdict& verdict);
  void RecordDenial(const LocalPort& port, PortId remote_port, bool is_initiator, const IpPacket& ip,
                    const VersionedVerdict& verdict);
  // Both record a cut or a resumption, if an edit has caused one.
  void RefreshVerdict(const LocalPort& port, Slot slot, conntrack::FlowCounters& counters);
  void ApplyNewestVerdict(const LocalPort& port, Slot slot, conntrack::FlowCounters& counters,
                          const policy::Verdict& verdict);
  void AddScanCost(const policy::Verdict& verdict);

  // flow_logger_scan.cc: the projects, and the scan.
  // Null if the port's tenant has no log.
  ProjectLog* UpdateProject(const LocalPort& port);
  void SetProject(LocalPort& port, ProjectLog* project);
  void RequestScan(const LocalPort& port);
  // Returns false once the project has nothing left to scan.
  bool ScanProject(ProjectLog& project);
  void ScanEntry(const LocalPort& port, Slot slot);

  const Context& context_;
  conntrack::Table& table_;
  PortTable& ports_;
  FlowLogQueue* const queue_;
  FlowLogBatch batch_;
  std::map<std::string, ProjectLog> projects_;  // By ID, because a restore may give a tenant's number to another.
  std::deque<ProjectLog*> scanned_projects_;    // They take turns.
  Instant next_scan_time_{};
  Duration scan_cost_{};  // Of the slice in progress. An estimate, so that the simulator stays deterministic.
  Instant next_allocation_time_{};
};

}  // namespace epochwall::datapath
