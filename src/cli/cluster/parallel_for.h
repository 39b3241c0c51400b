#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace epochwall::cluster {

// Calls `function` for each of `items`, on up to one thread a core. Rethrows one of the exceptions, if any.
template <typename Item, typename Function>
void ParallelFor(const std::vector<Item>& items, const Function& function) {
  std::atomic<size_t> next_index = 0;
  const auto process_items = [&] {
    for (size_t index = next_index++; index < items.size(); index = next_index++) function(items[index]);
  };
  const size_t thread_count = std::min<size_t>(items.size(), std::thread::hardware_concurrency());
  std::vector<std::future<void>> workers;
  for (size_t i = 1; i < thread_count; ++i) workers.push_back(std::async(std::launch::async, process_items));
  process_items();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace epochwall::cluster
