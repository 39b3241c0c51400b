#include "switch/pipeline/backup_sender.h"

#include <algorithm>

#include "switch/conntrack/lifetime.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kMaxHealthyLag = 1s;

std::span<const Endpoint> GetPreferred(const BackupPlacement& placement) {
  return std::span(placement.candidates).first(std::min(placement.candidates.size(), placement.backup_count));
}

bool Contains(std::span<const Endpoint> endpoints, Endpoint endpoint) {
  return std::ranges::find(endpoints, endpoint) != endpoints.end();
}

}  // namespace

void BackupSender::SetPlacement(const BackupPlacement& placement) {
  // A substitute for a failed target stays for as long as the preference does not change.
  const std::span<const Endpoint> preferred = GetPreferred(placement);
  const std::span<const Endpoint> acceptable =
      std::ranges::equal(preferred, GetPreferred(placement_)) ? std::span(placement.candidates) : preferred;
  std::erase_if(streams_, [&](const auto& stream) {
    if (Contains(acceptable, stream->target())) return false;
    suspect_holders_.push_back(stream->target());
    return true;
  });
  for (const Endpoint target : preferred) {
    if (streams_.size() < placement.backup_count && !IsTarget(target)) streams_.push_back(StartStream(target));
  }
  placement_ = placement;
}

bool BackupSender::IsTarget(Endpoint peer) const {
  return std::ranges::any_of(streams_, [&](const auto& stream) { return stream->target() == peer; });
}

bool BackupSender::IsCurrentStream(uint64_t id) const {
  return std::ranges::any_of(streams_, [&](const auto& stream) { return stream->id() == id; });
}

std::unique_ptr<BackupStream> BackupSender::StartStream(Endpoint target) {
  const uint64_t id = incarnation_ << kStreamCounterBits | ++stream_count_ % (1 << kStreamCounterBits);
  return std::make_unique<BackupStream>(context_, table_, target, id);
}

void BackupSender::ReplaceFailedStream(std::unique_ptr<BackupStream>& stream) {
  const std::vector<Endpoint>& candidates = placement_.candidates;
  const size_t position = std::ranges::find(candidates, stream->target()) - candidates.begin();
  for (size_t step = 1; step < candidates.size(); ++step) {
    const Endpoint candidate = candidates[(position + step) % candidates.size()];
    if (IsTarget(candidate)) continue;
    suspect_holders_.push_back(stream->target());
    stream = StartStream(candidate);
    return;
  }
}

void BackupSender::CollectChanges() {
  for (const conntrack::Slot slot : table_.changed_slots()) {
    const bool is_urgent = table_.IsLive(slot) && !conntrack::IsClosed(table_.GetEntry(slot));
    for (const auto& stream : streams_) stream->MarkChanged(slot, is_urgent);
  }
  table_.changed_slots().clear();
}

void BackupSender::CheckHolder(Endpoint peer) {
  for (const auto& stream : streams_) {
    if (stream->target() == peer) stream->SendHeartbeatNow();
  }
}

bool BackupSender::HandleAck(packet::Reader body) {
  const auto id = body.Read<uint64_t>();
  const BackupAck ack{body.Read<uint64_t>(), Instant(Duration(body.Read<uint64_t>())), body.Read<uint64_t>()};
  if (!body.is_valid()) return false;
  for (const auto& stream : streams_) {
    if (stream->id() == id && stream->HandleAck(ack)) suspect_holders_.push_back(stream->target());
  }
  return true;
}

void BackupSender::Tick() {
  for (std::unique_ptr<BackupStream>& stream : streams_) {
    if (stream->HasFailed()) ReplaceFailedStream(stream);
    stream->Tick();
  }
}

Instant BackupSender::GetNextDeadline() const {
  Instant deadline = Instant::max();
  for (const auto& stream : streams_) deadline = std::min(deadline, stream->GetNextDeadline());
  return deadline;
}

Instant BackupSender::GetAcknowledgedTime(Endpoint holder) const {
  Instant time = streams_.empty() ? Instant::min() : Instant::max();
  for (const auto& stream : streams_) {
    if (stream->target() == holder) return stream->GetAcknowledgedTime();
    time = std::min(time, stream->GetAcknowledgedTime());
  }
  return time;
}

size_t BackupSender::CountMissingBackups() const {
  return std::ranges::count_if(
      streams_, [&](const auto& stream) { return stream->GetAcknowledgedTime() < context_.time.now - kMaxHealthyLag; });
}

}  // namespace epochwall::datapath
