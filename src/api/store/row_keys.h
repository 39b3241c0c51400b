// The keys of the catalog's rows: one type byte, then big-endian numbers, so that related rows are adjacent.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace epochwall::api {

enum class RowType : char {
  kCounter = 'c',       // No more key. Value: CatalogCounter.
  kHistoryFloor = 'f',  // Project. Value: the epoch of its newest expired history entry.
  kHistory = 'h',       // RetainedKey. Value: HistoryEntry.
  kIdempotency = 'i',   // RetainedKey. Value: IdempotencyEntry.
  kLogClock = 'l',      // No more key. Value: LogClockReading.
  kMemberPage = 'm',    // See member_page.h.
  kResource = 'r',      // Number. Value: Resource.
  kRelays = 's',        // No more key. Value: RelaySet.
};

inline constexpr size_t kNumberedKeyBytes = 9;

inline void AppendNumber(std::string& output, uint64_t number) {
  for (int shift = 56; shift >= 0; shift -= 8) output.push_back(static_cast<char>(number >> shift));
}

inline uint64_t ReadNumber(std::string_view bytes, size_t offset = 0) {
  uint64_t number = 0;
  for (const char byte : bytes.substr(offset, 8)) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

template <typename... Numbers>
std::string MakeKey(RowType type, Numbers... numbers) {
  std::string key(1, static_cast<char>(type));
  (AppendNumber(key, numbers), ...);
  return key;
}

inline RowType GetRowType(std::string_view key) { return static_cast<RowType>(key.empty() ? 0 : key.front()); }

// The key of a row that expires. It holds all that retention and lookup need, so neither parses a large value.
struct RetainedKey {
  RowType type{};
  uint64_t project = 0;
  Epoch epoch = 0;
  int64_t time = 0;                    // Seconds since 1970, for display.
  uint64_t tag = 0;                    // The start of the Idempotency-Key's digest.
  std::optional<int64_t> log_time_ms;  // Absent in a version 1 key, which ends after `tag`.

  static RetainedKey Decode(std::string_view key) {
    constexpr size_t kLogTimeOffset = 33;
    return {GetRowType(key),
            ReadNumber(key, 1),
            ReadNumber(key, 9),
            static_cast<int64_t>(ReadNumber(key, 17)),
            ReadNumber(key, 25),
            key.size() > kLogTimeOffset ? std::optional<int64_t>(ReadNumber(key, kLogTimeOffset)) : std::nullopt};
  }
  std::string Encode() const { return MakeKey(type, project, epoch, time, tag, log_time_ms.value()); }
};

}  // namespace epochwall::api
