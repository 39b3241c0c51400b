// The pipeline alone, in memory: one switch with tags, the state file's layout and both backup streams on.
//
// Traffic is skewed (a connection's share of packets falls with its rank), half from the VMs and half from the tunnel,
// in calls of 256 datagrams. Every packet must come out. The peer and the backup holders are real datapaths, whose
// time is not counted.
#include <benchmark/benchmark.h>
#include <sys/mman.h>

#include <cmath>
#include <numeric>
#include <random>

#include "datapath/test_fleet.h"

namespace epochwall::datapath::testing {
namespace {

constexpr size_t kHostCount = 3;
constexpr uint64_t kPortsPerHost = 40;
constexpr size_t kCallSize = 256;
constexpr size_t kTraceSize = 1 << 20;
constexpr uint32_t kMaxEntries = 4'000'000;

Duration GetCpuTime() {
  timespec reading{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

class MappedStorage final : public conntrack::Storage {
 public:
  ~MappedStorage() override { munmap(bytes_, capacity_); }
  std::span<uint8_t> GetBytes() override { return {static_cast<uint8_t*>(bytes_), size_}; }
  bool Grow(size_t byte_count) override {
    size_ = byte_count;
    return true;
  }

 private:
  size_t capacity_ = Datapath::GetMaxStorageSize(kMaxEntries);
  size_t size_ = 0;
  void* bytes_ = mmap(nullptr, capacity_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
};

// Datagrams side by side in one allocation, as in a socket's buffers.
class Arena {
 public:
  explicit Arena(size_t byte_count) : bytes_(byte_count) {}

  uint8_t* Append(Endpoint endpoint, size_t size) {
    if (size_ + size > bytes_.size()) throw std::length_error("the arena is full");
    uint8_t* bytes = &bytes_[std::exchange(size_, size_ + size)];
    datagrams_.push_back({endpoint, {bytes, size}});
    return bytes;
  }
  void Append(Endpoint endpoint, packet::ByteSpan bytes) { std::ranges::copy(bytes, Append(endpoint, bytes.size())); }
  void Clear() {
    size_ = 0;
    datagrams_.clear();
  }
  std::span<const Datagram> datagrams() const { return datagrams_; }

 private:
  Bytes bytes_;
  size_t size_ = 0;
  std::vector<Datagram> datagrams_;
};

struct Switch final : Output {
  uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t) override { return tunnel.Append(peer, size); }
  uint8_t* ReserveVm(Endpoint address, size_t size, uint32_t, Instant) override { return vm.Append(address, size); }

  Arena tunnel{8 << 20};
  Arena vm{8 << 20};
  MappedStorage storage;
  std::unique_ptr<Datapath> datapath;
};

struct Workload {
  size_t connection_count = 0;
  size_t payload_size = 24;  // A 64-byte TCP packet.
  bool has_large_policy = false;
};

// Host 0 is measured. Its VMs are the clients, and host 1 has the servers.
class Testbed {
 public:
  explicit Testbed(const Workload& workload) : payload_(workload.payload_size) {
    Commit(0, {PutHost(0), PutHost(1), PutHost(2)});
    Commit(1, MakePolicy(workload.has_large_policy));
    for (size_t index = 0; index < kHostCount; ++index) Start(index);
    Settle(1s);
    Arena frames(1 << 20);
    for (size_t first = 0; first < workload.connection_count; first += kCallSize) {
      for (const size_t host : {0, 1}) {
        frames.Clear();
        for (size_t number = first; number < std::min(first + kCallSize, workload.connection_count); ++number) {
          frames.Append(kVmAddress, BuildFrame(number, host, host == 0 ? packet::kTcpSyn : packet::kTcpAck));
        }
        switches_[host].datapath->ProcessVmFrames(time_, frames.datagrams());
        Settle(0s);
      }
    }
    Settle(100ms);
  }

  void Start(size_t index) {
    const Config config{
        "bench",    "host-" + std::to_string(index), GetTunnelAddress(index), {{1, {2}}}, ++seed_, kMaxEntries,
        kMaxEntries};
    switches_[index].datapath =
        std::make_unique<Datapath>(config, store_, leases_, switches_[index].storage, switches_[index], time_);
  }
  void Commit(uint64_t scope, const std::vector<proto::Change>& changes) {
    const policy::CommitResult result =
        store_.Apply(store_.applied_epoch() + 1, policy::testing::MakeDeltas(scope, changes));
    leases_.Add(time_.now, {0, time_.now + 24h}, lease::Grantor::kRelay);
    for (Switch& node : switches_) {
      if (node.datapath) node.datapath->HandlePolicyChange(time_, result);
    }
  }
  // Makes every entry stale, and denies nothing.
  void EditPolicy() {
    Commit(1, {policy::testing::PutRule(store_.applied_epoch() + 1'000'000, 99, proto::Rule::EGRESS)});
  }

  Bytes BuildFrame(size_t connection, size_t host, uint8_t flags) const {
    const Vm& client = vms_[connection % kPortsPerHost];
    const Vm& server = vms_[kPortsPerHost + connection / kPortsPerHost % kPortsPerHost];
    const auto client_port = static_cast<uint16_t>(1024 + connection / (kPortsPerHost * kPortsPerHost));
    const auto server_port = static_cast<uint16_t>(2000 + connection % 997);
    const auto& [source, destination] = host == 0 ? std::tie(client, server) : std::tie(server, client);
    const packet::TcpFields fields = host == 0 ? packet::TcpFields{client_port, server_port, flags}
                                               : packet::TcpFields{server_port, client_port, flags};
    return packet::BuildVmFrame(PortId{source.port}, source.BuildTo(destination).BuildTcp(fields, payload_));
  }
  // Appends one frame from the measured host's VM, and one datagram from its peer.
  void AppendPacketPair(size_t outbound_connection, size_t inbound_connection, Arena& frames, Arena& datagrams) {
    frames.Append(kVmAddress, BuildFrame(outbound_connection, 0, packet::kTcpAck));
    const Bytes reply = BuildFrame(inbound_connection, 1, packet::kTcpAck);
    const Datagram frame{kVmAddress, reply};
    switches_[1].datapath->ProcessVmFrames(time_, {&frame, 1});
    datagrams.Append({}, switches_[1].tunnel.datagrams().front().bytes);
    switches_[1].tunnel.Clear();
  }

  // Runs `work` on the measured switch, adding its CPU time to the total.
  template <typename Function>
  Duration Measure(Function work) {
    const Duration start = GetCpuTime();
    work(*switches_[0].datapath, time_);
    const Duration elapsed = GetCpuTime() - start;
    measured_time_ += elapsed;
    return elapsed;
  }
  // Advances the time, then runs every switch until no datagram is in flight.
  void Settle(Duration duration) {
    time_.now += duration;
    for (bool is_busy = true; is_busy;) {
      is_busy = false;
      for (size_t index = 0; index < kHostCount; ++index) is_busy |= RunSwitch(index);
    }
  }
  size_t TakeOutputCount() {
    const size_t count = switches_[0].tunnel.datagrams().size() + switches_[0].vm.datagrams().size();
    switches_[0].tunnel.Clear();
    switches_[0].vm.Clear();
    return count;
  }
  double TakeMeasuredSeconds() { return ToSeconds(std::exchange(measured_time_, {})); }
  Datapath& GetDatapath(size_t index) { return *switches_[index].datapath; }

 private:
  // The large policy has 1,000 rules per VM, half of them on a group of 50,000 prefixes.
  std::vector<proto::Change> MakePolicy(bool is_large) {
    std::vector<proto::Change> changes;
    std::vector<std::string> prefixes;
    for (uint64_t index = 0; index < 2 * kPortsPerHost; ++index) {
      const Vm& vm = vms_.emplace_back(
          Vm{100 + index, index / kPortsPerHost, IpAddress::FromV4(0x0a000000 + index * 2500).ToString()});
      changes.push_back(vm.PutPort());
      changes.back().mutable_put_port()->set_security_groups(0, 7);
    }
    const uint32_t prefix_count = is_large ? 50'000 : 0;
    prefixes.reserve(prefix_count);
    for (uint32_t index = 0; index < prefix_count; ++index) {
      prefixes.push_back(IpAddress::FromV4(0x0a000000 + index * 4).ToString() + "/31");
    }
    changes.push_back(policy::testing::UpdateGroup(8, prefixes));
    for (uint32_t index = 0; index < (is_large ? 1000 : 2); ++index) {
      changes.push_back(
          policy::testing::PutRule(1000 + index, 7, index % 2 == 0 ? proto::Rule::INGRESS : proto::Rule::EGRESS));
      if (!is_large) continue;
      proto::Rule& rule = *changes.back().mutable_put_rule();
      rule.set_protocol(IPPROTO_TCP);
      rule.set_port_range_min(2000 + index / 2 * 2);
      rule.set_port_range_max(2001 + index / 2 * 2);
      if (index % 2 == 0) rule.set_remote_address_group(8);
    }
    return changes;
  }
  template <typename Function>
  void RunOn(size_t index, Function work) {
    index == 0 ? static_cast<void>(Measure(work)) : work(*switches_[index].datapath, time_);
  }
  bool RunSwitch(size_t index) {
    Switch& node = switches_[index];
    const bool is_due = node.datapath->GetNextDeadline() <= time_.now;
    if (is_due) RunOn(index, [](Datapath& datapath, Time time) { datapath.Tick(time); });
    const bool has_output = !node.tunnel.datagrams().empty();
    for (size_t peer = 0; peer < kHostCount; ++peer) {
      std::vector<Datagram> datagrams;
      std::ranges::copy_if(node.tunnel.datagrams(), std::back_inserter(datagrams),
                           [&](const Datagram& datagram) { return datagram.source == GetTunnelAddress(peer); });
      if (!datagrams.empty())
        RunOn(peer, [&](Datapath& datapath, Time time) { datapath.ProcessTunnelDatagrams(time, datagrams); });
    }
    node.tunnel.Clear();
    node.vm.Clear();
    return is_due || has_output;
  }

  Bytes payload_;
  Time time_{Instant(1000s), WallTime(500'000h)};
  uint64_t seed_ = 0;
  policy::Store store_;
  lease::LeaseSet leases_;
  std::vector<Vm> vms_;
  std::array<Switch, kHostCount> switches_;
  Duration measured_time_{};
};

// Packets in both directions, which a run replays.
struct Trace {
  Trace(Testbed& testbed, const Workload& workload, size_t pair_count, bool is_uniform)
      : frames(pair_count * (workload.payload_size + 48)), datagrams(pair_count * (workload.payload_size + 108)) {
    std::mt19937_64 random(1);
    std::vector<uint32_t> by_rank(workload.connection_count);
    std::iota(by_rank.begin(), by_rank.end(), 0);
    std::ranges::shuffle(by_rank, random);
    const auto draw = [&] {
      const double position = std::uniform_real_distribution<double>()(random);
      return by_rank[static_cast<size_t>((is_uniform ? position : std::pow(position, 4)) * by_rank.size())];
    };
    for (size_t count = 0; count < pair_count; ++count) testbed.AppendPacketPair(draw(), draw(), frames, datagrams);
  }

  // Each call's input is first copied, untimed, as a receive system call would.
  void Replay(Testbed& testbed, benchmark::State& state) {
    for (size_t first = 0; first < frames.datagrams().size(); first += kCallSize) {
      for (const Arena* source : {&frames, &datagrams}) {
        received.Clear();
        for (const Datagram& datagram : source->datagrams().subspan(first, kCallSize))
          received.Append(datagram.source, datagram.bytes);
        const auto process = source == &frames ? &Datapath::ProcessVmFrames : &Datapath::ProcessTunnelDatagrams;
        call_times.push_back(
            testbed.Measure([&](Datapath& datapath, Time time) { (datapath.*process)(time, received.datagrams()); }));
        if (testbed.TakeOutputCount() != kCallSize) state.SkipWithError("a packet was dropped");
      }
    }
  }
  // The rate over the fastest 16,384 consecutive packets. On a shared machine it varies far less than the mean.
  double GetPeakRate() const {
    constexpr size_t kCallCount = 64;
    Duration best = Duration::max();
    for (auto first = call_times.begin(); first != call_times.end(); first += kCallCount) {
      best = std::min(best, std::reduce(first, first + kCallCount));
    }
    return kCallCount * kCallSize / ToSeconds(best);
  }

  Arena frames;
  Arena datagrams;
  Arena received{1 << 20};
  std::vector<Duration> call_times;
};

// Arguments: connections, TCP payload bytes, whether traffic is uniform.
void ForwardEstablished(benchmark::State& state) {
  const Workload workload{static_cast<size_t>(state.range(0)), static_cast<size_t>(state.range(1))};
  const size_t pair_count = workload.payload_size > 100 ? kTraceSize / 8 : kTraceSize;
  Testbed testbed(workload);
  Trace trace(testbed, workload, pair_count, state.range(2) != 0);
  trace.Replay(testbed, state);
  for (auto _ : state) {
    testbed.TakeMeasuredSeconds();
    trace.Replay(testbed, state);
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
  }
  state.SetItemsProcessed(state.iterations() * 2 * pair_count);
  state.counters["peak_rate"] = trace.GetPeakRate();
}
BENCHMARK(ForwardEstablished)
    ->Args({50'000, 24, 0})
    ->Args({50'000, 24, 1})
    ->Args({50'000, 1360, 0})
    ->Args({250'000, 24, 0})
    ->Args({2'000'000, 24, 0})
    ->UseManualTime()
    ->Iterations(10);

// Each SYN, the SYN-ACK, and the backups of both. The table grows from empty, so page faults count.
void OpenConnections(benchmark::State& state) {
  for (auto _ : state) {
    Testbed testbed({static_cast<size_t>(state.range(0))});
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
    if (testbed.GetDatapath(1).GetStatus().entry_count != static_cast<size_t>(state.range(0)))
      state.SkipWithError("an open was refused");
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(OpenConnections)->Arg(1'000'000)->UseManualTime()->Iterations(3);

// The 2 x 131,072 packets that follow an edit which makes 250,000 entries stale, or follow no edit.
// Arguments: whether there is an edit, whether traffic is uniform.
void ForwardAfterEdit(benchmark::State& state) {
  const Workload workload{.connection_count = 250'000, .has_large_policy = true};
  Testbed testbed(workload);
  Trace trace(testbed, workload, kTraceSize / 8, state.range(1) != 0);
  std::vector<double> longest_calls;
  for (auto _ : state) {
    if (state.range(0) != 0) testbed.EditPolicy();
    testbed.TakeMeasuredSeconds();
    trace.call_times.clear();
    trace.Replay(testbed, state);
    longest_calls.push_back(ToSeconds(std::ranges::max(trace.call_times)) * 1e6);
    state.SetIterationTime(testbed.TakeMeasuredSeconds());
  }
  const size_t packet_count = state.iterations() * kTraceSize / 4;
  state.SetItemsProcessed(packet_count);
  std::ranges::sort(longest_calls);
  state.counters["longest_call_us"] = longest_calls[longest_calls.size() / 2];
  state.counters["revalidated_share"] =
      static_cast<double>(testbed.GetDatapath(0).GetCounters().revalidations) / packet_count;
}
BENCHMARK(ForwardAfterEdit)->ArgsProduct({{0, 1}, {0, 1}})->UseManualTime()->Iterations(21);

// What eager revalidation would cost per edit: reclassifying every entry, which is what a scan does to stale ones.
void SweepAfterEdit(benchmark::State& state) {
  Testbed testbed({.connection_count = 250'000, .has_large_policy = true});
  testbed.EditPolicy();
  for (auto _ : state) {
    size_t allowed_count = 0;
    testbed.GetDatapath(0).ScanConnections({}, 0, kMaxEntries,
                                           [&](const ConnectionView& view) { allowed_count += view.verdict.allowed; });
    if (allowed_count != 250'000) state.SkipWithError("a connection was denied");
  }
}
BENCHMARK(SweepAfterEdit)->Unit(benchmark::kMillisecond)->Iterations(10);

// The pages are already mapped, so this leaves out page faults.
void AttachStateFile(benchmark::State& state) {
  Testbed testbed({static_cast<size_t>(state.range(0))});
  for (auto _ : state) testbed.Start(0);
  if (testbed.GetDatapath(0).GetStatus().attached_entry_count != static_cast<size_t>(state.range(0)))
    state.SkipWithError("an entry was lost");
}
BENCHMARK(AttachStateFile)->Arg(0)->Arg(50'000)->Arg(250'000)->Unit(benchmark::kMillisecond)->Iterations(20);

}  // namespace
}  // namespace epochwall::datapath::testing
