// Decides which tokens Keystone is asked about, and caches its answers. It has no I/O, and one thread makes every call.
//
// Only Keystone can tell a forged token from a new one, so clients are told apart by their addresses. Addresses take
// turns. Those that have recently sent a bad token share a small part of the lookups, at a limited rate. A token that
// was valid before waits in a queue that no bad token can enter.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "control/openstack/token_info.h"

namespace epochwall::openstack {

struct Validation {
  enum class Outcome { kValid, kInvalid, kUnavailable, kOverloaded };

  Outcome outcome = Outcome::kUnavailable;
  std::shared_ptr<const TokenInfo> token;  // If valid.
};

class TokenValidator {
 public:
  static constexpr size_t kMaxLookupCount = 8;
  static constexpr Duration kCacheTime = 60s;
  // Precedes a token and its digest if the token may have expired. No token has a space. A valid token is cached only
  // until its expiry, so both forms share that entry.
  static constexpr std::string_view kAllowExpiredPrefix = "allow_expired ";

  using Callback = std::function<void(const Validation&)>;
  // Asks Keystone. Calls `finish` once, never inside this call. Poll is due afterwards.
  using Lookup = std::function<void(const std::string& token, std::function<void(Instant now, Validation)> finish)>;

  struct Request {
    std::string token;
    std::string digest;
    uint32_t client_address = 0;
    size_t byte_count = 0;  // What `callback` keeps alive.
    Callback callback;
  };

  explicit TokenValidator(Lookup lookup, size_t cache_capacity = 50'000)
      : lookup_(std::move(lookup)), valid_tokens_(cache_capacity), invalid_tokens_(cache_capacity) {}

  // Calls back once, possibly inside this call. Poll is due afterwards.
  void Validate(Instant now, Request request);
  Instant Poll(Instant now);
  // Null unless the token is cached as valid.
  std::shared_ptr<const TokenInfo> FindValidToken(Instant now, const std::string& digest) const;

 private:
  // Evicts the entry that was stored first.
  class Cache {
   public:
    struct Entry {
      std::string digest;
      Instant expiry;
      std::shared_ptr<const TokenInfo> token;
    };

    explicit Cache(size_t capacity) : capacity_(capacity) {}

    // The entry may have expired.
    const Entry* Find(const std::string& digest) const;
    void Store(Entry entry);
    void Erase(const std::string& digest);

   private:
    size_t capacity_;
    std::list<Entry> entries_;
    absl::flat_hash_map<std::string, std::list<Entry>::iterator> index_;
  };
  using SourceId = uint64_t;  // A client's address, or kRenewals.
  struct Source {
    std::deque<std::string> queue;  // Digests.
    size_t lookup_count = 0;
    size_t byte_count = 0;
    Instant suspect_until = Instant::min();
  };
  struct Waiter {
    SourceId source = 0;
    size_t byte_count = 0;
    Callback callback;
  };
  struct PendingToken {
    std::string token;
    Instant deadline;  // For the start of its lookup.
    std::vector<Waiter> waiters;
  };
  static constexpr SourceId kRenewals = UINT64_MAX;

  bool TryStartLookup(Instant now, SourceId id);
  void AnswerWaiters(const std::string& digest, const Validation& validation);

  Lookup lookup_;
  Cache valid_tokens_;
  Cache invalid_tokens_;
  absl::flat_hash_map<std::string, PendingToken> pending_tokens_;  // By digest.
  absl::flat_hash_map<SourceId, Source> sources_;
  std::list<SourceId> turns_;  // The sources whose queues are not empty.
  size_t lookup_count_ = 0;
  size_t suspect_lookup_count_ = 0;
  size_t byte_count_ = 0;
  Instant next_suspect_time_ = Instant::min();
  Instant next_cleanup_time_ = Instant::min();
};

}  // namespace epochwall::openstack
