#include "bench/runner/commands.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>

#include "absl/strings/numbers.h"
#include "bench/runner/fault_injector.h"
#include "bench/runner/interrupt.h"
#include "bench/runner/machine_check.h"
#include "bench/runner/progress.h"
#include "bench/runner/report.h"
#include "bench/runner/runner.h"
#include "bench/runner/temporary_cluster.h"
#include "bench/workload/spec.h"
#include "common/command_error.h"

namespace epochwall::bench {
namespace {

constexpr char kDemoWorkload[] =
#include "demo_workload.inc"
    ;

constexpr double kMaxUnixTime = 8e9;

struct BenchOptions {
  std::string workload_file;
  std::string report_file;
  std::string state_directory;
  std::string log_directory;
  std::optional<double> start_time;
  std::string start_time_file;
  std::vector<std::string> heavy_load_names;
  bool keeps_policy = false;
};

struct MachineOptions {
  std::string address;
  std::vector<std::string> peer_addresses;
  uint16_t port = 6080;
  double duration_seconds = 8;
  uint32_t batch_size = 8;
};

Instant ConvertUnixTime(double seconds) {
  return BootClock::now() + (FromSeconds(seconds) - WallClock::now().time_since_epoch());
}

Instant GetFutureStartTime(const BenchOptions& options) {
  const Instant start_time = ConvertUnixTime(*options.start_time);
  if (start_time < BootClock::now()) {
    throw CommandError(ExitCode::kUsage, fmt::format("--start-time {:.0f} has passed", *options.start_time));
  }
  return start_time;
}

std::optional<Instant> ReadStartTime(const std::string& path) {
  const std::string text = std::filesystem::exists(path) ? ReadFile(path) : "";
  if (text.empty()) return std::nullopt;
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds > 0 && seconds < kMaxUnixTime))
    throw CommandError(ExitCode::kUsage, fmt::format("--start-time-file {} has no time in seconds since 1970", path));
  return ConvertUnixTime(seconds);
}

boost::json::object RunOnCluster(const workload::Scenario& scenario, const BenchOptions& options) {
  RunOptions run_options;
  if (options.start_time) run_options.get_start_time = [time = ConvertUnixTime(*options.start_time)] { return time; };
  if (!options.start_time_file.empty())
    run_options.get_start_time = [&] { return ReadStartTime(options.start_time_file); };
  if (!options.state_directory.empty()) {
    run_options.deletes_policy = !options.keeps_policy;
    return RunScenario(scenario, cluster::ClusterDirectory::Open(options.state_directory), run_options);
  }
  std::optional<PrivateNetwork> network;
  if (NeedsPacketFilter(*scenario.workload)) run_options.controls.network = &network.emplace();
  const TemporaryCluster cluster(scenario.workload->host_count(), scenario.workload->zone_count(),
                                 options.log_directory);
  const CoreReservation cores(scenario.workload->control_plane_core_share());
  for (const cluster::Node* node : cluster.directory().GetNodes()) cores.ConfineNode(*node);
  run_options.controls.cores = &cores;
  return RunScenario(scenario, cluster.directory(), run_options);
}

void RunBench(const proto::Workload& workload, const BenchOptions& options) {
  const workload::Scenario scenario = workload::BuildScenario(workload);
  // A path that cannot be written fails now, not after the run.
  if (!options.report_file.empty()) OpenFile(options.report_file, O_WRONLY | O_CREAT, 0644);
  CatchInterrupts();
  if (!workload.description().empty()) PrintProgress(workload.description());
  const boost::json::object report = RunOnCluster(scenario, options);
  if (!options.report_file.empty()) {
    WriteAll(OpenFile(options.report_file, O_WRONLY | O_TRUNC), boost::json::serialize(report) + "\n");
  }
  fmt::print("\n{}", FormatSummary(report));
  std::fflush(stdout);
  if (!report.at("passed").as_bool()) throw CommandError(ExitCode::kFailure, "the run failed its checks");
}

void InjectFaults(const BenchOptions& options) {
  const proto::Workload workload = workload::ReadWorkload(options.workload_file);
  if (NeedsPacketFilter(workload)) {
    throw CommandError(ExitCode::kUsage,
                       "across machines, CUT_OFF, ISOLATE and LOSE_PACKETS faults need \"external\": true");
  }
  const Instant origin = GetFutureStartTime(options);
  const auto directory = cluster::ClusterDirectory::Open(options.state_directory);
  std::vector<Fault> faults = ScheduleFaults(workload, directory);
  CatchInterrupts();
  {
    EventLoop loop;
    const FaultInjector injector(directory, {}, faults, origin);
    while (!injector.IsFinished()) WaitUntil(loop, [&] { return injector.IsFinished(); }, 1s);
  }
  for (const Fault& fault : faults) {
    if (fault.error.empty()) continue;
    throw CommandError(ExitCode::kFailure,
                       fmt::format("the fault at {:.1f} s failed: {}", ConvertToSeconds(fault.begin), fault.error));
  }
}

