// Obtains the quorum leases from which all others descend, and tracks recovery after a restart.
//
// A round starts at local time t. Every epoch committed before t is held by a majority of the relays, so the highest
// head among any majority's answers bounds it; so does the head that an etcd write started after t returns. Any later
// epoch has its deadline after t + 2 s. Either bound therefore makes a lease until t + kLeaseDuration.
//
// The same answers show what is committed: the lowest head among a majority.
//
// A restarted relay has forgotten records that it acknowledged, and the others may not have them yet. So it does not
// vote, for itself or others, until it has caught up to a quorum lease from an etcd write.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <string>

#include "protocol/lease/lease_set.h"
#include "protocol/replication/replica.h"

namespace epochwall::relay {

class QuorumLeaseFinder {
 public:
  struct QuorumLease {
    uint64_t round_number = 0;
    Epoch epoch = 0;
  };

  QuorumLeaseFinder(std::string name, const replication::Replica& replica, uint64_t seed);

  // The returned request goes to the other relays and, if NeedsWriteBasedLease, to the controllers.
  proto::HeadRequest StartRound(Instant now);
  bool NeedsWriteBasedLease(Instant now) const;
  proto::HeadAnswer AnswerRequest(const proto::HeadRequest& request) const;
  void HandleRelayAnswer(Instant now, const std::string& relay_name, const proto::HeadAnswer& answer);
  void HandleControllerAnswer(Instant now, const proto::HeadAnswer& answer);
  // A controller whose log ends at `head` says that `epoch` is committed.
  void HandleCommit(const replication::Position& head, Epoch epoch);
  // Votes that were counted toward another set's majority are void.
  void HandleRelaySetChange();

  // The best lease that the replica's head satisfies.
  std::optional<lease::Grant> FindGrant(Instant now) const { return leases_.FindGrant(now, replica_.head().epoch); }
  bool IsRecovered() const;
  // A lower bound, and never above the replica's head.
  Epoch committed_epoch() const { return committed_epoch_; }
  // Rounds are numbered from 1.
  uint64_t round_count() const { return round_count_; }
  const QuorumLease& newest_quorum_lease() const { return newest_quorum_lease_; }
  uint64_t quorum_lease_count() const { return quorum_lease_count_; }
  uint64_t write_based_lease_count() const { return write_based_lease_count_; }

 private:
  struct Round {
    uint64_t nonce = 0;
    Instant started_at;
    uint64_t number = 0;
    std::map<std::string, Epoch> heads;
    bool has_quorum = false;
  };

  Round* FindRound(uint64_t nonce);
  void CountVotes(Instant now, Round& round);
  void DeriveCommittedEpoch(const Round& round);
  void AddQuorumLease(Instant now, const Round& round, Epoch epoch);

  std::string name_;
  std::string member_address_;  // Of `name_` in the relay set; empty if it is not a member.
  const replication::Replica& replica_;
  std::mt19937_64 random_;
  std::deque<Round> rounds_;
  lease::LeaseSet leases_;
  Instant last_quorum_round_ = Instant::min();
  Epoch recovery_epoch_ = lease::kInfiniteEpoch;
  uint64_t quorum_lease_count_ = 0;
  uint64_t write_based_lease_count_ = 0;
  uint64_t round_count_ = 0;
  QuorumLease newest_quorum_lease_;
  Epoch committed_epoch_ = 0;
};

}  // namespace epochwall::relay
