// The middle of an edit's path over real TLS links, on loopback or (as root) an emulated network: from
// Replicator::Append until the last Subscriber has it. One relay holds the policy of the whole fleet (2,000 hosts,
// 80,000 ports, 6,000 tenants) and serves its fifth of the switches. They discard their updates, so applying one is not
// included. Edits are offered open-loop.
#include <benchmark/benchmark.h>

#include <atomic>
#include <cmath>
#include <thread>

#include "common/daemon.h"
#include "common/logging.h"
#include "control/relay/relay.h"
#include "protocol/replication/link_driver.h"
#include "protocol/replication/replicator.h"
#include "protocol/replication/subscriber.h"
#include "tests/fixtures/relay/edits.h"
#include "tests/fixtures/relay/emulated_network.h"
#include "tests/fixtures/relay/identities.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kHostCount = 2000;
constexpr uint64_t kServedHostCount = kHostCount / 5;
constexpr uint64_t kTenantCount = 6000;
constexpr uint64_t kFirstTenant = 10'000;
constexpr uint64_t kWideTenantCount = 80;  // These are on 100 hosts or more.
constexpr uint64_t kFirstEditRule = 10'000'000;
constexpr size_t kSwitchThreadCount = 4;
constexpr Duration kRunDuration = 8s;

struct Scenario {
  double edit_rate = 300;
  double size_bias = 0.5;       // A tenant edits in proportion to this power of its size. 0.5 is the fleet workloads'.
  double burst_rate = 0;        // Further edits, from the largest tenant.
  uint64_t starting_count = 0;  // Further switches, which start with no policy during the run.
  std::optional<EmulatedNetwork::Options> network;
};

// The largest tenant has 8,500 ports on 700 hosts.
uint64_t GetPortCount(uint64_t rank) { return 1 + 8500 / (rank + 1); }

policy::Deltas BuildFleetPolicy() {
  std::mt19937_64 random(1);
  policy::Deltas snapshots;
  *snapshots.Add() = PutHosts(kHostCount);
  uint64_t number = 100'000;
  for (uint64_t rank = 0; rank < kTenantCount; ++rank) {
    proto::ScopeDelta& scope = *snapshots.Add();
    const uint64_t tenant = kFirstTenant + rank;
    std::vector<uint64_t> hosts(std::min<uint64_t>(GetPortCount(rank), 850));
    for (uint64_t& host : hosts) host = 1 + random() % kHostCount;
    for (uint64_t index = 0; index < GetPortCount(rank); ++index) {
      scope.MergeFrom(PutPort(tenant, ++number, hosts[index % hosts.size()]));
    }
    for (uint32_t index = 0; index < 20 + GetPortCount(rank) / 10; ++index)
      scope.MergeFrom(PutRule(tenant, ++number, index));
  }
  for (proto::ScopeDelta& scope : snapshots) scope.set_kind(proto::ScopeDelta::SNAPSHOT);
  return snapshots;
}

double ReadCpuSeconds(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return ToSeconds(std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec));
}

double ReadCpuSeconds(std::jthread& thread) {
  clockid_t clock = 0;
  pthread_getcpuclockid(thread.native_handle(), &clock);
  return ReadCpuSeconds(clock);
}

struct Edit {
  uint64_t tenant_rank = 0;
  Instant due_at;
  std::atomic<Instant> last_received_at{};
};

struct DiscardingSwitch final : replication::Subscriber::Owner {
  DiscardingSwitch(EventLoop& loop, proto::TlsFiles files, replication::Subscriber::Options options,
                   std::span<Edit> timed)
      : tls(std::move(files)), driver(loop, tls, 0), subscriber(std::move(options), driver, *this), edits(timed) {
    tls.GetAsioContext();
  }

  void RunPreloadWork(Instant /*now*/, std::function<void()> /*work*/,
                      std::function<void(Instant)> /*finish*/) override {}
  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override {
    const proto::PolicyUpdate& update = queued.update;
    for (const proto::ScopeDelta& delta : update.deltas()) {
      const uint64_t index = delta.changes_size() == 1 ? delta.changes(0).put_rule().number() - kFirstEditRule : -1;
      if (index >= edits.size()) continue;
      std::atomic<Instant>& latest = edits[index].last_received_at;
      for (Instant seen = latest; seen < now && !latest.compare_exchange_weak(seen, now);) continue;
    }
    if (loaded_at.load() == Instant()) loaded_at = now;
    subscriber.FinishUpdate(now);
  }
  void AddLease(Instant /*now*/, lease::Lease /*lease*/) override {}
  void HandleQuery(Instant /*now*/, uint64_t /*query_id*/, std::string_view /*payload*/) override {}
  uint64_t GetConnectionCount() override { return 0; }

  TlsContext tls;
  replication::LinkDriver driver;
  replication::Subscriber subscriber;
  std::span<Edit> edits;
  std::atomic<Instant> loaded_at{};
};

