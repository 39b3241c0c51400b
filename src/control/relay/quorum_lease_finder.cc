#include "control/relay/quorum_lease_finder.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::relay {

QuorumLeaseFinder::QuorumLeaseFinder(std::string name, const replication::Replica& replica, uint64_t seed)
    : name_(std::move(name)), replica_(replica), random_(seed) {}

proto::HeadRequest QuorumLeaseFinder::StartRound(Instant now) {
  while (!rounds_.empty() && rounds_.front().started_at + lease::kLeaseDuration <= now) rounds_.pop_front();
  Round& round = rounds_.emplace_back(Round{random_(), now, ++round_count_});
  CountVotes(now, round);  // A single relay is its own majority.
  proto::HeadRequest request;
  request.set_nonce(round.nonce);
  return request;
}

bool QuorumLeaseFinder::NeedsWriteBasedLease(Instant now) const {
  return recovery_epoch_ == lease::kInfiniteEpoch || last_quorum_round_ < now - lease::kQuorumLeaseTimeout;
}

proto::HeadAnswer QuorumLeaseFinder::AnswerRequest(const proto::HeadRequest& request) const {
  proto::HeadAnswer answer;
  answer.set_nonce(request.nonce());
  answer.set_epoch(replica_.head().epoch);
  answer.set_is_voting(IsRecovered());
  for (const proto::Relay& relay : replica_.relays()) {
    answer.add_relay_names(relay.name());
    if (replica_.store().GetRelaySet()) answer.add_relay_addresses(relay.address());
  }
  return answer;
}

void QuorumLeaseFinder::HandleRelayAnswer(Instant now, const std::string& relay_name, const proto::HeadAnswer& answer) {
  Round* round = FindRound(answer.nonce());
  if (round == nullptr || !answer.is_voting()) return;
  // After a change of the set that this relay has not seen, a majority of the old set proves nothing.
  const bool has_same_set =
      std::ranges::equal(answer.relay_names(), replica_.relays(), {}, {}, &proto::Relay::name) &&
      (answer.relay_addresses().empty() ||
       std::ranges::equal(answer.relay_addresses(), replica_.relays(), {}, {}, &proto::Relay::address));
  if (!has_same_set && answer.epoch() >= replica_.head().epoch) return;
  round->heads[relay_name] = answer.epoch();
  CountVotes(now, *round);
}

void QuorumLeaseFinder::HandleControllerAnswer(Instant now, const proto::HeadAnswer& answer) {
  const Round* round = FindRound(answer.nonce());
  if (round == nullptr) return;
  ++write_based_lease_count_;
  recovery_epoch_ = std::min(recovery_epoch_, answer.epoch());
  AddQuorumLease(now, *round, answer.epoch());
}

void QuorumLeaseFinder::HandleCommit(const replication::Position& head, Epoch epoch) {
  if (replica_.Compare(head) != replication::Replica::Comparison::kMatches) return;
  committed_epoch_ = std::max(committed_epoch_, std::min(epoch, head.epoch));
}

void QuorumLeaseFinder::HandleRelaySetChange() {
  for (Round& round : rounds_) round.heads.clear();
  const auto member = std::ranges::find(replica_.relays(), name_, &proto::Relay::name);
  const std::string address = member == replica_.relays().end() ? "" : member->address();
  // The name may now be another process's. Only a controller, which connects to the set's address, can tell.
  if (std::exchange(member_address_, address) != address && replica_.head().epoch > recovery_epoch_) {
    recovery_epoch_ = lease::kInfiniteEpoch;
  }
}

bool QuorumLeaseFinder::IsRecovered() const { return replica_.head().epoch >= recovery_epoch_; }

QuorumLeaseFinder::Round* QuorumLeaseFinder::FindRound(uint64_t nonce) {
  const auto round = std::ranges::find(rounds_, nonce, &Round::nonce);
  return round == rounds_.end() ? nullptr : &*round;
}

void QuorumLeaseFinder::CountVotes(Instant now, Round& round) {
  if (IsRecovered()) round.heads[name_] = replica_.head().epoch;
  DeriveCommittedEpoch(round);
  if (round.has_quorum) return;
  size_t vote_count = 0;
  Epoch epoch = replica_.head().epoch;  // Covers the epochs that earlier relay sets committed.
  for (const proto::Relay& relay : replica_.relays()) {
    const auto vote = round.heads.find(relay.name());
    if (vote == round.heads.end()) continue;
    ++vote_count;
    epoch = std::max(epoch, vote->second);
  }
  if (vote_count < replica_.GetMajorityCount()) return;

  round.has_quorum = true;
  ++quorum_lease_count_;
  last_quorum_round_ = std::max(last_quorum_round_, round.started_at);
  AddQuorumLease(now, round, epoch);
}

void QuorumLeaseFinder::DeriveCommittedEpoch(const Round& round) {
  const Epoch head = replica_.head().epoch;
  std::vector<Epoch> epochs;
  for (const proto::Relay& relay : replica_.relays()) {
    const auto vote = round.heads.find(relay.name());
    // A relay in another generation does not hold this one's records. Above the head, the relay set is unknown.
    if (vote != round.heads.end() && GetGeneration(vote->second) == GetGeneration(head)) {
      epochs.push_back(std::min(vote->second, head));
    }
  }
  if (epochs.size() < replica_.GetMajorityCount()) return;
  std::ranges::sort(epochs, std::greater());
  committed_epoch_ = std::max(committed_epoch_, epochs[replica_.GetMajorityCount() - 1]);
}

void QuorumLeaseFinder::AddQuorumLease(Instant now, const Round& round, Epoch epoch) {
  if (round.number > newest_quorum_lease_.round_number) newest_quorum_lease_ = {round.number, epoch};
  leases_.Add(now, {epoch, round.started_at + lease::kLeaseDuration}, lease::Grantor::kRelay);
}

}  // namespace epochwall::relay
