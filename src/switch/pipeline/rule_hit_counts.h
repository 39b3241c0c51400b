// The connections that each of a tenant's rules has decided in one shard. A restart keeps them.
#pragma once

#include "switch/pipeline/record_pool.h"

namespace epochwall::datapath {

struct RuleHitRecord {
  TenantId tenant{};
  RuleId rule{};
  uint64_t count = 0;
};

// One for each shard, so that no two workers write to a cache line. Only sums over all shards are reported, so any
// shard of the next process may take a page.
using RuleHitPool = RecordPool<RuleHitRecord>;

class RuleHitCounts {
 public:
  RuleHitCounts() = default;
  RuleHitCounts(TenantId tenant, RuleHitPool& pool) : tenant_(tenant), pool_(&pool) {}

  void CountHit(RuleId rule) {
    if (tenant_ == TenantId{}) return;
    RuleHitRecord*& record = records_[rule];
    if (record == nullptr) record = &pool_->AddRecord({tenant_, rule});
    ++record->count;
  }
  // Takes a record of the previous process.
  void AdoptRecord(RuleHitRecord& record) {
    const auto [position, is_new] = records_.try_emplace(record.rule, &record);
    if (is_new) return;
    const uint64_t count = record.count;
    pool_->FreeRecord(record);
    position->second->count += count;
  }
  void EraseRules(absl::FunctionRef<bool(RuleId)> should_erase) {
    absl::erase_if(records_, [&](const auto& entry) {
      if (!should_erase(entry.first)) return false;
      pool_->FreeRecord(*entry.second);
      return true;
    });
  }
  void Clear() {
    EraseRules([](RuleId) { return true; });
  }

  const absl::flat_hash_map<RuleId, RuleHitRecord*>& records() const { return records_; }

 private:
  TenantId tenant_{};
  RuleHitPool* pool_ = nullptr;
  absl::flat_hash_map<RuleId, RuleHitRecord*> records_;
};

}  // namespace epochwall::datapath
