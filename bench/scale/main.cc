// Times edits from the API to the last subscriber, on fleets that are too large to run as processes.
//
//   epochwall up --state-dir DIR --hosts 0 --relays 5 --leaves 1 && scale-bench --state-dir DIR --hosts 20000
//
// etcd, the controllers and the relays are the cluster's. The leaves and subscribers run here (rack.h), and start as
// with a current policy cache. Edits are offered open-loop, and each creates a rule.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <boost/json/value.hpp>
#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "bench/scale/fleet_policy.h"
#include "bench/scale/rack.h"
#include "cli/backup/relay_reader.h"
#include "cli/cluster/node_monitor.h"
#include "common/config_file.h"
#include "common/daemon.h"
#include "common/logging.h"

namespace epochwall::scale {
namespace {

constexpr size_t kHostsPerRack = 40;
constexpr double kEditRatePerUnit = 300;
constexpr double kFleetWideEditRate = 2;
// One in this many urgent edits of 100 to 850 hosts is followed by a `?wait=enforced`.
constexpr size_t kWaitInterval = 10;
constexpr size_t kMinWideHostCount = 100;
// An edit's index is its rule's priority times this, plus its port less 1.
constexpr size_t kEditsPerPriority = 60'000;

struct Options {
  std::string state_directory;
  size_t host_count = 20'000;
  double seconds = 10;
  size_t run_count = 3;
  size_t thread_count = 4;
  double urgent_share = 0.25;
  bool has_hedging = true;
};

struct Edit {
  const Tenant* tenant = nullptr;
  bool is_urgent = false;
  bool is_awaited = false;
  Instant due_at;
  Instant acknowledged_at;
  Instant wait_ended_at;
  std::atomic<size_t> receiver_count = 0;
  std::atomic<Instant> last_received_at{};
};

// Every host's subscriber, on threads of their own.
class Swarm {
 public:
  Swarm(const cluster::ClusterDirectory& directory, const Options& options, std::span<Edit> edits)
      : edits_(edits), loops_(options.thread_count) {
    proto::NodeConfig leaf = ReadConfigFile(directory.GetNode("leaf-0").config_file());
    leaf.mutable_relay()->set_hedging(options.has_hedging);
    const proto::NodeConfig controller = ReadConfigFile(directory.GetNode("controller-0").config_file());
    const backup::FleetState fleet =
        backup::FetchFleetState(controller, backup::RelaySurvey(controller, {}).FindNewestRelay());
    const replication::Position position = FetchHead(leaf);
    std::map<uint64_t, std::set<ScopeId>> scopes;
    for (const auto& [port, placement] : fleet.port_placements) {
      scopes[placement.host()].insert({ScopeId::kCluster, ScopeId{placement.host()}, ScopeId{placement.tenant()}});
    }
    std::mt19937_64 random(1);
    const Instant start_time = BootClock::now() + 8s;  // By then each leaf has its preferred upstream.
    for (size_t index = 0; const auto& [number, host] : fleet.hosts) {
      if (index++ % kHostsPerRack == 0) {
        racks_.emplace_back(loops_[racks_.size() % loops_.size()], leaf, fmt::format("rack-{}", racks_.size()),
                            [this](const proto::PolicyUpdate& update) { ObserveUpdate(update); });
      }
      racks_.back().AddSwitch(host.host_id(), position, {scopes[number].begin(), scopes[number].end()},
                              start_time + 1ms * (random() % 1000));
    }
    for (EventLoop& loop : loops_) threads_.emplace_back([&loop] { loop.Run(); });
  }
  ~Swarm() {
    for (EventLoop& loop : loops_) loop.Stop();
  }

  size_t subscription_count() const { return subscription_count_; }
  size_t CountLapses() const {
    size_t count = 0;
    for (const Rack& rack : racks_) count += rack.lapse_count();
    return count;
  }

 private:
  static replication::Position FetchHead(const proto::NodeConfig& leaf) {
    EventLoop loop;
    replication::Position head;
    Rack rack(loop, leaf, "probe",
              [&](const proto::PolicyUpdate& update) { head = replication::DecodePosition(update.position()); });
    rack.AddSwitch("unregistered", {}, {}, BootClock::now());
    if (!loop.RunUntil([&] { return head.epoch > 0; }, 1min))
      throw std::runtime_error("no relay sent an update in 60 s");
    return head;
  }

