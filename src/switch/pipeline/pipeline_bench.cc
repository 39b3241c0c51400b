// The pipeline alone, in memory: one switch with encryption and three replicas on.
//
// Traffic is skewed (a connection's share of packets falls with its rank), half from the VMs and half from the tunnel,
// in calls of 256 datagrams. TCP sequence numbers start at random and advance. Exactly the allowed packets must come
// out. The peer and the holders are real datapaths, whose time is not counted.
#include <benchmark/benchmark.h>

#include <cmath>
#include <numeric>

#include "switch/packet/tunnel.h"
#include "switch/pipeline/rule_hit_counts.h"
#include "tests/fixtures/pipeline/bench_testbed.h"

namespace epochwall::datapath::testing {
namespace {

constexpr size_t kTraceSize = 1 << 20;
// The virtual time of one call, as at 12 Mpps. It paces the pushes and the sweeper.
constexpr Duration kCallInterval = 21us;

// Packets in both directions, which a run replays with ever higher sequence numbers.
class Trace {
 public:
  Trace(Testbed& testbed, const Workload& workload, size_t pair_count, bool is_uniform)
      : testbed_(testbed),
        packets_{Arena(pair_count * (workload.payload_size + 48)), Arena(pair_count * (workload.payload_size + 112))},
        best_call_times_(2 * pair_count / kCallSize, Duration::max()) {
    std::mt19937_64 random(1);
    std::vector<uint32_t> by_rank(workload.connection_count);
    std::iota(by_rank.begin(), by_rank.end(), 0);
    std::ranges::shuffle(by_rank, random);
    const std::vector<SequenceNumbers> initial = testbed.sequences();
    for (size_t count = 0; count < pair_count; ++count) {
      for (std::vector<PacketInfo>& infos : infos_) {
        const double position = std::uniform_real_distribution<double>()(random);
        infos.push_back(
            {by_rank[static_cast<size_t>((is_uniform ? position : std::pow(position, 4)) * by_rank.size())]});
      }
      testbed.AppendPacketPair(infos_[0].back().connection, infos_[1].back().connection, packets_[0], packets_[1]);
    }
    for (std::vector<PacketInfo>& infos : infos_) {
      for (PacketInfo& info : infos) {
        std::ranges::transform(testbed.sequences()[info.connection], initial[info.connection], info.strides.begin(),
                               std::minus());
      }
    }
  }

  // Returns the longest call.
  Duration Replay(benchmark::State& state, bool are_odd_clients_allowed = true) {
    Duration longest{};
    for (size_t call = 0; call < best_call_times_.size(); ++call) {
      const size_t host = call % 2;
      const size_t first = call / 2 * kCallSize;
      Receive(host, first);
      const auto process = host == 0 ? &Datapath::ProcessVmFrames : &Datapath::ProcessTunnelDatagrams;
      const Duration elapsed =
          testbed_.Measure([&](Datapath& datapath, Time time) { (datapath.*process)(time, received_.datagrams(), 0); });
      longest = std::max(longest, elapsed);
      best_call_times_[call] = std::min(best_call_times_[call], elapsed);
      const size_t expected_count = std::ranges::count_if(
          std::span(infos_[host]).subspan(first, kCallSize),
          [&](const PacketInfo& info) { return are_odd_clients_allowed || info.connection % 2 == 0; });
      if (testbed_.TakeOutputCount() != expected_count) state.SkipWithError("a packet got the wrong verdict");
      testbed_.Settle(kCallInterval);
    }
    ++replay_count_;
    return longest;
  }
  // The rate if each call took its shortest time of all replays. It leaves out background work, and on a shared
  // machine it varies far less than the mean.
  double GetBestRate() const {
    return best_call_times_.size() * kCallSize /
           ToSeconds(std::reduce(best_call_times_.begin(), best_call_times_.end()));
  }

 private:
  struct PacketInfo {
    uint32_t connection = 0;
    SequenceNumbers strides{};  // How far one replay advances the connection.
  };

