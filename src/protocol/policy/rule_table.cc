#include "protocol/policy/rule_table.h"

#include <emmintrin.h>

#include <array>
#include <bit>

namespace epochwall::policy {
namespace {

constexpr int kDigitBits = 4;
constexpr uint32_t kDigitValueCount = 1 << kDigitBits;
constexpr int kServiceDigitCount = 24 / kDigitBits;
constexpr uint32_t kGroupBucketCount = 64;
constexpr size_t kShortlistCellsPerRule = 4;

// One bit for each rule of a block. The loops unroll to SSE2, which every x86-64 processor has, and a row that is a
// local variable stays in registers.
template <size_t kBitCount>
struct alignas(kBitCount < 512 ? 32 : 64) BitRow {
  static constexpr size_t kVectorCount = kBitCount / 128;

  void Set(size_t index) { vectors[index / 128][index / 64 % 2] |= static_cast<int64_t>(uint64_t{1} << index % 64); }
  void operator&=(const BitRow& other) {
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) vectors[index] &= other.vectors[index];
  }
  void operator|=(const BitRow& other) {
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) vectors[index] |= other.vectors[index];
  }
  // Bit i is set if bits 32i to 32i + 31 are not all zero.
  uint32_t GetNonZeroWordMask() const {
    uint32_t mask = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) {
      const __m128i is_zero = _mm_cmpeq_epi32(vectors[index], _mm_setzero_si128());
      mask |= static_cast<uint32_t>(_mm_movemask_ps(_mm_castsi128_ps(is_zero))) << 4 * index;
    }
    return mask ^ UINT32_MAX >> (32 - 4 * kVectorCount);
  }
  std::array<uint32_t, kBitCount / 32> GetWords() const {
    return std::bit_cast<std::array<uint32_t, kBitCount / 32>>(*this);
  }

  __m128i vectors[kVectorCount] = {};
};

// For each value of one digit of the key, the rules that can match it.
template <typename Row>
using DigitRows = std::array<Row, kDigitValueCount>;

// Keys, or 64-bit halves of them.
struct KeyRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

// Returns whether any range excludes any value of the digit.
template <typename Row>
bool FillDigitRows(std::span<const KeyRange> ranges, int shift, DigitRows<Row>& digit) {
  Row unconstrained;
  bool is_constrained = false;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const uint64_t first = ranges[index].first >> shift;
    const uint64_t span = (ranges[index].last >> shift) - first;
    if (span >= kDigitValueCount - 1) {
      unconstrained.Set(index);
      continue;
    }
    is_constrained = true;
    for (uint64_t step = 0; step <= span; ++step) digit[(first + step) % kDigitValueCount].Set(index);
  }
  for (Row& row : digit) row |= unconstrained;
  return is_constrained;
}

uint32_t GetGroupBucket(SecurityGroupId group) {
  return (ToNumber(group) * 0x9e3779b97f4a7c15 >> 32) % kGroupBucketCount;
}

}  // namespace

// The filter for up to kRuleCount consecutive rules.
template <size_t kRuleCount>
class RuleTable::Block {
  using Row = BitRow<kRuleCount>;

 public:
  explicit Block(std::span<const CompiledRule> rules) : rules_(rules.data()) {
    std::vector<KeyRange> services, high_halves, low_halves;
    for (const CompiledRule& rule : rules) {
      services.push_back({rule.services.first, rule.services.last});
      high_halves.emplace_back();
      low_halves.emplace_back();
      if (rule.remote != Rule::Remote::kPrefix) continue;
      const IpAddress& first = rule.remote_prefix->address;
      const IpAddress last = rule.remote_prefix->GetLastAddress();
      high_halves.back() = {first.high, last.high};
      low_halves.back() = {first.low, last.low};
    }
    for (int digit = 0; digit < kServiceDigitCount; ++digit) {
      FillDigitRows(services, digit * kDigitBits, service_digits_[digit]);
    }
    for (int shift = 0; shift < GetBitCount(rules.front().family); shift += kDigitBits) {
      DigitRows<Row> digit;
      if (!FillDigitRows(shift < 64 ? low_halves : high_halves, shift % 64, digit)) continue;
      address_shifts_[address_digits_.size()] = shift;
      address_digits_.push_back(digit);
    }
    address_digits_.shrink_to_fit();
    FillGroupRows(rules);
  }

  const CompiledRule* FindMatch(RuleQuery& query) const {
    Row candidates = GetServiceCandidates(query.service_key());
    if (candidates.GetNonZeroWordMask() == 0) return nullptr;
    const IpAddress& address = query.remote_address();
    for (size_t digit = 0; digit < address_digits_.size(); ++digit) {
      const unsigned shift = address_shifts_[digit];
      candidates &=
          address_digits_[digit][((shift < 64 ? address.low : address.high) >> shift % 64) % kDigitValueCount];
    }
    if (!group_rows_.empty()) candidates &= GetGroupCandidates(query.remote_groups());
    return FindCandidate(candidates, [&](const CompiledRule& rule) { return query.Matches(rule); });
  }

  // The first rule that covers the service and satisfies `predicate`, or null.
  template <typename Predicate>
  const CompiledRule* FindByService(uint32_t service_key, Predicate predicate) const {
    return FindCandidate(GetServiceCandidates(service_key), [&](const CompiledRule& rule) {
      return rule.services.Contains(service_key) && predicate(rule);
    });
  }

