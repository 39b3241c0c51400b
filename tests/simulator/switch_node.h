// The real switch core as a simulated process, with its files in memory.
#pragma once

#include "control_nodes.h"
#include "entry_tracer.h"
#include "switch/core/switch_core.h"

namespace epochwall::simulator {

class SwitchNode;

// Where a switch's packets go.
class Wire {
 public:
  virtual ~Wire() = default;

  virtual void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) = 0;
  virtual void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) = 0;
};

class SwitchNode final : public Node,
                         private datapath::Output,
                         private vswitch::CacheFile,
                         private vswitch::Environment {
 public:
  // Every VM has this address, the hardest case for isolation.
  static constexpr Endpoint kVmAddress{0x7f000001, 9000};
  static constexpr packet::TunnelKey kTunnelKey{.id = 1, .secret = {1, 2, 3}};

  SwitchNode(Deployment& deployment, size_t index);

  void Attach(Wire& wire) { wire_ = &wire; }
  void ReceiveFromVm(packet::Bytes frame);
  // Call inside Execute.
  void ReceiveFromPeer(Endpoint source, packet::ByteSpan datagram);
  // Pauses the process between its next delivery gate and the send.
  void PauseBeforeNextDelivery(std::function<Duration()> start_pause) { start_pause_ = std::move(start_pause); }

  // Leases keep arriving, but an update that is built in the background is not applied.
  void StallPolicyBuilds(Duration duration);

  // The next three require a killed process.
  void WipeFiles() { files_ = {}; }
  void RestoreOldFiles() { files_ = old_files_; }
  void TruncatePolicyCache() { files_.cache.resize(world().random().DrawIndex(files_.cache.size() + 1)); }
  void SaveOldFiles();

  RealTime old_files_time() const { return old_files_time_; }
  size_t index() const { return index_; }
  std::string GetHostId() const { return fmt::format("host-{}", index_); }
  Endpoint GetTunnelAddress() const { return {static_cast<uint32_t>(0x7f010001 + index_), 6081}; }
  Epoch GetAppliedEpoch() const { return core_ ? core_->store().applied_epoch() : 0; }
  // When a process of this switch first applied `epoch`; 0 if none has.
  RealTime GetApplyTime(Epoch epoch) const;
  // The last time that any process of this switch heard from a relay.
  RealTime GetRelayContactTime() const;
  replication::LinkEndpoint* GetLinkEndpoint() override { return &*core_; }

 private:
  struct Files {
    packet::Bytes state;
    std::string cache;
  };
  struct Delivery {
    packet::Bytes frame;
    Instant deadline;
  };

  void CreateProcess() override;
  void DestroyProcess() override;
  Instant Poll() override;
  void FlushDeliveries();
  void TraceDrops();

  uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(Endpoint udp_address, size_t size, uint32_t flow_hash, Instant deadline) override;
  std::string Read() override { return files_.cache; }
  bool WriteAt(size_t offset, std::string_view bytes) override;
  bool Replace(std::string_view contents) override;
  WallTime GetWallTime() override { return ReadWallClock(); }
  void RunInBackground(vswitch::BackgroundQueue queue, std::function<void()> work,
                       std::function<void(Instant now)> finish) override;

  Deployment& deployment_;
  size_t index_;
  Wire* wire_ = nullptr;
  Files files_;  // `state` is current only while the process is down.
  Files old_files_;
  RealTime old_files_time_{};
  RealTime earlier_contact_time_ = RealTime::min();
  std::map<Epoch, RealTime> apply_times_{{0, {}}};
  std::function<Duration()> start_pause_;
  uint64_t traced_drop_sequence_ = 0;
  EntryTracer entry_tracer_;

  std::optional<conntrack::MemoryStorage> storage_;
  std::optional<Transport> transport_;
  std::optional<vswitch::SwitchCore> core_;
  std::map<vswitch::BackgroundQueue, RealTime> queue_end_times_;
  std::vector<std::pair<Endpoint, packet::Bytes>> datagrams_;
  std::vector<Delivery> deliveries_;
};

}  // namespace epochwall::simulator
