#pragma once

#include <algorithm>
#include <span>

namespace epochwall {

// Calls `process` with consecutive subspans of at most `max_size` items.
template <typename Item, typename Function>
void ForEachChunk(std::span<Item> items, size_t max_size, Function process) {
  for (size_t offset = 0; offset < items.size(); offset += max_size) {
    process(items.subspan(offset, std::min(max_size, items.size() - offset)));
  }
}

}  // namespace epochwall
