#include "switch/pipeline/shard_backlog.h"

#include <algorithm>

namespace epochwall::datapath {

// Racing workers may exceed a limit by a packet each.
bool ShardBacklog::TryChargeBytes(PortId port, size_t byte_count) {
  std::atomic<uint32_t>& port_byte_count = port_byte_counts_[ToNumber(port) % port_byte_counts_.size()];
  if (port_byte_count >= kMaxPortByteCount || byte_count_ >= kMaxByteCount) return false;
  byte_count += sizeof(packet::TunnelDatagram);
  port_byte_count += byte_count;
  byte_count_ += byte_count;
  return true;
}

void ShardBacklog::AddInbox(const Inbox& inbox, Time time, absl::FunctionRef<void(PortId, PortId)> on_overflow) {
  auto chunk = std::make_unique<Chunk>();
  chunk->time = time;
  chunk->inbox.min_arrival_time = inbox.min_arrival_time;
  const auto copy_bytes = [&](packet::ByteSpan bytes) {
    return std::span(chunk->buffers.emplace_back(bytes.begin(), bytes.end()));
  };
  for (const PeerMessage& message : inbox.messages) {
    if (TryChargeBytes({}, message.body.size()))  // Its sender repeats a lost one.
      chunk->inbox.messages.push_back({message.peer, message.type, copy_bytes(message.body)});
  }
  for (const packet::TunnelDatagram* datagram : inbox.datagrams) {
    if (TryChargeBytes(datagram->header.destination_port, datagram->payload.size())) {
      chunk->datagrams.emplace_back(*datagram).payload = copy_bytes(datagram->payload);
      chunk->inbox.datagrams.push_back(&chunk->datagrams.back());
    } else {
      on_overflow(datagram->header.source_port, datagram->header.destination_port);
    }
  }
  for (const Datagram& frame : inbox.frames) {
    if (TryChargeBytes(ReadLeadingPort(frame.bytes), frame.bytes.size())) {
      chunk->inbox.frames.emplace_back(frame).bytes = copy_bytes(frame.bytes);
    } else {
      on_overflow(ReadLeadingPort(frame.bytes), {});
    }
  }
  if (chunk->buffers.empty()) return;
  chunk->has_unjudged_input =
      !chunk->inbox.frames.empty() || std::ranges::any_of(chunk->datagrams, [](const packet::TunnelDatagram& datagram) {
        return datagram.header.Has(packet::PacketHeader::kExternal);
      });
  unjudged_chunk_count_ += chunk->has_unjudged_input ? 1 : 0;
  Chunk* const added = chunk.release();
  while (!newest_.compare_exchange_weak(added->previous, added)) {
  }
}

void ShardBacklog::CollectChunks() {
  byte_count_ = 0;
  for (std::atomic<uint32_t>& count : port_byte_counts_) count.store(0, std::memory_order_relaxed);
  std::vector<std::unique_ptr<Chunk>> chunks;
  for (Chunk* chunk = newest_.exchange(nullptr); chunk != nullptr; chunk = chunk->previous) chunks.emplace_back(chunk);
  std::ranges::move(collected_chunks_, std::back_inserter(chunks));
  collected_chunks_ = std::move(chunks);
  has_collected_chunk_ = !collected_chunks_.empty();
}

std::unique_ptr<ShardBacklog::Chunk> ShardBacklog::TakeChunk() {
  if (collected_chunks_.empty()) return nullptr;
  std::unique_ptr<Chunk> chunk = std::move(collected_chunks_.back());
  collected_chunks_.pop_back();
  has_collected_chunk_ = !collected_chunks_.empty();
  return chunk;
}

}  // namespace epochwall::datapath
