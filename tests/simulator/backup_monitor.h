// Learns which switches hold each switch's backups from the types of the messages between them, never their contents.
#pragma once

#include <bitset>

#include "fleet.h"
#include "switch/packet/tunnel.h"

namespace epochwall::simulator {

using SwitchSet = std::bitset<kSwitchCount>;

class BackupMonitor {
 public:
  // The promised time within which a new entry is at both backups.
  static constexpr Duration kBackupTime = 100ms;
  using ReleaseHandler = std::function<void(size_t owner, size_t holder)>;

  BackupMonitor(Fleet& fleet, ReleaseHandler handle_release);

  // Call every 100 ms. Reports a switch of a healthy fleet that has fewer than two holders.
  void Update();
  // As of the last Update: the holders that must have every entry that `owner` had kBackupTime earlier.
  SwitchSet GetCurrentHolders(size_t owner) const;
  // The holders that have acknowledged lately, with no outage since.
  SwitchSet GetLatestHolders(size_t owner) const;

 private:
  struct Stream {
    RealTime pushed_at = -1h;
    RealTime acknowledged_at = -1h;
    RealTime working_since = RealTime::max();
  };

  bool IsWorking(size_t owner, size_t holder, RealTime since) const;
  void HandleDatagram(size_t source, size_t target, packet::ByteSpan datagram);

  Fleet& fleet_;
  World& world_;
  ReleaseHandler handle_release_;
  packet::TunnelCodec codec_;
  RealTime updated_at_{};
  std::array<std::array<Stream, kSwitchCount>, kSwitchCount> streams_;  // By owner and holder.
};

}  // namespace epochwall::simulator
