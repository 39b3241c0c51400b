// Workers on real threads. The other tests run several workers in turn on one thread.
#include <gtest/gtest.h>

#include <semaphore>
#include <thread>

#include "tests/fixtures/pipeline/test_fleet.h"

namespace epochwall::datapath::testing {
namespace {

constexpr size_t kThreadCount = 3;
constexpr size_t kPairCount = 6;
constexpr size_t kFlowsPerRound = 24;

proto::Change DeletePort(const Vm& vm) {
  proto::Change change;
  change.set_delete_port(vm.port);
  return change;
}

// One worker of every host. It passes what it sends on to the receiving host itself.
class ThreadWorker final : public Output {
 public:
  ThreadWorker(Fleet& fleet, size_t index) : fleet_(fleet), index_(index) {}

  uint8_t* ReserveTunnel(TenantId, Endpoint peer, size_t size, uint32_t) override {
    return datagrams_[{running_host_, peer.address - GetTunnelAddress(0).address}].emplace_back(size).data();
  }
  uint8_t* ReserveVm(TenantId, Endpoint, size_t size, uint32_t, lease::Lease) override {
    if (on_delivery) std::exchange(on_delivery, nullptr)();
    return deliveries_.emplace_back(size).data();
  }
  // Returns the number of delivered frames.
  size_t SendFrames(Time time, size_t host_index, std::vector<Bytes> frames) {
    running_host_ = host_index;
    fleet_.GetDatapath(host_index).ProcessVmFrames(time, MakeInput(kVmAddress, frames), index_);
    while (!datagrams_.empty()) {
      auto batch = datagrams_.extract(datagrams_.begin());
      running_host_ = batch.key().second;
      fleet_.GetDatapath(running_host_)
          .ProcessTunnelDatagrams(time, MakeInput(GetTunnelAddress(batch.key().first), batch.mapped()), index_);
    }
    return std::exchange(deliveries_, {}).size();
  }

  std::function<void()> on_delivery;  // Called once, with a shard locked.
  std::atomic<Instant> round_start_time = Instant::max();

 private:
  static std::vector<Datagram> MakeInput(Endpoint source, std::vector<Bytes>& payloads) {
    std::vector<Datagram> input(payloads.size());
    std::ranges::transform(payloads, input.begin(), [&](Bytes& bytes) { return Datagram{source, bytes}; });
    return input;
  }

