#include "common/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "common/config_file.h"
#include "common/epoch_trace.h"
#include "common/files.h"
#include "common/logging.h"

namespace epochwall {
namespace {

// For a switch or a host, of which thousands may share a machine.
constexpr size_t kNodeDescriptorCount = 1024;
const auto kStartTime = std::chrono::system_clock::now();

uint32_t ParseNodeAddress(const std::string& text) {
  const auto address = IpAddress::Parse(text);
  if (!address || address->family != IpFamily::kV4) {
    throw std::invalid_argument(fmt::format("address is '{}'; expected an IPv4 address", text));
  }
  return static_cast<uint32_t>(address->low);
}

void AddProcessMetrics(MetricsWriter& writer) {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  writer.AddCounter("process_cpu_seconds_total", "User and system CPU time.",
                    ToSeconds(std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec)));
  writer.AddGauge("process_start_time_seconds", "When the process started, in seconds since 1970.",
                  ToSeconds(kStartTime.time_since_epoch()));
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  std::istringstream(ReadFile("/proc/self/statm")) >> total_page_count >> resident_page_count;
  writer.AddGauge("process_resident_memory_bytes", "Resident memory, with shared libraries and mapped files.",
                  static_cast<double>(resident_page_count * getpagesize()));
}

}  // namespace

void ReserveDescriptors(size_t count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // The table never shrinks.
  const FileDescriptor highest(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min<rlim_t>(count, limit.rlim_max) - 1)));
}

int GetReceivedStopSignal() {
  const auto* const found = std::ranges::find_if(kStopSignals, EventLoop::WasSignalReceived);
  return found != kStopSignals.end() ? *found : 0;
}

Daemon::Daemon(proto::NodeConfig config)
    : config_(std::move(config)), local_address_(ParseNodeAddress(config_.address())), tls_(config_.tls()) {}

int Daemon::Run() {
  for (const int signal_number : kStopSignals) {
    loop_.HandleSignal(signal_number, [this, signal_number] {
      stop_signal_ = signal_number;
      loop_.Stop();
    });
  }
  loop_.HandleSignal(SIGHUP, [this] { StartReload(); });
  const HttpServer monitoring_server(
      loop_,
      {.address = Endpoint::ParseField("monitoring_address", config_.monitoring_address()),
       .max_body_bytes = 1024,
       .max_connection_count = 64},
      [this](const HttpRequest& request, const HttpServer::Responder& respond) {
        try {
          respond(HandleMonitoringRequest(request));
        } catch (const std::exception& error) {  // Such as no free descriptor, which must not end the daemon.
          respond({500, {{"Content-Type", "text/plain"}}, fmt::format("{}\n", error.what())});
        }
      });
  spdlog::info("started, version {}", EPOCHWALL_VERSION);
  const absl::Cleanup wait_for_readers = [this] { reload_task_ = {}; };  // They use the caller's objects.
  loop_.Run();
  spdlog::info("stopping");
  return stop_signal_;
}

void Daemon::AddReloadReader(std::function<void()> reader) { reload_readers_.push_back(std::move(reader)); }

void Daemon::AddReloadHandler(std::function<void()> handler) { reload_handlers_.push_back(std::move(handler)); }

void Daemon::AddMetricsSource(std::function<void(MetricsWriter&)> source) {
  metrics_sources_.push_back(std::move(source));
}

void Daemon::SetHealthCheck(std::function<std::string()> check) { health_check_ = std::move(check); }

HttpResponse Daemon::HandleMonitoringRequest(const HttpRequest& request) {
  const HttpHeaders headers{{"Content-Type", "text/plain; version=0.0.4"}};
  const std::string problem = health_check_ ? health_check_() : "";
  if (request.target == "/healthz") {
    return problem.empty() ? HttpResponse{200, headers, "ok\n"} : HttpResponse{503, headers, problem + "\n"};
  }
  if (request.target != "/metrics") return {404, headers, "expected /metrics or /healthz\n"};
  MetricsWriter writer;
  AddProcessMetrics(writer);
  writer.AddGauge("build_info", "The running version.", 1, {{"version", EPOCHWALL_VERSION}});
  writer.AddGauge("healthy", "1 if /healthz answers 200.", problem.empty() ? 1 : 0);
  writer.AddGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
                  ToSeconds(tls_.GetCertificateExpiry().time_since_epoch()));
  const TlsFingerprints fingerprints = tls_.GetFingerprints();
  writer.AddGauge("authorities_fingerprint", "Identifies the loaded ca.pem.", fingerprints.authorities);
  writer.AddGauge("certificate_fingerprint", "Identifies the loaded identity.pem.", fingerprints.certificate);
  writer.AddCounter("reloads_total", "Completed reloads of keys and certificates.", reload_count_);
  writer.AddCounter("reload_failures_total", "Reloads that found an invalid file.", reload_failure_count_);
  for (const auto& source : metrics_sources_) source(writer);
  return {200, headers, writer.Serialize()};
}

void Daemon::StartReload() {
  is_reload_outdated_ = reload_task_.valid();
  if (is_reload_outdated_) return;
  try {
    reload_task_ = std::async(std::launch::async, [this] {
      const absl::Cleanup post_result = [this] { loop_.Post([this] { FinishReload(); }); };
      tls_.Reload();
      for (const auto& reader : reload_readers_) reader();
    });
  } catch (const std::system_error& error) {
    ++reload_failure_count_;
    spdlog::error("cannot start the reload thread: {}", error.what());
  }
}

void Daemon::FinishReload() {
  std::future<void> task = std::move(reload_task_);
  task.wait();
  // reloads_total confirms the last SIGHUP, so files that were read before it do not count.
  if (is_reload_outdated_) return StartReload();
  try {
    task.get();
    for (const auto& handler : reload_handlers_) handler();
    ++reload_count_;
    spdlog::info("reloaded keys and certificates");
  } catch (const std::exception& error) {
    ++reload_failure_count_;
    spdlog::error("reload failed: {}", error.what());
  }
}

int RunDaemonMain(int argc, char** argv, const std::string& description, const std::function<void(Daemon&)>& run,
                  const std::function<void(CLI::App&)>& add_options) {
  CLI::App application(description);
  std::string config_file;
  application.add_option("--config", config_file, "The node's configuration file")->required();
  application.set_version_flag("--version", EPOCHWALL_VERSION);
  if (add_options) add_options(application);
  CLI11_PARSE(application, argc, argv);

  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);  // Until Daemon::Run handles it.
  InitializeLogging("", "");
  try {
    proto::NodeConfig config = ReadConfigFile(config_file);
    ReserveDescriptors(config.has_relay() || config.has_controller() ? kServerDescriptorCount : kNodeDescriptorCount);
    Daemon daemon(std::move(config));
    InitializeLogging(daemon.config().name(), daemon.config().log_level());
    CreateOwnerOnlyDirectory(daemon.config().state_dir());
    OpenEpochTrace(daemon.config().name());
    run(daemon);
    return 0;
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return 1;
  }
}

}  // namespace epochwall
