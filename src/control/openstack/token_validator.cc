#include "control/openstack/token_validator.h"

namespace epochwall::openstack {
namespace {

using Outcome = Validation::Outcome;

constexpr size_t kMaxLookupCountPerSource = 4;
constexpr size_t kMaxSuspectLookupCount = 2;
constexpr Duration kSuspectLookupInterval = 20ms;
constexpr Duration kSuspicionTime = 10s;
constexpr Duration kQueueTimeout = 5s;
constexpr size_t kWaiterOverheadBytes = 64 << 10;
constexpr size_t kMaxBytesPerSource = 64 << 20;
constexpr size_t kMaxBytes = 512 << 20;

std::string GetValidCacheKey(std::string_view digest) {
  constexpr std::string_view kPrefix = TokenValidator::kAllowExpiredPrefix;
  return std::string(digest.substr(digest.starts_with(kPrefix) ? kPrefix.size() : 0));
}

}  // namespace

const TokenValidator::Cache::Entry* TokenValidator::Cache::Find(const std::string& digest) const {
  const auto found = index_.find(digest);
  return found != index_.end() ? &*found->second : nullptr;
}

void TokenValidator::Cache::Store(Entry entry) {
  Erase(entry.digest);
  if (entries_.size() == capacity_) Erase(entries_.front().digest);
  const auto stored = entries_.insert(entries_.end(), std::move(entry));
  index_[stored->digest] = stored;
}

void TokenValidator::Cache::Erase(const std::string& digest) {
  if (const auto node = index_.extract(digest)) entries_.erase(node.mapped());
}

void TokenValidator::Validate(Instant now, Request request) {
  const Cache::Entry* const valid = valid_tokens_.Find(GetValidCacheKey(request.digest));
  if (valid != nullptr && now < valid->expiry) return request.callback({Outcome::kValid, valid->token});
  if (const Cache::Entry* invalid = invalid_tokens_.Find(request.digest); invalid != nullptr && now < invalid->expiry)
    return request.callback({Outcome::kInvalid});

  const SourceId id = valid != nullptr ? kRenewals : request.client_address;
  Source& source = sources_[id];
  const size_t byte_count = kWaiterOverheadBytes + request.byte_count;
  if (source.byte_count + byte_count > kMaxBytesPerSource ||
      byte_count_ + byte_count > (now < source.suspect_until ? kMaxBytes / 2 : kMaxBytes)) {
    return request.callback({Outcome::kOverloaded});
  }
  source.byte_count += byte_count;
  byte_count_ += byte_count;
  const auto [pending, is_new] =
      pending_tokens_.try_emplace(request.digest, PendingToken{std::move(request.token), now + kQueueTimeout});
  pending->second.waiters.push_back({id, byte_count, std::move(request.callback)});
  if (!is_new) return;
  if (source.queue.empty()) turns_.push_back(id);
  source.queue.push_back(std::move(request.digest));
}

std::shared_ptr<const TokenInfo> TokenValidator::FindValidToken(Instant now, const std::string& digest) const {
  const Cache::Entry* const valid = valid_tokens_.Find(digest);
  return valid != nullptr && now < valid->expiry ? valid->token : nullptr;
}

Instant TokenValidator::Poll(Instant now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kSuspicionTime;
    absl::erase_if(
        sources_, [&](const auto& entry) { return entry.second.byte_count == 0 && now >= entry.second.suspect_until; });
  }
  // A source that starts a lookup moves to the end, where this loop meets it again.
  for (auto turn = turns_.begin(); turn != turns_.end();) {
    std::deque<std::string>& queue = sources_.at(*turn).queue;
    for (; !queue.empty() && now >= pending_tokens_.at(queue.front()).deadline; queue.pop_front())
      AnswerWaiters(queue.front(), {Outcome::kUnavailable});
    if (!queue.empty() && !TryStartLookup(now, *turn)) {
      ++turn;
      continue;
    }
    if (!queue.empty()) turns_.push_back(*turn);
    turn = turns_.erase(turn);
  }
  if (turns_.empty()) return Instant::max();
  return now < next_suspect_time_ ? next_suspect_time_ : now + kSuspectLookupInterval;
}

bool TokenValidator::TryStartLookup(Instant now, SourceId id) {
  Source& source = sources_.at(id);
  const bool is_suspect = now < source.suspect_until;
  if (lookup_count_ == kMaxLookupCount || source.lookup_count == kMaxLookupCountPerSource) return false;
  if (is_suspect) {
    if (suspect_lookup_count_ == kMaxSuspectLookupCount || now < next_suspect_time_) return false;
    ++suspect_lookup_count_;
    next_suspect_time_ = now + kSuspectLookupInterval;
  }
  ++lookup_count_;
  ++source.lookup_count;
  const std::string digest = std::move(source.queue.front());
  source.queue.pop_front();
  lookup_(pending_tokens_.at(digest).token, [=, this](Instant end_time, const Validation& validation) {
    --lookup_count_;
    if (is_suspect) --suspect_lookup_count_;
    Source& sender = sources_.at(id);
    --sender.lookup_count;
    if (validation.outcome == Outcome::kValid) {
      valid_tokens_.Store(
          {GetValidCacheKey(digest), now + std::min(kCacheTime, validation.token->lifetime), validation.token});
    } else if (id != kRenewals) {
      sender.suspect_until = end_time + kSuspicionTime;
    }
    if (validation.outcome == Outcome::kInvalid) {
      valid_tokens_.Erase(GetValidCacheKey(digest));
      invalid_tokens_.Store({digest, now + kCacheTime});
    }
    AnswerWaiters(digest, validation);
  });
  return true;
}

void TokenValidator::AnswerWaiters(const std::string& digest, const Validation& validation) {
  const auto pending = pending_tokens_.extract(digest);
  for (const Waiter& waiter : pending.mapped().waiters) {
    sources_.at(waiter.source).byte_count -= waiter.byte_count;
    byte_count_ -= waiter.byte_count;
    waiter.callback(validation);
  }
}

}  // namespace epochwall::openstack
