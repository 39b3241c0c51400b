// The designs that journal/classifier.md and journal/address-sets.md compare. The rejected ones handle only IPv4
// prefix rules, which favours them. Every classifier is checked against the linear scan before it is timed.
#include <benchmark/benchmark.h>
#include <immintrin.h>
#include <malloc.h>

#include <bit>
#include <map>
#include <random>

#include "absl/container/btree_map.h"
#include "protocol/policy/edit.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::policy {
namespace {

using Rules = std::vector<std::unique_ptr<Rule>>;  // In order of precedence.

struct Packet {
  uint32_t service;
  uint32_t address;
};

// A rule as two ranges.
struct Rectangle {
  explicit Rectangle(const Rule& rule)
      : services(GetServiceRange(rule)),
        addresses{static_cast<uint32_t>(rule.remote_prefix.address.low),
                  static_cast<uint32_t>(rule.remote_prefix.GetLastAddress().low)} {}
  bool Contains(Packet packet) const { return services.Contains(packet.service) && addresses.Contains(packet.address); }

  ServiceRange services;
  ServiceRange addresses;
};

std::vector<Rectangle> ToRectangles(const Rules& rules) {
  std::vector<Rectangle> rectangles;
  rectangles.reserve(rules.size());
  for (const auto& rule : rules) rectangles.emplace_back(*rule);
  return rectangles;
}

// Each FindMatch returns the rule's priority, which is its index, or kNoMatch.
constexpr uint32_t kNoMatch = UINT32_MAX;

class LinearScan {
 public:
  explicit LinearScan(const Rules& rules) : rectangles_(ToRectangles(rules)) {}

  uint32_t FindMatch(Packet packet) const {
    const auto found = std::ranges::find_if(rectangles_, [&](const Rectangle& rule) { return rule.Contains(packet); });
    return found == rectangles_.end() ? kNoMatch : found - rectangles_.begin();
  }

 private:
  std::vector<Rectangle> rectangles_;
};

class Avx2Scan {
 public:
  explicit Avx2Scan(const Rules& rules) : groups_((rules.size() + 7) / 8) {
    for (size_t index = 0; index < groups_.size() * 8; ++index) {
      const Rectangle rule(*rules[std::min(index, rules.size() - 1)]);
      Group& group = groups_[index / 8];
      group.service_first[index % 8] = rule.services.first;
      group.service_span[index % 8] = rule.services.last - rule.services.first;
      group.address_first[index % 8] = rule.addresses.first;
      group.address_span[index % 8] = rule.addresses.last - rule.addresses.first;
    }
  }

  __attribute__((target("avx2"))) uint32_t FindMatch(Packet packet) const {
    for (size_t index = 0; index < groups_.size(); ++index) {
      const Group& group = groups_[index];
      const auto matches = (packet.service - group.service_first <= group.service_span) &
                           (packet.address - group.address_first <= group.address_span);
      const unsigned mask = _mm256_movemask_ps(reinterpret_cast<__m256>(matches));
      if (mask != 0) return index * 8 + std::countr_zero(mask);
    }
    return kNoMatch;
  }

 private:
  using Lanes = uint32_t __attribute__((vector_size(32)));
  struct alignas(32) Group {
    Lanes service_first, service_span, address_first, address_span;
  };
  std::vector<Group> groups_;
};

// One hash table per (prefix length, exact port or not), visited in order of their best rule.
class TupleSpace {
 public:
  explicit TupleSpace(const Rules& rules) : rectangles_(ToRectangles(rules)) {
    for (uint32_t index = 0; index < rectangles_.size(); ++index) {
      const auto& [services, addresses] = rectangles_[index];
      const uint64_t mask =
          Pack({services.first == services.last ? UINT32_MAX : 0, ~(addresses.first ^ addresses.last)});
      auto tuple = std::ranges::find(tuples_, mask, &Tuple::mask);
      if (tuple == tuples_.end()) tuple = tuples_.insert(tuple, {mask, index});
      tuple->buckets[Pack({services.first, addresses.first}) & mask].push_back(index);
    }
  }

