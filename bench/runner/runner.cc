#include "bench/runner/runner.h"

#include <fmt/format.h>

#include <future>

#include "absl/cleanup/cleanup.h"
#include "bench/runner/edit_checks.h"
#include "bench/runner/expectations.h"
#include "bench/runner/fault_injector.h"
#include "bench/runner/host_fleet.h"
#include "bench/runner/host_plans.h"
#include "bench/runner/interrupt.h"
#include "bench/runner/network_floor.h"
#include "bench/runner/peer_counters.h"
#include "bench/runner/progress.h"
#include "bench/runner/provisioning.h"
#include "bench/runner/report.h"
#include "bench/runner/resource_usage.h"
#include "bench/runner/slow_clients.h"
#include "bench/runner/switch_counters.h"
#include "bench/runner/underlay_loss.h"
#include "bench/workload/spec.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::bench {
namespace {

using workload::ToDuration;

constexpr Duration kHostTimeout = 90s;
constexpr Duration kLoadingTimeoutPerHost = 20ms;
constexpr Duration kSetupStallTimeout = 20s;
constexpr Duration kFinalSetupTimePerHost = 6ms;  // To read the counters and announce the origin.
constexpr Duration kProgressInterval = 2s;
// Time for every host to learn the origin.
constexpr Duration kMinStartDelay = 1s;
constexpr Duration kStartDelayPerHost = 1ms;
// API connections are opened no earlier than this, or the controllers would close them as idle.
constexpr Duration kPreparationTime = 15s;
constexpr Duration kSettleTimeout = 200s;
constexpr size_t kMaxListedHostCount = 3;

// Returns the node that `get_name` names for each host.
cluster::NodeList FindNodes(const cluster::ClusterDirectory& directory, std::string (*get_name)(uint32_t),
                            uint32_t host_count) {
  std::map<std::string, const cluster::Node*> nodes_by_name;
  for (const cluster::Node* node : directory.GetNodes()) nodes_by_name[node->name()] = node;
  cluster::NodeList nodes;
  for (uint32_t host = 0; host < host_count; ++host) {
    const auto entry = nodes_by_name.find(get_name(host));
    if (entry == nodes_by_name.end()) {
      throw CommandError(ExitCode::kUsage,
                         fmt::format("host_count is {}, but the cluster has no node {}", host_count, get_name(host)));
    }
    nodes.push_back(entry->second);
  }
  return nodes;
}

class Runner {
 public:
  Runner(const workload::Scenario& scenario, const cluster::ClusterDirectory& directory, const RunOptions& options)
      : workload_(*scenario.workload),
        directory_(directory),
        options_(options),
        api_(loop_, directory, {}),
        deployment_{scenario, static_cast<uint32_t>(GenerateRandomNumber() | 1),
                    FindNodes(directory, GetHostName, workload_.host_count()), directory.ReadAdminToken()},
        switches_(FindNodes(directory, GetSwitchName, workload_.host_count())),
        planner_(scenario),
        fleet_(loop_, directory, deployment_.hosts, deployment_.run_id),
        floor_(deployment_),
        policy_(scenario),
        record_{.scenario = scenario, .faults = ScheduleFaults(workload_, directory)} {
    for (const cluster::Node* node : directory.GetNodes()) ++record_.node_counts[node->role()];
    for (uint32_t host = 0; host < workload_.host_count(); ++host) {
      record_.hosts.push_back(
          {.machine = deployment_.hosts[host]->machine(), .connection_count = planner_.CountConnections(host)});
    }
  }

  boost::json::object Run() {
    CheckFaultsCanRun();
    if (!workload_.heavy_loads().empty())
      RunStep("heavy_loads", "Creating the heavy tenants", [&] { CreateHeavyLoads(); });
    RunStep("policy", "Creating the policy", [&] { CreatePolicy(api_, deployment_); });
    RunStep("loading", "Waiting for the switches to load the policy", [&] { WaitForHealthySwitches(); });
    {
      const absl::Cleanup release_hosts = [this] { fleet_.Release(); };
      RunStep("connections", "Opening the connections", [&] { OpenConnections(); });
      OfferLoad();
      RunStep("judging", "Judging the record", [&] { JudgeRecord(); });
    }
    if (options_.deletes_policy) {
      RunStep("deletion", "Deleting the policy",
              [&] { TryStep("deleting the policy", [&] { DeletePolicy(api_, deployment_, policy_); }); });
    }
    return BuildReport(record_);
  }

 private:
  void RunStep(const char* name, const std::string& description, const std::function<void()>& step) {
    PrintProgress(description);
    const Instant start_time = BootClock::now();
    step();
    record_.setup_seconds[name] = ToSeconds(BootClock::now() - start_time);
  }

