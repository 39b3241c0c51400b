// Offers one phase of load to a switch, judges every packet that arrives, and prints a JSON report.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <latch>
#include <thread>

#include "common/files.h"
#include "shard.h"

namespace epochwall::load {
namespace {

namespace json = boost::json;

constexpr Duration kDrainTimeout = 200ms;

double GetCpuSeconds(pid_t process) {
  clockid_t clock{};
  timespec reading{};
  if (process == 0 || clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &reading) != 0) return 0;
  return ToSeconds(std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec));
}

// Returns when every allowed packet has arrived, or none has for a while.
void WaitUntilDrained(const std::deque<Shard>& shards) {
  uint64_t sent_count = 0;
  for (const Shard& shard : shards) sent_count += shard.GetAllowedSentCount();
  uint64_t received_count = 0;
  for (Instant progress_time = BootClock::now(); BootClock::now() < progress_time + kDrainTimeout;) {
    uint64_t count = 0;
    for (const Shard& shard : shards) count += shard.GetReceivedCount();
    if (count >= sent_count) return;
    if (std::exchange(received_count, count) != count) progress_time = BootClock::now();
    std::this_thread::sleep_for(1ms);
  }
}

json::object MakeReport(std::deque<Shard>& shards, Instant start_time) {
  ShardResult total;
  for (Shard& shard : shards) {
    const ShardResult result = shard.TakeResult();
    total.windows.resize(result.windows.size());
    for (size_t index = 0; index < result.windows.size(); ++index) total.windows[index].Merge(result.windows[index]);
    total.wrong_count += result.wrong_count;
    total.reordered_count += result.reordered_count;
    total.last_receive_time = std::max(total.last_receive_time, result.last_receive_time);
    total.send_end_time = std::max(total.send_end_time, result.send_end_time);
  }
  Statistics overall;
  json::array windows;
  for (const Statistics& window : total.windows) {
    overall.Merge(window);
    windows.push_back(window.ToJson());
  }
  json::object report = overall.ToJson();
  report["wrong"] = total.wrong_count;
  report["reordered"] = total.reordered_count;
  report["send_seconds"] = ToSeconds(total.send_end_time - start_time);
  report["receive_seconds"] = ToSeconds(total.last_receive_time - start_time);
  report["windows"] = std::move(windows);
  return report;
}

// Confines the calling thread to the core at `index` among those that it may use.
void PinThread(size_t index) {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) ThrowSystemError("sched_getaffinity");
  for (size_t core = 0, allowed_count = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && allowed_count++ != index) CPU_CLR(core, &cores);
  }
  if (sched_setaffinity(0, sizeof cores, &cores) != 0) ThrowSystemError("give each shard a core");
}

json::object RunLoad(const Plan& plan, const RunOptions& options, pid_t measured_process) {
  std::deque<Shard> shards;
  for (size_t index = 0; index < plan.shard_addresses.size(); ++index) shards.emplace_back(plan, options, index);
  const Instant start_time = BootClock::now() + 20ms;  // The threads first move to their cores.
  const double start_cpu_seconds = GetCpuSeconds(measured_process);
  std::latch sending(std::ssize(shards));
  std::vector<std::jthread> threads;
  threads.reserve(shards.size());
  for (Shard& shard : shards) {
    threads.emplace_back([&, index = threads.size()](const std::stop_token& stop_token) {
      PinThread(index);
      shard.SendAndReceive(start_time);
      sending.count_down();
      shard.ReceiveUntilStopped(stop_token);
    });
  }
  std::cout << "started" << std::endl;  // NOLINT(performance-avoid-endl): the driver waits for this line.
  sending.wait();
  WaitUntilDrained(shards);
  const double cpu_seconds = GetCpuSeconds(measured_process) - start_cpu_seconds;
  threads.clear();
  json::object report = MakeReport(shards, start_time);
  report["cpu_seconds"] = cpu_seconds;
  return report;
}

}  // namespace
}  // namespace epochwall::load

int main(int argc, char** argv) {
  using namespace epochwall::load;
  CLI::App application("Offers open-loop load to the switch of a plan's first host.");
  std::string plan_file;
  RunOptions options;
  pid_t measured_process = 0;
  int window_milliseconds = 100;
  const std::map<std::string, Phase> phases{
      {"handshake", Phase::kHandshake}, {"data", Phase::kData}, {"reset", Phase::kReset}};
  application.add_option("--plan", plan_file)->required();
  application.add_option("--phase", options.phase)->transform(CLI::CheckedTransformer(phases));
  application.add_option("--first-connection", options.first_connection);
  application.add_option("--connection-count", options.connection_count);
  application.add_option("--rate", options.packets_per_second, "Packets or handshakes per second")
      ->check(CLI::PositiveNumber);
  application.add_option("--seconds", options.seconds);
  application.add_option("--zipf-exponent", options.zipf_exponent);
  application.add_option("--denied-share", options.denied_share);
  application.add_option("--mixed-sizes", options.has_mixed_sizes);
  application.add_option("--window-ms", window_milliseconds)->check(CLI::PositiveNumber);
  application.add_option("--process-id", measured_process, "The process whose CPU time is reported");
  CLI11_PARSE(application, argc, argv);
  options.window = std::chrono::milliseconds(window_milliseconds);
  std::cout << RunLoad(Plan::ReadFile(plan_file), options, measured_process) << '\n';
}
