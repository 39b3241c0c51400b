// A heavy tenant's API requests.
#pragma once

#include <stop_token>

#include "bench/runner/api_client.h"
#include "bench/workload/run_time.h"

namespace epochwall::bench {

// Each request that is due goes to an idle client, or is skipped if there is none.
struct RequestStream {
  std::string token;
  double requests_per_second = 1;
  // Each client sends its requests in order and then starts again. It repeats a request that got a 429.
  std::vector<std::vector<ApiRequest>> requests_by_client;
  std::vector<int> expected_error_statuses;  // Besides 429.
};

struct RequestStreamOutcome {
  std::map<int, uint64_t> counts_by_status;
  std::vector<workload::RunTime> latencies;  // Except of those that got a 429.
  uint64_t skipped_count = 0;
  uint64_t retried_count = 0;  // After a 5xx or a timeout.
  std::string error;           // The first unexpected response.
};

// Sends from now until `end`, and waits for the responses.
RequestStreamOutcome SendRequests(const RequestStream& stream, const cluster::ClusterDirectory& directory, Instant end,
                                  const std::stop_token& stop_token);

}  // namespace epochwall::bench
