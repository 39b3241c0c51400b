#pragma once

#include <atomic>
#include <memory>

namespace epochwall {

// Passes the latest value from one thread to another. It is wait-free, so a paused thread cannot block the other.
template <typename Value>
class ExchangeSlot {
 public:
  ExchangeSlot() = default;
  ExchangeSlot(const ExchangeSlot&) = delete;
  ~ExchangeSlot() { delete value_.load(); }

  // Destroys a value that has not been taken.
  void PutValue(std::unique_ptr<Value> value) { delete value_.exchange(value.release()); }
  // Returns null if the slot is empty.
  std::unique_ptr<Value> TakeValue() { return std::unique_ptr<Value>(HasValue() ? value_.exchange(nullptr) : nullptr); }
  bool HasValue() const { return value_.load() != nullptr; }

 private:
  std::atomic<Value*> value_ = nullptr;
};

}  // namespace epochwall
