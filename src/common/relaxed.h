#pragma once

#include <atomic>

namespace epochwall {

// A value that one thread at a time writes and any thread may read. It orders no other memory access.
template <typename Value>
class Relaxed {
 public:
  Relaxed(Value value = {}) : value_(value) {}  // NOLINT(google-explicit-constructor)
  Relaxed(const Relaxed& other) : value_(other) {}
  Relaxed& operator=(const Relaxed& other) {  // NOLINT(bugprone-unhandled-self-assignment)
    value_.store(other, std::memory_order_relaxed);
    return *this;
  }

  operator Value() const { return value_.load(std::memory_order_relaxed); }  // NOLINT(google-explicit-constructor)
  void operator+=(Value addend) { value_.store(*this + addend, std::memory_order_relaxed); }
  void operator++() { *this += 1; }

 private:
  std::atomic<Value> value_;
};

}  // namespace epochwall
