#include "control/etcd/counter_exchange.h"

#include <algorithm>

namespace epochwall::etcd {
namespace {

constexpr Duration kFetchTimeout = 500ms;
// For members that start at about the same time. One may never return, and a majority must recover without it.
constexpr Duration kMissingMemberTimeout = 3s;

}  // namespace

void CounterExchange::Update(PeerSurvey& survey, StampCounters& known) {
  is_any_member_serving_ = false;
  for (const int index : member_.ListOtherIndexes()) {
    const MemberState::Phase phase = survey.members[index].phase;
    if (phase == MemberState::Phase::kUnreachable) continue;
    if (phase != MemberState::Phase::kRunning) {
      surveyed_indexes_.insert(index);
    } else if (!surveyed_indexes_.contains(index)) {  // Otherwise the call would only time out, until a quorum forms.
      const std::optional<StampCounters> counters = FetchStampCounters(client_, index, kFetchTimeout);
      if (!counters) continue;
      known.Merge(*counters);
      is_any_member_serving_ = true;
    }
    source_indexes_.insert(index);
  }
  for (const auto& [index, report] : survey.reports) known.Merge(report.known_counters);
  for (const int index : member_.ListAllIndexes()) {
    MemberState& state = survey.members[index];
    const uint64_t published_counter = known.GetCounter(member_.config().etcd().members(index).name());
    state.is_outdated = state.stamp_counter < published_counter;
    // Without a running member's list: only a voter can publish, and does so every second.
    if (!survey.listed_indexes && published_counter == 0 && state.phase == MemberState::Phase::kUnreachable &&
        known.GetCounter(member_.config().name()) != 0) {
      state.is_voter = false;
    }
    // The cluster has continued without this disk, whose log may have other entries and later terms.
    if (state.stamp_counter < known.GetBase() && published_counter >= known.GetBase()) state.stamp_counter = 0;
  }

  if (!deadline_ && survey.IsMajorityPresent()) deadline_ = BootClock::now() + kMissingMemberTimeout;
  const bool is_shared = std::ranges::all_of(survey.reports, [&](const auto& entry) {
    return entry.second.source_indexes.contains(member_.index()) && entry.second.known_counters.Includes(known);
  });
  const bool has_every_answer = source_indexes_.size() + 1 == survey.members.size();
  has_succeeded_ = is_any_member_serving_ || (has_every_answer && is_shared);
}

}  // namespace epochwall::etcd
