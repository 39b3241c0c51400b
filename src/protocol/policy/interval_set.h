// A set of integers as sorted, disjoint, non-adjacent closed intervals.
//
// The intervals lie in short sorted arrays under one directory, so a lookup is two binary searches without
// data-dependent branches and an edit moves at most one array. journal/address-sets.md compares it with a B-tree.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

namespace epochwall::policy {

template <typename Integer>
class IntervalSet {
 public:
  struct Interval {
    bool operator==(const Interval&) const = default;

    Integer first;
    Integer last;
  };

  // The interval that contains `value`, or null. Any edit invalidates the pointer.
  const Interval* Find(Integer value) const {
    const std::optional<Position> position = FindFloor(value);
    return position && Get(*position).last >= value ? &Get(*position) : nullptr;
  }

  // Returns whether the set grew.
  bool Insert(Interval interval) {
    if (const Interval* const cover = Find(interval.first); cover && cover->last >= interval.last) return false;
    const Integer successor = interval.last == std::numeric_limits<Integer>::max() ? interval.last : interval.last + 1;
    while (const std::optional<Position> position = FindFloor(successor)) {
      const Interval other = Get(*position);
      if (other.last < interval.first && other.last + 1 != interval.first) break;
      interval = {std::min(interval.first, other.first), std::max(interval.last, other.last)};
      RemoveAt(*position);
    }
    InsertDisjoint(interval);
    return true;
  }

  void Erase(Interval interval) {
    while (const std::optional<Position> position = FindFloor(interval.last)) {
      const Interval other = Get(*position);
      if (other.last < interval.first) break;
      RemoveAt(*position);
      if (other.last > interval.last) InsertDisjoint({interval.last + 1, other.last});
      if (other.first < interval.first) InsertDisjoint({other.first, interval.first - 1});
    }
  }

  std::vector<Interval> ListIntervals() const {
    std::vector<Interval> intervals;
    for (const Chunk& chunk : chunks_) intervals.insert(intervals.end(), chunk.begin(), chunk.end());
    return intervals;
  }

 private:
  // 1 KiB of IPv4 intervals: moving half of that costs less than the cache misses of finding it.
  static constexpr size_t kChunkCapacity = 128;

  using Chunk = std::vector<Interval>;

  struct Position {
    size_t chunk;
    size_t index;
  };

  static Integer GetFirst(Integer value) { return value; }
  static Integer GetFirst(const Interval& interval) { return interval.first; }

  // The index of the last element that starts at or before `value`; the first element must.
  template <typename Element>
  static size_t SearchFloor(const std::vector<Element>& elements, Integer value) {
    size_t base = 0;
    for (size_t count = elements.size(); count > 1; count -= count / 2) {
      const size_t middle = base + count / 2;
      base = GetFirst(elements[middle]) <= value ? middle : base;
    }
    return base;
  }

  // The last interval that starts at or before `value`.
  std::optional<Position> FindFloor(Integer value) const {
    if (directory_.empty() || value < directory_.front()) return std::nullopt;
    const size_t chunk = SearchFloor(directory_, value);
    return Position{chunk, SearchFloor(chunks_[chunk], value)};
  }

  const Interval& Get(Position position) const { return chunks_[position.chunk][position.index]; }

  void RemoveAt(Position position) {
    Chunk& chunk = chunks_[position.chunk];
    chunk.erase(chunk.begin() + position.index);
    if (chunk.empty()) {
      chunks_.erase(chunks_.begin() + position.chunk);
      directory_.erase(directory_.begin() + position.chunk);
    } else {
      directory_[position.chunk] = chunk.front().first;
    }
  }

  void InsertDisjoint(Interval interval) {
    if (chunks_.empty()) {
      chunks_.emplace_back();
      directory_.push_back(interval.first);
      chunks_.front().push_back(interval);
      return;
    }
    const std::optional<Position> floor = FindFloor(interval.first);
    const Position position = floor ? Position{floor->chunk, floor->index + 1} : Position{0, 0};
    Chunk& chunk = chunks_[position.chunk];
    chunk.insert(chunk.begin() + position.index, interval);
    directory_[position.chunk] = chunk.front().first;
    if (chunk.size() < kChunkCapacity) return;
    // A snapshot arrives in ascending order; splitting off only the new interval then leaves full chunks behind.
    const bool is_append = position.chunk + 1 == chunks_.size() && position.index + 1 == chunk.size();
    const size_t kept_count = is_append ? position.index : kChunkCapacity / 2;
    Chunk upper(chunk.begin() + kept_count, chunk.end());
    chunk.resize(kept_count);
    directory_.insert(directory_.begin() + position.chunk + 1, upper.front().first);
    chunks_.insert(chunks_.begin() + position.chunk + 1, std::move(upper));
  }

  std::vector<Integer> directory_;  // The start of each chunk's first interval.
  std::vector<Chunk> chunks_;       // None is empty.
};

}  // namespace epochwall::policy
