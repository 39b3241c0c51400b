#include "bench/runner/fault_injector.h"

#include <fmt/format.h>

#include <csignal>
#include <future>
#include <list>

#include "bench/runner/resource_usage.h"
#include "bench/runner/slow_machine.h"
#include "cli/cluster/lifecycle.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/parallel_for.h"

namespace epochwall::bench {
namespace {

namespace fs = std::filesystem;
using cluster::Node;
using cluster::NodeList;
using Spec = proto::WorkloadFault;

RunTime GetPreparationTime(const Fault& fault) {
  const bool copies_files = fault.spec->type() == Spec::RESTORE_OLD_FILES;
  return fault.begin - (copies_files ? workload::ConvertSeconds(fault.spec->file_age_s()) : 0);
}

fs::path GetCopyPath(const Node& node, const std::string& name) { return node.state_dir() + "." + name; }

// Copies from a live node, as a backup tool would. Files that vanish meanwhile are left out.
void CopyState(const Node& node, const std::string& name) {
  const fs::path copy = GetCopyPath(node, name);
  fs::remove_all(copy);
  fs::create_directory(copy, node.state_dir());
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(node.state_dir())) {
    const fs::path target = copy / entry.path().lexically_relative(node.state_dir());
    if (entry.is_directory(ignored)) {
      fs::create_directory(target, entry.path(), ignored);
    } else {
      fs::copy_file(entry.path(), target, ignored);
    }
  }
}

void RestoreState(const Node& node, const std::string& name) {
  const fs::path copy = GetCopyPath(node, name);
  for (const fs::directory_entry& entry : fs::directory_iterator(copy)) {
    fs::rename(entry.path(), node.state_dir() / entry.path().filename());
  }
  fs::remove(copy);
}

NodeList SelectLocalNodes(const cluster::ClusterDirectory& directory, NodeList nodes) {
  std::erase_if(nodes, [&](const Node* node) { return !directory.IsLocalNode(*node); });
  return nodes;
}

// Simulated hosts are excluded too: no fault affects their VM links.
NodeList ExcludeNodes(NodeList nodes, const NodeList& targets) {
  std::erase_if(nodes,
                [&](const Node* node) { return node->role() == kHostRole || std::ranges::count(targets, node); });
  return nodes;
}

NodeList SelectActiveControllers(const NodeList& controllers) {
  NodeList active;
  const std::vector<HttpResponse> responses = cluster::FetchMetrics(controllers);
  for (size_t index = 0; index < controllers.size(); ++index) {
    if (FindMetric(responses[index].body, "epochwall_controller_active") == 1) active.push_back(controllers[index]);
  }
  return active;
}

// etcd does not bind the sockets that it opens to its peers, so no filter by address cuts a member off from them. Its
// Raft messages leave from its peer port, which the partition's filter includes. The member is then paused, because it
// would fall back to connections of its own.
NodeList SelectEtcdOfPartitionedZone(const Fault& fault, NodeList nodes) {
  if (!fault.IsPartition() || !fault.spec->whole_zone()) return {};
  std::erase_if(nodes, [](const Node* node) { return node->role() != kEtcdRole; });
  return nodes;
}

}  // namespace

FaultInjector::FaultInjector(const cluster::ClusterDirectory& directory, LocalControls controls,
                             std::vector<Fault>& faults, Instant origin)
    : directory_(directory), controls_(controls), faults_(faults), origin_(origin), dispatcher_([this] {
        DispatchFaults();
      }) {}

FaultInjector::~FaultInjector() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_all();
  dispatcher_.join();
}

bool FaultInjector::SleepUntil(RunTime time) {
  std::unique_lock lock(mutex_);
  return !stop_condition_.wait_for(lock, workload::ToDuration(time - GetRunTime()), [this] { return is_stopping_; });
}

// Each fault has its own thread, because starting a node blocks.
void FaultInjector::DispatchFaults() {
  std::vector<Fault*> order;
  order.reserve(faults_.size());
  for (Fault& fault : faults_) order.push_back(&fault);
  std::ranges::stable_sort(order, {}, [](const Fault* fault) { return GetPreparationTime(*fault); });
  std::list<std::future<void>> tasks;
  for (Fault* fault : order) {
    if (!SleepUntil(GetPreparationTime(*fault))) return;
    tasks.remove_if([](const std::future<void>& task) { return task.wait_for(0s) == std::future_status::ready; });
    tasks.push_back(std::async(std::launch::async, [this, fault] {
      try {
        if (!fault->spec->external()) RunFault(*fault, fmt::format("fault{}", fault - faults_.data()));
      } catch (const std::exception& error) {
        fault->error = error.what();
      }
      ++finished_count_;
    }));
  }
}

