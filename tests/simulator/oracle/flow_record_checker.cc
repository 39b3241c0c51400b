#include "flow_record_checker.h"

namespace epochwall::simulator {
namespace {

using datapath::FlowEvent;
using datapath::FlowLogRecord;

class FlowRecordChecker {
 public:
  FlowRecordChecker(World& world, const Editor& editor, const SwitchNode& node)
      : world_(world), editor_(editor), node_(node) {}

  // Returns the number of records.
  size_t CheckSwitch() {
    size_t record_count = 0;
    for (const auto& [start_time, queue] : node_.flow_log_queues()) {
      datapath::FlowLogBatch batch;
      queue->ExchangeBatch(batch);
      record_count += batch.records.size();
      for (const FlowLogRecord& record : batch.records) {
        CheckRecord(record);
        // A wipe loses the counters, and the verdict that they store.
        if (record.event != FlowEvent::kDeny && start_time > node_.GetStateLossTime())
          last_records_[MakeKey(record)] = record;
      }
    }
    node_.GetDatapath().ScanConnections({}, {}, UINT32_MAX,
                                        [&](const datapath::ConnectionView& view) { CheckConnection(view); });
    return record_count;
  }

 private:
  using Key = std::tuple<PortId, PortId, IpAddress, IpAddress, uint8_t, uint16_t, uint16_t>;

  template <typename Connection>
  static Key MakeKey(const Connection& connection) {
    const packet::Tuple& tuple = connection.tuple;
    return {connection.initiator_port, connection.responder_port, tuple.source, tuple.destination, tuple.protocol,
            tuple.ports.src_port,      tuple.ports.dst_port};
  }

  void ReportViolation(const FlowLogRecord& record, std::string_view problem) {
    world_.ReportViolation(
        "flow log", world_.now(),
        fmt::format("{} of {} for port {}:{} to {}:{}, epochs {} to {}: {}",
                    datapath::kFlowEventNames[static_cast<size_t>(record.event)], node_.name(),
                    ToNumber(record.initiator_port), record.tuple.ports.src_port, ToNumber(record.responder_port),
                    record.tuple.ports.dst_port, record.first_epoch, record.verdict.epoch, problem));
  }

  void CheckRecord(const FlowLogRecord& record) {
    const VmAddress opener{editor_.ports().at(record.initiator_port), History::GetAddressIndex(record.tuple.source)};
    const VmAddress responder{editor_.ports().at(record.responder_port),
                              History::GetAddressIndex(record.tuple.destination)};
    if (opener.vm.tenant != responder.vm.tenant || record.account->project_id != editor_.GetProjectId(opener.vm.tenant))
      return ReportViolation(record, "it is in another project's log");
    const auto is_allowed = [&](Epoch epoch) { return editor_.history().Allows(epoch, opener, responder); };
    const bool is_denial = record.event == FlowEvent::kDeny || record.event == FlowEvent::kCut;
    if (record.event != FlowEvent::kClose && record.verdict.allowed == is_denial)
      ReportViolation(record, "its verdict contradicts its event");
    if (record.verdict.allowed != is_allowed(record.verdict.epoch))
      ReportViolation(record, "its epoch has the opposite verdict");
    if ((record.event == FlowEvent::kCut || record.event == FlowEvent::kResume) &&
        (record.first_epoch > record.verdict.epoch || is_allowed(record.first_epoch - 1) == record.verdict.allowed))
      ReportViolation(record, "no edit in its range has changed the verdict");
  }

  // A connection's last record must have its current verdict, whether or not a packet has come since.
  void CheckConnection(const datapath::ConnectionView& view) {
    const auto found = last_records_.find(MakeKey(view));
    if (found == last_records_.end() || !view.is_initiator_local) return;
    const FlowLogRecord& record = found->second;
    if (record.event != FlowEvent::kClose && record.verdict.allowed != view.verdict.allowed)
      ReportViolation(record, "a later change has no record");
  }

  World& world_;
  const Editor& editor_;
  const SwitchNode& node_;
  std::map<Key, FlowLogRecord> last_records_;
};

}  // namespace

void CheckFlowRecords(Fleet& fleet, const Editor& editor) {
  World& world = fleet.network.world();
  size_t record_count = 0;
  for (const SwitchNode& node : fleet.switches) record_count += FlowRecordChecker(world, editor, node).CheckSwitch();
  if (record_count == 0) world.ReportViolation("flow log", world.now(), "the run has no record");
}

}  // namespace epochwall::simulator
