// Brings entries back from other switches: the whole table at each start, and a port's entries when it migrates here.
//
// Both begin with an inventory request, to the possible holders of backups or to the port's previous hosts, and fetch
// whatever the answers list. A state file cannot show that it is stale, so every start asks, and skips the mirrors that
// the file covers. The same inventory, repeated, finds the mirrors of ended streams, which are released once the
// current ones have caught up.
#pragma once

#include <list>
#include <set>
#include <vector>

#include "switch/pipeline/backup_sender.h"
#include "switch/pipeline/core.h"
#include "switch/pipeline/transfer.h"

namespace epochwall::datapath {

class Recovery {
 public:
  // The longest that packets without an entry wait for a recovery.
  static constexpr Duration kMaxWait = 1s;

  Recovery(Core& core, BackupSender& sender);

  // The first call starts the restore.
  void SetPlacement(const BackupPlacement& placement);
  void StartMigration(LocalPort& port);

  // Each returns false if `body` is malformed.
  bool HandleInventory(MessageType type, packet::Reader body);
  bool HandleFetchAnswer(packet::Reader body);
  // For a start without a state file: the owners of the mirrors that it held may not have noticed yet.
  bool MayLackMirrors() const;
  void Tick();
  Instant GetNextDeadline() const;

 private:
  struct Inquiry {
    uint64_t id = 0;
    Endpoint peer;
    PortId port{};  // 0 asks for mirrors.
    Instant retry_time;
    int awaited_attempts = 0;  // Packets wait for its answer for this many attempts.
    bool is_pending = false;   // Until it is answered, the lack of an entry proves nothing.
    int attempt_count = 0;
    uint64_t fetched_version = 0;  // Of the port's entries at `peer`.
  };
  struct ObsoleteMirror {
    auto operator<=>(const ObsoleteMirror&) const = default;

    Endpoint holder;
    uint64_t stream = 0;
  };
  // A period in which the packets of one port, or of every port, wait.
  struct Wait {
    PortId port{};
    Instant deadline;
    Instant checked_at;
  };

  void StartRound();
  void SendInquiries();
  bool HandleMirrorInventory(Endpoint holder, bool has_push_times, packet::Reader body);
  bool HandlePortInventory(const Inquiry& inquiry, packet::Reader body);
  void HandleMirror(const TransferSource& source);
  void StartMirrorTransfers();
  bool IsInProgress(const TransferSource& source) const;
  void StartTransfer(const TransferSource& source);
  bool IsWorthFetching(const TransferSource& mirror) const;
  bool IsAwaitingInventory(PortId port) const;
  bool HasTransfer(PortId port) const;
  bool HasStartedFetching() const { return HasTransfer(PortId{}) || !fetched_streams_.empty(); }
  uint32_t GetAge(const TransferSource& source) const;
  void FinishTransfers();
  // For port 0, those of every port. That must come first: a port's previous hosts say nothing about the state file.
  void TrustEntries(PortId id);
  void FinishWaits();
  bool IsPending(PortId port) const;
  void FinishPendingFetches();
  void ReleaseObsoleteMirrors();

  Core& core_;
  BackupSender& sender_;
  std::vector<Endpoint> sources_;
  std::deque<Endpoint> suspect_holders_;
  Instant started_at_ = Instant::max();
  Instant next_round_ = Instant::max();
  std::vector<Inquiry> inquiries_;
  std::vector<TransferSource> found_mirrors_;  // The first waits for a second, to be dated against it.
  std::list<Transfer> transfers_;
  std::vector<Wait> waits_;
  std::set<PortId> pending_ports_;  // Those with `has_unfetched_entries`.
  std::set<uint64_t> fetched_streams_;
  bool has_mirrors_;
  bool is_state_file_trusted_ = false;
  // Of the latest copy of the table that was found.
  conntrack::CopyDate latest_date_;
  conntrack::WritePosition latest_position_;
  bool has_old_entries_;  // From the state file or a mirror.
  std::set<ObsoleteMirror> obsolete_mirrors_;
  Instant last_restore_time_ = Instant::min();
};

}  // namespace epochwall::datapath
