// Both ends of proto::SharedUpdate: a relay lists the scopes whose deltas each switch lacks, and the leaf assembles the
// messages. The leaf keeps each scope's recent deltas as a *run*, because its switches renew at different times. So a
// delta costs the relay work and bytes once for each leaf, and a switch's update about 15 bytes.
//
// The leaf may get a switch's deltas from two relays, cut at different epochs. It omits those that the switch already
// has, so the switch sees one gapless stream. That is valid only if both relays have the same history, which the
// fingerprints show.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/replication/replica.h"

namespace epochwall::relay {

// Takes one switch from `base_epoch` to the head of the replica.
struct DeltaUpdate {
  Epoch base_epoch = 0;
  std::vector<ScopeId> scopes;
  size_t byte_count = 0;  // Of their deltas.
  bool needs_report = false;
};

// The answer to one lease request, or none if `nonce` is 0.
struct GrantMessage {
  std::string Serialize() const;

  std::string_view shared_bytes;  // A serialized ControlMessage that lacks only the nonce.
  uint64_t nonce = 0;
};

// The relay's end of one link.
class SharedUpdateEncoder {
 public:
  // Whether AddTarget can use `shared`, the last one that was started.
  static bool CanAddTarget(const replication::Replica& replica, const GrantMessage& grant,
                           const proto::SharedUpdate& shared);
  void StartUpdate(const replication::Replica& replica, proto::SharedUpdate& shared);
  // Returns the size of the deltas that the leaf did not have yet.
  size_t AddTarget(const replication::PolicyHistory& policy, uint64_t channel, const DeltaUpdate& update,
                   const GrantMessage& grant, proto::SharedUpdate& shared);

  // A leaf of release 0.3.0 does not call for this, and gets an index for each delta of each switch.
  void EnableRuns() { uses_runs_ = true; }

 private:
  // The leaf has the scope's deltas in (`base_epoch`, `last_epoch`].
  struct RunRange {
    Epoch base_epoch = 0;
    Epoch last_epoch = 0;
  };

  size_t ExtendRun(const replication::PolicyHistory& policy, ScopeId scope, Epoch base_epoch,
                   proto::SharedUpdate& shared);
  size_t AddDeltaIndexes(const replication::PolicyHistory& policy, ScopeId scope, proto::SharedUpdate::Target& target,
                         proto::SharedUpdate& shared);

  bool uses_runs_ = false;
  absl::flat_hash_map<ScopeId, RunRange> runs_;
  size_t run_byte_count_ = 0;                                     // Sent since the runs were last cleared.
  std::vector<const replication::PolicyHistory::Delta*> deltas_;  // Reused for its capacity.
  Epoch fingerprinted_epoch_ = 0;
  absl::flat_hash_map<const replication::PolicyHistory::Delta*, uint32_t> delta_indexes_;
};

bool IsWellFormed(const proto::SharedUpdate& shared);

// What a leaf knows of one relay's recent log.
class LogFingerprints {
 public:
  static constexpr size_t kCapacity = 4096;

  void Add(const proto::SharedUpdate& shared);
  bool Contains(const proto::LogPosition& position) const;

 private:
  std::array<uint32_t, kCapacity> fingerprints_{};  // Indexed by the epoch's low bits.
};

// The leaf's end of one link. It must get every SharedUpdate of that link, in order.
class DeltaRuns {
 public:
  void Add(const proto::SharedUpdate& shared);
  // Returns false if `scope` has no run.
  bool AppendDeltas(uint64_t scope, Epoch after, std::string& message) const;

 private:
  struct Run {
    std::vector<std::pair<Epoch, size_t>> offsets;  // Of each delta in `bytes`.
    std::string bytes;
  };

  absl::flat_hash_map<uint64_t, Run> runs_;
};

// The leaf's end of one channel. Both Assemble functions return a serialized ControlMessage, which may be empty.
class UpdateAssembler {
 public:
  // Returns nothing after a gap, or if the upstream's history differs from what a hedge has delivered.
  std::optional<std::string> AssembleFromUpstream(const proto::SharedUpdate& shared,
                                                  const proto::SharedUpdate::Target& target,
                                                  const LogFingerprints& fingerprints, const DeltaRuns& runs = {});
  std::string AssembleFromHedge(const proto::SharedUpdate& shared, const proto::SharedUpdate::Target& target,
                                const LogFingerprints& fingerprints, const DeltaRuns& runs = {});
  // The upstream sends an update that the leaf does not read. Returns false if a hedge has taken the switch past its
  // base.
  bool HandleAnnouncedUpdate();

 private:
  enum class Source { kUnknown, kUpstream, kHedge };

  std::optional<std::string> JoinNewDeltas(const proto::SharedUpdate& shared, const proto::SharedUpdate::Target& target,
                                           const DeltaRuns& runs) const;
  void AppendTrailer(const proto::LogPosition& position, bool needs_report, std::string& message);

  Source source_ = Source::kUnknown;  // Of `position_`.
  proto::LogPosition position_;       // The switch's, once it has read every message.
};

}  // namespace epochwall::relay
