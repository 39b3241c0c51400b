// Bounds the rows that record the past (history and idempotency results), so that the catalog's size follows the
// policy and not the number of edits. Each write expires a few rows as part of its own epoch. Ages are by the LogClock.
//
// When the total is too large, the project that holds the most loses its oldest row, so a busy project cannot push
// out a quiet neighbour's. Only to avoid refusing writes does the oldest row of any project expire.
#pragma once

#include <cstdint>

#include "common/clock.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

struct SizeLimits {
  int64_t project_bytes;
  int64_t total_bytes;
};

struct RetentionPolicy {
  RowType type;
  Duration max_age;
  SizeLimits usual_limits;  // Past these, rows of at least kProtectedAge expire.
  SizeLimits burst_limits;
  // Past `burst_limits`: whether younger rows expire too. If not, CheckRetentionCapacity() refuses new rows.
  bool expires_protected_rows;
  bool is_for_generated_keys = false;
};

// A client may be about to retry or roll back a younger write.
inline constexpr Duration kProtectedAge = 60s;
inline constexpr RetentionPolicy kHistoryRetention = {
    RowType::kHistory, 30 * 24h, {8 << 20, 96 << 20}, {24 << 20, 288 << 20}, true};
// A lost key would run a write twice. The burst limits hold a minute of rule edits: 5,000 a second from one project,
// and 12,000 in all.
inline constexpr RetentionPolicy kIdempotencyRetention = {
    RowType::kIdempotency, 1h, {8 << 20, 32 << 20}, {128 << 20, 320 << 20}, false};
// Keys that controllers generate have limits of their own, so that they neither expire nor block the clients' keys.
inline constexpr RetentionPolicy kGeneratedKeyRetention = {.type = RowType::kIdempotency,
                                                           .max_age = 1h,
                                                           .usual_limits = {2 << 20, 8 << 20},
                                                           .burst_limits = {32 << 20, 64 << 20},
                                                           .expires_protected_rows = false,
                                                           .is_for_generated_keys = true};

// Throws a 429 if the caller's project is past the burst limits and none of its rows can expire.
void CheckRetentionCapacity(const Edit& edit, const RetentionPolicy& policy);
// `projects` are those that the edit added rows for. Call this once for each policy.
void ExpireRows(Edit& edit, const RetentionPolicy& policy, const std::vector<uint64_t>& projects);

// Returns the oldest epoch whose state the project's history can still reconstruct.
Epoch GetHistoryFloor(const RowStore& store, uint64_t project);

}  // namespace epochwall::api