  // After the load, a failure goes into the report instead of replacing it.
  void TryStep(const std::string& description, const std::function<void()>& step) {
    try {
      step();
    } catch (const CommandError& error) {
      CheckInterrupt();
      record_.failures.push_back(fmt::format("{} failed: {}", description, error.what()));
    }
  }

  void CheckFaultsCanRun() const {
    if (NeedsPacketFilter(workload_) && !options_.controls.network) {
      throw CommandError(ExitCode::kUsage,
                         "with --state-dir, CUT_OFF, ISOLATE and LOSE_PACKETS faults need \"external\": true");
    }
    const bool is_all_local = directory_.GetLocalNodes().size() == directory_.GetNodes().size();
    const bool has_other_injector = std::ranges::any_of(
        workload_.faults(), [&](const proto::WorkloadFault& fault) { return fault.external() || !is_all_local; });
    if (has_other_injector && !options_.get_start_time) {
      throw CommandError(ExitCode::kUsage, "external faults and faults on other machines need --start-time");
    }
  }

  void CreateHeavyLoads() {
    if (options_.deletes_policy)
      throw CommandError(ExitCode::kUsage, "with --state-dir, heavy_loads need --keep-policy");
    for (const proto::HeavyLoad& spec : workload_.heavy_loads()) {
      PrintProgress("  " + workload::GetHeavyLoadName(spec));
      heavy_loads_.push_back(CreateHeavyLoad(spec, api_, deployment_));
    }
  }

  // A large tenant can take minutes to reach every host. Opens would meanwhile be refused and repeated, and delay it.
  void WaitForHealthySwitches() const {
    try {
      cluster::WaitForNodes(switches_, cluster::NodeCondition::kHealthy,
                            BootClock::now() + kLoadingTimeoutPerHost * workload_.host_count());
    } catch (const CommandError&) {
      PrintProgress("  some switches are still unhealthy");  // The run shows what that costs.
    }
  }

  void RequireAllHosts() const {
    for (uint32_t host = 0; host < workload_.host_count(); ++host) {
      if (fleet_.GetFailure(host).empty()) continue;
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("{} failed: {}", GetHostName(host), fleet_.GetFailure(host)));
    }
  }

  void OpenConnections() {
    const auto fill_request = [&](size_t host, proto::HostRequest& request) {
      *request.mutable_load_plan() = planner_.MakePlan(host, deployment_.run_id, deployment_.port_numbers);
      request.mutable_load_plan()->set_floor_probe_count(floor_.GetProbeCount(host));
      PlanCapture(workload_, switches_, host, *request.mutable_load_plan());
      AddTunnelKeys(directory_, *request.mutable_load_plan());
    };
    fleet_.CallAll(fill_request, [](size_t, proto::HostResponse&) {}, kHostTimeout);
    fleet_.StartPolling();
    uint64_t last_count = 0;
    Instant last_progress_time = BootClock::now();
    while (fleet_.GetProgress().established_count < planner_.connection_count() || !fleet_.AreClocksEstimated()) {
      RequireAllHosts();
      SleepFor(100ms);
      const uint64_t count = fleet_.GetProgress().established_count;
      if (std::exchange(last_count, count) != count) last_progress_time = BootClock::now();
      const std::string text = fmt::format("{} of {} connections are open", count, planner_.connection_count());
      if (BootClock::now() - last_progress_time > kSetupStallTimeout) {
        // The run goes on, because its record shows where the packets went.
        record_.failures.push_back(
            fmt::format("only {}, and none opened in {} s", text, ToSeconds(kSetupStallTimeout)));
        return PrintProgress(record_.failures.back());
      }
      if (options_.get_start_time && options_.get_start_time() &&
          *options_.get_start_time() < BootClock::now() + kFinalSetupTimePerHost * workload_.host_count()) {
        record_.failures.push_back(fmt::format("only {} shortly before the start time", text));
        return PrintProgress(record_.failures.back());
      }
      if (IsProgressDue()) PrintProgress("  " + text);
    }
  }

  std::optional<Instant> WaitForStartTime() {
    if (!options_.get_start_time) return std::nullopt;
    if (!options_.get_start_time()) PrintProgress("Waiting for --start-time-file");
    std::optional<Instant> start_time;
    while (!(start_time = options_.get_start_time())) SleepFor(100ms);
    PrintProgress(fmt::format("Waiting {:.0f} s for the start time", ToSeconds(*start_time - BootClock::now())));
    SleepFor(*start_time - kPreparationTime - BootClock::now());
    return start_time;
  }

