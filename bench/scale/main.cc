// Loads the control plane of a fleet that is too large to run as processes. bench/region.py drives it.
//
// etcd, the controllers and the relays are the cluster's. The leaves and subscribers run here (swarm.h). After the
// set-up it prints "ready". It then reads one phase from each line of stdin, and prints its results, both as JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <iostream>

#include "bench/scale/edit_load.h"
#include "bench/scale/swarm.h"
#include "common/daemon.h"
#include "common/logging.h"

namespace epochwall::scale {
namespace {

namespace json = boost::json;

struct Options {
  std::string state_directory;
  size_t host_count = 10'000;
  size_t large_tenant_port_count = 64'000;
  size_t thread_count = 4;
  bool has_hedging = true;
  bool binds_in_first_phase = false;
};

Phase ParsePhase(const json::value& fields) {
  const auto get_number = [&](const char* name) { return fields.at(name).to_number<double>(); };
  return {.seconds = get_number("seconds"),
          .rule_edit_rate = get_number("rule_edit_rate"),
          .urgent_share = get_number("urgent_share"),
          .large_tenant_rule_rate = get_number("large_tenant_rule_rate"),
          .port_creation_rate = get_number("port_creation_rate"),
          .port_deletion_rate = get_number("port_deletion_rate"),
          .times_first_zone = fields.at("times_first_zone").as_bool()};
}

json::object MeasureBinding(bench::ApiClient& api, const std::string& admin_token, std::vector<Tenant>& tenants,
                            std::optional<Swarm>& swarm) {
  const Instant start_time = BootClock::now();
  BindPorts(api, admin_token, tenants);
  const Duration creation_time = BootClock::now() - start_time;
  if (swarm) swarm->WaitUntilLoaded();
  return {{"created_s", ToSeconds(creation_time)}, {"loaded_s", ToSeconds(BootClock::now() - start_time)}};
}

void RunBenchmark(const Options& options) {
  const auto directory = cluster::ClusterDirectory::Open(options.state_directory);
  EventLoop loop;
  bench::ApiClient api(loop, directory, {.connection_count = 300});
  const std::string admin_token = directory.ReadAdminToken();
  std::vector<Tenant> tenants =
      CreateFleetPolicy(api, admin_token, options.host_count, options.large_tenant_port_count);
  bool has_ports = !options.binds_in_first_phase;
  if (has_ports) BindPorts(api, admin_token, tenants);
  EditLoad load(loop, api, admin_token, tenants);
  std::optional<Swarm> swarm;
  if (options.thread_count > 0)
    swarm.emplace(directory, options.thread_count, options.has_hedging,
                  std::bind_front(&EditLoad::ObserveUpdate, &load));
  api.OpenConnections();
  std::cout << "ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    const json::value fields = json::parse(line);
    if (swarm) {
      swarm->TakeTotals();
      swarm->SetZoneRunning(fields.at("runs_first_zone").as_bool());
    }
    json::object result = std::exchange(has_ports, true) ? load.RunPhase(ParsePhase(fields))
                                                         : MeasureBinding(api, admin_token, tenants, swarm);
    result["zones"] = swarm ? swarm->TakeTotals() : json::object();
    std::cout << json::serialize(result) << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace epochwall::scale

int main(int argc, char** argv) try {
  epochwall::scale::Options options;
  CLI::App app("Times edits until the last subscriber has them, on a new cluster that has a leaf and no hosts.");
  app.option_defaults()->always_capture_default();
  app.add_option("--state-dir", options.state_directory, "The cluster directory")->required();
  app.add_option("--hosts", options.host_count, "A multiple of 2,000")->check(CLI::Range(2000, 40'000));
  app.add_option("--large-tenant-ports", options.large_tenant_port_count, "At least one on each host")
      ->check(CLI::Range(2000, 500'000));
  app.add_option("--threads", options.thread_count, "For the leaves and subscribers; 0 runs none");
  app.add_option("--hedging", options.has_hedging, "Whether leaves also take urgent edits from a second relay");
  app.add_flag("--bind-in-first-phase", options.binds_in_first_phase,
               "The first phase creates all ports, instead of its edits");
  CLI11_PARSE(app, argc, argv);
  if (options.host_count % epochwall::scale::kHostsPerUnit != 0) {
    throw std::invalid_argument(fmt::format("--hosts is {}, expected a multiple of 2000", options.host_count));
  }
  if (options.large_tenant_port_count < options.host_count) {
    throw std::invalid_argument(fmt::format("--large-tenant-ports is {}, expected at least --hosts, {}",
                                            options.large_tenant_port_count, options.host_count));
  }
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::err);
  epochwall::ReserveDescriptors(epochwall::kServerDescriptorCount);
  epochwall::scale::RunBenchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