  Fleet& fleet_;
  size_t index_;
  size_t running_host_ = 0;
  std::map<std::pair<size_t, size_t>, std::vector<Bytes>> datagrams_;  // By source and destination host.
  std::vector<Bytes> deliveries_;
};

class DispatcherTest : public ::testing::Test {
 protected:
  // By default a worker waits for a descheduled one, so that each delivers the packets that it has sent.
  void StartFleet(Duration stall_timeout = 1h) {
    fleet.config.stall_timeout = stall_timeout;
    fleet.config.worker_count = kThreadCount;
    for (size_t index = 1; index <= kThreadCount; ++index)
      fleet.thread_outputs.push_back(&workers.emplace_back(fleet, index));
    for (size_t index = 0; index < 4; ++index) {
      fleet.Kill(index);
      fleet.Start(index);
    }
    std::vector<proto::Change> changes;
    for (uint64_t index = 0; index < kPairCount; ++index) {
      const Vm& client = clients.emplace_back(Vm{100 + index, 0, "10.0.0." + std::to_string(index + 1)});
      const Vm& server = servers.emplace_back(Vm{200 + index, 1, "10.0.1." + std::to_string(index + 1)});
      changes.insert(changes.end(), {client.PutPort(), server.PutPort(), client.PutRule(proto::Rule::EGRESS)});
    }
    fleet.Commit(1, changes);
    SetAllowed(true);
    fleet.Run(100ms);
  }
  void SetAllowed(bool is_allowed) {
    std::vector<proto::Change> changes(servers.size());
    std::ranges::transform(servers, changes.begin(), [&](const Vm& server) {
      return is_allowed ? server.PutRule(proto::Rule::INGRESS) : server.DeleteRule(proto::Rule::INGRESS);
    });
    fleet.Commit(1, changes);
  }
  // One datagram on each flow of the round. Returns how many arrived.
  size_t SendRound(ThreadWorker& worker, uint16_t round, bool is_reply) {
    std::vector<Bytes> frames;
    for (size_t flow = 0; flow < kFlowsPerRound; ++flow) {
      const Vm& client = clients[flow % kPairCount];
      const Vm& server = servers[flow % kPairCount];
      frames.push_back(is_reply
                           ? packet::BuildVmFrame(PortId{server.port}, server.BuildTo(client).BuildUdp(flow, round))
                           : packet::BuildVmFrame(PortId{client.port}, client.BuildTo(server).BuildUdp(round, flow)));
    }
    return worker.SendFrames({now}, is_reply ? 1 : 0, frames);
  }
  // The threads share `round_count` rounds, while this thread runs worker 0 and calls `between_steps`.
  void RunRounds(
      size_t round_count, const std::function<void(ThreadWorker&, uint16_t)>& run_round,
      const std::function<void(size_t)>& between_steps = [](size_t) {}) {
    std::atomic<size_t> next_round = 0;
    now = fleet.now();
    std::vector<std::jthread> threads;
    threads.reserve(workers.size());
    for (ThreadWorker& worker : workers) {
      threads.emplace_back([&] {
        for (size_t round = next_round++; round < round_count; round = next_round++) {
          worker.round_start_time = now.load();
          run_round(worker, round);
        }
        worker.round_start_time = Instant::max();
      });
    }
    // The pushes of a descheduled thread would be late in virtual time, and opens would then wait for the holders.
    const auto is_behind = [&](const ThreadWorker& worker) { return worker.round_start_time.load() < now.load(); };
    for (size_t step = 0; next_round < round_count; std::this_thread::yield()) {
      if (next_round < 8 * step || std::ranges::any_of(workers, is_behind)) continue;
      fleet.Run(10ms);
      now = fleet.now();
      between_steps(step++);
    }
  }