void FaultInjector::RunFault(Fault& fault, const std::string& name) {
  const NodeList candidates = fault.spec->active_controller() ? directory_.GetNodes(kControllerRole) : fault.nodes;
  NodeList nodes = SelectLocalNodes(directory_, candidates);
  fault.is_injected_here = nodes.size() == candidates.size();
  if (fault.spec->type() == Spec::RESTORE_OLD_FILES) {
    for (const Node* node : nodes) CopyState(*node, name);
  }
  if (!SleepUntil(fault.begin)) return;
  if (fault.spec->active_controller()) {
    fault.nodes = nodes = SelectActiveControllers(nodes);
    if (fault.is_injected_here && nodes.empty()) throw std::runtime_error("no controller is active");
    if (fault.spec->whole_zone()) {
      if (!fault.is_injected_here) throw std::runtime_error("whole_zone with active_controller needs a local cluster");
      fault.nodes = nodes = ExpandToZones(directory_, nodes);
    }
  }
  if (nodes.empty()) return;

  const RunTime begin = GetRunTime();
  std::optional<SlowMachine> slow_machine;
  if (fault.spec->type() == Spec::SLOW_MACHINE) {
    slow_machine.emplace(&fault - faults_.data(), *fault.spec, nodes, ExcludeNodes(directory_.GetNodes(), nodes));
  } else {
    BeginFault(fault, nodes, name);
  }
  const RunTime begin_duration = GetRunTime() - begin;
  SleepUntil(fault.end);
  const RunTime end = GetRunTime();
  slow_machine ? slow_machine.reset() : EndFault(fault, nodes, name);
  if (fault.is_injected_here) {
    fault.begin = begin;
    fault.end = end;
    fault.slack = std::max(begin_duration, GetRunTime() - end);
  }
  if (!fault.UsesPacketFilter())
    cluster::WaitForNodes(nodes, cluster::NodeCondition::kListening, BootClock::now() + 60s);
}

void FaultInjector::BeginFault(const Fault& fault, const NodeList& nodes, const std::string& name) const {
  const Spec::Type type = fault.spec->type();
  if (type == Spec::RESTART) return cluster::RestartNodes(nodes, nodes.size());
  if (type == Spec::LOSE_PACKETS) return controls_.network->LosePackets(name, nodes, fault.spec->loss_share());
  if (fault.IsPartition()) {
    NodeList others = type == Spec::CUT_OFF ? directory_.GetNodes(kRelayRole) : directory_.GetNodes();
    if (type == Spec::CUT_OFF) std::ranges::copy(directory_.GetNodes(kLeafRole), std::back_inserter(others));
    const NodeList etcd_members = SelectEtcdOfPartitionedZone(fault, nodes);
    controls_.network->Cut(name, nodes, ExcludeNodes(others, nodes), fault.spec->one_way(), etcd_members);
    for (const Node* member : etcd_members) cluster::SignalNode(*member, SIGSTOP);
    return;
  }
  for (const Node* node : nodes) {
    if (!cluster::SignalNode(*node, type == Spec::PAUSE ? SIGSTOP : SIGKILL)) {
      throw std::runtime_error(fmt::format("{} was not running", node->name()));
    }
  }
  if (type == Spec::PAUSE) return;
  cluster::ParallelFor(nodes, [&](const Node* node) {
    cluster::KillNode(*node);
    if (type != Spec::KILL) cluster::WipeNode(*node);
    if (type == Spec::RESTORE_OLD_FILES) RestoreState(*node, name);
  });
}

void FaultInjector::EndFault(const Fault& fault, const NodeList& nodes, const std::string& name) const {
  for (const Node* member : SelectEtcdOfPartitionedZone(fault, nodes)) cluster::SignalNode(*member, SIGCONT);
  if (fault.UsesPacketFilter()) return controls_.network->Heal(name);
  cluster::ParallelFor(nodes, [&](const Node* node) {
    if (fault.spec->type() == Spec::PAUSE) {
      cluster::SignalNode(*node, SIGCONT);
    } else {
      cluster::SpawnNode(*node);
      if (controls_.cores) controls_.cores->ConfineNode(*node);
    }
  });
}

}  // namespace epochwall::bench
