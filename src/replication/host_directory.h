// What the active controller knows of, and asks of, the switches: their status, enforcement of an epoch, and
// operators' queries. Obtained from Replicator::hosts(). Each callback is called once, possibly inside the call.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::replication {

struct HostStatus {
  Epoch applied_epoch = 0;  // Never above the committed epoch.
  bool is_reachable = false;
  uint64_t connection_count = 0;
  std::string relay_name;  // The last relay that reported it.
};

struct Enforcement {
  size_t host_count = 0;
  std::vector<std::string> pending_hosts;  // Sorted. The affected hosts that have not reported the epoch.
  bool is_fenced = false;                  // The deadline has passed, so pending hosts act on no older verdict.
};

// The hosts that hold `tenant` if it is set, or else `host_ids` if there are any, or else all.
struct QueryTargets {
  std::optional<TenantId> tenant;
  std::vector<std::string> host_ids;
};

struct QueryResult {
  std::map<std::string, std::string> answers;  // By host_id.
  std::vector<std::string> unanswered_hosts;   // Sorted.
};

class HostDirectory {
 public:
  // These get nothing if no relay could list the hosts in time, or if the controller stopped being active.
  using EnforcementCallback = std::function<void(std::optional<Enforcement>)>;
  using QueryCallback = std::function<void(std::optional<QueryResult>)>;

  HostStatus GetStatus(Instant now, const std::string& host_id) const;
  // `epoch` must be committed. With `waits`, calls back once no host is pending or the deadline has fenced them.
  // An epoch that has left the relays' logs counts as affecting every host.
  void CheckEnforcement(Instant now, Epoch epoch, bool waits, EnforcementCallback callback);
  // Calls back once every reachable target has answered, or after `timeout`.
  void SendQuery(Instant now, QueryTargets targets, std::string payload, Duration timeout, QueryCallback callback);
};

}  // namespace epochwall::replication
