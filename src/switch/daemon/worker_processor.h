// Passes one worker's packets and reports to the SwitchCore.
#pragma once

#include "switch/core/switch_core.h"
#include "switch/daemon/extension.h"
#include "switch/io/packet_processor.h"

namespace epochwall::vswitch {

class WorkerProcessor final : public PacketProcessor {
 public:
  // `core` has a value before the first packet.
  WorkerProcessor(std::optional<SwitchCore>& core, size_t worker_index, std::function<void()> on_pass_finished,
                  std::function<void()> wake_control_thread)
      : core_(core),
        worker_index_(worker_index),
        on_pass_finished_(std::move(on_pass_finished)),
        wake_control_thread_(std::move(wake_control_thread)) {}

  // Before the first packet.
  void SetExtension(Extension& extension) { extension_ = &extension; }

  void ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames) override {
    if (extension_ != nullptr) extension_->InspectFrames(worker_index_, now, frames);
    core_->ProcessVmFrames(now, frames, worker_index_);
  }
  void ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams) override {
    if (extension_ != nullptr) datagrams = extension_->ConvertDatagrams(worker_index_, now, datagrams);
    core_->ProcessTunnelDatagrams(now, datagrams, worker_index_);
  }
  void FinishPass() override {
    if (extension_ != nullptr) extension_->FinishPass(worker_index_);
    on_pass_finished_();
  }
  Instant GetDeliveryExpiry(Epoch effective_epoch) const override {
    return core_->datapath().GetDeliveryExpiry(effective_epoch, worker_index_);
  }
  datapath::DeliveryVerdict RevalidateDelivery(const datapath::DeliveryRecord& record) override {
    const datapath::DeliveryVerdict verdict = core_->datapath().RevalidateDelivery(BootClock::now(), record);
    if (verdict.needs_tick) wake_control_thread_();
    return verdict;
  }
  void RecordSentPackets(std::span<const datapath::SentPackets> counts) override {
    core_->RecordSentPackets(counts, worker_index_);
  }
  void RecordIoDrop(const datapath::IoDrop& drop) override {
    core_->RecordIoDrop(BootClock::now(), drop, worker_index_);
  }
  void ListHotMemory(PrefetchList& list) const override {
    list.AddVirtualTable(*this);
    list.AddObjects(*this);
    core_->ListHotMemory(list);
  }

 private:
  std::optional<SwitchCore>& core_;
  const size_t worker_index_;
  Extension* extension_ = nullptr;
  const std::function<void()> on_pass_finished_;
  const std::function<void()> wake_control_thread_;  // For any thread.
};

}  // namespace epochwall::vswitch
