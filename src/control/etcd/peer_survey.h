// How starting members learn each other's state. They ask for /members on the peer port, with mutual TLS. A running
// etcd answers with its membership, even without a quorum; a member that has not started etcd yet describes its disk.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/event_loop.h"
#include "common/http_message.h"
#include "common/tls_context.h"
#include "control/etcd/member.h"
#include "control/etcd/quorum_repair.h"
#include "control/etcd/stamp_counters.h"

namespace epochwall::etcd {

// What a member that has not started etcd has learnt.
struct ExchangeReport {
  StampCounters known_counters;
  std::set<int> source_indexes;                // The members whose counters it has received.
  std::optional<std::string> bootstrap_token;  // Present if it may form a new cluster: see bootstrap.h.
};

struct PeerSurvey {
  std::vector<int> ListRunningIndexes() const;
  // A configured member that is unreachable counts only if it votes: it may never have joined, or have been removed.
  bool IsMajorityPresent() const;

  std::vector<MemberState> members;  // By index in the configuration.
  // The voters and learners that the running members list. Absent if none runs or they disagree.
  std::optional<std::vector<int>> listed_indexes;
  // The running members that have applied nothing that a quorum has committed.
  std::set<int> empty_indexes;
  // By index, of the other members that have not started etcd. An earlier version reports nothing.
  std::map<int, ExchangeReport> reports;
};

// The answer of a member whose phase is kStarting or kWaiting.
HttpResponse MakeSurveyResponse(const MemberState& state, const ExchangeReport& report);
// `own_state` becomes the entry of `member` itself.
PeerSurvey SurveyPeers(EventLoop& loop, TlsContext& tls, const Member& member, const MemberState& own_state);

// Whether etcd itself answers `member` at `peer_url`.
bool IsEtcdRunning(EventLoop& loop, TlsContext& tls, const Member& member, std::string_view peer_url);
// Returns the ID under which the etcd of `member` lists itself, or 0. Needs no quorum.
uint64_t FetchOwnMemberId(EventLoop& loop, TlsContext& tls, const Member& member);
// Returns the ID under which the etcd of `member` lists itself as a learner, if it does. That is its current ID only
// once it has applied the log up to its own addition.
std::optional<uint64_t> FetchOwnLearnerId(EventLoop& loop, TlsContext& tls, const Member& member);

}  // namespace epochwall::etcd
