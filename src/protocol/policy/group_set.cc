#include "protocol/policy/group_set.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace epochwall::policy {

void GroupSet::AddAll(const GroupSet& other) {
  for (const Word word : other.words_) AddWord(word);
}

void GroupSet::Normalize() {
  boost::sort::pdqsort_branchless(words_.begin(), words_.end(),
                                  [](const Word& one, const Word& other) { return one.index < other.index; });
  GroupSet merged;
  merged.AddAll(*this);
  *this = std::move(merged);
}

bool GroupSet::HasNumberBetween(uint64_t first, uint64_t last) const {
  for (const Word* word = std::ranges::lower_bound(words_, first / kWordBits, {}, &Word::index);
       word != words_.end() && word->index <= last / kWordBits; ++word) {
    uint64_t bits = word->bits;
    if (word->index == first / kWordBits) bits &= UINT64_MAX << first % kWordBits;
    if (word->index == last / kWordBits) bits &= UINT64_MAX >> (kWordBits - 1 - last % kWordBits);
    if (bits != 0) return true;
  }
  return false;
}

bool GroupSet::Intersects(const GroupSet& other) const {
  if (other.words_.size() < words_.size()) return other.Intersects(*this);
  const Word* position = other.words_.begin();
  const Word* const end = other.words_.end();
  for (const Word word : words_) {
    if (position != end && position->index < word.index) {
      position = std::ranges::lower_bound(position, end, word.index, {}, &Word::index);
    }
    if (position == end) return false;
    if (position->index != word.index) continue;
    if ((position->bits & word.bits) != 0) return true;
    ++position;
  }
  return false;
}

}  // namespace epochwall::policy
