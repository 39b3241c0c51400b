// Limits the work that an update's size does not show: a few bytes can delete a tenant or a large address group.
#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>

namespace epochwall::policy {

class WorkBudget {
 public:
  struct Exceeded : std::exception {};

  WorkBudget() = default;  // Unlimited.
  explicit WorkBudget(size_t change_count) : visit_count_(change_count * kVisitsPerChange) {}

  // Both throw Exceeded. A change inserts or erases an item; a visit reads the next item of a sequence.
  void ChargeChanges(size_t count) { ChargeVisits(count * kVisitsPerChange); }
  void ChargeVisits(size_t count) {
    if (count > visit_count_) throw Exceeded();
    visit_count_ -= count;
  }

 private:
  static constexpr size_t kVisitsPerChange = 128;

  size_t visit_count_ = SIZE_MAX;
};

}  // namespace epochwall::policy
