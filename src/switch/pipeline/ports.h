// The ports that are bound to this host or still have entries here, and their tenants.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "switch/pipeline/context.h"
#include "switch/pipeline/fragments.h"

namespace epochwall::datapath {

struct Tenant {
  void CountRuleHits(const policy::Verdict& verdict);

  TenantId id{};
  size_t entry_count = 0;
  size_t quota = 0;
  size_t port_count = 0;
  absl::flat_hash_map<RuleId, uint64_t> rule_hits;
  size_t rule_hit_prune_size = 0;
  DropCounts drop_counts{};
  std::vector<DropSample> drop_samples;  // A ring.
  size_t drop_sample_count = 0;
};

// Limits how many packets without an entry a port may send in vain. Only negative answers use up the allowance, so
// recovering any number of real connections is never throttled.
class NegativeAnswerLimiter {
 public:
  bool IsOpen(Instant now) const { return closed_until_ <= now; }
  void CountNegativeAnswer(Instant now) {
    closed_until_ = std::min(std::max(closed_until_, now - kBurst) + kCost, now + kBurst);
  }

 private:
  static constexpr Duration kCost = 1ms;
  static constexpr Duration kBurst = 1s;

  Instant closed_until_ = Instant::min();
};

struct LocalPort {
  bool IsBound() const { return policy != nullptr; }

  PortId id{};
  const policy::Port* policy = nullptr;  // Null unless the port is bound to this host.
  // Copies of the policy, for the fast path.
  Epoch last_change = 0;
  Endpoint udp_address;
  uint32_t vni = 0;

  Tenant* tenant = nullptr;  // Never null. Tenant 0 until the policy names one.
  size_t entry_count = 0;
  uint64_t install_count = 0;  // Of entries, and of records that were merged into one.
  NegativeAnswerLimiter limiter;
  std::unique_ptr<FragmentTracker> fragments;

  Instant bound_at;
  Epoch bound_epoch = 0;
  uint32_t move_count = 0;
  // Its guesses are ordered after those that it has deferred, even if this host's clock or policy is behind.
  uint64_t min_birth = 0;
  Epoch min_guess_epoch = 0;
  bool is_migrating = false;  // Entries may still arrive from a previous host.
  // Until a later copy has had time to answer: the entries here may come from an old file, an earlier stay or an older
  // previous host.
  bool may_have_stale_entries = false;
  bool has_unfetched_entries = false;  // Outlasts the wait: a previous host has not yet handed over all it has.
  bool has_migrated_entries = false;   // The dates of this host's mirrors say nothing about those.
  // While not bound here.
  bool is_deleted = false;
  uint32_t unbound_at = 0;  // On the table's clock.
  Epoch unbound_epoch = 0;
  Endpoint moved_to;
};

// The lack of an entry of such a port proves nothing yet.
inline bool IsRecovering(const Context& context, const LocalPort& port) {
  return context.is_restoring || port.is_migrating;
}

// Whether a packet must wait for a later copy of its entry. An older one seldom matches a TCP segment, and is not worth
// delaying a restart for.
inline bool AwaitsLaterCopy(const Context& context, const LocalPort& port, const packet::IpPacket& ip) {
  return port.may_have_stale_entries &&
         (ip.tuple.protocol != IPPROTO_TCP || !(ip.IsSyn() || context.is_restoring_older_copies));
}

// Entries of the port may still turn up, so this end cannot vouch for a guess.
inline bool MayLackEntries(const Context& context, const LocalPort& port) {
  return context.has_unfetched_backups || port.has_unfetched_entries;
}

class PortTable {
 public:
  PortTable(const Context& context, uint32_t default_quota);

  LocalPort* Find(PortId id) const {
    LocalPort* port = cache_[GetCacheIndex(id)];
    return port != nullptr && port->id == id ? port : FindInIndex(id);
  }
  LocalPort* FindBound(PortId id) const {
    LocalPort* port = Find(id);
    return port != nullptr && port->IsBound() ? port : nullptr;
  }
  LocalPort& FindOrCreate(PortId id, uint32_t clock);
  void Erase(PortId id);
  // Brings every port up to date with the policy. Returns those that have just become bound to this host.
  std::vector<LocalPort*> Refresh(uint32_t clock);

  const Tenant* FindTenant(TenantId id) const;
  Tenant& GetTenant(const LocalPort* port) { return port != nullptr ? *port->tenant : tenants_[TenantId{}]; }

  std::map<PortId, LocalPort>& ports() { return ports_; }
  const std::map<TenantId, Tenant>& tenants() const { return tenants_; }

 private:
  static constexpr int kCacheIndexBits = 9;

  static size_t GetCacheIndex(PortId id) { return ToNumber(id) * 0x9e3779b97f4a7c15 >> (64 - kCacheIndexBits); }
  LocalPort* FindInIndex(PortId id) const;
  void RefreshPort(LocalPort& port, uint32_t clock);
  void RefreshTenant(Tenant& tenant) const;
  void SetTenant(LocalPort& port, Tenant* tenant);

  const Context& context_;
  uint32_t default_quota_;
  std::map<PortId, LocalPort> ports_;
  absl::flat_hash_map<PortId, LocalPort*> index_;
  // Direct-mapped, in front of `index_`.
  mutable std::array<LocalPort*, 1 << kCacheIndexBits> cache_{};
  std::map<TenantId, Tenant> tenants_;
};

}  // namespace epochwall::datapath