  // Copies one call's input, untimed, as a receive system call would.
  void Receive(size_t host, size_t first) {
    received_.Clear();
    for (size_t index = first; index < first + kCallSize; ++index) {
      const Datagram& datagram = packets_[host].datagrams()[index];
      const std::span<uint8_t> copy = received_.Append(datagram.source, datagram.bytes);
      const auto advance_sequences = [&](uint8_t* ip_packet) {
        for (const size_t field : {0, 1}) {
          uint8_t* number = ip_packet + packet::kIpv4HeaderSize + 4 + 4 * field;
          packet::Store<uint32_t>(
              number, packet::Load<uint32_t>(number) + replay_count_ * infos_[host][index].strides[host ^ field]);
        }
      };
      host == 0 ? advance_sequences(&copy[packet::kVmLinkHeaderSize]) : resealer_.ResealPacket(copy, advance_sequences);
    }
  }

  Testbed& testbed_;
  // Both by the sending host: frames, then tunnel datagrams.
  std::array<Arena, 2> packets_;
  std::array<std::vector<PacketInfo>, 2> infos_;
  Arena received_{1 << 20};
  Resealer resealer_;
  std::vector<Duration> best_call_times_;
  uint32_t replay_count_ = 0;
};

// Arguments: connections, TCP payload bytes, whether traffic is uniform.
void MeasureForwarding(benchmark::State& state, Path path, bool has_limits = false) {
  const Workload workload{.connection_count = static_cast<size_t>(state.range(0)),
                          .payload_size = static_cast<size_t>(state.range(1)),
                          .path = path};
  const size_t pair_count = workload.payload_size > 100 ? kTraceSize / 8 : kTraceSize;
  Testbed testbed(workload);
  Trace trace(testbed, workload, pair_count, state.range(2) != 0);
  if (has_limits) testbed.LimitPorts();
  trace.Replay(state);
  for (auto _ : state) {
    testbed.TakeMeasuredSeconds();
    trace.Replay(state);
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
  }
  state.SetItemsProcessed(state.iterations() * 2 * pair_count);
  state.counters["best_rate"] = trace.GetBestRate();
}
void ForwardRouted(benchmark::State& state) { MeasureForwarding(state, Path::kRouted); }
void ForwardFloatingIp(benchmark::State& state) { MeasureForwarding(state, Path::kFloatingIp); }
void ForwardSnat(benchmark::State& state) { MeasureForwarding(state, Path::kSnat); }
void ForwardEstablished(benchmark::State& state) { MeasureForwarding(state, Path::kDirect); }
void ForwardLimited(benchmark::State& state) { MeasureForwarding(state, Path::kDirect, /*has_limits=*/true); }
BENCHMARK(ForwardLimited)->Args({500, 24, 0})->Args({50'000, 24, 0})->UseManualTime()->Iterations(10);
BENCHMARK(ForwardFloatingIp)->Args({50'000, 24, 0})->Args({50'000, 1360, 0})->UseManualTime()->Iterations(10);
BENCHMARK(ForwardSnat)->Args({50'000, 24, 0})->Args({50'000, 1360, 0})->UseManualTime()->Iterations(10);
BENCHMARK(ForwardRouted)
    ->Args({500, 24, 0})
    ->Args({50'000, 24, 0})
    ->Args({50'000, 1360, 0})
    ->UseManualTime()
    ->Iterations(10);
BENCHMARK(ForwardEstablished)
    ->Args({500, 24, 0})  // No cache misses in the table.
    ->Args({50'000, 24, 0})
    ->Args({50'000, 24, 1})
    ->Args({50'000, 1360, 0})
    ->Args({250'000, 24, 0})
    ->Args({2'000'000, 24, 0})
    ->UseManualTime()
    ->Iterations(10);

// Each handshake's three segments, and its pushes. The table grows from empty, so page faults count.
void OpenConnections(benchmark::State& state) {
  for (auto _ : state) {
    Testbed testbed({static_cast<size_t>(state.range(0))});
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
    state.counters["longest_call_us"] = ToSeconds(testbed.longest_call()) * 1e6;
    if (testbed.GetDatapath(1).GetStatus().entry_count != static_cast<size_t>(state.range(0)))
      state.SkipWithError("an open was refused");
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(OpenConnections)->Arg(1'000'000)->UseManualTime()->Iterations(3);

// These two run a switch with a flow log of every connection in turn with one without, so that a busy machine slows
// both. `share_of_unlogged` is the ratio of their rates. The writer's thread is left out.
// Arguments: connections, TCP payload bytes.
void ForwardLogged(benchmark::State& state) {
  Workload workload{static_cast<size_t>(state.range(0)), static_cast<size_t>(state.range(1))};
  Testbed plain(workload);
  workload.has_flow_log = true;
  Testbed logged(workload);
  const size_t pair_count = kTraceSize / (workload.connection_count > 100'000 ? 1 : 8);
  Trace plain_trace(plain, workload, pair_count, false), logged_trace(logged, workload, pair_count, false);
  plain.TakeMeasuredSeconds();
  logged.TakeMeasuredSeconds();
  for (auto _ : state) {
    plain_trace.Replay(state);
    logged_trace.Replay(state);
  }
  const double seconds = logged.TakeMeasuredSeconds();
  state.counters["share_of_unlogged"] = plain.TakeMeasuredSeconds() / seconds;
  state.counters["logged_rate"] = 2 * pair_count * state.iterations() / seconds;
}
BENCHMARK(ForwardLogged)->ArgsProduct({{500, 50'000}, {24}})->Args({50'000, 1360})->Iterations(60);
BENCHMARK(ForwardLogged)->Args({1'000'000, 24})->Iterations(20);

void OpenLoggedConnections(benchmark::State& state) {
  constexpr size_t kTurnSize = 64 * kCallSize;
  Workload workload{.connection_count = state.max_iterations * kTurnSize, .opens_connections = false};
  Testbed plain(workload);
  workload.has_flow_log = true;
  Testbed logged(workload);
  size_t first = 0;
  for (auto _ : state) {
    for (Testbed* const testbed : {&plain, &logged}) testbed->OpenConnections(first, first + kTurnSize);
    first += kTurnSize;
  }
  if (logged.flow_record_count() != first) state.SkipWithError("a flow record was omitted");
  const double seconds = logged.TakeMeasuredSeconds();
  state.counters["share_of_unlogged"] = plain.TakeMeasuredSeconds() / seconds;
  state.counters["logged_rate"] = first / seconds;
}
BENCHMARK(OpenLoggedConnections)->Iterations(61);

// Each waits for the holders.
void OpenSnatConnections(benchmark::State& state) {
  for (auto _ : state) {
    Testbed testbed({.connection_count = static_cast<size_t>(state.range(0)), .path = Path::kSnat});
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
    if (testbed.GetDatapath(0).GetStatus().entry_count != static_cast<size_t>(state.range(0)))
      state.SkipWithError("an open was refused");
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(OpenSnatConnections)->Arg(1'000'000)->UseManualTime()->Iterations(3);

// The 2 x 131,072 packets that follow an edit which makes 250,000 entries stale, in turn with as many that follow none.
// Arguments: whether the edit denies half of the connections, whether traffic is uniform, remote ports, services.
void ForwardAfterEdit(benchmark::State& state) {
  const Workload workload{.connection_count = 250'000,
                          .has_large_policy = true,
                          .server_count = static_cast<size_t>(state.range(2)),
                          .service_count = static_cast<size_t>(state.range(3))};
  const bool denies = state.range(0) != 0;
  Testbed testbed(workload);
  Trace trace(testbed, workload, kTraceSize / 8, state.range(1) != 0);
  std::vector<Duration> longest_calls;
  double steady_seconds = 0;
  double storm_seconds = 0;
  uint64_t revalidation_count = 0;
  for (auto _ : state) {
    testbed.TakeMeasuredSeconds();
    trace.Replay(state);
    steady_seconds += testbed.TakeMeasuredSeconds();
    denies ? testbed.SetOddClientsAllowed(false) : testbed.EditCoveringRule();
    const Counters before = testbed.GetDatapath(0).GetCounters();
    longest_calls.push_back(trace.Replay(state, !denies));
    revalidation_count += testbed.GetDatapath(0).GetCounters().revalidations - before.revalidations;
    const double seconds = testbed.TakeMeasuredSeconds();
    state.SetIterationTime(seconds);
    storm_seconds += seconds;
    if (!denies) continue;
    testbed.SetOddClientsAllowed(true);
    trace.Replay(state);
  }
  const size_t packet_count = state.iterations() * kTraceSize / 4;
  state.SetItemsProcessed(packet_count);
  std::ranges::sort(longest_calls);
  state.counters["longest_call_us"] = ToSeconds(longest_calls[longest_calls.size() / 2]) * 1e6;
  state.counters["revalidated_share"] = static_cast<double>(revalidation_count) / packet_count;
  state.counters["share_of_steady"] = steady_seconds / storm_seconds;
  state.counters["ns_per_revalidation"] = (storm_seconds - steady_seconds) * 1e9 / revalidation_count;
}
BENCHMARK(ForwardAfterEdit)
    ->ArgsProduct({{0, 1}, {0, 1}, {40}, {997}})
    ->ArgsProduct({{0}, {0, 1}, {40}, {3}})
    ->Args({0, 0, 10'000, 997})
    ->UseManualTime()
    ->Iterations(21);

// What eager revalidation would cost per edit: reclassifying every entry, which is what a scan does to stale ones.
void SweepAfterEdit(benchmark::State& state) {
  Testbed testbed({.connection_count = 250'000, .has_large_policy = true});
  testbed.EditCoveringRule();
  for (auto _ : state) {
    size_t allowed_count = 0;
    testbed.GetDatapath(0).ScanConnections({}, {}, kMaxEntries,
                                           [&](const ConnectionView& view) { allowed_count += view.verdict.allowed; });
    if (allowed_count != 250'000) state.SkipWithError("a connection was denied");
  }
}
BENCHMARK(SweepAfterEdit)->Unit(benchmark::kMillisecond)->Iterations(10);

// The pages are already mapped, so this leaves out page faults.
void AttachTable(benchmark::State& state) {
  Testbed testbed({static_cast<size_t>(state.range(0))});
  for (auto _ : state) testbed.Start(0);
  if (testbed.GetDatapath(0).GetStatus().attached_entry_count != static_cast<size_t>(state.range(0)))
    state.SkipWithError("an entry was lost");
}
BENCHMARK(AttachTable)->Arg(0)->Arg(50'000)->Arg(250'000)->Unit(benchmark::kMillisecond)->Iterations(20);

// What the rule hits of its predecessor add to a switch's start.
void AttachRuleHits(benchmark::State& state) {
  Testbed testbed({});
  RuleHitPool pool(testbed.GetDatapath(0).GetPages(), conntrack::PageStore::kRuleHitTag, SIZE_MAX);
  for (int64_t number = 1; number <= state.range(0); ++number)
    pool.AddRecord({TenantId{1}, static_cast<RuleId>(number), 1});
  for (auto _ : state) testbed.Start(0);
  if (std::ssize(testbed.GetDatapath(0).ListRuleHits({})) != state.range(0)) state.SkipWithError("a count was lost");
}
BENCHMARK(AttachRuleHits)->Arg(0)->Arg(10'000)->Arg(349'000)->Unit(benchmark::kMillisecond)->Iterations(20);

}  // namespace
}  // namespace epochwall::datapath::testing