void RunMachineCheck(const MachineOptions& machine, Instant start_time) {
  const auto parse_address = [&](std::string_view option, const std::string& address) {
    return Endpoint::ParseField(option, fmt::format("{}:{}", address, machine.port));
  };
  MachineCheckOptions options{.local = parse_address("--address", machine.address),
                              .start_time = start_time,
                              .duration = FromSeconds(machine.duration_seconds),
                              .batch_size = machine.batch_size};
  for (const std::string& address : machine.peer_addresses) options.peers.push_back(parse_address("--peers", address));
  std::erase(options.peers, options.local);
  if (options.peers.empty()) throw CommandError(ExitCode::kUsage, "--peers names no address other than --address");
  CatchInterrupts();
  fmt::print("{}\n", boost::json::serialize(CheckMachine(options)));
}

CLI::Option* AddWorkloadOption(CLI::App& command, BenchOptions& options) {
  return command.add_option("--workload", options.workload_file, "The workload file (see docs/benchmark.md)")
      ->type_name("FILE");
}

CLI::Option* AddStartTimeOption(CLI::App& command, BenchOptions& options) {
  return command.add_option("--start-time", options.start_time, "When the load starts, in seconds since 1970")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, kMaxUnixTime));
}

void AddMachineCommand(CLI::App& bench, const std::shared_ptr<BenchOptions>& options) {
  const auto machine = std::make_shared<MachineOptions>();
  CLI::App& command = *bench.add_subcommand("machine", "Measure this machine's stalls and loss; run it on all at once");
  command.add_option("--address", machine->address, "This machine's IPv4 address")->required();
  command.add_option("--peers", machine->peer_addresses, "The addresses of the machines that run it")->required();
  command.add_option("--port", machine->port, "The UDP port on every machine")->capture_default_str();
  command.add_option("--duration", machine->duration_seconds, "In seconds")
      ->check(CLI::Range(0.1, 600.0))
      ->capture_default_str();
  command.add_option("--batch-size", machine->batch_size, "Requests in each millisecond")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  AddStartTimeOption(command, *options)->required();
  command.callback([options, machine] { RunMachineCheck(*machine, GetFutureStartTime(*options)); });
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& bench = *app.add_subcommand("bench", "Run a workload, judge the four promises and report timings");
  AddWorkloadOption(bench, *options);
  bench.add_option("--report", options->report_file, "Write the full report here, as JSON")->type_name("FILE");
  CLI::Option* state_directory =
      bench.add_option("--state-dir", options->state_directory, "Use this running cluster instead of a temporary one")
          ->type_name("DIR");
  bench.add_flag("--keep-policy", options->keeps_policy, "Leave the workload's projects in the cluster")
      ->needs(state_directory);
  bench.add_option("--log-dir", options->log_directory, "Keep the temporary cluster's logs here")
      ->type_name("DIR")
      ->excludes(state_directory);
  CLI::Option* start_time = AddStartTimeOption(bench, *options);
  bench.add_option("--start-time-file", options->start_time_file, "As --start-time, from a file that appears later")
      ->type_name("FILE")
      ->excludes(start_time);
  bench.add_option("--heavy-loads", options->heavy_load_names, "Run only these of the workload's heavy_loads")
      ->type_name("TYPE")
      ->delimiter(',');

  CLI::App& faults = *bench.add_subcommand("faults", "Inject a workload's faults into this machine's nodes");
  AddWorkloadOption(faults, *options)->required();
  faults.add_option("--state-dir", options->state_directory, "This machine's directory")->type_name("DIR")->required();
  AddStartTimeOption(faults, *options)->required();

  faults.callback([options] { InjectFaults(*options); });
  AddMachineCommand(bench, options);

  bench.require_subcommand(0, 1);
  bench.callback([options, &bench] {
    if (!bench.get_subcommands().empty()) return;
    if (options->workload_file.empty()) throw CLI::RequiredError("--workload");
    proto::Workload workload = workload::ReadWorkload(options->workload_file);
    if (!options->heavy_load_names.empty()) workload::SelectHeavyLoads(workload, options->heavy_load_names);
    RunBench(workload, *options);
  });

  app.add_subcommand("demo", "Run traffic under constant edits on a small temporary cluster, and kill a switch")
      ->callback([] { RunBench(workload::ParseWorkload(kDemoWorkload), {}); });
}

}  // namespace epochwall::bench
