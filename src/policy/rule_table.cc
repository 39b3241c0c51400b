#include "policy/rule_table.h"

#include <array>
#include <bit>

namespace epochwall::policy {
namespace {

// Up to here a scan is as fast as the filter, and takes no memory.
constexpr size_t kMaxScannedRuleCount = 16;

constexpr int kDigitBits = 4;
constexpr uint32_t kDigitValueCount = 1 << kDigitBits;
constexpr int kServiceBits = 24;
constexpr size_t kMaxDigitCount = (kServiceBits + 128) / kDigitBits;
constexpr uint32_t kGroupBucketCount = 64;

// The service key, then the high and the low half of the remote address.
using Key = std::array<uint64_t, 3>;

struct KeyRange {
  Key first;
  Key last;
};

struct DigitPosition {
  uint64_t GetPrefix(const Key& key) const { return key[word] >> shift; }

  uint8_t word;
  uint8_t shift;
};

// The bits of 256 rules. Fixed-size loops over it compile to SSE2, which every x86-64 processor has.
struct alignas(32) Block {
  static constexpr size_t kWordCount = 4;
  static constexpr size_t kBitCount = kWordCount * 64;

  void operator&=(const Block& other) {
    for (size_t index = 0; index < kWordCount; ++index) words[index] &= other.words[index];
  }
  void operator|=(const Block& other) {
    for (size_t index = 0; index < kWordCount; ++index) words[index] |= other.words[index];
  }

  std::array<uint64_t, kWordCount> words{};
};

void SetBit(Block* row, size_t index) {
  row[index / Block::kBitCount].words[index % Block::kBitCount / 64] |= uint64_t{1} << index % 64;
}

uint32_t GetGroupBucket(SecurityGroupId group) {
  return (ToNumber(group) * 0x9e3779b97f4a7c15 >> 32) % kGroupBucketCount;
}

KeyRange GetKeyRange(const Rule& rule, ServiceRange services) {
  if (rule.remote != Rule::Remote::kPrefix) return {{services.first, 0, 0}, {services.last, UINT64_MAX, UINT64_MAX}};
  const IpAddress& first = rule.remote_prefix.address;
  const IpAddress last = rule.remote_prefix.GetLastAddress();
  return {{services.first, first.high, first.low}, {services.last, last.high, last.low}};
}

}  // namespace

class RuleTable::Filter {
 public:
  explicit Filter(const std::vector<Entry>& entries)
      : row_size_((entries.size() + Block::kBitCount - 1) / Block::kBitCount) {
    std::vector<KeyRange> ranges;
    ranges.reserve(entries.size());
    for (const Entry& entry : entries) ranges.push_back(GetKeyRange(*entry.rule, entry.services));
    const int address_bits = GetBitCount(entries.front().rule->family);
    rows_.reserve((kServiceBits + address_bits) / kDigitBits * kDigitValueCount * row_size_);
    AddDigits(ranges, 0, kServiceBits);
    AddDigits(ranges, 1, std::max(address_bits - 64, 0));
    AddDigits(ranges, 2, std::min(address_bits, 64));
    rows_.shrink_to_fit();
    AddGroupRows(entries);
  }

  const Rule* FindMatch(const std::vector<Entry>& entries, RuleQuery& query) const {
    const Key key = {query.service_key(), query.remote_address().high, query.remote_address().low};
    std::array<const Block*, kMaxDigitCount> rows;
    const size_t digit_count = positions_.size();
    for (size_t digit = 0; digit < digit_count; ++digit) {
      const size_t value = positions_[digit].GetPrefix(key) % kDigitValueCount;
      rows[digit] = &rows_[(digit * kDigitValueCount + value) * row_size_];
    }
    for (size_t block = 0; block < row_size_; ++block) {
      Block candidates = GetGroupCandidates(block, query.remote_groups());
      for (size_t digit = 0; digit < digit_count; ++digit) candidates &= rows[digit][block];
      for (size_t word = 0; word < Block::kWordCount; ++word) {
        for (uint64_t bits = candidates.words[word]; bits != 0; bits &= bits - 1) {
          const Entry& entry = entries[block * Block::kBitCount + word * 64 + std::countr_zero(bits)];
          if (entry.Matches(query)) return entry.rule;
        }
      }
    }
    return nullptr;
  }

 private:
  void AddDigits(const std::vector<KeyRange>& ranges, uint8_t word, int bit_count) {
    for (int shift = 0; shift < bit_count; shift += kDigitBits) AddDigit(ranges, {word, static_cast<uint8_t>(shift)});
  }

  // Adds the 16 rows of one digit position, unless no rule constrains it.
  void AddDigit(const std::vector<KeyRange>& ranges, DigitPosition position) {
    const size_t offset = rows_.size();
    rows_.resize(offset + kDigitValueCount * row_size_);
    std::vector<Block> unconstrained(row_size_);
    bool is_constrained = false;
    for (size_t index = 0; index < ranges.size(); ++index) {
      const uint64_t first = position.GetPrefix(ranges[index].first);
      const uint64_t span = position.GetPrefix(ranges[index].last) - first;
      if (span >= kDigitValueCount - 1) {
        SetBit(unconstrained.data(), index);
        continue;
      }
      is_constrained = true;
      for (uint64_t step = 0; step <= span; ++step) {
        SetBit(&rows_[offset + (first + step) % kDigitValueCount * row_size_], index);
      }
    }
    if (!is_constrained) {
      rows_.resize(offset);
      return;
    }
    for (size_t block = 0; block < kDigitValueCount * row_size_; ++block) {
      rows_[offset + block] |= unconstrained[block % row_size_];
    }
    positions_.push_back(position);
  }

  void AddGroupRows(const std::vector<Entry>& entries) {
    const auto names_group = [](const Entry& entry) { return entry.rule->remote == Rule::Remote::kSecurityGroup; };
    const bool has_buckets = static_cast<size_t>(std::ranges::count_if(entries, names_group)) > kMaxScannedRuleCount;
    group_rows_.resize((has_buckets ? 1 + kGroupBucketCount : 1) * row_size_);
    for (size_t index = 0; index < entries.size(); ++index) {
      const bool is_bucketed = has_buckets && names_group(entries[index]);
      const size_t row = is_bucketed ? 1 + GetGroupBucket(SecurityGroupId{entries[index].rule->remote_group}) : 0;
      SetBit(&group_rows_[row * row_size_], index);
    }
  }

  Block GetGroupCandidates(size_t block, std::span<const SecurityGroupId> groups) const {
    Block candidates = group_rows_[block];
    if (group_rows_.size() == row_size_) return candidates;
    for (const SecurityGroupId group : groups)
      candidates |= group_rows_[(1 + GetGroupBucket(group)) * row_size_ + block];
    return candidates;
  }

  size_t row_size_;  // In blocks.
  std::vector<DigitPosition> positions_;
  std::vector<Block> rows_;  // By position, then by digit value.
  // A remote port has several groups, so these rows are ORed: row 0 always, and one per group, by its hash.
  std::vector<Block> group_rows_;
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
  if (!filter_ && entries_.size() > kMaxScannedRuleCount) filter_ = std::make_unique<Filter>(entries_);
}

const Rule* RuleTable::FindMatchWithFilter(RuleQuery& query) const { return filter_->FindMatch(entries_, query); }

}  // namespace epochwall::policy