  Fleet fleet{4};
  std::deque<ThreadWorker> workers;
  std::vector<Vm> clients;
  std::vector<Vm> servers;
  std::atomic<Instant> now;
};

TEST_F(DispatcherTest, FlowsThatThreadsOpenAreReplicatedAndSurviveAWipe) {
  constexpr size_t kRoundCount = 1000;
  StartFleet();
  RunRounds(kRoundCount,
            [&](ThreadWorker& worker, uint16_t round) { EXPECT_EQ(SendRound(worker, round, false), kFlowsPerRound); });
  fleet.Run(1s);
  for (const size_t index : {0, 1}) fleet.Wipe(index);
  for (const size_t index : {0, 1}) fleet.Start(index);
  fleet.Run(1s);
  RunRounds(kRoundCount,
            [&](ThreadWorker& worker, uint16_t round) { EXPECT_EQ(SendRound(worker, round, true), kFlowsPerRound); });
  for (const size_t index : {0, 1})
    EXPECT_EQ(fleet.GetDatapath(index).GetStatus().entry_count, kRoundCount * kFlowsPerRound);
}

// A batch during an edit may meet both epochs, but each port's flows in it get one verdict.
TEST_F(DispatcherTest, APublishedEpochAppliesToEveryLaterBatchOfEveryWorker) {
  StartFleet();
  // Odd during an edit. Every other even value denies.
  std::atomic<size_t> phase = 0;
  const auto run_round = [&](ThreadWorker& worker, uint16_t round) {
    const size_t first_phase = phase;
    const size_t delivered_count = SendRound(worker, round % 16, false);
    EXPECT_EQ(delivered_count % (kFlowsPerRound / kPairCount), 0);
    if (first_phase % 2 != 0 || phase != first_phase) return;
    EXPECT_EQ(delivered_count, first_phase % 4 == 0 ? kFlowsPerRound : 0);
  };
  RunRounds(4000, run_round, [&](size_t step) {
    ++phase;
    SetAllowed(step % 2 != 0);
    ++phase;
  });
}

TEST_F(DispatcherTest, ShardsShareOneQuota) {
  constexpr size_t kQuota = 10'000;
  fleet.config.default_tenant_quota = kQuota;
  StartFleet();
  RunRounds(1000, [&](ThreadWorker& worker, uint16_t round) { SendRound(worker, round, false); });
  const size_t entry_count = fleet.GetDatapath(0).GetStatus().entry_count;
  EXPECT_GE(entry_count, kQuota);
  EXPECT_LT(entry_count, kQuota + kThreadCount * kFlowsPerRound);
  EXPECT_EQ(fleet.GetDatapath(0).GetDropCounts(TenantId{1})[static_cast<size_t>(DropReason::kQuotaExceeded)],
            1000 * kFlowsPerRound - entry_count);
}

// Each pause is longer than the stall timeout, so the workers resume while the control thread changes the other shards.
TEST_F(DispatcherTest, PortsAndHostsChangeWhileWorkersPause) {
  constexpr size_t kRoundCount = 1500;
  StartFleet(/*stall_timeout=*/0s);
  EXPECT_EQ(SendRound(workers[0], 0, false), kFlowsPerRound);
  std::atomic<size_t> delivered_count = 0;
  const auto run_round = [&](ThreadWorker& worker, uint16_t round) {
    worker.on_delivery = [] { std::this_thread::sleep_for(500us); };
    delivered_count += SendRound(worker, 0, round % 2 != 0);
  };
  RunRounds(kRoundCount, run_round, [&](size_t step) {
    const Vm vm{300 + step / 2, step % 2, "10.0.2.1", 2 + step / 4, 3};
    fleet.Commit(vm.tenant, {vm.PutPort()});
    fleet.Commit(0, {PutHost(step % 4, /*is_draining=*/step % 8 < 4)});
    if (step % 6 == 5) fleet.Commit(vm.tenant, {DeletePort(vm)});
  });
  fleet.Run(100ms);
  EXPECT_EQ(delivered_count + fleet.TakeDeliveries().size(), kRoundCount * kFlowsPerRound);
  for (const size_t index : {0, 1}) EXPECT_EQ(fleet.GetDatapath(index).GetStatus().stalled_shard_count, 0);
}

// Worker 1 of host 1 is paused in the shard of servers[0].
class StalledShardTest : public DispatcherTest {
 protected:
  StalledShardTest() {
    StartFleet(Config().stall_timeout);
    EXPECT_EQ(SendRound(workers[1], 0, false), kFlowsPerRound);
    fleet.Run(1s);
    now = fleet.now();
    workers[0].on_delivery = [this] { PauseWorker(); };
    thread_ = std::jthread([this] {
      const Bytes frame = packet::BuildVmFrame(PortId{clients[0].port}, clients[0].BuildTo(servers[0]).BuildUdp(0, 0));
      resumed_count_ = workers[0].SendFrames({now}, 0, {frame});
    });
    pause_.acquire();
    const auto is_stalled = [&](const Vm& vm) { return IsStalled(vm.port); };
    stalled_flow_count = std::ranges::count_if(servers, is_stalled) * kFlowsPerRound / kPairCount;
  }
  ~StalledShardTest() override {
    if (thread_.joinable()) ResumeWorker();
  }

