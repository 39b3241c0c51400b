#include "switch/pipeline/hold_queue.h"

namespace epochwall::datapath {
namespace {

using Stage = HeldPacket::Stage;

// Packets that may be denied, and those from the outside, have the same limits again, so they never take others' room.
constexpr size_t kMaxBytesPerPort = 8 << 20;
constexpr size_t kMaxBytesPerTenant = 24 << 20;
// Ports whose tenant is not known yet share this. Each takes at most a fraction of what is free, so that any number of
// busy ports leave room for the others.
constexpr size_t kMaxBytesWithoutTenant = 192 << 20;
constexpr size_t kFreeBytesDivisor = 16;
constexpr size_t kOverheadPerPacket = 192;
constexpr size_t kMaxPacketsPerSlice = 512;
// Spaces a queue's passes so that they take a small part of the time, however long it is.
constexpr Duration kPassIntervalPerPacket = 2us;
// Likewise for the passes of all queues that no event of their own port has caused.
constexpr Duration kPollIntervalPerQueue = 50us;
// A holder's answer causes a replay, so polling a queue that awaits only holders merely renews the wait.
constexpr Duration kReplicationPollIntervalPerQueue = 200us;
// Up to this many queues, each epoch and lease causes a pass of all.
constexpr size_t kMaxEagerQueueCount = 64;
// Less than a slice of revalidations takes, so the worker does not idle.
constexpr Duration kRevalidationSliceInterval = 10us;

// Well below every entry's timeout, so that a released packet cannot outlive its connection's other end.
constexpr Duration kMaxExtendedWait = 10s;

// A stalled restore may last for minutes, and its packets would fill the queue that handshakes need.
bool MayExtendWait(const LocalPort* port, DropReason reason) {
  return reason == DropReason::kHolderTimeout ||
         (reason == DropReason::kRestoreTimeout && port != nullptr && port->replicas->IsProgressing());
}

bool AwaitsHolders(const HeldPacket& packet, DropReason reason) {
  return packet.stage != Stage::kFrame &&
         (reason == DropReason::kRestoreTimeout || reason == DropReason::kHolderTimeout);
}

// Such a flow may use only half of the limits. Most likely no port has its address, and then it waits in vain.
bool IsStreamToUnknownAddress(const PacketDisposition& disposition, size_t held_packet_count) {
  constexpr size_t kMinStreamPacketCount = 16;
  return disposition.reason == DropReason::kNoRoute && disposition.timeout == kAnswerTimeout &&
         held_packet_count >= kMinStreamPacketCount;
}

bool IsWithinLimits(TenantId tenant, size_t port_byte_count, size_t tenant_byte_count) {
  if (port_byte_count > kMaxBytesPerPort) return false;
  return tenant != TenantId{} ? tenant_byte_count <= kMaxBytesPerTenant
                              : tenant_byte_count + kFreeBytesDivisor * port_byte_count <= kMaxBytesWithoutTenant;
}

}  // namespace

bool HoldQueue::TryHold(PortId port, TenantId tenant, const HeldPacket& packet, packet::ByteSpan bytes,
                        PacketDisposition& disposition) {
  const Instant arrival_time = GetArrivalTime();
  if (arrival_time + disposition.timeout <= context_.now &&
      (arrival_time + kMaxExtendedWait <= context_.now || !MayExtendWait(ports_.Find(port), disposition.reason)))
    return false;
  if (replayed_ != nullptr && packet.stage == Stage::kInbound && packet.header.Has(PacketHeader::kExternal) &&
      replayed_->packet.stage == Stage::kInbound && replayed_->packet.header.destination_port == port)
    UpdateReplayedPacket(queues_.at(port), packet);
  // A replayed packet stays where it is, unless it has reached a later stage or waits with another flow.
  const bool is_new = replayed_ == nullptr || replayed_->packet.stage != packet.stage ||
                      replayed_->packet.flow_hash != packet.flow_hash;
  const size_t byte_count = bytes.size() + kOverheadPerPacket;
  Queue& queue = queues_[port];
  queue.retry_interval = std::min(queue.retry_interval, disposition.retry_interval);
  const bool awaits_holders = AwaitsHolders(packet, disposition.reason);
  if (!awaits_holders) policy_waiters_.insert(port);
  if (is_new) {
    const Duration interval = disposition.retry_interval;
    Schedule(port, queue, awaits_holders ? GetPollTime(port, interval) : context_.now + interval);
    const uint8_t class_index =
        (disposition.may_be_denied ? 1 : 0) + (packet.header.Has(PacketHeader::kExternal) ? 2 : 0);
    size_t& port_byte_count = queue.byte_counts[class_index];
    size_t& tenant_byte_count = tenant_byte_counts_[tenant][class_index];
    const auto flow = queue.flows.find({packet.stage, packet.flow_hash});
    const size_t weight =
        flow != queue.flows.end() && IsStreamToUnknownAddress(disposition, flow->second.packet_count) ? 2 : 1;
    if (!IsWithinLimits(tenant, weight * (port_byte_count + byte_count), weight * (tenant_byte_count + byte_count))) {
      if (tenant == TenantId{}) ++queue.unattributed_drop_count;
      // Nearly every packet to an address without an owner would time out.
      if (disposition.reason != DropReason::kNoRoute) disposition.reason = DropReason::kQueueFull;
      return false;
    }
    context_.worker->needs_flush_under_lock = true;
    port_byte_count += byte_count;
    tenant_byte_count += byte_count;
    queue.items.push_back({packet, {bytes.begin(), bytes.end()}, tenant, class_index});
    queue.items.back().packet.arrival_time = arrival_time;
  } else {
    is_held_again_ = true;
    queue.awaits_budget |= disposition.awaits_budget;
  }
  Flow& flow = queue.flows[{packet.stage, packet.flow_hash}];
  // The pass in progress may release the packets before this one, and would then leave it to the retry interval.
  queue.needs_pass |=
      replayed_ == nullptr && queue.remaining_count > 0 && flow.packet_count > 0 && flow.last_held_pass != queue.pass;
  flow = {flow.packet_count + (is_new ? 1 : 0), is_new ? flow.last_held_pass : queue.pass, disposition,
          flow.overtaking_pass};
  return true;
}

std::optional<PacketDisposition> HoldQueue::FindEarlierWait(PortId port, Stage stage, uint64_t flow_hash) const {
  const auto queue = queues_.find(port);
  if (queue == queues_.end()) return std::nullopt;
  const auto flow = queue->second.flows.find({stage, flow_hash});
  if (flow == queue->second.flows.end()) return std::nullopt;
  const bool is_first =
      replayed_ != nullptr && replayed_->packet.stage == stage && flow->second.last_held_pass != queue->second.pass;
  return is_first ? std::nullopt : std::optional(flow->second.disposition);
}

std::optional<PacketDisposition> HoldQueue::PollEarlierInbound(PortId port, uint64_t flow_hash, bool has_entry) {
  const std::optional<PacketDisposition> earlier = FindEarlierWait(port, Stage::kInbound, flow_hash);
  if (!earlier) return std::nullopt;
  Queue& queue = queues_.at(port);
  Flow& flow = queue.flows.at({Stage::kInbound, flow_hash});
  if (flow.overtaking_pass == 0) flow.overtaking_pass = queue.pass + 1;
  if (replayed_ != nullptr && replayed_->packet.stage == Stage::kInbound && queue.pass >= flow.overtaking_pass) {
    // Without an entry that adopts this packet's stamp, an older allowed one waits for its sender's verdict.
    if ((!earlier->keeps_order || has_entry) &&
        (earlier->reason != DropReason::kLeaseExpired || earlier->may_be_denied))
      return std::nullopt;
  } else {
    RequestReplay(port);
  }
  return PacketDisposition{.reason = earlier->reason, .timeout = kMaxWait, .keeps_order = earlier->keeps_order};
}

bool HoldQueue::HasInboundFlow(PortId port, uint64_t flow_hash) const {
  return FindWait(port, Stage::kInbound, flow_hash).has_value();
}

std::optional<PacketDisposition> HoldQueue::FindWait(PortId port, Stage stage, uint64_t flow_hash) const {
  const auto queue = queues_.find(port);
  if (queue == queues_.end()) return std::nullopt;
  const auto flow = queue->second.flows.find({stage, flow_hash});
  return flow != queue->second.flows.end() ? std::optional(flow->second.disposition) : std::nullopt;
}

size_t HoldQueue::CountPackets(PortId port, Stage stage, uint64_t flow_hash) const {
  const auto queue = queues_.find(port);
  if (queue == queues_.end()) return 0;
  const auto flow = queue->second.flows.find({stage, flow_hash});
  return flow != queue->second.flows.end() ? flow->second.packet_count : 0;
}

void HoldQueue::Schedule(PortId port, Queue& queue, Instant time) {
  time = std::max(time, queue.earliest_pass);
  if (time >= queue.due_time) return;
  due_ports_.erase({std::exchange(queue.due_time, time), port});
  due_ports_.emplace(time, port);
}

Instant HoldQueue::GetPollTime(PortId port, Duration retry_interval) const {
  const bool awaits_policy = policy_waiters_.contains(port);
  const Duration min_interval =
      (awaits_policy ? kPollIntervalPerQueue : kReplicationPollIntervalPerQueue) * queues_.size();
  if (awaits_policy || min_interval > retry_interval) return context_.now + std::max(retry_interval, min_interval);
  // Aligned, so that the polls of all queues share a wake-up.
  return context_.now + retry_interval - context_.now.time_since_epoch() % retry_interval;
}

void HoldQueue::RequestReplay(PortId port) {
  const auto found = queues_.find(port);
  if (found == queues_.end()) return;
  found->second.needs_pass = true;
  Schedule(port, found->second, context_.now);
}

void HoldQueue::RequestReplayOfAll() {
  if (queues_.size() <= kMaxEagerQueueCount) {
    for (const auto& [port, queue] : queues_) RequestReplay(port);
    return;
  }
  size_t index = 0;
  for (const PortId port : policy_waiters_) {
    if (++index <= kMaxPacketsPerSlice) {
      RequestReplay(port);
    } else {
      Schedule(port, queues_.at(port), context_.now + kPollIntervalPerQueue * index);
    }
  }
}

void HoldQueue::RemoveAtCursor(Queue& queue) {
  const Item& item = *queue.cursor;
  const size_t byte_count = item.bytes.size() + kOverheadPerPacket;
  queue.byte_counts[item.class_index] -= byte_count;
  ByteCounts& tenant_byte_counts = tenant_byte_counts_[item.tenant];
  tenant_byte_counts[item.class_index] -= byte_count;
  if (tenant_byte_counts == ByteCounts{}) tenant_byte_counts_.erase(item.tenant);
  RemoveFromFlow(queue, item.packet);
  queue.cursor = queue.items.erase(queue.cursor);
}

void HoldQueue::RemoveFromFlow(Queue& queue, const HeldPacket& packet) {
  const auto flow = queue.flows.find({packet.stage, packet.flow_hash});
  if (flow->second.last_held_pass != queue.pass) flow->second.overtaking_pass = 0;
  if (--flow->second.packet_count == 0) queue.flows.erase(flow);
}

// A fragment from the outside gets its L4 fields once its port is known, and must keep its position in the queue.
void HoldQueue::UpdateReplayedPacket(Queue& queue, const HeldPacket& packet) {
  HeldPacket& held = queue.cursor->packet;
  held.header = packet.header;
  if (held.flow_hash == packet.flow_hash) return;
  RemoveFromFlow(queue, held);
  held.flow_hash = packet.flow_hash;
  ++queue.flows[{held.stage, held.flow_hash}].packet_count;
}

// The host's total has them already.
void HoldQueue::AttributeDrops(PortId id, Queue& queue) const {
  if (const LocalPort* port = queue.unattributed_drop_count > 0 ? ports_.Find(id) : nullptr) {
    port->tenant_shard->drop_counts[static_cast<size_t>(DropReason::kQueueFull)] +=
        std::exchange(queue.unattributed_drop_count, 0);
  }
}

// A frame that reaches a later stage moves to the end of its queue, behind frames that the VM sent after it.
void HoldQueue::VisitPackets(Visitor visit) const {
  for (const bool visits_frames : {false, true}) {
    for (const auto& [port, queue] : queues_) {
      for (const Item& item : queue.items) {
        if ((item.packet.stage == Stage::kFrame) == visits_frames) visit(item.packet, item.bytes);
      }
    }
  }
}

void HoldQueue::ImportPacket(const HeldPacket& packet, packet::ByteSpan bytes, Visitor process) {
  imported_arrival_time_ = packet.arrival_time;
  process(packet, bytes);
  imported_arrival_time_ = Instant::max();
}

void HoldQueue::ReplayIfDue(Visitor process) {
  const Instant now = context_.now;
  int skipped_queue_count = 0;
  for (size_t budget = kMaxPacketsPerSlice; budget > 0 && GetNextDeadline() <= now;) {
    const PortId port = due_ports_.extract(due_ports_.begin()).value().second;
    Queue& queue = queues_.at(port);
    queue.due_time = Instant::max();
    AttributeDrops(port, queue);
    const LocalPort* const local_port = ports_.Find(port);
    TenantClassifier* const classifier = local_port != nullptr ? &local_port->tenant_shard->classifier : nullptr;
    if (classifier != nullptr) classifier->StartReplaySlice(now);
    const auto is_slice_exhausted = [&] { return classifier != nullptr && classifier->IsRevalidationThrottled(now); };
    if (is_slice_exhausted()) {
      // Round robin: skipped queues keep their order, ahead of the queue that used the tenant's slice.
      Schedule(port, queue, now + ++skipped_queue_count * 1ns);
      continue;
    }
    if (queue.remaining_count == 0) {
      queue.cursor = queue.items.begin();
      queue.remaining_count = queue.items.size();
      queue.needs_pass = false;
      queue.retry_interval = PacketDisposition().retry_interval;
      policy_waiters_.erase(port);
      ++queue.pass;
    }
    for (; budget > 0 && queue.remaining_count > 0 && !is_slice_exhausted(); --budget, --queue.remaining_count) {
      replayed_ = &*queue.cursor;
      process(replayed_->packet, replayed_->bytes);
      if (!is_held_again_) context_.worker->needs_flush_under_lock = true;
      replayed_ = nullptr;
      if (std::exchange(is_held_again_, false)) {
        ++queue.cursor;
        ++queue.held_again_count;
      } else {
        RemoveAtCursor(queue);
      }
    }
    if (queue.items.empty()) {
      due_ports_.erase({queue.due_time, port});
      policy_waiters_.erase(port);
      queues_.erase(port);
      continue;
    }
    // A tenant cannot save its budget through a long pause, so it gets a short one after each slice.
    if (std::exchange(queue.awaits_budget, false) || queue.remaining_count == 0)
      queue.earliest_pass = now + kPassIntervalPerPacket * std::exchange(queue.held_again_count, 0);
    if (is_slice_exhausted()) queue.earliest_pass = std::max(queue.earliest_pass, now + kRevalidationSliceInterval);
    Schedule(port, queue,
             queue.remaining_count > 0 || queue.needs_pass ? now : GetPollTime(port, queue.retry_interval));
  }
}

}  // namespace epochwall::datapath
