// FlowLogger's projects, and the scan that follows their edits.
#include "switch/pipeline/flow_logger.h"

namespace epochwall::datapath {
namespace {

// The scan takes a twentieth of a worker's time, in short slices.
constexpr Duration kMaxSliceCost = 50us;
constexpr int kPauseFactor = 19;
constexpr Duration kTimePerEntry = 30ns;
constexpr Duration kTimePerPort = 200ns;
// Lets the switch report the edit as applied first, and is the pause while the rate limit defers records.
constexpr Duration kScanDelay = 1ms;
constexpr size_t kMaxUnbindingRecordCount = 4096;  // About 1 ms.
constexpr Slot kRowsPerPage = std::tuple_size_v<decltype(conntrack::CounterPage::rows)>;

}  // namespace

ProjectLog* FlowLogger::UpdateProject(const LocalPort& port) {
  const std::shared_ptr<const policy::FlowLogTable>& table = port.scope->flow_logs();
  if (!table || queue_ == nullptr) return nullptr;
  ProjectLog& project = projects_[table->project_id()];
  if (project.account == nullptr) project.account = &queue_->GetAccount(table->project_id());
  project.history.Update(*port.scope, port.GetAppliedEpoch(context_), batch_.garbage);
  if (!project.table) project.table = table;
  return &project;
}

void FlowLogger::SetProject(LocalPort& port, ProjectLog* project) {
  if (project != nullptr) port.log_events = port.scope->flow_logs()->GetEvents(*port.policy);
  ProjectLog* const previous = std::exchange(port.flow_log, project);
  if (previous == project) return;
  if (project != nullptr) ++project->port_count;
  if (previous == nullptr) return;
  if (!previous->pass_ports.empty() && *previous->pass_ports.begin() == port.id) {
    previous->cursor = 0;
    previous->scan_pin.reset();
  }
  previous->pass_ports.erase(port.id);
  previous->changed_ports.erase(port.id);
  previous->restoring_ports.erase(port.id);
  if (--previous->port_count > 0) return;
  previous->history.Clear(batch_.garbage);
  if (std::erase(scanned_projects_, previous) != 0) --previous->account->scan_count;
  projects_.erase(previous->account->project_id);
}

void FlowLogger::AddPort(LocalPort& port) {
  SetProject(port, UpdateProject(port));
  ProjectLog* const project = port.flow_log;
  if (project == nullptr) return;
  if (project->port_count == 1) project->requested_epoch = project->history.newest_epoch();
  project->unlogged_epoch = 0;
  project->has_new_port = true;
  RequestScan(port);
}

void FlowLogger::RemovePort(LocalPort& port) {
  if (port.flow_log == nullptr) return;
  // Every packet waits meanwhile, so this reads only the counters of the connections beyond the limit.
  size_t connection_count = 0;
  uint64_t omitted_count = 0;
  for (const conntrack::PageNumber page : port.partition->pages) {
    const Slot first = page << conntrack::Table::kSlotBits;
    if (!table_.HasCounterPage(first)) continue;
    for (Slot slot = first; slot < first + kRowsPerPage; ++slot) {
      const conntrack::FlowCounters* const counters = table_.FindCounters(slot);
      if (counters == nullptr || counters->is_closed) continue;
      if (++connection_count > kMaxUnbindingRecordCount) {
        omitted_count += (counters->events & policy::kAcceptEvents) != 0 ? 1 : 0;
      } else if (table_.HasEntry(*port.partition, slot)) {
        RecordLoggedClose(port, slot, CloseReason::kPortUnbound);
      }
    }
  }
  if (omitted_count != 0) queue_->CountOmittedRecords(*port.flow_log->account, OmissionCause::kBacklog, omitted_count);
  SetProject(port, nullptr);
}

void FlowLogger::RefreshTenant(TenantId id, Epoch previous_epoch) {
  const Tenant* const tenant = ports_.FindTenant(context_, id);
  if (tenant == nullptr || context_.store.FindScope(id) == nullptr) return;
  const absl::flat_hash_set<LocalPort*>& ports = tenant->shards[context_.shard_index].ports;
  if (ports.empty()) return;
  const LocalPort& any_port = **ports.begin();
  if (!HasLogs() && !any_port.scope->flow_logs()) return;
  ProjectLog* const project = UpdateProject(any_port);
  if (project == nullptr) {
    for (LocalPort* const port : ports) {
      if (port->flow_log == nullptr) continue;
      SetProject(*port, nullptr);
      // Counting stops here, so a later log must not adopt these rows.
      for (const conntrack::PageNumber page : port->partition->pages) {
        const Slot first = page << conntrack::Table::kSlotBits;
        if (table_.HasCounterPage(first)) table_.FreeCounters(first);
      }
    }
    return;
  }
  // An update that also changes verdicts may have created the log first.
  if (project->port_count == 0 && !any_port.scope->IsLagging() && any_port.scope->last_change() <= previous_epoch)
    project->unlogged_epoch = project->history.newest_epoch();
  const Epoch requested_epoch = std::exchange(project->requested_epoch, project->history.newest_epoch());
  const bool has_new_table = std::exchange(project->table, any_port.scope->flow_logs()) != any_port.scope->flow_logs();
  for (LocalPort* const port : ports) {
    if (port->flow_log == project && !has_new_table && port->last_change <= requested_epoch) continue;
    SetProject(*port, project);
    RequestScan(*port);
  }
}

void FlowLogger::RequestScan(const LocalPort& port) {
  ProjectLog& project = *port.flow_log;
  project.changed_ports.insert(port.id);
  if (!port.replicas->IsRestored()) project.restoring_ports.insert(port.id);
  if (std::exchange(project.is_scanned, true)) return;
  if (scanned_projects_.empty()) next_scan_time_ = std::max(next_scan_time_, context_.now + kScanDelay);
  scanned_projects_.push_back(&project);
  ++project.account->scan_count;
}

void FlowLogger::Tick() {
  if (scanned_projects_.empty() || context_.now < next_scan_time_) return;
  scan_cost_ = {};
  for (size_t count = scanned_projects_.size(); count > 0 && scan_cost_ < kMaxSliceCost; --count) {
    ProjectLog& project = *scanned_projects_.front();
    scanned_projects_.pop_front();
    project.is_scanned = ScanProject(project);
    if (!project.is_scanned) {
      // A search must find the scan's records once it is counted as finished.
      Flush();
      project.is_scanned = !batch_.records.empty();
    }
    if (project.is_scanned) {
      scanned_projects_.push_back(&project);
    } else {
      --project.account->scan_count;
    }
  }
  next_scan_time_ =
      context_.now + std::max(kScanDelay, scan_cost_ * kPauseFactor * context_.costly_tenants.shards_per_worker);
}

bool FlowLogger::ScanProject(ProjectLog& project) {
  if (project.pass_ports.empty()) {
    project.pass_ports = std::exchange(project.changed_ports, {});
    project.pass_epoch = project.requested_epoch;
    project.has_new_port = false;
  }
  const auto may_continue = [&] {
    return scan_cost_ < kMaxSliceCost && !queue_->ShouldDefer(context_.now, *project.account);
  };
  while (!project.pass_ports.empty()) {
    if (!may_continue()) return true;
    const LocalPort& port = *ports_.Find(*project.pass_ports.begin());
    scan_cost_ += kTimePerPort;
    project.cursor = table_.Scan(*port.partition, project.cursor, SIZE_MAX, [&](Slot slot) {
      if (!may_continue()) return false;
      ScanEntry(port, slot);
      return true;
    });
    if (project.cursor != conntrack::Table::kScanEnd) {
      project.scan_pin = port.partition->PinEntries();
      return true;
    }
    project.cursor = 0;
    project.scan_pin.reset();
    project.pass_ports.erase(project.pass_ports.begin());
  }
  project.history.EraseBefore(project.pass_epoch, batch_.garbage);
  if (!project.has_new_port && project.restoring_ports.empty()) project.unlogged_epoch = project.pass_epoch;
  return !project.changed_ports.empty();
}

// An edit that takes a port out of a logged group may also cut its connections, so the verdict comes first.
void FlowLogger::ScanEntry(const LocalPort& port, Slot slot) {
  scan_cost_ += kTimePerEntry;
  const Entry& entry = table_.GetEntry(slot);
  conntrack::FlowCounters* const counters =
      entry.GetType() != EntryType::kTombstone ? FindOrAdoptCounters(port, slot) : nullptr;
  if (counters == nullptr) return;
  RefreshVerdict(port, slot, *counters);
  // A deleted port stays selected until its connections are closed.
  if (!entry.IsExternal() && context_.store.FindPort(entry.remote_port) == nullptr) return;
  counters->events = SelectEvents(port, entry.remote_port);
  // A cut connection has no traffic to count, and is owed a resumption if a log selects it again by then.
  if (counters->events == 0 && !counters->is_cut) *counters = {};
}

}  // namespace epochwall::datapath
