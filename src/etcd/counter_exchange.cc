#include "etcd/counter_exchange.h"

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
    if (survey.members[index].phase == MemberState::Phase::kUnreachable) continue;
    if (survey.members[index].phase == MemberState::Phase::kRunning) {
      const std::optional<StampCounters> counters = FetchStampCounters(client_, index, kFetchTimeout);
      if (!counters) continue;
      known.Merge(*counters);
      is_any_member_serving_ = true;
    }
    answered_indexes_.insert(index);
  }
  for (const auto& [index, counters] : survey.known_counters) known.Merge(counters);
  for (const int index : member_.ListAllIndexes()) {
    MemberState& state = survey.members[index];
    state.is_outdated = state.stamp_counter < known.GetCounter(member_.config().etcd().members(index).name());
  }

  if (!deadline_ && survey.IsMajorityPresent()) deadline_ = BootClock::now() + kMissingMemberTimeout;
  const bool is_shared =
      std::ranges::all_of(survey.known_counters, [&](const auto& entry) { return entry.second.Includes(known); });
  const bool has_every_answer = answered_indexes_.size() + 1 == survey.members.size();
  is_complete_ =
      is_any_member_serving_ || (has_every_answer && is_shared) || (deadline_ && BootClock::now() >= *deadline_);
}

}  // namespace epochwall::etcd
