#include "control/etcd/witnesses.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/http_client.h"
#include "common/metrics.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kMetricsTimeout = 1s;
// Silent controllers must not delay the start of a member much.
constexpr Duration kRemovalQueryTimeout = 200ms;

// Returns an empty string if `witness` does not answer.
std::string FetchMetrics(EventLoop& loop, const Member& member, const proto::EtcdConfig::Witness& witness,
                         Duration timeout = kMetricsTimeout) {
  HttpClient client(loop, {.server = Endpoint::ParseField("monitoring_address", witness.monitoring_address()),
                           .local_address = member.local_address()});
  const HttpResponse response = client.SendAndWait({"GET", "/metrics"}, timeout);
  return response.status == 200 ? response.body : "";
}

std::string DescribeSilence(const proto::EtcdConfig::Witness& witness) {
  return fmt::format("{} does not answer at {}", witness.name(), witness.monitoring_address());
}

}  // namespace

std::string CheckWitnesses(EventLoop& loop, const Member& member) {
  const proto::EtcdConfig& config = member.config().etcd();
  if (config.relays().empty()) return "the configuration has no etcd.relays; `epochwall node restart` rewrites it";
  double controller_epoch = 0;
  for (const proto::EtcdConfig::Witness& controller : config.controllers()) {
    const std::string metrics = FetchMetrics(loop, member, controller);
    const std::optional<double> epoch = FindMetricValue(metrics, "controller_epoch");
    if (!epoch) return DescribeSilence(controller);
    if (FindMetricValue(metrics, "controller_active") == 1) controller_epoch = std::max(controller_epoch, *epoch);
  }
  std::optional<double> common_head;
  for (const proto::EtcdConfig::Witness& relay : config.relays()) {
    const std::string metrics = FetchMetrics(loop, member, relay);
    const std::optional<double> head = FindMetricValue(metrics, "relay_head_epoch");
    if (!head) return DescribeSilence(relay);
    if (FindMetricValue(metrics, "relay_recovered") != 1) return relay.name() + " has restarted and lost its log";
    if (FindMetricValue(metrics, "relay_set_size") != config.relays_size()) {
      return fmt::format("{} has another relay set than etcd.relays in the configuration", relay.name());
    }
    if (*head < controller_epoch || common_head.value_or(*head) != *head) return "the relays have different heads";
    common_head = head;
  }
  return "";
}

bool IsRemovedAccordingToControllers(EventLoop& loop, const Member& member) {
  const std::string sample = fmt::format("controller_removed_node{{name=\"{}\"}}", member.config().name());
  return std::ranges::any_of(member.config().etcd().controllers(), [&](const proto::EtcdConfig::Witness& controller) {
    return FindMetricValue(FetchMetrics(loop, member, controller, kRemovalQueryTimeout), sample).has_value();
  });
}

}  // namespace epochwall::etcd