  uint32_t FindMatch(Packet packet) const {
    uint32_t best = kNoMatch;
    for (const Tuple& tuple : tuples_) {
      if (tuple.first_rule > best) break;
      const auto bucket = tuple.buckets.find(Pack(packet) & tuple.mask);
      if (bucket == tuple.buckets.end()) continue;
      const auto found =
          std::ranges::find_if(bucket->second, [&](uint32_t rule) { return rectangles_[rule].Contains(packet); });
      if (found != bucket->second.end()) best = std::min(best, *found);
    }
    return best;
  }

 private:
  struct Tuple {
    uint64_t mask;
    uint32_t first_rule;
    absl::flat_hash_map<uint64_t, absl::InlinedVector<uint32_t, 2>> buckets;
  };
  static uint64_t Pack(Packet packet) { return uint64_t{packet.service} << 32 | packet.address; }

  std::vector<Rectangle> rectangles_;
  std::vector<Tuple> tuples_;
};

// One bit vector per elementary interval of each dimension.
class IntervalBitVectors {
 public:
  explicit IntervalBitVectors(const Rules& rules)
      : word_count_((rules.size() + 63) / 64),
        services_(Build(ToRectangles(rules), &Rectangle::services)),
        addresses_(Build(ToRectangles(rules), &Rectangle::addresses)) {}

  uint32_t FindMatch(Packet packet) const {
    const uint64_t* const services = FindRow(services_, packet.service);
    const uint64_t* const addresses = FindRow(addresses_, packet.address);
    for (size_t word = 0; word < word_count_; ++word) {
      if (const uint64_t bits = services[word] & addresses[word]) return word * 64 + std::countr_zero(bits);
    }
    return kNoMatch;
  }

 private:
  struct Dimension {
    std::vector<uint64_t> starts;
    std::vector<uint64_t> rows;
  };

  Dimension Build(const std::vector<Rectangle>& rules, ServiceRange Rectangle::* field) const {
    std::vector<std::pair<uint64_t, uint32_t>> toggles;
    for (uint32_t index = 0; index < rules.size(); ++index) {
      toggles.emplace_back((rules[index].*field).first, index);
      toggles.emplace_back(uint64_t{(rules[index].*field).last} + 1, index);
    }
    std::ranges::sort(toggles);
    Dimension dimension{{0}, std::vector<uint64_t>(word_count_)};
    for (const auto& [start, rule] : toggles) {
      if (start != dimension.starts.back()) {
        dimension.starts.push_back(start);
        dimension.rows.resize(dimension.rows.size() + word_count_);
        std::copy_n(dimension.rows.end() - 2 * word_count_, word_count_, dimension.rows.end() - word_count_);
      }
      dimension.rows[dimension.rows.size() - word_count_ + rule / 64] ^= uint64_t{1} << rule % 64;
    }
    dimension.rows.shrink_to_fit();
    return dimension;
  }

  const uint64_t* FindRow(const Dimension& dimension, uint32_t value) const {
    size_t base = 0;
    for (size_t count = dimension.starts.size(); count > 1; count -= count / 2) {
      base = dimension.starts[base + count / 2] <= value ? base + count / 2 : base;
    }
    return &dimension.rows[base * word_count_];
  }

  size_t word_count_;
  Dimension services_;
  Dimension addresses_;
};

// The product's classifier.
class DigitBitVectors {
 public:
  explicit DigitBitVectors(const Rules& rules) {
    for (const auto& rule : rules) table_.Insert(*rule);
    table_.Compile();
  }

  uint32_t FindMatch(Packet packet) const {
    const IpAddress address = IpAddress::FromV4(packet.address);
    RuleQuery query(packet.service, address, {});
    const CompiledRule* const rule = table_.FindMatch(query);
    return rule ? rule->priority : kNoMatch;
  }

