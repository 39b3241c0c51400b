// The switch's record of the kernel's entries: it adds, renews and removes them. Thread-safe.
//
// A verdict is read and stored under its partition's lock. So once a refresh has visited every partition, no entry has
// a verdict from before that refresh. A removed entry's memory is reused only after the running programs have ended.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "switch/flow_cache/kernel_programs.h"
#include "switch/flow_cache/verdict.h"
#include "switch/io/source_sockets.h"

namespace epochwall::flow_cache {

inline bool operator==(const FlowKey& left, const FlowKey& right) {
  return std::memcmp(&left, &right, sizeof left) == 0;
}
template <typename Hash>
Hash AbslHashValue(Hash hash, const FlowKey& key) {
  return Hash::combine(std::move(hash), std::string_view(reinterpret_cast<const char*>(&key), sizeof key));
}

class FlowTable {
 public:
  static constexpr size_t kPartitionCount = 256;

  struct Allocation {
    TenantId tenant{};
    uint32_t index = 0;
  };

  FlowTable(const datapath::Datapath& datapath, const KernelPrograms& programs, vswitch::SourceSockets& source_sockets,
            uint8_t flow_hash_mask);

  // Each removes the entries that it outdates at once, or at their next refresh. An `id` of 0 means no device.
  void SetDevice(PortId port, uint32_t id);
  void SetTagKey(const SipState& key);

  // Does nothing unless the flow may be cached. Its packets still reach the switch until one's token is recorded.
  void AddFlow(const FlowSample& sample, uint64_t key_generation);
  // The switch has sent the flow's packet with `token`, unless its verdict or `has_backlog` shows that packets wait.
  void RecordToken(const FlowSample& sample, uint16_t token, absl::FunctionRef<bool(TenantId)> has_backlog);
  // Both directions. It precedes a SYN, FIN or RST, so that the switch sees the segments that follow.
  void RemoveConnection(const FlowKey& key);
  // Renews or removes each entry of a partition.
  void RefreshPartition(size_t partition_index);
  void RemoveAllFlows();
  // The caller waits for the running programs between these two.
  std::vector<Allocation> TakeRemovedEntries();
  void FreeEntries(std::span<const Allocation> allocations);

  // These two include entries that are removed but not yet free.
  bool HasEntries(absl::FunctionRef<bool(TenantId)> is_selected) const;
  size_t GetEntryCount() const;
  uint64_t key_generation() const { return key_generation_; }
  // Indexed by FlowKey::is_inbound, as of each entry's last refresh.
  uint64_t GetPacketCount(size_t direction) const { return packet_counts_[direction]; }

 private:
  struct Flow {
    FlowSample sample;
    FlowAction action;
    uint32_t index = 0;
    uint32_t device_id = 0;
    std::shared_ptr<const FileDescriptor> source_socket;  // Keeps the switch's packets on the same underlay path.
    uint64_t packet_count = 0;                            // These three are as of the last refresh.
    uint16_t miss_token = 0;
    Instant use_time;
  };
  using FlowMap = absl::flat_hash_map<FlowKey, Flow>;
  struct alignas(64) Partition {
    std::mutex mutex;
    FlowMap flows;
  };

  Partition& GetPartition(const FlowKey& key);
  uint32_t GetDeviceId(PortId port) const;
  std::optional<uint32_t> AllocateEntry(TenantId tenant);
  bool TryWriteEntry(Flow& flow);
  // Returns nothing if the entry must be removed.
  std::optional<FlowVerdict> RenewEntry(Flow& flow);
  // Returns whether the flow has had a packet since the last call.
  bool CollectCounts(Flow& flow);
  void RemoveFlow(FlowMap& flows, FlowMap::iterator position);

  const datapath::Datapath& datapath_;
  const KernelPrograms& programs_;
  vswitch::SourceSockets& source_sockets_;
  const uint8_t flow_hash_mask_;
  std::array<Partition, kPartitionCount> partitions_;
  std::array<std::atomic<uint64_t>, 2> packet_counts_{};
  std::atomic<uint64_t> key_generation_ = 0;

  mutable std::mutex mutex_;  // For the rest. It follows a partition's.
  SipState tag_key_{};
  absl::flat_hash_map<PortId, uint32_t> device_ids_;
  absl::flat_hash_map<TenantId, size_t> entry_counts_;
  std::vector<uint32_t> free_indexes_;
  std::vector<Allocation> removed_entries_;
};

}  // namespace epochwall::flow_cache
