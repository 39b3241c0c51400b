#include "shard.h"

#include <cmath>

#include "switch/packet/ip_packet.h"

namespace epochwall::load {
namespace {

constexpr size_t kSampleCount = size_t{1} << 19;
constexpr uint64_t kMaxBatchSize = 1024;
// Each poll touches the socket's cache lines, which the sending switch needs too.
constexpr Duration kPollInterval = 3us;
// The simple Internet mix, 7:4:1, at the overlay's MTU.
constexpr std::array<uint16_t, 12> kMixedSizes{50, 50, 50, 50, 50, 50, 50, 576, 576, 576, 576, packet::kOverlayMtu};

std::vector<uint32_t> SampleRanks(size_t rank_count, double exponent, std::mt19937_64& random) {
  std::vector<double> weights(rank_count);
  for (size_t rank = 0; rank < rank_count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  // Busy connections must not be neighbours in the switch's table.
  std::vector<uint32_t> permutation(rank_count);
  std::iota(permutation.begin(), permutation.end(), 0);
  std::ranges::shuffle(permutation, random);
  std::vector<uint32_t> samples(kSampleCount);
  for (uint32_t& sample : samples) sample = permutation[distribution(random)];
  return samples;
}

void SpinUntil(Instant end_time) {
  while (BootClock::now() < end_time) {
  }
}

}  // namespace

Shard::Shard(const Plan& plan, const RunOptions& options, size_t index)
    : plan_(plan),
      options_(options),
      index_(index),
      shard_count_(plan.shard_addresses.size()),
      packets_per_second_(options.packets_per_second / shard_count_),
      transport_(Transport::Create(plan, index)),
      random_(index) {
  if (options.phase == Phase::kData) {
    connection_samples_ = SampleRanks(options.connection_count / shard_count_, options.zipf_exponent, random_);
  }
  result_.windows.resize(FromSeconds(GetPacketCount() / packets_per_second_) / options.window + 2);
}

uint64_t Shard::GetPacketCount() const {
  if (options_.phase != Phase::kData) return options_.connection_count / shard_count_;
  return static_cast<uint64_t>(options_.seconds * packets_per_second_);
}

Statistics& Shard::GetWindow(Duration time) {
  return result_.windows[std::min<size_t>(time / options_.window, result_.windows.size() - 1)];
}

void Shard::SendAndReceive(Instant start_time) {
  start_time_ = start_time;
  const uint64_t packet_count = GetPacketCount();
  const Duration tick = std::max(options_.tick, FromSeconds(1 / packets_per_second_));
  // The shards' ticks are staggered.
  Duration due_time = tick * index_ / shard_count_;
  SpinUntil(start_time);
  for (uint64_t sent_count = 0, flushed_count = 0; sent_count < packet_count; due_time += tick) {
    for (Instant now = BootClock::now(); now < start_time + due_time; now = BootClock::now()) {
      if (!ReceiveBatch()) SpinUntil(std::min(now + kPollInterval, start_time + due_time));
    }
    const auto due_count = std::min<uint64_t>(packet_count, ToSeconds(due_time) * packets_per_second_ + 1);
    const uint64_t previous_allowed_count = allowed_sent_count_;
    for (; sent_count < due_count; ++sent_count) SendPacket(sent_count, due_time);
    GetWindow(due_time).CountSent(allowed_sent_count_ - previous_allowed_count);
    // A late sender catches up with larger batches.
    const bool is_late = BootClock::now() > start_time + due_time + tick;
    if (is_late && sent_count - flushed_count < kMaxBatchSize) continue;
    transport_->Flush();
    flushed_count = sent_count;
    while (ReceiveBatch()) {
    }
  }
  transport_->Flush();
  result_.send_end_time = BootClock::now();
}

void Shard::ReceiveUntilStopped(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    if (!ReceiveBatch()) SpinUntil(BootClock::now() + kPollInterval);
    transport_->Flush();  // Answers in handshakes, which left with each tick until now.
  }
}

void Shard::SendPacket(uint64_t packet_index, Duration due_time) {
  Probe probe{.tcp_flags = packet::kTcpAck, .send_time = due_time};
  uint64_t rank = packet_index;
  size_t size = kMinProbeSize;
  if (options_.phase == Phase::kData) {
    const uint64_t bits = random_();
    rank = connection_samples_[packet_index % kSampleCount];
    probe.is_denied = (bits & 0xffff) < options_.denied_share * 0x10000;
    probe.is_from_client = probe.is_denied || (bits >> 16 & 1) != 0;
    if (options_.has_mixed_sizes) size = kMixedSizes[(bits >> 32) % kMixedSizes.size()];
  }
  if (options_.phase == Phase::kHandshake || probe.is_denied) probe.tcp_flags = packet::kTcpSyn;
  if (options_.phase == Phase::kReset) probe.tcp_flags = packet::kTcpRst;
  probe.connection_index = options_.first_connection + rank * shard_count_ + index_;
  SendProbe(plan_, probe, size, *transport_);
  if (!probe.is_denied) ++allowed_sent_count_;
}

bool Shard::ReceiveBatch() {
  const Instant poll_time = BootClock::now();
  std::optional<Instant> now;
  uint64_t count = 0;
  transport_->Receive([&](uint64_t port_number, packet::ByteSpan ip_packet) {
    if (!now) now = BootClock::now();
    const std::optional<Probe> probe = ParseProbe(plan_, port_number, ip_packet);
    if (!probe || probe->is_denied) {
      ++result_.wrong_count;
    } else if (HandleProbe(*probe, *now)) {
      ++count;
    }
  });
  if (!now) {
    if (!first_empty_poll_time_) first_empty_poll_time_ = BootClock::now();
    GetWindow(*first_empty_poll_time_ - start_time_).RecordGap(poll_time - *first_empty_poll_time_);
    return false;
  }
  first_empty_poll_time_.reset();
  received_count_ += count;
  result_.last_receive_time = *now;
  return true;
}

bool Shard::HandleProbe(Probe probe, Instant now) {
  if ((probe.tcp_flags & packet::kTcpSyn) != 0) {
    probe.tcp_flags = probe.is_from_client ? packet::kTcpSyn | packet::kTcpAck : packet::kTcpAck;
    probe.is_from_client = !probe.is_from_client;
    SendProbe(plan_, probe, kMinProbeSize, *transport_);
    return false;
  }
  GetWindow(probe.send_time).CountReceived(now - start_time_ - probe.send_time);
  const uint32_t flow_index = 2 * probe.connection_index + (probe.is_from_client ? 1 : 0);
  RecentFlow& recent = recent_flows_[flow_index % recent_flows_.size()];
  result_.reordered_count +=
      static_cast<int>(recent.flow_index == flow_index) & static_cast<int>(recent.send_time > probe.send_time);
  recent = {flow_index, probe.send_time};
  return true;
}

}  // namespace epochwall::load
