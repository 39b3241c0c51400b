// The keys of the catalog's rows: one type byte, then big-endian numbers, so that related rows are adjacent.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/ids.h"

namespace epochwall::api {

using RowValue = std::optional<std::string>;  // Absent: no row.
// Returns whether to continue.
using RowVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// kIdempotencyTags must stay the highest: a policy checkpoint lists it last.
enum class RowType : char {
  kDeletedInstancePort = 'D',  // Port. Value: Resource. See instance_ports.h.
  kEventDigest = 'E',          // The host_id as text. Value: a number. See instance_ports.h.
  kRemovedHostShare = 'H',     // Project and more. Value: SwitchAnswer. See removed_hosts.h.
  kQuarantine = 'Q',           // An encoded address. Value: two numbers. See resources/quarantine.h.
  kClusterVersion = 'V',       // No more key. Value: a number.
  kCounter = 'c',              // No more key. Value: CatalogCounter.
  kRemovedProject = 'd',       // Index. Value: Resource, with the tokens of a project that a restore removed.
  kReservedIds = 'a',          // Project, epoch. Value: fingerprints of IDs. See reserved_ids.h.
  kFormerHosts = 'b',          // Project, optional index. Value: host numbers, ascending. See former_hosts.h.
  kHistoryFloor = 'f',         // Project. Value: the epoch of its newest expired history entry.
  kRestoreRecord = 'g',        // No more key. Value: RestoreRecord.
  kHistory = 'h',              // RetainedKey. Value: HistoryEntry.
  kIdempotency = 'i',          // RetainedKey. Value: IdempotencyEntry.
  kLogClock = 'l',             // No more key. Value: LogClockReading.
  kMemberPage = 'm',           // See member_page.h.
  kNetworkTransition = 'n',    // Network. Value: see resources/networks.cc.
  kHostPlacement = 'o',        // Host. Value: HostPlacement.
  kPortPlacement = 'p',        // Port. Value: PlacementRecord.
  kPendingDelisting = 'q',     // Host. Value: empty.
  kResource = 'r',             // Number. Value: Resource.
  kRelays = 's',               // No more key. Value: RelaySet.
  kIdempotencyTags = 't',      // Project, epoch. Only in a policy checkpoint: see RetainedRows::VisitTagsFrom().
};

inline constexpr size_t kNumberedKeyBytes = 9;

inline void AppendNumber(std::string& output, uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  output.append(reinterpret_cast<const char*>(&number), sizeof number);
}

// Throws std::out_of_range if `bytes` ends before the number does.
inline uint64_t ReadNumber(std::string_view bytes, size_t offset = 0) {
  if (offset + sizeof(uint64_t) > bytes.size()) throw std::out_of_range("a catalog row ends inside a number");
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data() + offset));
}

inline std::vector<uint64_t> ReadNumbers(std::string_view bytes) {
  std::vector<uint64_t> numbers;
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t))
    numbers.push_back(ReadNumber(bytes, offset));
  return numbers;
}

template <typename... Numbers>
std::string MakeKey(RowType type, Numbers... numbers) {
  std::string key;
  key.reserve(1 + sizeof(uint64_t) * sizeof...(numbers));
  key.push_back(static_cast<char>(type));
  (AppendNumber(key, numbers), ...);
  return key;
}

inline RowType GetRowType(std::string_view key) { return static_cast<RowType>(key.empty() ? 0 : key.front()); }

// These rows are only added and deleted. No other row is large.
inline bool IsImmutableRow(std::string_view key) {
  return GetRowType(key) == RowType::kHistory || GetRowType(key) == RowType::kIdempotency;
}

// The lowest number that a key of `type` at or after `first_key` can start with. Nothing if all such keys precede it.
inline std::optional<uint64_t> GetFirstNumber(RowType type, std::string_view first_key) {
  const std::string type_key = MakeKey(type);
  if (!first_key.starts_with(type_key)) return first_key < type_key ? std::optional<uint64_t>(0) : std::nullopt;
  std::string padded_key(first_key);
  padded_key.resize(kNumberedKeyBytes);
  return ReadNumber(padded_key, 1);
}

// The key of a row that expires. It holds all that retention and lookup need, so neither parses a large value.
struct RetainedKey {
  // The `time` of an idempotency row whose key a controller has generated.
  static constexpr int64_t kGeneratedKeyMarker = -1;

  RowType type{};
  uint64_t project = 0;
  Epoch epoch = 0;
  int64_t time = 0;                    // Seconds since 1970, for display.
  uint64_t tag = 0;                    // The start of the Idempotency-Key's digest.
  std::optional<int64_t> log_time_ms;  // Absent in a version 1 key, which ends after `tag`.

  bool IsGeneratedKey() const { return type == RowType::kIdempotency && time == kGeneratedKeyMarker; }
  static RetainedKey Decode(std::string_view key) {
    constexpr size_t kLogTimeOffset = 33;
    return {GetRowType(key),
            ReadNumber(key, 1),
            ReadNumber(key, 9),
            static_cast<int64_t>(ReadNumber(key, 17)),
            ReadNumber(key, 25),
            key.size() > kLogTimeOffset ? std::optional<int64_t>(ReadNumber(key, kLogTimeOffset)) : std::nullopt};
  }
  std::string Encode() const {
    return log_time_ms ? MakeKey(type, project, epoch, time, tag, *log_time_ms)
                       : MakeKey(type, project, epoch, time, tag);
  }
};

}  // namespace epochwall::api
