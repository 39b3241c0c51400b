#include "policy/rule_table.h"

#include <emmintrin.h>

#include <array>
#include <bit>

namespace epochwall::policy {
namespace {

constexpr int kDigitBits = 4;
constexpr uint32_t kDigitValueCount = 1 << kDigitBits;
constexpr int kServiceDigitCount = 24 / kDigitBits;
constexpr uint32_t kGroupBucketCount = 64;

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
  explicit Block(std::span<const Entry> entries) : entries_(entries.data()) {
    std::vector<KeyRange> services, high_halves, low_halves;
    for (const Entry& entry : entries) {
      services.push_back({entry.services.first, entry.services.last});
      high_halves.emplace_back();
      low_halves.emplace_back();
      if (entry.rule->remote != Rule::Remote::kPrefix) continue;
      const IpAddress& first = entry.rule->remote_prefix.address;
      const IpAddress last = entry.rule->remote_prefix.GetLastAddress();
      high_halves.back() = {first.high, last.high};
      low_halves.back() = {first.low, last.low};
    }
    for (int digit = 0; digit < kServiceDigitCount; ++digit) {
      FillDigitRows(services, digit * kDigitBits, service_digits_[digit]);
    }
    for (int shift = 0; shift < GetBitCount(entries.front().rule->family); shift += kDigitBits) {
      DigitRows<Row> digit;
      if (!FillDigitRows(shift < 64 ? low_halves : high_halves, shift % 64, digit)) continue;
      address_shifts_[address_digits_.size()] = shift;
      address_digits_.push_back(digit);
    }
    address_digits_.shrink_to_fit();
    FillGroupRows(entries);
  }

  const Rule* FindMatch(RuleQuery& query) const {
    Row candidates = service_digits_[0][query.service_key() % kDigitValueCount];
#pragma GCC unroll 6
    for (int digit = 1; digit < kServiceDigitCount; ++digit) {
      candidates &= service_digits_[digit][(query.service_key() >> digit * kDigitBits) % kDigitValueCount];
    }
    uint32_t word_mask = candidates.GetNonZeroWordMask();
    if (word_mask == 0) return nullptr;
    const IpAddress& address = query.remote_address();
    for (size_t digit = 0; digit < address_digits_.size(); ++digit) {
      const unsigned shift = address_shifts_[digit];
      candidates &=
          address_digits_[digit][((shift < 64 ? address.low : address.high) >> shift % 64) % kDigitValueCount];
    }
    if (!group_rows_.empty()) candidates &= GetGroupCandidates(query.remote_groups());
    word_mask = candidates.GetNonZeroWordMask();
    const auto words = candidates.GetWords();
    for (; word_mask != 0; word_mask &= word_mask - 1) {
      const int word = std::countr_zero(word_mask);
      for (uint32_t bits = words[word]; bits != 0; bits &= bits - 1) {
        const Entry& entry = entries_[word * 32 + std::countr_zero(bits)];
        if (entry.Matches(query)) return entry.rule;
      }
    }
    return nullptr;
  }

 private:
  void FillGroupRows(std::span<const Entry> entries) {
    const auto names_group = [](const Entry& entry) { return entry.rule->remote == Rule::Remote::kSecurityGroup; };
    if (static_cast<size_t>(std::ranges::count_if(entries, names_group)) <= kMaxScannedRuleCount) return;
    group_rows_.resize(kGroupBucketCount + 1);
    for (size_t index = 0; index < entries.size(); ++index) {
      const SecurityGroupId group{entries[index].rule->remote_group};
      group_rows_[names_group(entries[index]) ? GetGroupBucket(group) : kGroupBucketCount].Set(index);
    }
  }

  Row GetGroupCandidates(std::span<const SecurityGroupId> groups) const {
    Row candidates = group_rows_.back();
    for (const SecurityGroupId group : groups) candidates |= group_rows_[GetGroupBucket(group)];
    return candidates;
  }

  const Entry* entries_;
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

  std::vector<Block<kWide>> wide_blocks;
  std::unique_ptr<Block<kNarrow>> last_block;
};

RuleTable::RuleTable() = default;
RuleTable::~RuleTable() = default;

std::vector<RuleTable::Entry>::iterator RuleTable::FindPosition(const Rule& rule) {
  return std::ranges::partition_point(entries_, [&](const Entry& entry) { return entry.rule->Precedes(rule); });
}

void RuleTable::Insert(const Rule& rule) {
  filter_.reset();
  entries_.insert(FindPosition(rule), {GetServiceRange(rule), &rule});
}

void RuleTable::Erase(const Rule& rule) {
  filter_.reset();
  entries_.erase(FindPosition(rule));
}

void RuleTable::Compile() {
  if (filter_ || entries_.size() <= kMaxScannedRuleCount) return;
  filter_ = std::make_unique<Filter>();
  filter_->wide_blocks.reserve((entries_.size() + Filter::kWide - Filter::kNarrow - 1) / Filter::kWide);
  std::span<const Entry> rest = entries_;
  while (rest.size() > Filter::kNarrow) {
    const size_t count = std::min(rest.size(), Filter::kWide);
    filter_->wide_blocks.emplace_back(rest.first(count));
    rest = rest.subspan(count);
  }
  if (!rest.empty()) filter_->last_block = std::make_unique<Block<Filter::kNarrow>>(rest);
}

const Rule* RuleTable::FindMatchWithFilter(RuleQuery& query) const {
  for (const auto& block : filter_->wide_blocks) {
    if (const Rule* const rule = block.FindMatch(query)) return rule;
  }
  return filter_->last_block ? filter_->last_block->FindMatch(query) : nullptr;
}

}  // namespace epochwall::policy