// Switches on threads of their own. They connect at Start, all at once.
class SwitchGroup {
 public:
  SwitchGroup(const Identities& identities, const proto::Relay& relay, uint64_t first_host, uint64_t host_count,
              std::span<Edit> timed_edits) {
    for (uint64_t host = first_host; host < first_host + host_count; ++host) {
      const std::string suffix = std::to_string(host);
      switches_.emplace_back(loops_[host % loops_.size()], identities.Issue("switch-" + suffix, "switch"),
                             replication::Subscriber::Options{"cluster", "host-" + suffix, {relay}, host}, timed_edits);
    }
  }
  ~SwitchGroup() {
    for (EventLoop& loop : loops_) loop.Stop();
  }

  void Start() {
    started_at_ = BootClock::now();
    for (DiscardingSwitch& node : switches_) node.driver.Start(node.subscriber);
    for (EventLoop& loop : loops_) threads_.emplace_back([&loop] { loop.Run(); });
  }

  double SumCpuSeconds() {
    double sum = 0;
    for (std::jthread& thread : threads_) sum += ReadCpuSeconds(thread);
    return sum;
  }

  // Nothing until every switch has its policy.
  std::optional<Duration> GetLoadDuration() const {
    Duration longest{};
    for (const DiscardingSwitch& node : switches_) {
      if (node.loaded_at.load() == Instant()) return std::nullopt;
      longest = std::max(longest, node.loaded_at.load() - started_at_);
    }
    return longest;
  }

 private:
  std::array<EventLoop, kSwitchThreadCount> loops_;
  std::deque<DiscardingSwitch> switches_;
  std::vector<std::jthread> threads_;
  Instant started_at_;
};

class RelayThread {
 public:
  RelayThread(const Identities& identities, bool is_remote) : tls_(identities.Issue("relay-0", "relay")) {
    Endpoint endpoint =
        driver_.Listen(is_remote ? Endpoint{EmulatedNetwork::kLocalAddress, EmulatedNetwork::kServerPort}
                                 : Endpoint{INADDR_LOOPBACK, 0});
    if (is_remote) endpoint.address = EmulatedNetwork::kRemoteAddress;
    address_.set_address(endpoint.ToString());
    driver_.Start(relay_);
    thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "relay");
      loop_.Run();
    });
  }
  ~RelayThread() { loop_.Stop(); }

  const proto::Relay& address() const { return address_; }

 private:
  EventLoop loop_;
  TlsContext tls_;
  replication::LinkDriver driver_{loop_, tls_, 0, 4};
  proto::Relay address_ = MakeRelay(0);
  Relay relay_{{"cluster", "relay-0", {address_}, 1}, driver_};
  std::jthread thread_;
};

struct InstantController final : replication::Replicator::Owner {
  InstantController(const Identities& identities, const proto::Relay& relay)
      : tls(identities.Issue("controller-0", "controller")), replicator({"cluster", {relay}}, driver, *this) {
    replicator.Reset(BootClock::now(), {1, "start"}, BuildFleetPolicy());
    replicator.SetActive(BootClock::now(), true);
    driver.Start(replicator);
  }

  void HandleCommit(Instant /*now*/, Epoch /*epoch*/) override {}
  void StartLeaseWrite(Instant now, uint64_t write_id) override {
    replicator.FinishLeaseWrite(now, write_id, replicator.head().epoch);
  }
  void HandleMissingRecords(Instant /*now*/, std::vector<replication::SealedRecord> /*records*/) override {}

  // Edits that are due together share one Append, as in a group commit.
  void OfferEdits(std::span<Edit> edits) {
    Timer timer(loop);
    for (size_t next = 0; next < edits.size();) {
      bool is_due = false;
      timer.StartAt(edits[next].due_at, [&] { is_due = true; });
      loop.RunUntil([&] { return is_due; }, 1min);
      std::vector<replication::SealedRecord> records;
      for (; next < edits.size() && edits[next].due_at <= BootClock::now(); ++next) {
        proto::LogRecord record;
        *record.add_deltas() = PutRule(kFirstTenant + edits[next].tenant_rank, kFirstEditRule + next, 1);
        record.add_rows()->set_value(std::string(500, 'r'));
        records.push_back(SealRecord(records.empty() ? replicator.head() : records.back().position, std::move(record)));
      }
      replicator.Append(BootClock::now(), records);
    }
  }
  void WaitForDelivery() {
    loop.RunUntil([] { return false; }, 1s);
  }

  EventLoop loop;
  TlsContext tls;
  replication::LinkDriver driver{loop, tls, 0};
  replication::Replicator replicator;
};

