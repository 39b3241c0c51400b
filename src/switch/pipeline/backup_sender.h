// Mirrors the whole table to two other switches, or three in a large fleet.
//
// Any two wipes then leave a complete copy of every table, a wiped switch restores from a few known places instead of
// from its thousand peers, and the cost per switch does not depend on the fleet's size. See journal/backups.md.
#pragma once

#include <memory>
#include <vector>

#include "switch/pipeline/backup_placement.h"
#include "switch/pipeline/backup_stream.h"

namespace epochwall::datapath {

class BackupSender {
 public:
  BackupSender(Context& context, conntrack::Table& table)
      : context_(context),
        table_(table),
        incarnation_(context.random() >> kStreamCounterBits | 1),
        previous_position_(table.file().write_position()) {
    table.file().write_position().incarnation = incarnation_;
  }

  void SetPlacement(const BackupPlacement& placement);
  // Takes the table's changed slots.
  void CollectChanges();
  // `peer` may have restarted. If it holds a mirror, its next acknowledgement will tell.
  void CheckHolder(Endpoint peer);
  // Returns false if `body` is malformed.
  bool HandleAck(packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const;

  // The mirror at `holder`, or every mirror if none is there, has every change from before this time.
  Instant GetAcknowledgedTime(Endpoint holder) const;
  size_t CountMissingBackups() const;
  static uint64_t GetIncarnation(uint64_t stream) { return stream >> kStreamCounterBits; }
  conntrack::WritePosition previous_position() const { return previous_position_; }
  bool IsCurrentStream(uint64_t id) const;
  // Started by this process, so it holds nothing that the table lacks.
  bool IsOwnStream(uint64_t id) const { return GetIncarnation(id) == incarnation_; }
  // Whether the state file was found complete, as some earlier process left it.
  bool HasIntactFile() const { return previous_position_.incarnation != 0; }
  // The file held everything that the stream had been sent by its `push_clock`.
  bool IsCoveredByFile(uint64_t id, uint64_t push_clock) const {
    return GetIncarnation(id) == previous_position_.incarnation && push_clock <= previous_position_.push_clock;
  }
  // Switches that may hold an obsolete mirror: since the last call their stream has ended, or they have restarted.
  std::vector<Endpoint> TakeSuspectHolders() { return std::exchange(suspect_holders_, {}); }

 private:
  static constexpr int kStreamCounterBits = 20;

  bool IsTarget(Endpoint peer) const;
  std::unique_ptr<BackupStream> StartStream(Endpoint target);
  void ReplaceFailedStream(std::unique_ptr<BackupStream>& stream);

  Context& context_;
  conntrack::Table& table_;
  uint64_t incarnation_;
  conntrack::WritePosition previous_position_;
  uint64_t stream_count_ = 0;
  BackupPlacement placement_;
  std::vector<std::unique_ptr<BackupStream>> streams_;
  std::vector<Endpoint> suspect_holders_;
};

}  // namespace epochwall::datapath
