// The verdicts of one shard's recent revalidations. A verdict does not depend on the source port, and most connections
// share the rest with others: a client's pool, or its short requests. After an edit they then need one classification
// between them.
//
// A row is valid for one epoch. The cache is direct-mapped, and grows only while it misses often. Opens do not use it:
// without a prefetch, reading a row takes as long as a classification. See journal/opens-and-revalidation.md.
#pragma once

#include <vector>

#include "common/clock.h"
#include "common/prefetch_list.h"
#include "protocol/policy/verdict.h"

namespace epochwall::datapath {

class VerdictCache {
 public:
  // At most 1 MiB for each worker.
  explicit VerdictCache(size_t shards_per_worker) : max_row_count_(16384 / shards_per_worker) {}

  // `compute` returns the verdict of `flow` between the two ports at `epoch`, which is not 0.
  template <typename Function>
  policy::Verdict FindOrCompute(Instant now, Epoch epoch, PortId initiator, PortId responder, const policy::Flow& flow,
                                Function compute) {
    const bool is_ipv6 = flow.initiator_address.family == IpFamily::kV6;
    const Key key{initiator, responder, flow.initiator_address.low, flow.responder_address.low, GetService(flow)};
    const UpperWords upper_words{flow.initiator_address.high, flow.responder_address.high};
    const size_t index = GetIndex(initiator, responder, flow);
    Row& row = rows_[index];
    if (row.epoch == epoch && row.key == key && (!is_ipv6 || upper_words_[index] == upper_words))
      return {row.reason, row.egress_rule, row.ingress_rule};
    const policy::Verdict verdict = compute();
    row = {epoch, verdict.egress_rule, verdict.ingress_rule, key, verdict.reason};
    if (is_ipv6) upper_words_[index] = upper_words;
    if (rows_.size() < max_row_count_) CountMiss(now);
    return verdict;
  }
  void PrefetchRow(PortId initiator, PortId responder, const policy::Flow& flow) const {
    PrefetchLine(&rows_[GetIndex(initiator, responder, flow)]);
  }

 private:
  static constexpr size_t kMinRowCount = 16;
  static constexpr Duration kMissWindow = 100ms;

  struct [[gnu::packed]] Key {
    bool operator==(const Key&) const = default;

    PortId initiator{};
    PortId responder{};
    uint64_t initiator_address = 0;  // The low words.
    uint64_t responder_address = 0;
    uint32_t service = 0;  // With the family and the protocol.
  };
  struct alignas(64) Row {
    Epoch epoch = 0;
    RuleId egress_rule{};
    RuleId ingress_rule{};
    Key key;
    policy::VerdictReason reason = policy::VerdictReason::kPortMissing;
  };
  static_assert(sizeof(Row) == 64);
  using UpperWords = std::pair<uint64_t, uint64_t>;

  static uint32_t GetService(const policy::Flow& flow) {
    return uint32_t{flow.initiator_address.family == IpFamily::kV6} << 24 | uint32_t{flow.protocol} << 16 |
           flow.service;
  }
  // Not seeded, so that the simulator is deterministic. A collision costs only a classification.
  size_t GetIndex(PortId initiator, PortId responder, const policy::Flow& flow) const {
    constexpr uint64_t kFactor = 0x9e3779b97f4a7c15;
    const auto hash_words = [](auto... words) {
      uint64_t hash = 0;
      ((hash = (hash + words) * kFactor), ...);
      return (hash ^ hash >> 32) * kFactor >> 40;
    };
    return hash_words(ToNumber(initiator), ToNumber(responder), flow.initiator_address.high, flow.initiator_address.low,
                      flow.responder_address.high, flow.responder_address.low, GetService(flow)) &
           (rows_.size() - 1);
  }
  void CountMiss(Instant now) {
    if (now >= window_end_) {
      window_end_ = now + kMissWindow;
      miss_count_ = 0;
    }
    if (++miss_count_ < 2 * rows_.size()) return;
    rows_.assign(2 * rows_.size(), {});
    upper_words_.resize(rows_.size());
  }

  const size_t max_row_count_;
  std::vector<Row> rows_ = std::vector<Row>(kMinRowCount);
  std::vector<UpperWords> upper_words_ = std::vector<UpperWords>(kMinRowCount);
  Instant window_end_ = Instant::min();
  size_t miss_count_ = 0;
};

}  // namespace epochwall::datapath
