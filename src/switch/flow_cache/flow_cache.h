// An experiment: the kernel forwards the established, busy connections of Ethernet ports, by the switch's verdicts.
//
// It gains the speed of a kernel datapath (docs/performance.md). Only the development program epochwall-cached-switch
// has it, because the fault workloads and the simulator cannot reach it. journal/kernel-flow-cache.md has the design
// and what it still lacks. Use it to measure, with `--tunnel-protection header` and on every host of the cluster.
//
// An edit invalidates no entry, so it sends no allowed packet back to the switch. Instead the control thread reads all
// entries' verdicts again, every 250 ms and at each delivery barrier, and an edit counts as enforced only after that.
// An entry lasts as long as the lease for its verdict's epoch, so a dead or paused switch passes nothing after that.
#pragma once

#include <deque>
#include <map>

#include "switch/daemon/extension.h"
#include "switch/daemon/worker_thread.h"
#include "switch/flow_cache/input_inspector.h"

namespace epochwall::flow_cache {

class FlowCache final : public vswitch::Extension {
 public:
  // Loads the programs, and throws if it cannot.
  FlowCache(Daemon& daemon, const datapath::Config& config);
  ~FlowCache() override;

  void Start(const datapath::Datapath& datapath, vswitch::PacketIo& io, bool has_taken_over) override;
  void InspectFrames(size_t worker_index, Instant now, std::span<const datapath::Datagram> frames) override {
    inspectors_[worker_index].InspectFrames(now, frames);
  }
  std::span<const datapath::Datagram> ConvertDatagrams(size_t worker_index, Instant now,
                                                       std::span<const datapath::Datagram> datagrams) override {
    return inspectors_[worker_index].ConvertDatagrams(now, datagrams);
  }
  void FinishPass(size_t worker_index) override { inspectors_[worker_index].FinishPass(); }
  void SetKeys(std::span<const packet::TunnelKey> keys) override;
  void PrepareHandover() override { table_->RemoveAllFlows(); }
  void StartBarrier(uint64_t barrier, absl::FunctionRef<bool(TenantId)> is_affected) override;
  bool HasPassedBarrier(uint64_t barrier) const override;

 private:
  struct Device {
    std::weak_ptr<const vswitch::AttachedDevice> device;
    uint32_t id = 0;
    uint32_t index = 0;  // 0 if it has no program.
  };

  void RefreshDevices();
  void StartRefresh();
  void ContinueRefresh(size_t partition_index, uint64_t barrier);
  void WriteMetrics(MetricsWriter& writer) const;

  Daemon& daemon_;
  const datapath::Config& config_;
  KernelPrograms programs_;
  vswitch::PacketIo* io_ = nullptr;
  std::optional<FlowTable> table_;
  std::deque<InputInspector> inspectors_;
  std::map<PortId, Device> devices_;
  uint32_t last_device_id_ = 0;
  bool is_refreshing_ = false;
  std::deque<uint64_t> awaited_barriers_;  // Those that concern an entry, and that were not finished at the last one.
  std::atomic<uint64_t> finished_barrier_ = 0;
  std::atomic<Instant> inherited_expiry_ = Instant::max();  // Of an earlier process's entries.
  Timer period_timer_;
  Timer slice_timer_;
  vswitch::WorkerThread reclaiming_thread_{"flow-cache"};
};

}  // namespace epochwall::flow_cache