// Poisson arrivals.
void ScheduleEdits(const Scenario& scenario, std::span<Edit> edits) {
  const double rate = scenario.edit_rate + scenario.burst_rate;
  std::mt19937_64 random(2);
  std::discrete_distribution<uint64_t> choose_rank(kTenantCount, 0, kTenantCount, [&](double rank) {
    return std::pow(GetPortCount(std::floor(rank)), scenario.size_bias);
  });
  Instant due_at = BootClock::now() + 100ms;
  for (Edit& edit : edits) {
    due_at += FromSeconds(std::exponential_distribution(rate)(random));
    edit.due_at = due_at;
    edit.tenant_rank = std::bernoulli_distribution(scenario.burst_rate / rate)(random) ? 0 : choose_rank(random);
  }
}

void ReportLatencies(benchmark::State& state, const std::string& prefix, std::span<Edit> edits, uint64_t first_rank) {
  std::vector<double> latencies;
  for (const Edit& edit : edits) {
    if (edit.tenant_rank < first_rank || edit.tenant_rank >= kWideTenantCount) continue;
    if (edit.last_received_at.load() == Instant()) return state.SkipWithError("an edit was not delivered");
    latencies.push_back(ToMilliseconds(edit.last_received_at.load() - edit.due_at));
  }
  std::ranges::sort(latencies);
  state.counters[prefix + "p50_ms"] = latencies[latencies.size() / 2];
  state.counters[prefix + "p99_ms"] = latencies[latencies.size() * 99 / 100];
  state.counters[prefix + "max_ms"] = latencies.back();
}

void FanOutWideEdits(benchmark::State& state, const Scenario& scenario) {
  spdlog::set_level(spdlog::level::err);
  ReserveDescriptors(kServerDescriptorCount);
  std::vector<Edit> edits(static_cast<size_t>((scenario.edit_rate + scenario.burst_rate) * ToSeconds(kRunDuration)));
  std::optional<EmulatedNetwork> network;
  if (scenario.network && geteuid() != 0) return state.SkipWithError("the emulated network needs root");
  if (scenario.network) network.emplace(*scenario.network);
  const Identities identities;
  RelayThread relay(identities, network.has_value());
  SwitchGroup served(identities, relay.address(), 1, kServedHostCount, edits);
  SwitchGroup starting(identities, relay.address(), 1 + kServedHostCount, scenario.starting_count, {});
  InstantController controller(identities, relay.address());
  controller.loop.RunUntil([&] { return controller.replicator.committed_epoch() > 0; }, 1min);
  served.Start();
  if (!controller.loop.RunUntil([&] { return served.GetLoadDuration().has_value(); }, 1min)) {
    return state.SkipWithError("the switches did not load their policy");
  }
  state.counters["cold_start_ms"] = ToMilliseconds(*served.GetLoadDuration());

  const auto read_relay_cpu_seconds = [&] {
    return ReadCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - served.SumCpuSeconds() -
           starting.SumCpuSeconds() - (network ? ReadCpuSeconds(network->thread()) : 0);
  };
  for ([[maybe_unused]] auto iteration : state) {
    ScheduleEdits(scenario, edits);
    Timer storm_timer(controller.loop);
    storm_timer.StartAfter(1s, [&] { starting.Start(); });
    const double initial_cpu_seconds = read_relay_cpu_seconds();
    controller.OfferEdits(edits);
    state.counters["relay_cores"] = (read_relay_cpu_seconds() - initial_cpu_seconds) / ToSeconds(kRunDuration);
  }
  controller.WaitForDelivery();
  ReportLatencies(state, "", edits, 0);
  if (scenario.burst_rate > 0) ReportLatencies(state, "others_", edits, 1);
  if (scenario.starting_count > 0)
    state.counters["storm_ms"] = ToMilliseconds(starting.GetLoadDuration().value_or(-1ms));
}

// Like the paths between the test machines, whose limit is packets: 30 us each is 400 Mbit/s at the full size.
constexpr EmulatedNetwork::Options kNetwork{2400us, 0, 30us};
constexpr EmulatedNetwork::Options kLossyNetwork{2400us, 0.0005, 30us};

[[maybe_unused]] const bool kIsRegistered = [] {
  const std::map<std::string, Scenario> scenarios = {
      {"fleet", {}},
      {"renewals", {.edit_rate = 10}},
      {"fleet_10000", {.edit_rate = 10000}},
      {"wide", {.size_bias = 1}},
      {"wide_10000", {.edit_rate = 10000, .size_bias = 1}},
      {"burst", {.burst_rate = 3000}},
      {"starting", {.starting_count = 400}},
      {"network", {.network = kNetwork}},
      {"network_burst", {.burst_rate = 3000, .network = kNetwork}},
      {"network_loss", {.network = kLossyNetwork}},
      {"network_starting", {.starting_count = 40, .network = kNetwork}},
  };
  for (const auto& [name, scenario] : scenarios) {
    benchmark::RegisterBenchmark(name.c_str(), FanOutWideEdits, scenario)->Iterations(1)->Unit(benchmark::kSecond);
  }
  return true;
}();

}  // namespace
}  // namespace epochwall::relay::testing
