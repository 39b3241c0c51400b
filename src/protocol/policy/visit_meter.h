// Counts the work of the lookups whose cost depends on what a tenant has configured, such as those of routes.
//
// They are reached through many calls, so the count is the thread's, and whoever knows the tenant takes it. The unit is
// that of RuleMatch::visit_count.
#pragma once

#include <cstdint>
#include <utility>

namespace epochwall::policy {

class VisitMeter {
 public:
  static void AddVisits(uint32_t count) { thread_visit_count_ += count; }

  // The visits since the construction, which an enclosing meter then no longer sees.
  uint32_t TakeVisits() const { return std::exchange(thread_visit_count_, start_count_) - start_count_; }

 private:
  static inline thread_local uint32_t thread_visit_count_ = 0;

  const uint32_t start_count_ = thread_visit_count_;
};

}  // namespace epochwall::policy
