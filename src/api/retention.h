// Bounds the rows that record the past (history and idempotency results), so that the catalog's size follows the
// policy and not the number of edits. Each write expires a few rows as part of its own epoch.
//
// When the total is too large, the project that holds the most loses its oldest row, so a busy project cannot push
// out a quiet neighbour's.
#pragma once

#include <cstdint>

#include "api/edit.h"

namespace epochwall::api {

struct RetentionPolicy {
  RowType type;
  int64_t max_age_seconds;
  int64_t project_bytes;
  int64_t total_bytes;
};

inline constexpr RetentionPolicy kHistoryRetention = {RowType::kHistory, 30 * 24 * 3600, 8 << 20, 96 << 20};
inline constexpr RetentionPolicy kIdempotencyRetention = {RowType::kIdempotency, 3600, 8 << 20, 32 << 20};
// A row younger than this, which a client may be about to retry or roll back, expires only at kBurstFactor times the
// limits.
inline constexpr int64_t kProtectedAgeSeconds = 60;
inline constexpr int64_t kBurstFactor = 3;

// `projects` are those that the edit added rows for. Call this once for each policy.
void ExpireRows(Edit& edit, const RetentionPolicy& policy, const std::vector<uint64_t>& projects);

// Returns the oldest epoch whose state the project's history can still reconstruct.
Epoch GetHistoryFloor(const RowStore& store, uint64_t project);

}  // namespace epochwall::api
