// What every daemon shares: --config, logging, signals, the TLS identity, /metrics and /healthz.
#pragma once

#include <array>
#include <csignal>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "common/http_server.h"
#include "common/metrics.h"
#include "common/tls_context.h"
#include "proto/config.pb.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall {

// A daemon exits on either. SIGTERM takes precedence.
inline constexpr std::array kStopSignals{SIGTERM, SIGINT};

// The stop signal that this process has received, even if its loop is blocked, or 0.
int GetReceivedStopSignal();

class Daemon {
 public:
  explicit Daemon(proto::NodeConfig config);

  // Serves the monitoring address and runs the loop until SIGTERM or SIGINT. SIGHUP reloads the certificates
  // and whatever AddReloadHandler registered. Returns the number of the signal that ended it.
  int Run();

  // `reader` runs on a thread of its own, so that a slow disk does not block the loop. The reload handlers follow it,
  // unless it throws.
  void AddReloadReader(std::function<void()> reader);
  // These three are called on the loop's thread.
  void AddReloadHandler(std::function<void()> handler);
  void AddMetricsSource(std::function<void(MetricsWriter&)> source);
  // `check` returns what is wrong, or an empty string. /healthz answers 503 with that text, or 200.
  void SetHealthCheck(std::function<std::string()> check);

  const proto::NodeConfig& config() const { return config_; }
  uint32_t local_address() const { return local_address_; }
  EventLoop& loop() { return loop_; }
  TlsContext& tls() { return tls_; }

 private:
  HttpResponse HandleMonitoringRequest(const HttpRequest& request);
  void StartReload();
  void FinishReload();

  proto::NodeConfig config_;
  uint32_t local_address_;
  EventLoop loop_;
  TlsContext tls_;
  std::vector<std::function<void()>> reload_readers_;
  std::vector<std::function<void()>> reload_handlers_;
  std::future<void> reload_task_;  // Valid while the readers run.
  bool is_reload_outdated_ = false;
  std::vector<std::function<void(MetricsWriter&)>> metrics_sources_;
  std::function<std::string()> health_check_;
  int stop_signal_ = 0;
  uint64_t reload_count_ = 0;
  uint64_t reload_failure_count_ = 0;
};

// For a process that holds a socket for each host or client. The table takes 128 KiB.
inline constexpr size_t kServerDescriptorCount = 16384;

// Raises the soft limit on descriptors, and grows the kernel's table to `count`. Call it before the first thread
// starts: in a threaded process each doubling of the table blocks for an RCU grace period, which takes tens of
// milliseconds.
void ReserveDescriptors(size_t count);

// A daemon's main function: parses the command line, loads the configuration, creates state_dir and calls `run`,
// which builds the service and calls Daemon::Run. Logs an exception from `run` and returns the exit code.
int RunDaemonMain(int argc, char** argv, const std::string& description, const std::function<void(Daemon&)>& run,
                  const std::function<void(CLI::App&)>& add_options = {});

}  // namespace epochwall
