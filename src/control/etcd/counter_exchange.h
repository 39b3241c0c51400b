// Collects the published stamp counters that any reachable member knows, before this member starts etcd.
//
// A serving etcd has them, and a member that has not started etcd reports those of its disk and of its own surveys. In
// between, until its first quorum, a member can report nothing. So it starts only once the others have surveyed it,
// and have taken over what it knows.
#pragma once

#include <optional>
#include <set>

#include "control/etcd/peer_survey.h"
#include "control/etcd/stamp_counters.h"

namespace epochwall::etcd {

class CounterExchange {
 public:
  CounterExchange(const Member& member, Client& client) : member_(member), client_(client) {}

  // Raises `known`, and marks the outdated members and those that never joined in `survey`.
  void Update(PeerSurvey& survey, StampCounters& known);

  const std::set<int>& source_indexes() const { return source_indexes_; }
  // Whether the last Update found a member that serves clients.
  bool is_any_member_serving() const { return is_any_member_serving_; }
  // Whether waiting longer is unlikely to reveal an outdated disk, to this member or to another.
  bool is_complete() const { return has_succeeded_ || has_timed_out(); }
  bool has_timed_out() const { return !has_succeeded_ && deadline_ && BootClock::now() >= *deadline_; }

 private:
  const Member& member_;
  Client& client_;
  std::set<int> source_indexes_;
  std::set<int> surveyed_indexes_;   // The sources that reported before they started etcd.
  std::optional<Instant> deadline_;  // Set when a majority is first present.
  bool is_any_member_serving_ = false;
  bool has_succeeded_ = false;
};

}  // namespace epochwall::etcd
