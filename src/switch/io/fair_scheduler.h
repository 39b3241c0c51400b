// Chooses which socket or device to read next, so that tenants share a worker by the time that they take.
//
// This is start-time fair queueing. All of a tenant's sources draw on one account and take turns within it, so more
// ports or networks buy nothing. An account that was idle is served before any that has a backlog.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/container/node_hash_map.h"
#include "common/clock.h"
#include "common/prefetch_list.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

inline constexpr TenantId kPeerMessageAccount{};
// Of the sources that several tenants share.
inline constexpr TenantId kSharedAccount{ToNumber(datapath::kUnknownTenant) - 1};

struct PacketSource {
  enum class Link : uint8_t { kTunnel, kVmLink, kTun };

  auto operator<=>(const PacketSource&) const = default;

  Link link{};
  uint64_t index = 0;  // Of a socket in its link's group, or a TUN queue's ID.
};

class FairScheduler {
 public:
  struct Turn {
    TenantId account{};
    PacketSource source;
    bool is_heavy = false;  // The account has lately taken more than a quarter of the thread's time.
  };

  // `source` is readable, and not yet added. With `is_first` it precedes the account's other sources.
  void AddSource(TenantId account_id, PacketSource source, bool is_first = false);
  bool HasSource() const { return !active_.empty(); }
  // Removes the source: the caller adds it again if it holds more.
  Turn TakeTurn(Instant now);
  // A tenant without an account is read under kSharedAccount, or under kUnknownTenant if its GSO messages start with
  // a frame of an unknown port. Its time is charged to the one of those that had the later turn.
  void ChargeTime(Instant now, TenantId account_id, Duration time);

  // A flush sends for several tenants, so its time is divided by their message counts.
  void CountMessage(TenantId tenant);
  void ChargeMessages(Instant now, Duration time);

  void EraseIdleAccounts(Instant now);
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(*this);
    list.AddBuffers(message_counts_);
  }

 private:
  struct Account {
    Duration GetLoad(Instant now) const;

    TenantId id{};
    Duration virtual_time{};
    Duration load{};  // A leaky bucket, as of `charge_time`.
    Instant charge_time{};
    absl::InlinedVector<PacketSource, 2> sources;
  };

  // Inline, because a lightly loaded switch wakes with cold caches and needs nothing else.
  Account shared_account_;
  absl::node_hash_map<TenantId, Account> accounts_;
  absl::InlinedVector<Account*, 4> active_;  // Those with a source.
  Duration virtual_time_{};
  TenantId fallback_account_ = kSharedAccount;
  std::vector<std::pair<TenantId, int64_t>> message_counts_;
};

}  // namespace epochwall::vswitch