 private:
  [[gnu::always_inline]] Row GetServiceCandidates(uint32_t service_key) const {
    Row candidates = service_digits_[0][service_key % kDigitValueCount];
#pragma GCC unroll 6
    for (int digit = 1; digit < kServiceDigitCount; ++digit) {
      candidates &= service_digits_[digit][(service_key >> digit * kDigitBits) % kDigitValueCount];
    }
    return candidates;
  }

  template <typename Predicate>
  [[gnu::always_inline]] const CompiledRule* FindCandidate(const Row& candidates, Predicate predicate) const {
    const auto words = candidates.GetWords();
    for (uint32_t word_mask = candidates.GetNonZeroWordMask(); word_mask != 0; word_mask &= word_mask - 1) {
      const int word = std::countr_zero(word_mask);
      for (uint32_t bits = words[word]; bits != 0; bits &= bits - 1) {
        const CompiledRule& rule = rules_[word * 32 + std::countr_zero(bits)];
        if (predicate(rule)) return &rule;
      }
    }
    return nullptr;
  }

  void FillGroupRows(std::span<const CompiledRule> rules) {
    const auto names_group = [](const CompiledRule& rule) { return rule.remote == Rule::Remote::kSecurityGroup; };
    if (static_cast<size_t>(std::ranges::count_if(rules, names_group)) <= kMaxScannedRuleCount) return;
    group_rows_.resize(kGroupBucketCount + 1);
    for (size_t index = 0; index < rules.size(); ++index) {
      group_rows_[names_group(rules[index]) ? GetGroupBucket(rules[index].remote_group) : kGroupBucketCount].Set(index);
    }
  }

  Row GetGroupCandidates(std::span<const SecurityGroupId> groups) const {
    Row candidates = group_rows_.back();
    for (const SecurityGroupId group : groups) candidates |= group_rows_[GetGroupBucket(group)];
    return candidates;
  }

  const CompiledRule* rules_;
  std::vector<DigitRows<Row>> address_digits_;  // Only those that some rule constrains.
  // A remote port has several groups, so these rows are ORed: one for each group, by its hash, and the last, which
  // holds the rules that name no security group. Empty if few rules name one.
  std::vector<Row> group_rows_;
  std::array<uint8_t, 128 / kDigitBits> address_shifts_{};
  std::array<DigitRows<Row>, kServiceDigitCount> service_digits_;
};

// Wide blocks pay once for selecting the rows of many rules; a narrow block saves memory for a small table.
struct RuleTable::Filter {
  static constexpr size_t kNarrow = 256;
  static constexpr size_t kWide = 1024;

  // Returns the first result of `search`, called on each block in turn, that is not null.
  template <typename Function>
  const CompiledRule* SearchBlocks(Function search) const {
    for (const auto& block : wide_blocks) {
      if (const CompiledRule* const rule = search(block)) return rule;
    }
    return last_block ? search(*last_block) : nullptr;
  }

  std::vector<Block<kWide>> wide_blocks;
  std::unique_ptr<Block<kNarrow>> last_block;
};

RuleTable::RuleTable() = default;
RuleTable::~RuleTable() = default;

std::vector<CompiledRule>::iterator RuleTable::FindPosition(const CompiledRule& rule) {
  return std::ranges::partition_point(rules_, [&](const CompiledRule& other) { return other.Precedes(rule); });
}

void RuleTable::Insert(const Rule& rule) {
  filter_.reset();
  const CompiledRule compiled(rule);
  rules_.insert(FindPosition(compiled), compiled);
}

void RuleTable::Erase(const Rule& rule) {
  filter_.reset();
  rules_.erase(FindPosition(CompiledRule(rule)));
}

void RuleTable::Compile() {
  if (filter_ || rules_.size() <= kMaxScannedRuleCount) return;
  filter_ = std::make_unique<Filter>();
  filter_->wide_blocks.reserve((rules_.size() + Filter::kWide - Filter::kNarrow - 1) / Filter::kWide);
  shortlists_.Reset(kShortlistCellsPerRule * rules_.size());
  std::span<const CompiledRule> rest = rules_;
  while (rest.size() > Filter::kNarrow) {
    const size_t count = std::min(rest.size(), Filter::kWide);
    filter_->wide_blocks.emplace_back(rest.first(count));
    rest = rest.subspan(count);
  }
  if (!rest.empty()) filter_->last_block = std::make_unique<Block<Filter::kNarrow>>(rest);
}

uint32_t RuleTable::ComputeShortlist(uint32_t service_key) const {
  Shortlist shortlist = {kNoRule, kNoRule};
  size_t count = 0;
  const auto add_rule = [&](const CompiledRule& rule) {
    const auto index = static_cast<size_t>(&rule - rules_.data());
    if (count == shortlist.size() || index >= kTooManyRules) {
      shortlist = {kTooManyRules, kNoRule};
      return true;
    }
    shortlist[count++] = index;
    return rule.remote == Rule::Remote::kAny;
  };
  filter_->SearchBlocks([&](const auto& block) { return block.FindByService(service_key, add_rule); });
  return std::bit_cast<uint32_t>(shortlist);
}

const CompiledRule* RuleTable::FindMatchWithFilter(RuleQuery& query) const {
  return filter_->SearchBlocks([&](const auto& block) { return block.FindMatch(query); });
}

}  // namespace epochwall::policy
