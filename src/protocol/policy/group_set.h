// A set of group numbers as a sparse bitmap. Groups that were created together have close numbers, so intersecting two
// sets of thousands usually reads a few dozen words, and never more than one for each group.
#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/container/inlined_vector.h"

namespace epochwall::policy {

class GroupSet {
 public:
  // Call Normalize after these two, unless the numbers came in ascending order.
  void Add(uint64_t number) { AddWord({number / kWordBits, uint64_t{1} << number % kWordBits}); }
  void AddAll(const GroupSet& other);
  void Normalize();

  bool HasNumberBetween(uint64_t first, uint64_t last) const;
  bool Intersects(const GroupSet& other) const;
  size_t word_count() const { return words_.size(); }

 private:
  static constexpr uint64_t kWordBits = 64;

  struct Word {
    uint64_t index;
    uint64_t bits;  // Never 0.
  };

  void AddWord(Word word) {
    if (words_.empty() || words_.back().index != word.index) return words_.push_back(word);
    words_.back().bits |= word.bits;
  }

  absl::InlinedVector<Word, 2> words_;
};

}  // namespace epochwall::policy
