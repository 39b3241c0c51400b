#include "cli/client/enforcement.h"

#include <fmt/format.h>

#include "control/api/request/field_reader.h"
#include "protocol/lease/timings.h"

namespace epochwall::client {

json::value WaitForEnforcement(ApiClient& client, Epoch epoch) {
  try {
    return client.Get(fmt::format("/v1/epochs/{}?wait=enforced", epoch));
  } catch (const CommandError& error) {
    if (error.exit_code() != ExitCode::kUnavailable) throw;
    throw CommandError(ExitCode::kWaitFailed, fmt::format("waiting for epoch {} failed: {}", epoch, error.what()));
  }
}

// Each epoch has its own affected hosts, so the newest does not stand for the others. The search ends at the first
// epoch whose deadline has certainly passed.
std::set<std::string> WaitForEarlierEpochs(ApiClient& client, Epoch end_epoch) {
  // An entry has the time at which its write began, in whole seconds, and a large write commits later.
  constexpr int64_t kMaxEntryAgeSeconds = 30;
  const Instant deadline = BootClock::now() + lease::kEnforcementDeadline;
  std::set<std::string> fenced_hosts;
  int64_t newest_time = 0;
  for (bool has_more = true; has_more;) {
    Parameters parameters = client.AddProject({{"limit", "16"}});
    if (end_epoch != 0) parameters.emplace_back("before", std::to_string(end_epoch));
    const json::value page = client.Get(MakeTarget("/v1/history", parameters));
    for (const json::value& entry : page.at("history").as_array()) {
      const int64_t time = api::ReadTime("time", entry.at("time"));
      newest_time = std::max(newest_time, time);
      if (newest_time - time > kMaxEntryAgeSeconds) return fenced_hosts;
      end_epoch = entry.at("epoch").to_number<Epoch>();
      fenced_hosts.merge(
          json::value_to<std::set<std::string>>(WaitForEnforcement(client, end_epoch).at("fenced_hosts")));
      if (BootClock::now() >= deadline) return fenced_hosts;
    }
    has_more = page.at("has_more").as_bool();
  }
  return fenced_hosts;
}

}  // namespace epochwall::client
