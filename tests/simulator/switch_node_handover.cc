// SwitchNode's counterpart of daemon/switch_daemon_handover.cc.
#include "switch/pipeline/shard.h"
#include "switch_node.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kRetryInterval = 1ms;

}  // namespace

void SwitchNode::StartHandover(Duration request_delay) {
  Execute([this, request_delay] {
    successor_ = std::make_shared<Successor>(MakeOptions());
    core_->TrackPageChanges();
    successor_->index.Update(storage_->GetBytes(), successor_->options.datapath.GetStorageIdentity(), {});
    ScheduleTakeover(request_delay, successor_);
  });
}

void SwitchNode::ScheduleTakeover(Duration delay, const std::weak_ptr<Successor>& successor) {
  world().ScheduleAfter(delay, [this, successor] {
    if (successor.expired()) return;
    if (is_paused() || paused_worker_count_ > 0 || core_->cache_writer().HasQueuedWrites())
      return ScheduleTakeover(kRetryInterval, successor);
    HandOver();
  });
}

void SwitchNode::RunWithStalledShards(size_t first_index, const Action& work) {
  const size_t shard_count = core_->datapath().GetTable().shard_count();
  if (first_index == shard_count) return work();
  uint64_t port = 1;
  while (conntrack::GetShardIndex(PortId{port}, shard_count) != first_index) ++port;
  core_->datapath().TryLockShard(PortId{port}, [&](datapath::Shard&) { RunWithStalledShards(first_index + 1, work); });
}

void SwitchNode::HandOver() {
  world().Trace("{} hands over", name());
  // The last input ends up in the shards' backlogs.
  const auto process_inputs = [this] {
    for (const bool is_from_vm : {false, true}) ProcessInputs(is_from_vm, worker_count_ - 1);
  };
  worker_count_ > 1 ? RunWithStalledShards(0, process_inputs) : process_inputs();
  Successor& successor = *successor_;
  const datapath::Config& config = successor.options.datapath;
  core_->ExportState(ReadClock(), successor.state);
  EndStep();
  successor.index.Update(storage_->GetBytes(), config.GetStorageIdentity(), successor.state.unchanged_pages());
  successor.policy = std::make_unique<vswitch::CachedPolicy>(static_cast<vswitch::CacheFile&>(*this), config.cluster_id,
                                                             config.host_id, static_cast<Environment&>(*this));
  if (!vswitch::SwitchCore::AdoptPosition(successor.state, *successor.policy)) {
    successor_.reset();
    return world().ReportViolation("handover", world().now(), name() + " has applied changes that its cache lacks");
  }
  is_handing_over_ = true;
  Kill();
  is_handing_over_ = false;
  ++handover_count_;
  Start();
}

}  // namespace epochwall::simulator
