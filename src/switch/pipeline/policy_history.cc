#include "switch/pipeline/policy_history.h"

namespace epochwall::datapath {
namespace {

// A version takes only the memory of its edit. Beyond this many, a change gets a wider range of epochs.
constexpr size_t kMaxVersionCount = 256;
// About 30 us of classification, which a packet may be waiting for.
constexpr uint32_t kMaxVisitCount = 4096;

}  // namespace

void PolicyHistory::Update(const policy::Scope& scope, Epoch epoch, Garbage& garbage) {
  const Epoch confirmed_epoch = std::exchange(confirmed_epoch_, epoch);
  if (versions_.empty()) return versions_.push_back({std::make_shared<policy::Scope>(scope), 0, epoch});
  const policy::Scope& previous = *versions_.back().scope;
  const Epoch change_epoch = scope.last_change();
  if (change_epoch == previous.last_change())
    return garbage.push_back(std::exchange(versions_.back().scope, std::make_shared<policy::Scope>(scope)));
  // A busy shard may skip an update.
  const Epoch base_epoch = scope.previous_change() == previous.last_change() ? scope.last_change_base() : 0;
  versions_.push_back({std::make_shared<policy::Scope>(scope),
                       std::min(std::max(confirmed_epoch, base_epoch) + 1, change_epoch), change_epoch});
  if (versions_.size() > kMaxVersionCount) EraseOldest(garbage);
}

void PolicyHistory::EraseOldest(Garbage& garbage) {
  garbage.push_back(std::move(versions_.front().scope));
  versions_.pop_front();
  if (!versions_.empty()) versions_.front().first_epoch = 0;
}

void PolicyHistory::EraseBefore(Epoch epoch, Garbage& garbage) {
  while (versions_.size() > 1 && versions_[1].epoch <= epoch) EraseOldest(garbage);
}

void PolicyHistory::Clear(Garbage& garbage) {
  while (!versions_.empty()) EraseOldest(garbage);
}

const policy::Assignment* PolicyHistory::FindAssignment(PortId number) const {
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    if (const policy::Assignment* const assignment = version->scope->assignment_table().Find(ToNumber(number)))
      return assignment;
  }
  return nullptr;
}

PolicyHistory::Change PolicyHistory::FindChange(const Connection& connection, Epoch known_epoch,
                                                const policy::Verdict& newest_verdict) const {
  // The version before `first` has the old verdict, and `last` has the new one.
  size_t first = std::ranges::upper_bound(versions_, known_epoch, {}, &Version::epoch) - versions_.begin();
  size_t last = versions_.size() - 1;
  policy::Verdict verdict = newest_verdict;
  for (uint32_t visit_count = verdict.visit_count; first < last && visit_count < kMaxVisitCount;) {
    const size_t middle = (first + last) / 2;
    const policy::Verdict candidate = ComputeVerdict(middle, connection);
    visit_count += candidate.visit_count;
    if (candidate.IsAllowed() == verdict.IsAllowed()) {
      last = middle;
      verdict = candidate;
    } else {
      first = middle + 1;
    }
  }
  return {verdict, std::max(versions_[first].first_epoch, known_epoch + 1), versions_[last].epoch};
}

}  // namespace epochwall::datapath