  // Returns the number of frames that the worker has delivered.
  size_t ResumeWorker() {
    resumption_.release();
    thread_.join();
    return resumed_count_;
  }
  void PauseWorkerAtNextDelivery() {
    workers[0].on_delivery = [this] { PauseWorker(); };
    resumption_.release();
    pause_.acquire();
  }
  bool IsStalled(uint64_t port) const {
    const size_t shard_count = fleet.config.GetShardCount();
    return conntrack::GetShardIndex(PortId{port}, shard_count) ==
           conntrack::GetShardIndex(PortId{servers[0].port}, shard_count);
  }
  // On host 1.
  Vm CreateServer(bool is_stalled) {
    uint64_t port = servers.back().port + 1;
    while (IsStalled(port) != is_stalled) ++port;
    const Vm& server = servers.emplace_back(Vm{port, 1, "10.0.1." + std::to_string(servers.size() + 1)});
    fleet.Commit(1, {server.PutPort(), server.PutRule(proto::Rule::INGRESS)});
    return server;
  }
  // Returns the number of delivered frames.
  size_t SendDatagram(const Vm& source, const Vm& destination) {
    const Bytes frame = packet::BuildVmFrame(PortId{source.port}, source.BuildTo(destination).BuildUdp(0, 0));
    const size_t delivered_count = workers[1].SendFrames({now}, source.host_index, {frame});
    RunFleet(50ms);
    return delivered_count + fleet.TakeDeliveries().size();
  }
  void RunFleet(Duration duration) {
    fleet.Run(duration);
    now = fleet.now();
  }

  size_t stalled_flow_count = 0;

 private:
  // On the worker's thread.
  void PauseWorker() {
    pause_.release();
    resumption_.acquire();
  }