 private:
  RuleTable table_;
};

// 0 and 1 are ClassBench sets; any other value is that many random rules.
Rules MakeRules(int64_t rule_set) {
  std::vector<proto::Change> changes;
  if (rule_set < 2) changes = testing::ReadClassBenchRules(rule_set == 0 ? "acl1_1k" : "fw1_1k", 1, 1);
  std::mt19937 random(1);
  for (int64_t index = 0; rule_set >= 2 && index < rule_set; ++index) {
    proto::Rule& rule = *changes.emplace_back(testing::PutRule(1 + index, 1, proto::Rule::INGRESS)).mutable_put_rule();
    rule.set_protocol(random() % 4 == 0 ? 17 : 6);
    rule.set_port_range_min(random() % 60000);
    rule.set_port_range_max(rule.port_range_min() + (random() % 4 == 0 ? random() % 1000 : 0));
    rule.set_remote_prefix(
        IpPrefix::FromAddress(IpAddress::FromV4(10 << 24 | random() >> 8), 16 + random() % 17).Encode());
  }
  ScopeEdit edit;
  for (const proto::Change& change : changes) DecodeChange(change, edit);
  Rules rules;
  for (auto& [id, rule] : edit.rules) {
    rule->priority = rules.size();
    rules.push_back(std::move(rule));
  }
  return rules;
}

double CountHeapBytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); }

template <typename Classifier>
void Classify(benchmark::State& state) {
  const Rules rules = MakeRules(state.range(0));
  if (rules.empty()) return state.SkipWithError("../shared/data is absent");
  if (std::is_same_v<Classifier, Avx2Scan> && !__builtin_cpu_supports("avx2")) return state.SkipWithError("no AVX2");
  const double initial_bytes = CountHeapBytes();
  const Classifier classifier(rules);
  state.counters["heap_bytes"] = CountHeapBytes() - initial_bytes;

  std::mt19937 random(2);
  const LinearScan reference(rules);
  std::vector<Packet> packets(1 << 16);
  for (Packet& packet : packets) {
    const auto draw = [&](ServiceRange range) -> uint32_t {
      return range.first + random() % (uint64_t{range.last} - range.first + 1);
    };
    const Rectangle rule(*rules[random() % rules.size()]);
    packet = {draw(rule.services), draw(rule.addresses)};
    if (classifier.FindMatch(packet) != reference.FindMatch(packet)) return state.SkipWithError("wrong rule");
  }
  size_t index = 0;
  for (auto iteration : state) benchmark::DoNotOptimize(classifier.FindMatch(packets[index++ % (1 << 16)]));
}

template <typename Classifier>
void Build(benchmark::State& state) {
  const Rules rules = MakeRules(state.range(0));
  for (auto iteration : state) benchmark::DoNotOptimize(Classifier(rules));
}

#define COMPARE_CLASSIFIER(Classifier)                                    \
  BENCHMARK(Classify<Classifier>)->Arg(0)->Arg(1)->Arg(1000)->Arg(10000); \
  BENCHMARK(Build<Classifier>)->Arg(1000)->Arg(10000)->Unit(benchmark::kMicrosecond)
COMPARE_CLASSIFIER(LinearScan);
COMPARE_CLASSIFIER(Avx2Scan);
COMPARE_CLASSIFIER(TupleSpace);
COMPARE_CLASSIFIER(IntervalBitVectors);
COMPARE_CLASSIFIER(DigitBitVectors);

template <typename Map>
class TreeIntervals {
 public:
  void Insert(IntervalSet<uint32_t>::Interval interval) { firsts_by_last_[interval.last] = interval.first; }
  bool Find(uint32_t value) const {
    const auto found = firsts_by_last_.lower_bound(value);
    return found != firsts_by_last_.end() && found->second <= value;
  }

 private:
  Map firsts_by_last_;
};

template <typename Set>
void FindAddress(benchmark::State& state) {
  const uint32_t interval_count = state.range(0);
  Set set;
  for (uint32_t index = 0; index < interval_count; ++index) set.Insert({index * 8, index * 8 + 3});
  std::mt19937 random(3);
  std::vector<uint32_t> values(1 << 16);
  for (uint32_t& value : values) value = random() % (interval_count * 8);
  size_t index = 0;
  for (auto iteration : state) benchmark::DoNotOptimize(set.Find(values[index++ % (1 << 16)]));
}
BENCHMARK(FindAddress<TreeIntervals<std::map<uint32_t, uint32_t>>>)->Arg(1000)->Arg(50000);
BENCHMARK(FindAddress<TreeIntervals<absl::btree_map<uint32_t, uint32_t>>>)->Arg(1000)->Arg(50000);
BENCHMARK(FindAddress<IntervalSet<uint32_t>>)->Arg(1000)->Arg(50000);

}  // namespace
}  // namespace epochwall::policy