  Instant ChooseOrigin(std::optional<Instant> start_time) const {
    const Instant now = BootClock::now();
    if (!start_time) return now + kMinStartDelay + kStartDelayPerHost * workload_.host_count();
    const Instant earliest = now + kMinStartDelay;
    if (*start_time < earliest) {
      throw CommandError(ExitCode::kFailure, fmt::format("the set-up ended {:.1f} s too late for --start-time",
                                                         ToSeconds(earliest - *start_time)));
    }
    return *start_time;
  }

  void OfferLoad() {
    // Unless every connection is open, the hosts never stop trying.
    if (record_.failures.empty()) WaitForQuietHosts();
    ReadPeerCounters(api_, deployment_, &HostRecord::first_peer_counters, record_.hosts);
    SwitchCounterSampler switch_counters(switches_);
    const std::optional<Instant> start_time = WaitForStartTime();
    EditDriver edits(directory_, deployment_);
    const Instant origin = ChooseOrigin(start_time);
    const Instant load_end = origin + FromSeconds(workload_.duration_s());
    PrintProgress(fmt::format("Offering the load for {} s, starting in {:.1f} s", workload_.duration_s(),
                              ToSeconds(origin - BootClock::now())));
    SleepFor(origin - BootClock::now() - kMinStartDelay - kStartDelayPerHost * workload_.host_count());
    // Reading thousands of /metrics pages takes a while, so it runs beside the loop and outside the load.
    const cluster::NodeList nodes = directory_.GetNodes();
    std::future<ResourceSample> first_sample = std::async(std::launch::async, SampleResources, nodes);
    fleet_.SetOrigin(origin);
    record_.origin = origin;
    fleet_.CallAll([](size_t, proto::HostRequest&) {}, [](size_t, proto::HostResponse&) {}, kHostTimeout);
    RequireAllHosts();

    edits.Start(origin);
    floor_.Start(origin);
    switch_counters.Start(record_, origin);
    const FaultInjector injector(directory_, options_.controls, record_.faults, origin);
    const SlowClients slow_clients(loop_, workload_, directory_.GetApiEndpoints(), origin);
    HeavyDriver heavy_driver(heavy_loads_, directory_, origin);
    std::optional<HealthSampler> health;
    if (!heavy_loads_.empty())
      health.emplace(SelectSampledSwitches(workload_, switches_), directory_.GetNodes(kControllerRole), origin);
    std::optional<RedundancySampler> redundancy;
    if (workload_.has_max_redundancy_gap_s())
      redundancy.emplace(switches_, directory_.GetNodes(kControllerRole), origin);
    const double steady_seconds = workload::GetSteadySeconds(workload_);
    const HostFleet::Progress initial_progress = fleet_.GetProgress();
    FollowLoad(origin, origin + FromSeconds(steady_seconds), initial_progress, edits);
    std::future<ResourceSample> last_sample = std::async(std::launch::async, SampleResources, nodes);
    FollowLoad(origin, load_end, initial_progress, edits);
    PrintProgress("Checking that every allowed connection still works, with the server speaking first");
    SleepFor(origin + ToDuration(planner_.end_time()) - BootClock::now());
    WaitUntil(
        loop_, [&] { return edits.IsFinished() && injector.IsFinished() && heavy_driver.IsFinished(); },
        kSettleTimeout);
    WaitForQuietHosts();
    switch_counters.Finish(record_.hosts);
    record_.heavy_loads = heavy_driver.TakeOutcomes();
    if (health) record_.health_samples = health->TakeSamples();
    if (redundancy) record_.redundancy_samples = redundancy->TakeSamples();
    record_.floor_send_times = floor_.TakeSendTimes();
    record_.outcomes = edits.TakeOutcomes();
    record_.resources = SummarizeResources(nodes, first_sample.get(), last_sample.get(), steady_seconds);
  }

  void FollowLoad(Instant origin, Instant end, const HostFleet::Progress& initial, const EditDriver& edits) {
    for (Instant now = BootClock::now(); now < end; now = BootClock::now()) {
      SleepFor(std::min<Duration>(100ms, end - now));
      if (now < origin || !IsProgressDue()) continue;
      const HostFleet::Progress progress = fleet_.GetProgress();
      PrintProgress(fmt::format("  {:5.1f} s: {} edits acknowledged, {} packets sent, {} delivered",
                                ToSeconds(now - origin), edits.acknowledged_count(),
                                progress.sent_count - initial.sent_count,
                                progress.received_count - initial.received_count));
    }
  }

