#include "backup_monitor.h"

#include "switch/pipeline/context.h"

namespace epochwall::simulator {
namespace {

using datapath::MessageType;

// A heartbeat interval and some retransmissions.
constexpr Duration kMaxStreamSilence = 700ms;

}  // namespace

BackupMonitor::BackupMonitor(Fleet& fleet, ReleaseHandler handle_release)
    : fleet_(fleet),
      world_(fleet.network.world()),
      handle_release_(std::move(handle_release)),
      codec_(kClusterId, {&SwitchNode::kTunnelKey, 1}) {
  fleet.observe_peer_message = std::bind_front(&BackupMonitor::HandleDatagram, this);
}

void BackupMonitor::HandleDatagram(size_t source, size_t target, packet::ByteSpan datagram) {
  const auto type = static_cast<MessageType>(codec_.Decode(datagram).message_type);
  if (type == MessageType::kBackupPush) streams_[source][target].pushed_at = world_.now();
  if (type == MessageType::kBackupRelease) handle_release_(source, target);
  // A late duplicate of a push is acknowledged too, although its stream may have ended.
  Stream& stream = streams_[target][source];
  if (type == MessageType::kBackupAck && world_.now() <= stream.pushed_at + Network::kMaxDelay) {
    stream.acknowledged_at = world_.now();
  }
}

void BackupMonitor::Update() {
  const RealTime now = world_.now();
  const RealTime previous_update = std::exchange(updated_at_, now);
  const bool is_whole = !fleet_.HasSwitchOutage({now - kRecoveryTime, now});
  for (size_t owner = 0; owner < kSwitchCount; ++owner) {
    for (size_t holder = 0; holder < kSwitchCount; ++holder) {
      Stream& stream = streams_[owner][holder];
      const bool is_working = IsWorking(owner, holder, previous_update);
      stream.working_since = is_working ? std::min(stream.working_since, stream.acknowledged_at) : RealTime::max();
    }
    const auto is_recent = [&](const Stream& stream) { return stream.acknowledged_at > now - kRecoveryTime; };
    if (is_whole && now > kRecoveryTime && std::ranges::count_if(streams_[owner], is_recent) < 2) {
      world_.ReportViolation("live", now, fmt::format("switch-{} has fewer than 2 backups", owner));
    }
  }
}

SwitchSet BackupMonitor::GetCurrentHolders(size_t owner) const {
  SwitchSet holders;
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    holders[holder] = streams_[owner][holder].working_since <= updated_at_ - kBackupTime;
  }
  return holders;
}

SwitchSet BackupMonitor::GetLatestHolders(size_t owner) const {
  SwitchSet holders;
  for (size_t holder = 0; holder < kSwitchCount; ++holder) holders[holder] = IsWorking(owner, holder, world_.now());
  return holders;
}

bool BackupMonitor::IsWorking(size_t owner, size_t holder, RealTime since) const {
  const RealTime acknowledged_at = streams_[owner][holder].acknowledged_at;
  return world_.now() < acknowledged_at + kMaxStreamSilence &&
         fleet_.CanCommunicate({std::min(since, acknowledged_at), world_.now()}, fleet_.switches[owner],
                               fleet_.switches[holder]);
}

}  // namespace epochwall::simulator
