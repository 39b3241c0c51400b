#include "shard.h"

#include <sys/prctl.h>

#include <cmath>
#include <thread>

#include "switch/packet/ip_packet.h"

namespace epochwall::load {
namespace {

constexpr size_t kSampleCount = size_t{1} << 19;
constexpr uint64_t kMaxBatchSize = 1024;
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
  sent_windows_.resize(FromSeconds(GetPacketCount() / packets_per_second_) / options.window + 2);
  result_.windows.resize(sent_windows_.size());
}

uint64_t Shard::GetPacketCount() const {
  if (options_.phase != Phase::kData) return options_.connection_count / shard_count_;
  return static_cast<uint64_t>(options_.seconds * packets_per_second_);
}

void Shard::RunSender(Instant start_time) {
  prctl(PR_SET_TIMERSLACK, 1);
  const uint64_t packet_count = GetPacketCount();
  const Duration tick = std::max(options_.tick, FromSeconds(1 / packets_per_second_));
  // The shards' ticks are staggered.
  Duration due_time = tick * index_ / shard_count_;
  for (uint64_t sent_count = 0; sent_count < packet_count; due_time += tick) {
    // Sleeping ends late by tens of microseconds, which would count as latency.
    std::this_thread::sleep_for(start_time + due_time - BootClock::now() - 300us);
    while (BootClock::now() < start_time + due_time) {
    }
    const auto due_count = std::min<uint64_t>(packet_count, ToSeconds(due_time) * packets_per_second_ + 1);
    for (; sent_count < due_count; ++sent_count) SendPacket(sent_count, due_time);
    // A late sender catches up with larger batches.
    const bool is_late = BootClock::now() > start_time + due_time + tick;
    if (!is_late || sent_count - flushed_count_ >= kMaxBatchSize) {
      transport_->Flush();
      flushed_count_ = sent_count;
    }
  }
  transport_->Flush();
  result_.send_end_time = BootClock::now();
}

void Shard::SendPacket(uint64_t packet_index, Duration due_time) {
  Probe probe{.is_from_client = options_.phase != Phase::kSynAck, .tcp_flags = packet::kTcpAck, .send_time = due_time};
  uint64_t rank = packet_index;
  size_t size = kMinProbeSize;
  if (options_.phase == Phase::kData) {
    const uint64_t bits = random_();
    rank = connection_samples_[packet_index % kSampleCount];
    probe.is_denied = (bits & 0xffff) < options_.denied_share * 0x10000;
    probe.is_from_client = probe.is_denied || (bits >> 16 & 1) != 0;
    if (options_.has_mixed_sizes) size = kMixedSizes[(bits >> 32) % kMixedSizes.size()];
  }
  if (options_.phase == Phase::kSyn || probe.is_denied) probe.tcp_flags = packet::kTcpSyn;
  if (options_.phase == Phase::kSynAck) probe.tcp_flags |= packet::kTcpSyn;
  if (options_.phase == Phase::kReset) probe.tcp_flags = packet::kTcpRst;
  probe.connection_index = (options_.first_connection / shard_count_ + rank) * shard_count_ + index_;
  SendProbe(plan_, probe, size, *transport_);
  if (probe.is_denied) return;
  ++allowed_sent_count_;
  sent_windows_[std::min<size_t>(due_time / options_.window, sent_windows_.size() - 1)].CountSent();
}

// Polls, so that the switch never pays for waking this thread.
void Shard::RunReceiver(Instant start_time, const std::atomic<bool>& is_stopping) {
  while (!is_stopping) {
    std::optional<Instant> now;
    uint64_t count = 0;
    transport_->Receive([&](uint64_t port_number, packet::ByteSpan ip_packet) {
      if (!now) now = BootClock::now();
      const std::optional<Probe> probe = ParseProbe(plan_, port_number, ip_packet);
      if (!probe || probe->is_denied) {
        ++result_.wrong_count;
        return;
      }
      ++count;
      const size_t window = std::min<size_t>(probe->send_time / options_.window, result_.windows.size() - 1);
      result_.windows[window].CountReceived(*now - start_time - probe->send_time);
      Instant& first_time = result_.first_receive_times[probe->is_from_client];
      first_time = std::min(first_time, *now);
    });
    if (count == 0) {
      // Each poll touches the socket's cache lines, which the sending switch needs too.
      for (const Instant end_time = BootClock::now() + 5us; BootClock::now() < end_time;) {
      }
      continue;
    }
    received_count_ += count;
    result_.last_receive_time = *now;
  }
}

ShardResult Shard::TakeResult() {
  for (size_t index = 0; index < sent_windows_.size(); ++index) result_.windows[index].Merge(sent_windows_[index]);
  return std::move(result_);
}

}  // namespace epochwall::load