  // A host that was delayed is still sweeping. Stopping its peers now would count its packets as lost.
  void WaitForQuietHosts() {
    const Instant deadline = BootClock::now() + kSettleTimeout;
    for (HostFleet::Progress last; BootClock::now() < deadline; SleepFor(250ms)) {
      fleet_.CallAll([](size_t, proto::HostRequest&) {}, [](size_t, proto::HostResponse&) {}, kHostTimeout);
      const HostFleet::Progress progress = fleet_.GetProgress();
      if (progress.sent_count == last.sent_count && progress.received_count == last.received_count) return;
      last = progress;
    }
  }

  void JudgeRecord() {
    fleet_.CallAll([](size_t, proto::HostRequest& request) { request.set_get_receipts(true); },
                   [&](size_t host, proto::HostResponse& response) {
                     record_.hosts[host].receipts = std::move(*response.mutable_receipts());
                   },
                   kHostTimeout);
    for (size_t host = 0; const Duration error : fleet_.GetClockErrors()) record_.hosts[host++].clock_error = error;
    CheckEditOutcomes(record_.scenario, record_.outcomes, record_.violations);
    record_.timelines = workload::ComputeTimelines(record_.scenario, SortEditsByEpoch(record_.outcomes), policy_);
    CollectFindings();
    ProveLosses();
    TryStep("reading the policy back", [&] { CheckStoredPolicy(api_, deployment_, policy_, record_.violations); });
    CheckNodesSurvived();
  }

  // The first findings are the strict ones. After a loss, the hosts judge again, knowing what is proved.
  void ProveLosses() {
    const auto has_loss = [](const HostRecord& host) { return !host.findings.loss_count_by_bundle().empty(); };
    FindUnderlayFaults(record_);
    if (record_.underlay_losses.empty() && record_.late_arrivals.empty() &&
        std::ranges::none_of(record_.hosts, has_loss))
      return;
    ReadPeerCounters(api_, deployment_, &HostRecord::last_peer_counters, record_.hosts);
    record_.strict_figures = BuildStrictFigures(record_);
    CollectFindings();
    CheckTunnelCounts(record_);
  }

  void CollectFindings() {
    const ExpectationBuilder expectations(record_);
    fleet_.CallAll(
        [&](size_t host, proto::HostRequest& request) {
          *request.mutable_judge() = expectations.Build(host, planner_.GetBundles(host));
        },
        [&](size_t host, proto::HostResponse& response) {
          record_.hosts[host].findings = std::move(*response.mutable_findings());
        },
        kHostTimeout);
  }

  // A host may lose its record only with its machine, in an external fault.
  void CheckNodesSurvived() {
    size_t listed_count = 0;
    for (uint32_t host = 0; host < workload_.host_count(); ++host) {
      record_.hosts[host].failure = fleet_.GetFailure(host);
      const bool is_expected = std::ranges::any_of(record_.faults, [&](const Fault& fault) {
        return fault.spec->external() && fault.ExcusesLoss() && !fault.IsPartition() &&
               std::ranges::count(fault.spec->machines(), record_.hosts[host].machine) > 0;
      });
      if (record_.hosts[host].failure.empty() || is_expected || ++listed_count > kMaxListedHostCount) continue;
      record_.failures.push_back(fmt::format("{} has no record: {}", GetHostName(host), record_.hosts[host].failure));
    }
    for (const cluster::Node* node : directory_.GetLocalNodes()) {
      if (cluster::FindProcessId(*node)) continue;
      record_.failures.push_back(fmt::format("{} is no longer running; see {}", node->name(), node->log_file()));
    }
  }

  void SleepFor(Duration duration) {
    WaitUntil(loop_, [] { return false; }, duration);
  }

  bool IsProgressDue() {
    const Duration interval = std::max(kProgressInterval, FromSeconds(workload_.duration_s() / 20));
    if (BootClock::now() - last_print_time_ < interval) return false;
    last_print_time_ = BootClock::now();
    return true;
  }

  const proto::Workload& workload_;
  const cluster::ClusterDirectory& directory_;
  const RunOptions& options_;
  EventLoop loop_;
  ApiClient api_;
  Deployment deployment_;
  cluster::NodeList switches_;
  HostPlanner planner_;
  HostFleet fleet_;
  FloorSender floor_;
  workload::ReferencePolicy policy_;
  std::list<HeavyLoad> heavy_loads_;
  RunRecord record_;
  Instant last_print_time_ = BootClock::now();
};

}  // namespace

boost::json::object RunScenario(const workload::Scenario& scenario, const cluster::ClusterDirectory& directory,
                                const RunOptions& options) {
  return Runner(scenario, directory, options).Run();
}

}  // namespace epochwall::bench
