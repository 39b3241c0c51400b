#include "control/etcd/catch_up.h"

#include <algorithm>

#include "control/etcd/membership.h"
#include "control/etcd/peer_survey.h"
#include "control/etcd/process.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kPublishTimeout = 200ms;
constexpr Duration kQuorumCheckInterval = 1s;
// Longer than one round of checks, which an election can fail: giving up discards the learner's data.
constexpr Duration kQuorumLossTimeout = 6s;

bool WaitUntilServing(Client& client, const Member& member, Duration timeout) {
  return client.CallAndWait(member.index(), kStatus, {}, timeout).has_value();
}

}  // namespace

bool CatchUp(EventLoop& loop, TlsContext& tls, Client& client, const Member& member, const InitialCluster& cluster,
             std::optional<uint64_t> learner_id) {
  const auto has_quorum = [&](int index) { return MembershipClient(member, client).HasQuorum(index); };
  EtcdChild child(member.BuildCommandLine(cluster));
  for (Instant quorum_time = BootClock::now(); !child.HasExited(); loop.RunFor(kPollInterval)) {
    if (!learner_id) {
      if (WaitUntilServing(client, member, kStatusTimeout)) return true;
      continue;
    }
    // etcd serves clients once it has applied its own publish request. If a snapshot covers that entry, etcd never
    // applies it and retries only after 5.4 s, whereas the next process publishes at once. Promotion waits for that
    // process.
    if (FetchOwnLearnerId(loop, tls, member) == learner_id) {
      // Without a snapshot, entries may be applied before they are in the WAL.
      WaitUntilServing(client, member, kPublishTimeout);
      return true;
    }
    if (BootClock::now() < quorum_time + kQuorumCheckInterval) continue;
    if (std::ranges::any_of(member.ListOtherIndexes(), has_quorum)) quorum_time = BootClock::now();
    if (BootClock::now() >= quorum_time + kQuorumLossTimeout) break;
  }
  return false;
}

}  // namespace epochwall::etcd