  std::binary_semaphore pause_{0};
  std::binary_semaphore resumption_{0};
  size_t resumed_count_ = 0;
  std::jthread thread_;
};

TEST_F(StalledShardTest, OtherShardsKeepTheirLeasesAndTheBacklogIsDelivered) {
  constexpr size_t kRoundCount = 30;
  for (uint16_t round = 1; round <= kRoundCount; ++round) {
    RunFleet(100ms);
    ASSERT_EQ(SendRound(workers[1], round, false), kFlowsPerRound - stalled_flow_count);
  }
  const Datapath& datapath = fleet.GetDatapath(1);
  EXPECT_EQ(datapath.GetStatus().stalled_shard_count, 1);
  EXPECT_EQ(datapath.GetDropCounts(), DropCounts{});
  EXPECT_THROW(datapath.ListRuleHits(TenantId{1}), ShardStalled);
  EXPECT_EQ(ResumeWorker(), 1 + kRoundCount * stalled_flow_count);
  EXPECT_EQ(datapath.GetStatus().stalled_shard_count, 0);
}

TEST_F(StalledShardTest, EditsApplyToOtherShardsAtOnceAndToTheBacklogLater) {
  const Epoch stalled_epoch = fleet.GetDatapath(1).GetMinShardEpoch();
  for (const bool is_allowed : {false, true, false}) {
    SetAllowed(is_allowed);
    RunFleet(1s);
    EXPECT_EQ(SendRound(workers[1], 0, false), is_allowed ? kFlowsPerRound - stalled_flow_count : 0);
    EXPECT_EQ(fleet.GetDatapath(1).GetMinShardEpoch(), stalled_epoch - 1);
  }
  EXPECT_EQ(ResumeWorker(), 1);
  EXPECT_EQ(fleet.GetDatapath(1).GetMinShardEpoch(), stalled_epoch + 3);
}

TEST_F(StalledShardTest, UpdateThatKeepsTheEpochIsAdoptedOnlyAfterTheStall) {
  Datapath& datapath = fleet.GetDatapath(1);
  policy::Store& store = fleet.GetHost(1).store;
  const Epoch epoch = store.applied_epoch();
  ASSERT_EQ(datapath.GetMinShardEpoch(), epoch);
  datapath.HandlePolicyChange(
      {now}, store.Apply(epoch, policy::testing::MakeDeltas(1, {servers[0].PutRule(proto::Rule::EGRESS)})));
  EXPECT_LT(datapath.GetMinShardEpoch(), epoch);
  ResumeWorker();
  EXPECT_EQ(datapath.GetMinShardEpoch(), epoch);
}

// The worker is paused again in the first of three chunks.
class PausedInBacklogTest : public StalledShardTest {
 protected:
  PausedInBacklogTest() {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(SendDatagram(clients[0], servers[0]), 0);
    PauseWorkerAtNextDelivery();
  }
};

TEST_F(PausedInBacklogTest, LaterChunksAreJudgedUnderAnEdit) {
  SetAllowed(false);
  RunFleet(3s);
  EXPECT_EQ(ResumeWorker(), 2);
}

TEST_F(PausedInBacklogTest, LaterChunksWaitForAnUpdateOfThePorts) {
  CreateServer(/*is_stalled=*/true);
  RunFleet(3s);
  EXPECT_EQ(SendDatagram(clients[0], servers[0]), 0);
  EXPECT_EQ(ResumeWorker(), 2);
  RunFleet(50ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 3);
}

TEST_F(StalledShardTest, NewPortWorksAtOnceInAnotherShardAndLaterInTheStalledOne) {
  const Vm other_server = CreateServer(/*is_stalled=*/false);
  const Vm stalled_server = CreateServer(/*is_stalled=*/true);
  fleet.Commit(0, {PutHost(2, /*is_draining=*/true)});
  RunFleet(3s);
  EXPECT_EQ(SendRound(workers[1], 0, false), kFlowsPerRound - stalled_flow_count);
  EXPECT_EQ(SendDatagram(clients[1], other_server), 1);
  EXPECT_EQ(SendDatagram(clients[1], stalled_server), 0);
  // The worker must not judge the backlog without the updates.
  EXPECT_EQ(ResumeWorker(), 1);
  RunFleet(50ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), stalled_flow_count + 1);
  EXPECT_EQ(fleet.GetDatapath(1).GetMinShardEpoch(), fleet.GetHost(1).store.applied_epoch());
  EXPECT_EQ(fleet.GetDatapath(1).GetDropCounts(), DropCounts{});
}

TEST_F(StalledShardTest, DeletedPortGetsNoPacketFromTheBacklog) {
  EXPECT_EQ(SendDatagram(clients[0], servers[0]), 0);
  fleet.Commit(1, {DeletePort(servers[0])});
  EXPECT_EQ(ResumeWorker(), 1);
  RunFleet(1s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(fleet.GetDatapath(1).GetTable().FindPartition(PortId{servers[0].port}), nullptr);
}

TEST_F(StalledShardTest, PortThatLeavesAndReturnsKeepsTheFlowsOfBothHosts) {
  Vm& server = servers[0];
  for (const size_t host_index : {2, 1}) {
    server.host_index = host_index;
    fleet.Commit(1, {server.PutPort()});
    RunFleet(3s);
    if (host_index == 2) {
      EXPECT_EQ(SendDatagram(clients[1], server), 1);
    }
  }
  ResumeWorker();
  RunFleet(1s);
  // No rule lets the server open a flow.
  for (const size_t index : {0, 1}) EXPECT_EQ(SendDatagram(server, clients[index]), 1);
  EXPECT_EQ(SendDatagram(server, clients[2]), 0);
}

TEST_F(StalledShardTest, FullBacklogIsCountedForItsTenant) {
  constexpr size_t kRoundCount = 150;
  const std::vector frames(
      100, packet::BuildVmFrame(PortId{clients[0].port}, clients[0].BuildTo(servers[0]).BuildUdp(0, 0, Bytes(1300))));
  for (size_t round = 0; round < kRoundCount; ++round) ASSERT_EQ(workers[1].SendFrames({now}, 0, frames), 0);
  const size_t drop_count = 1 + kRoundCount * frames.size() - ResumeWorker();
  EXPECT_GT(drop_count, 0);
  EXPECT_EQ(fleet.GetDatapath(1).GetDropCounts(TenantId{1})[static_cast<size_t>(DropReason::kReceiveOverflow)],
            drop_count);
}

}  // namespace
}  // namespace epochwall::datapath::testing
