#include "policy/rule_table.h"

#include <array>
#include <bit>

namespace epochwall::policy {
namespace {

constexpr int kDigitBits = 4;
constexpr uint32_t kDigitValueCount = 1 << kDigitBits;
constexpr int kServiceDigitCount = 24 / kDigitBits;
constexpr uint32_t kGroupBucketCount = 64;
constexpr size_t kRulesPerBlock = 256;

// One bit for each rule of a block. Operations on it compile to SSE2, which every x86-64 processor has.
struct alignas(32) Row {
  void Set(size_t index) { halves[index / 128][index / 64 % 2] |= uint64_t{1} << index % 64; }
  uint64_t GetWord(size_t index) const { return halves[index / 2][index % 2]; }
  bool IsEmpty() const {
    const Half any = halves[0] | halves[1];
    return (any[0] | any[1]) == 0;
  }
  void operator&=(const Row& other) {
    halves[0] &= other.halves[0];
    halves[1] &= other.halves[1];
  }
  void operator|=(const Row& other) {
    halves[0] |= other.halves[0];
    halves[1] |= other.halves[1];
  }

  using Half = uint64_t __attribute__((vector_size(16)));
  Half halves[2] = {};
};

// For each value of one digit of the key, the rules that can match it.
struct DigitRows {
  // `digits` is the key shifted so that this digit is lowest.
  const Row& Select(uint64_t digits) const { return rows[digits % kDigitValueCount]; }

  std::array<Row, kDigitValueCount> rows;
};

// Keys, or 64-bit halves of them.
struct KeyRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

// Returns whether any range excludes any value of the digit.
bool FillDigitRows(std::span<const KeyRange> ranges, int shift, DigitRows& digit) {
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
    for (uint64_t step = 0; step <= span; ++step) digit.rows[(first + step) % kDigitValueCount].Set(index);
  }
  for (Row& row : digit.rows) row |= unconstrained;
  return is_constrained;
}

uint32_t GetGroupBucket(SecurityGroupId group) {
  return (ToNumber(group) * 0x9e3779b97f4a7c15 >> 32) % kGroupBucketCount;
}

}  // namespace

// The filter for up to kRulesPerBlock consecutive rules.
class RuleTable::Block {
 public:
  explicit Block(std::span<const Entry> entries) : entries_(entries.data()) {
    std::vector<KeyRange> services, high_halves, low_halves;
    for (const Entry& entry : entries) {
      all_rules_.Set(services.size());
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
      DigitRows digit;
      if (!FillDigitRows(shift < 64 ? low_halves : high_halves, shift % 64, digit)) continue;
      address_shifts_[address_digits_.size()] = shift;
      address_digits_.push_back(digit);
    }
    address_digits_.shrink_to_fit();
    FillGroupRows(entries);
  }

  const Rule* FindMatch(RuleQuery& query) const {
    Row candidates = all_rules_;
#pragma GCC unroll 6
    for (int digit = 0; digit < kServiceDigitCount; ++digit) {
      candidates &= service_digits_[digit].Select(query.service_key() >> digit * kDigitBits);
    }
    if (candidates.IsEmpty()) return nullptr;
    const IpAddress& address = query.remote_address();
    for (size_t digit = 0; digit < address_digits_.size(); ++digit) {
      const unsigned shift = address_shifts_[digit];
      candidates &= address_digits_[digit].Select((shift < 64 ? address.low : address.high) >> shift % 64);
    }
    if (!group_rows_.empty()) candidates &= GetGroupCandidates(query.remote_groups());
    return candidates.IsEmpty() ? nullptr : FindFirstMatch(candidates, query);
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

  const Rule* FindFirstMatch(const Row& candidates, RuleQuery& query) const {
    unsigned word_mask = 0;  // Visiting only non-zero words saves a mispredicted branch.
#pragma GCC unroll 4
    for (unsigned word = 0; word < kRulesPerBlock / 64; ++word) word_mask |= (candidates.GetWord(word) != 0) << word;
    for (; word_mask != 0; word_mask &= word_mask - 1) {
      const int word = std::countr_zero(word_mask);
      for (uint64_t bits = candidates.GetWord(word); bits != 0; bits &= bits - 1) {
        const Entry& entry = entries_[word * 64 + std::countr_zero(bits)];
        if (entry.Matches(query)) return entry.rule;
      }
    }
    return nullptr;
  }

  Row all_rules_;
  const Entry* entries_;
  std::vector<DigitRows> address_digits_;  // Only those that some rule constrains.
  // A remote port has several groups, so these rows are ORed: one for each group, by its hash, and the last, which
  // holds the rules that name no security group. Empty if few rules name one.
  std::vector<Row> group_rows_;
  std::array<uint8_t, 128 / kDigitBits> address_shifts_{};
  std::array<DigitRows, kServiceDigitCount> service_digits_;
};

RuleTable::RuleTable() = default;
RuleTable::~RuleTable() = default;

std::vector<RuleTable::Entry>::iterator RuleTable::FindPosition(const Rule& rule) {
  return std::ranges::partition_point(entries_, [&](const Entry& entry) { return entry.rule->Precedes(rule); });
}

void RuleTable::Insert(const Rule& rule) {
  blocks_ = std::vector<Block>();
  entries_.insert(FindPosition(rule), {GetServiceRange(rule), &rule});
}

void RuleTable::Erase(const Rule& rule) {
  blocks_ = std::vector<Block>();
  entries_.erase(FindPosition(rule));
}

void RuleTable::Compile() {
  if (!blocks_.empty() || entries_.size() <= kMaxScannedRuleCount) return;
  blocks_.reserve((entries_.size() + kRulesPerBlock - 1) / kRulesPerBlock);
  for (size_t first = 0; first < entries_.size(); first += kRulesPerBlock) {
    blocks_.emplace_back(std::span(entries_).subspan(first, std::min(kRulesPerBlock, entries_.size() - first)));
  }
}

const Rule* RuleTable::FindMatchInBlocks(RuleQuery& query) const {
  for (const Block& block : blocks_) {
    if (const Rule* const rule = block.FindMatch(query)) return rule;
  }
  return nullptr;
}

}  // namespace epochwall::policy
