// How members without data agree to form a new cluster.
//
// Each cluster gets a random token, so that etcd refuses the members of every earlier one. A candidate, which is a
// member with a bootstrap marker, adopts the token that another reports, or creates one, and never changes it. So only
// one token can have a majority.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "control/etcd/member.h"
#include "control/etcd/peer_survey.h"

namespace epochwall::etcd {

class Bootstrap {
 public:
  enum class Step {
    kNone,  // This member is no candidate, or another has data: the marker may be from before the cluster formed.
    kWait,
    kStart,
  };

  explicit Bootstrap(const Member& member);

  Step Update(const PeerSurvey& survey);
  // Empty until there is a token. Absent unless this member is a candidate.
  std::optional<std::string> FindToken() const;

  const std::string& token() const { return token_; }

 private:
  const Member& member_;
  std::string token_;
  std::set<int> holder_indexes_;  // The members that have reported `token_`, and this one.
  std::optional<Instant> majority_time_;
  std::set<int> empty_indexes_;  // Of the previous survey.
  Instant replay_deadline_;
};

// Once the member has served, it must never form a cluster again unless the operator says so.
void EndBootstrap(const Member& member);

}  // namespace epochwall::etcd