  void ObserveUpdate(const proto::PolicyUpdate& update) {
    if (update.has_scope_list()) ++subscription_count_;
    for (const proto::ScopeDelta& delta : update.deltas()) {
      if (delta.changes_size() != 1) continue;
      const proto::Rule& rule = delta.changes(0).put_rule();
      const size_t index = rule.priority() * kEditsPerPriority + rule.port_range_min() - 1;
      if (!rule.has_port_range_min() || index >= edits_.size()) continue;
      Edit& edit = edits_[index];
      if (++edit.receiver_count == edit.tenant->host_count) edit.last_received_at = BootClock::now();
    }
  }

  std::span<Edit> edits_;
  std::atomic<size_t> subscription_count_ = 0;
  std::vector<EventLoop> loops_;
  std::deque<Rack> racks_;
  std::vector<std::jthread> threads_;
};

// Half of the edits choose their tenant uniformly, and half by its number of ports.
void PlanEdits(const Options& options, double rate, const std::vector<Tenant>& tenants, std::span<Edit> edits) {
  std::mt19937_64 random(2);
  const auto draw_chance = [&](double chance) { return std::bernoulli_distribution(chance)(random); };
  std::vector<const Tenant*> port_owners;
  for (const Tenant& tenant : std::span(tenants).subspan(1))
    port_owners.insert(port_owners.end(), tenant.port_hosts.size(), &tenant);
  for (size_t wide_count = 0; Edit & edit : edits) {
    const bool is_fleet_wide = draw_chance(kFleetWideEditRate / rate);
    edit.tenant =
        draw_chance(0.5) ? port_owners[random() % port_owners.size()] : &tenants[1 + random() % (tenants.size() - 1)];
    if (is_fleet_wide) edit.tenant = tenants.data();
    edit.is_urgent = is_fleet_wide || draw_chance(options.urgent_share);
    edit.is_awaited = edit.is_urgent && !is_fleet_wide && edit.tenant->host_count >= kMinWideHostCount &&
                      ++wide_count % kWaitInterval == 0;
  }
}

void OfferEdits(EventLoop& loop, bench::ApiClient& api, double rate, size_t first_index, std::span<Edit> edits) {
  std::mt19937_64 random(first_index);
  size_t open_count = edits.size();
  const auto wait_for_enforcement = [&](Edit& edit, const HttpResponse& acknowledgement) {
    ++open_count;
    const std::string path =
        fmt::format("/v1/epochs/{}?wait=enforced", acknowledgement.headers.at("x-epochwall-epoch"));
    api.Send({"GET", path}, edit.tenant->token, [&](const HttpResponse& response, uint32_t /*attempt_count*/) {
      if (!bench::IsSuccess(response.status)) throw std::runtime_error("a wait failed: " + response.body);
      edit.wait_ended_at = BootClock::now();
      --open_count;
    });
  };
  Timer timer(loop);
  Instant due_at = BootClock::now();
  for (size_t index = first_index; Edit & edit : edits) {
    edit.due_at = due_at += FromSeconds(std::exponential_distribution(rate)(random));
    bool is_due = false;
    timer.StartAt(due_at, [&] { is_due = true; });
    loop.RunUntil([&] { return is_due; }, 1min);
    boost::json::object rule{{"security_group_id", edit.tenant->security_group_id},
                             {"direction", "ingress"},
                             {"protocol", "tcp"},
                             {"priority", index / kEditsPerPriority},
                             {"port_range_min", 1 + index % kEditsPerPriority},
                             {"port_range_max", 1 + index % kEditsPerPriority}};
    ++index;
    if (!edit.is_urgent) rule["remote_ip_prefix"] = "192.0.2.0/24";
    api.Send({"POST", "/v2.0/security-group-rules", {{"security_group_rule", rule}}}, edit.tenant->token,
             [&](const HttpResponse& response, uint32_t /*attempt_count*/) {
               if (!bench::IsSuccess(response.status)) throw std::runtime_error("an edit failed: " + response.body);
               edit.acknowledged_at = BootClock::now();
               if (edit.is_awaited) wait_for_enforcement(edit, response);
               --open_count;
             });
  }
  const auto is_received = [](const Edit& edit) { return edit.last_received_at.load() != Instant(); };
  for (const Instant deadline = BootClock::now() + 1min; open_count > 0 || !std::ranges::all_of(edits, is_received);) {
    if (BootClock::now() > deadline) throw std::runtime_error("an edit did not reach all of its hosts in 60 s");
    loop.RunFor(50ms);
  }
}

void PrintLatencies(std::span<const Edit> edits, size_t host_count) {
  std::map<std::string, std::vector<double>> samples;
  for (const Edit& edit : edits) {
    if (edit.receiver_count != edit.tenant->host_count) throw std::runtime_error("an edit reached too many hosts");
    samples["acknowledgement"].push_back(ToMilliseconds(edit.acknowledged_at - edit.due_at));
    if (edit.is_awaited) {
      samples["wait=enforced after the last host"].push_back(
          ToMilliseconds(edit.wait_ended_at - edit.last_received_at.load()));
    }
    if (!edit.is_urgent || edit.tenant->host_count < kMinWideHostCount) continue;
    samples[edit.tenant->host_count == host_count ? "last of all hosts" : "last of 100 to 850 hosts"].push_back(
        ToMilliseconds(edit.last_received_at.load() - edit.due_at));
  }
  for (auto& [label, values] : samples) {
    std::ranges::sort(values);
    fmt::print("  {}: p50 {:.1f}, p99 {:.1f}, max {:.1f} ms ({} edits)\n", label, values[values.size() / 2],
               values[values.size() * 99 / 100], values.back(), values.size());
  }
}

double SumMetric(const cluster::NodeList& nodes, const std::string& name) {
  double sum = 0;
  for (const HttpResponse& page : cluster::FetchMetrics(nodes)) sum += FindMetricValue(page.body, name).value();
  return sum;
}

void RunBenchmark(const Options& options) {
  const auto directory = cluster::ClusterDirectory::Open(options.state_directory);
  EventLoop loop;
  bench::ApiClient api(loop, directory, {.connection_count = 300});
  const std::vector<Tenant> tenants = CreateFleetPolicy(api, directory.ReadAdminToken(), options.host_count);
  const double rate = kEditRatePerUnit * static_cast<double>(options.host_count) / kHostsPerUnit;
  const auto run_size = static_cast<size_t>(rate * options.seconds);
  std::vector<Edit> edits(run_size * options.run_count);
  PlanEdits(options, rate, tenants, edits);
  const Swarm swarm(directory, options, edits);
  for (const Instant deadline = BootClock::now() + 1min; swarm.subscription_count() < options.host_count;
       loop.RunFor(100ms)) {
    if (BootClock::now() > deadline) throw std::runtime_error("the hosts did not all subscribe in 60 s");
  }
  api.OpenConnections();
  const cluster::NodeList relays = directory.GetNodes(kRelayRole);
  for (size_t first_index = 0; first_index < edits.size(); first_index += run_size) {
    fmt::print("{} hosts, {:.0f} edits/s\n", options.host_count, rate);
    std::fflush(stdout);
    const std::span<Edit> run = std::span(edits).subspan(first_index, run_size);
    const size_t subscription_count = swarm.subscription_count();
    const double update_count = SumMetric(relays, "relay_updates_total");
    const size_t lapse_count = swarm.CountLapses();
    const double cpu_seconds = SumMetric(relays, "process_cpu_seconds_total");
    const Instant start_time = BootClock::now();
    OfferEdits(loop, api, rate, first_index, run);
    const double core_count =
        (SumMetric(relays, "process_cpu_seconds_total") - cpu_seconds) / ToSeconds(BootClock::now() - start_time);
    PrintLatencies(run, options.host_count);
    fmt::print("  {:.0f} updates, {} resubscriptions, {} lease lapses, {:.2f} relay cores\n",
               SumMetric(relays, "relay_updates_total") - update_count, swarm.subscription_count() - subscription_count,
               swarm.CountLapses() - lapse_count, core_count);
  }
}

}  // namespace
}  // namespace epochwall::scale

int main(int argc, char** argv) try {
  epochwall::scale::Options options;
  CLI::App app("Times edits until the last subscriber has them, on a new cluster that has a leaf and no hosts.");
  app.option_defaults()->always_capture_default();
  app.add_option("--state-dir", options.state_directory, "The cluster directory")->required();
  app.add_option("--hosts", options.host_count, "A multiple of 2,000, each with 300 edits/s")
      ->check(CLI::Range(2000, 40'000));
  app.add_option("--seconds", options.seconds, "Of each run")->check(CLI::Range(1, 600));
  app.add_option("--runs", options.run_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "For the leaves and subscribers")->check(CLI::PositiveNumber);
  app.add_option("--urgent-share", options.urgent_share, "Of edits that can change a verdict")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--hedging", options.has_hedging, "Whether leaves also take urgent edits from a second relay");
  CLI11_PARSE(app, argc, argv);
  if (options.host_count % epochwall::scale::kHostsPerUnit != 0) {
    throw std::invalid_argument(fmt::format("--hosts is {}, expected a multiple of 2000", options.host_count));
  }
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::err);
  epochwall::ReserveDescriptors(epochwall::kServerDescriptorCount);
  epochwall::scale::RunBenchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
