#include "cli/attach/external_routes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "absl/strings/str_split.h"
#include "cli/attach/iproute.h"
#include "common/command_error.h"

namespace epochwall::attach {
namespace {

// packaging/bird/gateway.conf depends on both.
constexpr int kRouteProtocol = 69;
constexpr uint32_t kLowPreferenceMetric = 1U << 31;

// While the other routes are withdrawn, a packet would follow the default route back to its router. That loop ends
// with an ICMP error, which fails a connect() that a retransmission would have completed.
constexpr int kBlackholeProtocol = 70;
constexpr uint32_t kBlackholeMetric = 3U << 30;

constexpr Duration kRetryInterval = 1s;

}  // namespace

ExternalRoutes::ExternalRoutes(const TunDevice& device) : device_(device) {
  device.RunInNamespace([&] {
    for (const char* const path : {"/proc/sys/net/ipv4/ip_forward", "/proc/sys/net/ipv6/conf/all/forwarding"}) {
      if (std::filesystem::exists(path)) WriteAll(OpenFile(path, O_WRONLY | O_CLOEXEC), "1");
    }
    // It would look for a local socket for each forwarded packet.
    WriteAll(OpenFile("/proc/sys/net/ipv4/ip_early_demux", O_WRONLY | O_CLOEXEC), "0");
    route_table_ = OpenFile("/proc/thread-self/net/route", O_RDONLY | O_CLOEXEC);
  });
  // An earlier process has left its own.
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    RunNetworkCommand("ip", device.namespace_name(),
                      fmt::format("{} route flush table all proto {}", GetFamilyOption(family), kBlackholeProtocol));
  }
}

// The route with the low preference stays under the other one, so that a change of preference leaves no gap.
void ExternalRoutes::HandleHeartbeat(const proto::GatewayHeartbeat& heartbeat) {
  if (heartbeat.public_prefixes().empty() && !heartbeat.has_no_public_prefix()) return WithdrawRoutes();
  const uint32_t metric = GetRouteMetric(device_.index());
  Routes routes;
  for (const std::string& bytes : heartbeat.public_prefixes()) {
    const std::optional<IpPrefix> prefix = IpPrefix::Decode(bytes);
    if (!prefix) continue;
    routes.emplace(*prefix, kBlackholeMetric + metric);
    routes.emplace(*prefix, kLowPreferenceMetric + metric);
    if (!heartbeat.has_low_preference()) routes.emplace(*prefix, metric);
  }
  SetRoutes(routes);
}

void ExternalRoutes::WithdrawRoutes() {
  Routes routes = routes_;
  std::erase_if(routes, [](const auto& route) { return route.second < kBlackholeMetric; });
  SetRoutes(routes);
}

void ExternalRoutes::SetRoutes(const Routes& routes) {
  if (routes == routes_ && BootClock::now() < retry_time_.value_or(Instant::max())) return;
  std::string commands;
  const auto add_command = [&](const char* verb, const Routes::value_type& route) {
    const auto& [prefix, metric] = route;
    commands += metric >= kBlackholeMetric ? fmt::format("route {} blackhole {} proto {} metric {}\n", verb,
                                                         prefix.ToString(), kBlackholeProtocol, metric)
                                           : fmt::format("route {} {} dev {} proto {} metric {}\n", verb,
                                                         prefix.ToString(), device_.name(), kRouteProtocol, metric);
  };
  for (const auto& route : routes) add_command("replace", route);
  for (const auto& route : std::exchange(routes_, routes)) {
    if (!routes.contains(route)) add_command("delete", route);
  }
  const FileDescriptor batch(memfd_create("routes", MFD_CLOEXEC));
  WriteAll(batch, commands);
  retry_time_.reset();
  try {
    RunNetworkCommand("ip", device_.namespace_name(),
                      fmt::format("-force -batch /proc/{}/fd/{}", getpid(), batch.get()));
  } catch (const CommandError&) {  // A device that has gone down has lost its routes already.
    retry_time_ = BootClock::now() + kRetryInterval;
  }
}

// The kernel lists a default route first, so a full routing table costs nothing.
void ExternalRoutes::ReportUplink(proto::TunOverflow& report) {
  constexpr size_t kMaskColumn = 7;
  std::array<char, 1024> buffer;
  const ssize_t size = std::max<ssize_t>(pread(route_table_.get(), buffer.data(), buffer.size(), 0), 0);
  bool has_uplink = false;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(buffer.data(), size), '\n')) {
    const std::vector<absl::string_view> columns = absl::StrSplit(line, '\t');
    // An unreachable, prohibit or blackhole route has no device.
    has_uplink |= columns.size() > kMaskColumn && columns[kMaskColumn] == "00000000" && columns[0] != "*";
  }
  has_had_uplink_ |= has_uplink;
  report.set_has_uplink(has_uplink);
  report.set_has_lost_uplink(has_had_uplink_ && !has_uplink);
}

}  // namespace epochwall::attach
