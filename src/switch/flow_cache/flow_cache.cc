#include "switch/flow_cache/flow_cache.h"

#include "common/logging.h"
#include "protocol/lease/timings.h"

namespace epochwall::flow_cache {
namespace {

// Far below a lease, so that entries neither expire nor send a stamp that a cut-off receiver has no lease for.
constexpr Duration kRefreshInterval = 250ms;
constexpr Duration kMaxSliceTime = 300us;

}  // namespace

FlowCache::FlowCache(Daemon& daemon, const datapath::Config& config)
    : daemon_(daemon),
      config_(config),
      programs_(config.tunnel_address),
      period_timer_(daemon.loop()),
      slice_timer_(daemon.loop()) {
  if (config.tunnel_protection != packet::TunnelProtection::kHeader || config.is_gateway)
    throw std::invalid_argument("the flow cache needs switch.tunnel_protection \"header\", and no gateway");
  WaitForRunningPrograms();  // So that a kernel which refuses it fails now.
}

FlowCache::~FlowCache() {
  if (!table_) return;
  table_->RemoveAllFlows();
  programs_.DetachUnderlay();
}

void FlowCache::Start(const datapath::Datapath& datapath, vswitch::PacketIo& io, bool has_taken_over) {
  io_ = &io;
  table_.emplace(datapath, programs_, io.source_sockets(), config_.flow_hash_mask);
  for (size_t index = 0; index < config_.GetThreadCount(); ++index)
    inspectors_.emplace_back(config_, *table_, io.GetWorkerOutput(index), io.tun_ports().slow_writers());
  SetKeys(config_.keys);
  // A killed process's programs go on sending from the devices that have not been attached again.
  const bool has_live_entries = programs_.AttachUnderlay() && !has_taken_over;
  const Instant expiry = BootClock::now() + (has_live_entries ? lease::kLeaseDuration : Duration());
  reclaiming_thread_.Post([this, expiry] {
    WaitForRunningPrograms();
    inherited_expiry_ = expiry;
  });
  daemon_.AddMetricsSource([this](MetricsWriter& writer) { WriteMetrics(writer); });
  RefreshDevices();
  period_timer_.StartPeriodic(kRefreshInterval, [this] {
    RefreshDevices();
    StartRefresh();
  });
}

void FlowCache::SetKeys(std::span<const packet::TunnelKey> keys) {
  InputInspector::Keys derived{{keys.begin(), keys.end()}};
  for (const packet::TunnelKey& key : keys) derived.tag_keys.push_back(DeriveTagKey(key, config_.cluster_id));
  derived.generation = table_->key_generation() + 1;
  // The workers must be able to open what the new entries of other switches send.
  for (InputInspector& inspector : inspectors_)
    inspector.new_keys.PutValue(std::make_unique<InputInspector::Keys>(derived));
  table_->SetTagKey(derived.tag_keys.front());
}

void FlowCache::RefreshDevices() {
  const vswitch::TunPorts& ports = io_->tun_ports();
  std::erase_if(devices_, [&](const auto& item) {
    const auto& [port, known] = item;
    const auto device = known.device.lock();
    if (device && !device->is_detached && ports.local_ports().contains(port)) return false;
    table_->SetDevice(port, 0);
    programs_.RemoveDevice(known.id, known.index);
    return true;
  });
  for (const PortId port : ports.local_ports()) {
    const auto device = devices_.contains(port) ? nullptr : ports.ShareDevice(port);
    if (!device || !device->is_ethernet) continue;
    Device& added = devices_[port] = {device, ++last_device_id_};
    try {
      added.index = programs_.AttachDevice(added.id, port, device->queues);
      table_->SetDevice(port, added.id);
    } catch (const std::system_error& error) {
      spdlog::warn("port {} has no flow cache: {}", ToNumber(port), error.what());
    }
  }
}

void FlowCache::StartBarrier(uint64_t barrier, absl::FunctionRef<bool(TenantId)> is_affected) {
  while (!awaited_barriers_.empty() && awaited_barriers_.front() <= finished_barrier_) awaited_barriers_.pop_front();
  if (!table_->HasEntries(is_affected)) return;
  awaited_barriers_.push_back(barrier);
  StartRefresh();
}

bool FlowCache::HasPassedBarrier(uint64_t barrier) const {
  const auto unfinished = std::ranges::upper_bound(awaited_barriers_, finished_barrier_.load());
  return (unfinished == awaited_barriers_.end() || *unfinished > barrier) &&
         BootClock::now() >= inherited_expiry_.load();
}

// The caller may have locked the shards, so the work starts later.
void FlowCache::StartRefresh() {
  if (std::exchange(is_refreshing_, true)) return;
  const uint64_t barrier = awaited_barriers_.empty() ? 0 : awaited_barriers_.back();
  slice_timer_.StartAfter({}, [this, barrier] { ContinueRefresh(0, barrier); });
}

void FlowCache::ContinueRefresh(size_t partition_index, uint64_t barrier) {
  for (const Instant end_time = BootClock::now() + kMaxSliceTime; partition_index < FlowTable::kPartitionCount;) {
    if (BootClock::now() >= end_time)
      return slice_timer_.StartAfter({}, [=, this] { ContinueRefresh(partition_index, barrier); });
    table_->RefreshPartition(partition_index++);
  }
  reclaiming_thread_.Post([this, barrier, removed = table_->TakeRemovedEntries()] {
    if (!removed.empty()) WaitForRunningPrograms();
    table_->FreeEntries(removed);
    finished_barrier_ = std::max(finished_barrier_.load(), barrier);
  });
  is_refreshing_ = false;
  if (!awaited_barriers_.empty() && awaited_barriers_.back() > barrier) StartRefresh();
}

void FlowCache::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("flow_cache_entries", "Directions of connections that the kernel has an entry for.",
                  table_->GetEntryCount());
  for (const size_t is_inbound : {0, 1}) {
    writer.AddCounter("flow_cache_packets_total", "Packets that the kernel has forwarded.",
                      table_->GetPacketCount(is_inbound), {{"direction", is_inbound != 0 ? "inbound" : "outbound"}});
  }
}

}  // namespace epochwall::flow_cache
