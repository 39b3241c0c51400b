// Decides which connections the promises still cover after switches lose their files, or VMs move.
//
// It follows each end's entry as docs/guarantees.md describes it, without reading any table or message body. An entry
// is on one host, and 100 ms later at the backup holders which that host reaches. A host that lacks it gets it back
// from a holder, from the VM's previous host, or with a packet. A connection is
//
//   covered  while one end's host has the entry, or reaches a copy of it;
//   stalled  while every copy is out of reach. A UDP flow may then be opened again, so it counts as lost;
//   lost     once there is no copy.
#pragma once

#include "backup_monitor.h"
#include "editor.h"
#include "record.h"

namespace epochwall::simulator {

class CopyTracker {
 public:
  CopyTracker(Fleet& fleet, const Editor& editor, Record& record);

  void HandleLoss(const SwitchNode& node, bool is_old_file);
  // Call every 100 ms, when a VM moves, and just before a loss.
  void Update();

 private:
  struct EndCopies {
    void SetHasEntry(bool value, RealTime time) {
      has_entry = value;
      changed_at = time;
      backups &= ~std::exchange(released_backups, {});
    }

    size_t host = 0;  // Whose table and backups have the entry: the VM's host, or an earlier one.
    bool has_entry = false;
    RealTime changed_at{};  // Of the two fields above.
    SwitchSet backups;
    // The entry, and each holder's copy, have seen the packets that were delivered until this time.
    RealTime entry_date{};
    std::array<RealTime, kSwitchCount> backup_dates{};
    // Holders that got a release while `has_entry` was false: the host has fetched their copies, or soon will.
    SwitchSet released_backups;
    RealTime waited_until{};  // The last time that the VM's new host did not know of the move.
  };
  using Copies = std::array<EndCopies, 2>;

  void ReadNewRecords();
  void HandleDelivery(const ReceivedPacket& received);
  void HandleOldFile(size_t flow_index);
  void HandleRelease(size_t owner, size_t holder);
  void UpdateFlow(size_t flow_index);
  // Returns whether the VM's host has the entry or can get it.
  bool UpdateEnd(EndCopies& copies, const Placement& placement);
  void DropUnusableCopies(EndCopies& copies, const Flow& flow, size_t end) const;
  bool MayLoseByWallClock(const Flow& flow) const;
  bool CanFollowSubmittedMove(const EndCopies& copies, const VmId& vm) const;
  bool CanFetch(size_t host, size_t source, RealTime needed_since) const;
  bool HasHadTimeToFetch(size_t host, RealTime needed_since) const;
  const Placement& GetPlacement(const VmId& vm) const { return editor_.GetPlacement(vm.tenant, vm.slot); }
  void MarkLost(size_t flow_index, const char* reason);

  Fleet& fleet_;
  World& world_;
  const Editor& editor_;
  Record& record_;
  BackupMonitor backups_;
  std::vector<Copies> copies_;  // By flow.
  size_t received_count_ = 0;
  std::array<RealTime, kSwitchCount> loss_times_{};
  RealTime oldest_file_time_ = RealTime::max();  // Of those that a switch has started with.
};

}  // namespace epochwall::simulator
