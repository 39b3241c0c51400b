#include "bench/runner/heavy/request_stream.h"

#include <fmt/format.h>

namespace epochwall::bench {
namespace {

constexpr Duration kStopCheckInterval = 100ms;

struct Client {
  const std::vector<ApiRequest>* requests;
  size_t finished_count = 0;
  bool is_busy = false;
};

}  // namespace

RequestStreamOutcome SendRequests(const RequestStream& stream, const cluster::ClusterDirectory& directory, Instant end,
                                  const std::stop_token& stop_token) {
  RequestStreamOutcome outcome;
  std::vector<Client> clients;
  clients.reserve(stream.requests_by_client.size());
  for (const std::vector<ApiRequest>& requests : stream.requests_by_client) clients.push_back({&requests});
  EventLoop loop;
  ApiClient api(loop, directory, {.retries_rate_limit = false, .connection_count = clients.size()});

  const auto send_next_request = [&](Client& client) {
    const ApiRequest& request = (*client.requests)[client.finished_count % client.requests->size()];
    client.is_busy = true;
    api.Send(
        request, stream.token, [&, begin = BootClock::now()](const HttpResponse& response, uint32_t attempt_count) {
          client.is_busy = false;
          ++outcome.counts_by_status[response.status];
          outcome.retried_count += attempt_count > 1;
          if (response.status == kTooManyRequests) return;
          ++client.finished_count;
          outcome.latencies.push_back(workload::ToRunTime(BootClock::now() - begin));
          const bool is_expected =
              IsSuccess(response.status) || std::ranges::count(stream.expected_error_statuses, response.status) > 0;
          if (is_expected || !outcome.error.empty()) return;
          outcome.error = fmt::format("{} {} returned status {}: {:.300}", request.method, request.path,
                                      response.status, response.body);
        });
  };
  const auto is_stopping = [&] { return stop_token.stop_requested(); };
  for (Instant time = BootClock::now(); time < end; time += FromSeconds(1 / stream.requests_per_second)) {
    while (!is_stopping() && BootClock::now() < time)
      loop.RunFor(std::min(time - BootClock::now(), kStopCheckInterval));
    if (is_stopping()) break;
    const auto client = std::ranges::find(clients, false, &Client::is_busy);
    if (client == clients.end()) {
      ++outcome.skipped_count;
    } else {
      send_next_request(*client);
    }
  }
  while (!is_stopping() && std::ranges::any_of(clients, &Client::is_busy)) loop.RunFor(kStopCheckInterval);
  return outcome;
}

}  // namespace epochwall::bench
