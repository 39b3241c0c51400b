// The recent versions of one tenant's policy. Entries are revalidated lazily, so several edits may have followed the
// one that has cut a connection. Its verdicts in these versions show which one it was.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "protocol/policy/scope.h"
#include "protocol/policy/verdict.h"

namespace epochwall::datapath {

class PolicyHistory {
 public:
  using Garbage = std::vector<std::shared_ptr<const void>>;

  struct Connection {
    PortId initiator{};
    PortId responder{};
    policy::Flow flow;
  };
  // The edit that brought `verdict` has an epoch from `first_epoch` to `epoch`.
  struct Change {
    policy::Verdict verdict;
    Epoch first_epoch = 0;
    Epoch epoch = 0;
  };

  // Follows every edit of the tenant, whose policy at `epoch` is `scope`. Adds a version if a verdict may differ.
  void Update(const policy::Scope& scope, Epoch epoch, Garbage& garbage);
  // Keeps the version that holds at `epoch`, and the later ones.
  void EraseBefore(Epoch epoch, Garbage& garbage);
  void Clear(Garbage& garbage);

  // The rest needs a version.
  Epoch newest_epoch() const { return versions_.back().epoch; }
  Epoch oldest_epoch() const { return versions_.front().epoch; }
  policy::Verdict ComputeOldestVerdict(const Connection& connection) const { return ComputeVerdict(0, connection); }
  // In the newest version that has it. Null if there is none.
  const policy::Assignment* FindAssignment(PortId number) const;
  policy::Verdict ComputeNewestVerdict(const Connection& connection) const {
    return ComputeVerdict(versions_.size() - 1, connection);
  }
  // `known_epoch` is before the newest version, and had the opposite of `newest_verdict`.
  Change FindChange(const Connection& connection, Epoch known_epoch, const policy::Verdict& newest_verdict) const;

 private:
  struct Version {
    std::shared_ptr<const policy::Scope> scope;
    Epoch first_epoch = 0;  // The previous version holds until just before it. 0 in the oldest.
    Epoch epoch = 0;
  };

  policy::Verdict ComputeVerdict(size_t index, const Connection& connection) const {
    return ComputeVerdictInScope(*versions_[index].scope, connection.initiator, connection.responder, connection.flow);
  }
  void EraseOldest(Garbage& garbage);

  std::deque<Version> versions_;
  Epoch confirmed_epoch_ = 0;  // The newest version still held at this epoch.
};

}  // namespace epochwall::datapath
