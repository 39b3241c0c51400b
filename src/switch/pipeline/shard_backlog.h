// Input that workers have left for whichever locks a shard next, and that precedes that worker's own.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>

#include "switch/pipeline/inbox.h"

namespace epochwall::datapath {

class alignas(64) ShardBacklog {
 public:
  // Beyond these, packets are dropped. Ports share the first limit by their number modulo 64.
  static constexpr size_t kMaxPortByteCount = 16 << 20;
  static constexpr size_t kMaxByteCount = 64 << 20;

  struct Chunk {
    Inbox inbox;  // Refers to the next two.
    std::deque<packet::TunnelDatagram> datagrams;
    std::vector<packet::Bytes> buffers;
    Time time;
    Chunk* previous = nullptr;
    bool has_unjudged_input = false;
  };

  ~ShardBacklog() { CollectChunks(); }

  // Copies `inbox`, and calls `on_overflow` for each packet that does not fit. It is lock-free.
  void AddInbox(const Inbox& inbox, Time time,
                absl::FunctionRef<void(PortId source_port, PortId destination_port)> on_overflow);
  bool IsEmpty() const { return newest_.load() == nullptr && !has_collected_chunk_.load(); }
  // Whether an unfinished chunk has a packet that no switch has judged: a frame, or one from a gateway.
  bool HasUnjudgedInput() const { return unjudged_chunk_count_ > 0; }
  // These three are for the owner of the shard's lock. The second returns the oldest collected chunk, or null.
  void CollectChunks();
  std::unique_ptr<Chunk> TakeChunk();
  void FinishChunk(const Chunk& chunk) { unjudged_chunk_count_ -= chunk.has_unjudged_input ? 1 : 0; }

 private:
  bool TryChargeBytes(PortId port, size_t byte_count);

  std::atomic<Chunk*> newest_ = nullptr;
  std::atomic<bool> has_collected_chunk_ = false;
  std::atomic<size_t> unjudged_chunk_count_ = 0;
  std::atomic<size_t> byte_count_ = 0;
  std::array<std::atomic<uint32_t>, 64> port_byte_counts_{};
  std::vector<std::unique_ptr<Chunk>> collected_chunks_;  // Newest first.
};

}  // namespace epochwall::datapath
