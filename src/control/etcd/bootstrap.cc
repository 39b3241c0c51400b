#include "control/etcd/bootstrap.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/atomic_file.h"
#include "common/crypto.h"

namespace epochwall::etcd {
namespace {

// Multiplied by a candidate's index, so that two do not create a token at once.
constexpr Duration kCreationDelay = 1s;
// A member that starts later joins as a learner.
constexpr Duration kMissingCandidateTimeout = 3s;
// A member with data looks empty too, until it has replayed the first entries of its log.
constexpr Duration kReplayDelay = 2s;

// A candidate that restarts needs the token with which the others may have started.
std::filesystem::path GetTokenFile(const Member& member) {
  return std::filesystem::path(member.config().state_dir()) / "bootstrap-token";
}

// A member before version 0.3.0 starts etcd at once if it has a marker, so a running one may be empty.
bool HasData(const PeerSurvey& survey) {
  return survey.ListRunningIndexes().size() > survey.empty_indexes.size() ||
         std::ranges::any_of(survey.members, [](const MemberState& state) { return state.stamp_counter != 0; });
}

}  // namespace

Bootstrap::Bootstrap(const Member& member) : member_(member), holder_indexes_{member.index()} {
  if (std::filesystem::exists(GetTokenFile(member))) token_ = ReadFile(GetTokenFile(member));
}

std::optional<std::string> Bootstrap::FindToken() const {
  const bool is_candidate =
      !member_.HasData() && std::filesystem::exists(member_.config().etcd().bootstrap_marker_file());
  return is_candidate ? std::optional(token_) : std::nullopt;
}

Bootstrap::Step Bootstrap::Update(const PeerSurvey& survey) {
  if (!FindToken() || (token_.empty() && HasData(survey))) return Step::kNone;
  const Instant now = BootClock::now();
  if (std::exchange(empty_indexes_, survey.empty_indexes) != survey.empty_indexes)
    replay_deadline_ = now + kReplayDelay;
  if (token_.empty() && now < replay_deadline_) return Step::kWait;
  const size_t member_count = survey.members.size();
  std::string token = token_;
  size_t candidate_count = 1;
  for (const auto& [index, report] : survey.reports) {
    if (!report.bootstrap_token) continue;
    ++candidate_count;
    if (token.empty()) token = *report.bootstrap_token;
    if (!token.empty() && token == *report.bootstrap_token) holder_indexes_.insert(index);
  }
  // If one has started with another token, etcd refuses it. None can adopt a token that is yet to be created.
  if (!token.empty()) {
    for (const int index : survey.ListRunningIndexes()) holder_indexes_.insert(index);
  }
  if (2 * std::max(candidate_count, holder_indexes_.size()) <= member_count) return Step::kWait;
  if (!majority_time_) majority_time_ = now;
  if (token.empty() && now >= *majority_time_ + member_.index() * kCreationDelay) {
    token = fmt::format("{}-{:016x}", member_.config().cluster_id(), GenerateRandomNumber());
  }
  if (token != token_) WriteFileAtomically(GetTokenFile(member_), token);
  token_ = token;
  const size_t min_holder_count =
      now < *majority_time_ + kMissingCandidateTimeout ? member_count : member_count / 2 + 1;
  return holder_indexes_.size() >= min_holder_count ? Step::kStart : Step::kWait;
}

void EndBootstrap(const Member& member) {
  std::filesystem::remove(GetTokenFile(member));
  std::filesystem::remove(member.config().etcd().bootstrap_marker_file());
}

}  // namespace epochwall::etcd
