// A connection survives three wipes once it is 100 ms old, whatever the links to its holders do.
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

constexpr Duration kPromisedAge = 100ms;
constexpr size_t kPromisedCopyCount = 4;

class LateReplicationTest : public FleetTest {
 protected:
  LateReplicationTest() {
    fleet.Run(100ms);
    fleet.has_controller = false;
  }

  // The VMs' packets still pass at once.
  void ImpairPushes(int loss_percent, Duration delay) {
    LoseMessages([=, this](MessageType type, const TunnelSend&) {
      if (type != MessageType::kPush) return false;
      next_delay_ = delay;
      return static_cast<int>(random_() % 100) < loss_percent;
    });
    fleet.get_extra_delay = [this] { return std::exchange(next_delay_, Duration()); };
  }
  // Returns false if the packet that opens the connection has not arrived after `timeout`.
  bool Open(uint16_t client_port, Duration timeout = 5s) {
    Send(client, Build(client, server, {client_port, kServerPort, packet::kTcpSyn, 0, 0}));
    if (!WaitForDelivery(timeout)) return false;
    if (!GetParam().is_tcp) return true;
    Send(server, Build(server, client, {kServerPort, client_port, kTcpSynAck, 0, 1}));
    return WaitForDelivery(timeout);
  }
  bool WaitForDelivery(Duration timeout) {
    for (const Instant deadline = fleet.now() + timeout; fleet.now() < deadline;) {
      fleet.Run(1ms);
      if (!fleet.TakeDeliveries().empty()) return true;
    }
    return false;
  }
  // The switches that have the entry of either end.
  size_t CountCopies(uint16_t client_port) {
    size_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index) {
      const conntrack::Table& table = fleet.GetDatapath(index).GetTable();
      const auto lacks_connection = [&](conntrack::Slot slot) {
        const auto ports = table.GetKey(slot).ToTuple().ports;
        return !table.GetEntry(slot).IsConnection() || (ports.src_port != client_port && ports.dst_port != client_port);
      };
      count += std::ranges::any_of(table.partitions(), [&](const auto& item) {
        return table.Scan(item.second, 0, SIZE_MAX, lacks_connection) != conntrack::Table::kScanEnd;
      });
    }
    return count;
  }
  // Only the first opens wait, until the failures are noticed.
  void ExpectOpensDespiteFailures(const std::vector<size_t>& failed_hosts) {
    for (const size_t index : failed_hosts) fleet.Kill(index);
    for (uint16_t port = 1000; port < 1060; ++port) {
      ASSERT_TRUE(Open(port, port < 1010 ? 400ms : 10ms)) << port;
      fleet.Run(port < 1050 ? 100ms : 3s);
    }
  }
  static proto::Change PutPortWithPair(const Vm& vm, const std::string& address) {
    proto::Change change = vm.PutPort();
    change.mutable_put_port()->add_addresses(IpPrefix::Parse(address + "/32").value().Encode());
    change.mutable_put_port()->set_mac_address(std::string(5, '\2') + static_cast<char>(vm.port));
    change.mutable_put_port()->mutable_link()->set_fixed_ip_count(1);
    return change;
  }
  // Moves the VM whose packet opens the connection to a host that is a holder of the other's, or to the one that is
  // not. Returns the hosts without either VM.
  std::vector<size_t> MoveSender(bool is_holder) {
    Vm& sender = GetParam().is_tcp ? server : client;
    const size_t receiver_index = GetParam().is_tcp ? client.host_index : server.host_index;
    const std::vector<size_t> holders = ListHolders(receiver_index);
    std::vector<size_t> others;
    for (size_t index = 0; index < kHostCount; ++index) {
      if (index != receiver_index) others.push_back(index);
    }
    const auto destination =
        std::ranges::find(others, is_holder, [&](size_t index) { return std::ranges::count(holders, index) != 0; });
    fleet.has_controller = true;
    Migrate(sender, *destination);
    fleet.Run(5s);
    fleet.has_controller = false;
    others.erase(destination);
    return others;
  }
  void ExpectTimelyCopies() {
    // The switch learns of the link's state from the first connections.
    for (uint16_t port = 1000; port < 1010; ++port) {
      ASSERT_TRUE(Open(port));
      fleet.Run(kPromisedAge);
    }
    for (uint16_t port = 2000; port < 2100; ++port) {
      ASSERT_TRUE(Open(port));
      fleet.Run(kPromisedAge);
      ASSERT_GE(CountCopies(port), kPromisedCopyCount) << port;
    }
  }

 private:
  std::mt19937_64 random_{1};
  Duration next_delay_{};
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(LateReplicationTest, !scenario.is_ipv6 && scenario.worker_count == 1);

TEST_P(LateReplicationTest, OpensWaitWhilePushesAreLost) {
  ImpairPushes(/*loss_percent=*/35, 0ms);
  ExpectTimelyCopies();
}

TEST_P(LateReplicationTest, OpensWaitWhilePushesAreDelayed) {
  ImpairPushes(/*loss_percent=*/0, 150ms);
  ExpectTimelyCopies();
}

// The client gives up while its SYN-ACK waits, and connects again from the same port.
TEST_P(LateReplicationTest, HeldSynAcksOfAReusedTupleAllArrive) {
  if (!GetParam().is_tcp || GetParam().is_same_host) return;
  ASSERT_TRUE(Connect());
  ImpairPushes(/*loss_percent=*/0, 150ms);
  ASSERT_TRUE(Open(1000));
  fleet.Run(500ms);
  constexpr uint32_t kOpenCount = 3;
  for (uint32_t index = 1; index <= kOpenCount; ++index) {
    const uint32_t sequence = 100'000 * index;
    ASSERT_TRUE(
        Passes(client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpSyn, sequence, 0})));
    ASSERT_FALSE(
        Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpSynAck, sequence, sequence + 1})));
  }
  fleet.Run(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kOpenCount);
}

TEST_P(LateReplicationTest, HeldSynAcksOfTwoOwnersDoNotDelayTheLatest) {
  if (!GetParam().is_tcp || GetParam().is_ipv6) return;
  Vm pair = server;
  pair.address = "10.0.9.9";
  const Vm other{5, 2, MakeAddress(3)};
  fleet.Commit(1, {PutPortWithPair(server, pair.address), other.PutPort(), other.PutRule(kIngress)});
  fleet.Run(200ms);
  ImpairPushes(/*loss_percent=*/0, 150ms);
  for (const auto& [owner, sequence] : {std::pair(server, 100'000U), std::pair(other, 200'000U)}) {
    fleet.Commit(1, {PutPortWithPair(owner, pair.address)});
    ASSERT_TRUE(Passes(client, owner, Build(client, pair, {kClientPort, kServerPort, packet::kTcpSyn, sequence, 0})));
    ASSERT_FALSE(
        Passes(owner, client, Build(pair, client, {kServerPort, kClientPort, kTcpSynAck, sequence, sequence + 1})));
  }
  fleet.Run(1s);
  const Bytes latest = Build(pair, client, {kServerPort, kClientPort, kTcpSynAck, 200'000, 200'001});
  const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
  ASSERT_EQ(deliveries.size(), 1);
  EXPECT_EQ(deliveries[0].frame, packet::BuildVmFrame(PortId{client.port}, latest));
}

TEST_P(LateReplicationTest, LostPushesAreRepeatedInTime) {
  std::set<std::pair<size_t, size_t>> links;
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type == MessageType::kPush && links.emplace(send.source, send.destination).second;
  });
  ASSERT_TRUE(Open(kClientPort));
  fleet.Run(kPromisedAge);
  EXPECT_GE(CountCopies(kClientPort), kPromisedCopyCount);
}

TEST_P(LateReplicationTest, OnlyNewConnectionsWaitWhileNoPushArrives) {
  ASSERT_TRUE(Connect());
  ImpairPushes(/*loss_percent=*/100, 0ms);
  Open(1000, 10ms);
  fleet.Run(kPromisedAge + 50ms);
  EXPECT_FALSE(Open(1001, 1s));
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
  fleet.filter = nullptr;
  EXPECT_TRUE(WaitForDelivery(1s));
}

TEST_P(LateReplicationTest, OneDeadHolderDelaysNoOpen) {
  for (size_t index = 2; index < kHostCount; ++index) {
    fleet.Kill(index);
    for (uint16_t port = 0; port < 20; ++port) {
      EXPECT_TRUE(Open(1000 * index + port, 10ms));
      fleet.Run(20ms);
    }
    fleet.Start(index);
    fleet.Run(20s);
  }
}

// Expected to fail: journal/bugs/dead-holder-beside-lossy-link-delays-opens.md.
TEST_P(LateReplicationTest, KnownIssueDeadHolderBesideALossyLinkDelaysNoOpen) {
  if (GetParam().is_same_host) return;
  const size_t index = GetParam().is_tcp ? client.host_index : server.host_index;
  const size_t dead_index = ListHolders(index)[0];
  ImpairPushes(/*loss_percent=*/35, 0ms);
  const auto measure_longest_open = [&](uint16_t first_port) {
    Duration longest{};
    for (uint16_t port = first_port; port < first_port + 30; ++port) {
      const Instant start_time = fleet.now();
      Open(port);
      longest = std::max(longest, fleet.now() - start_time);
      fleet.Run(kPromisedAge);
    }
    return longest;
  };
  ASSERT_LT(measure_longest_open(1000), 400ms);
  fleet.Kill(dead_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_longest_open(2000), 400ms), "measure_longest_open");
}

// Expected to fail: journal/bugs/known-late-replication.md.
TEST_P(LateReplicationTest, KnownIssueConnectionThatOpensAsALinkFailsHasItsCopiesInTime) {
  if (GetParam().is_same_host) return;
  ImpairPushes(/*loss_percent=*/100, 0ms);
  const bool is_open = Open(kClientPort, kPromisedAge);
  fleet.Run(kPromisedAge);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!is_open || CountCopies(kClientPort) >= kPromisedCopyCount), "CountCopies");
}

// The request for which the opens have waited is executed as the partition heals, and delists holders that work.
TEST_P(LateReplicationTest, ConnectionHasItsCopiesSoonAfterAPartition) {
  if (!GetParam().is_same_host) return;
  fleet.has_controller = true;
  ASSERT_TRUE(Connect());
  uint16_t port = 1000;
  const auto open_connections = [&](Duration duration) {
    for (const Instant end_time = fleet.now() + duration; fleet.now() < end_time; fleet.TakeDeliveries()) {
      Open(port++, 2ms);
      fleet.Run(47ms);
    }
  };
  for (size_t other = 1; other < kHostCount; ++other) {
    const auto is_inside = [other](size_t index) { return index == 0 || index == other; };
    fleet.filter = [=](const TunnelSend& send) { return is_inside(send.source) == is_inside(send.destination); };
    for (const size_t index : {size_t{0}, other}) fleet.SetRelay(index, false);
    open_connections(3s);
    fleet.filter = nullptr;
    for (const size_t index : {size_t{0}, other}) fleet.SetRelay(index, true);
    open_connections(500ms);
    EXPECT_GE(CountCopies(kClientPort), kPromisedCopyCount) << other;
    fleet.Run(20s);
  }
}

TEST_P(LateReplicationTest, HolderThatAnswersOnlyPingsIsRarelyListedAnew) {
  if (!GetParam().is_same_host) return;
  fleet.has_controller = true;
  const std::vector<size_t> holders = ListHolders(0);
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return send.source == 0 && type != MessageType::kPing && send.destination != holders[0] &&
           send.destination != holders[1];
  });
  const Epoch first_epoch = fleet.GetHost(0).store.applied_epoch();
  for (uint16_t port = 1000; port < 1300; ++port) {
    ASSERT_TRUE(Open(port));
    fleet.Run(100ms);
  }
  EXPECT_LT(fleet.GetHost(0).store.applied_epoch() - first_epoch, 30);
}

// After a migration the port has four holders.
TEST_P(LateReplicationTest, TwoDeadHoldersDelayNoOpenBesideTwoThatWork) {
  if (!GetParam().is_same_host) return;
  const std::vector<size_t> holders = ListHolders(0);
  size_t destination = 1;
  while (std::ranges::count(holders, destination) != 0) ++destination;
  for (Vm* const vm : {&client, &server}) Migrate(*vm, destination);
  fleet.Run(1s);
  for (const size_t holder : {holders[0], holders[1]}) fleet.Kill(holder);
  EXPECT_TRUE(Connect(1000));
  fleet.Run(500ms);
  EXPECT_TRUE(Connect(1001));
}

TEST_P(LateReplicationTest, OpensPassWhileOnlyTheOtherEndsHolderRuns) {
  if (!GetParam().is_same_host) ExpectOpensDespiteFailures(MoveSender(/*is_holder=*/true));
}

// The earlier open polls first, and so is the one that finds each ping due.
TEST_P(LateReplicationTest, OpenWhosePeerHasFailedDelaysNoOtherWhileAllHoldersAreDead) {
  if (GetParam().is_same_host || GetParam().is_tcp) return;
  const std::vector<size_t> holders = MoveSender(/*is_holder=*/false);
  const Vm other{13, holders[0], MakeAddress(3)};
  fleet.Commit(1, {other.PutPort(), other.PutRule(kEgress)});
  fleet.Run(1s);
  fleet.filter = [&](const TunnelSend& send) { return std::ranges::count(holders, send.destination) == 0; };
  ASSERT_TRUE(Open(1000));
  fleet.Run(500ms);
  Send(other, Build(other, server, {kClientPort, kServerPort}));
  fleet.Run(10ms);
  EXPECT_TRUE(Open(1001, 400ms));
}

// Its late answer is the last message on its link.
TEST_P(LateReplicationTest, OpenPassesOnceTheOnlyHolderThatRunsHasAnsweredLate) {
  if (GetParam().is_same_host) return;
  for (const size_t index : MoveSender(/*is_holder=*/true)) fleet.Kill(index);
  ASSERT_TRUE(Open(999));
  fleet.Run(120ms);
  ImpairPushes(/*loss_percent=*/0, 45ms);
  EXPECT_TRUE(Open(1000, 400ms));
}

TEST_P(LateReplicationTest, OpensPassWhileEveryHolderIsDead) {
  if (!GetParam().is_same_host) ExpectOpensDespiteFailures(MoveSender(/*is_holder=*/false));
}

TEST_P(LateReplicationTest, OpensWithAddressPairsPassWhileEveryHolderIsDead) {
  if (GetParam().is_same_host) return;
  const std::vector<size_t> others = MoveSender(/*is_holder=*/false);
  fleet.Commit(1, {PutPortWithPair(client, "10.0.9.1"), PutPortWithPair(server, "10.0.9.2")});
  client.address = "10.0.9.1";
  server.address = "10.0.9.2";
  for (const size_t index : others) fleet.Kill(index);
  EXPECT_TRUE(Open(999, 1s));
  ExpectOpensDespiteFailures({});
}

// The packet that opens the connection proves only that the host can receive.
TEST_P(LateReplicationTest, OpensWaitWhileTheirHostReachesNoOtherSwitch) {
  if (GetParam().is_same_host) return;
  MoveSender(/*is_holder=*/false);
  const size_t index = GetParam().is_tcp ? client.host_index : server.host_index;
  LoseMessages([=](MessageType, const TunnelSend& send) { return send.source == index; });
  Open(1000, 10ms);
  fleet.Run(5s);
  EXPECT_FALSE(Open(1001, 1500ms));
  fleet.filter = nullptr;
  ASSERT_TRUE(WaitForDelivery(400ms));
  fleet.Run(kPromisedAge);
  EXPECT_GE(CountCopies(1001), kPromisedCopyCount);
}

// The server's switch is wiped at once, and a second port then becomes the active owner of the client's address pair.
TEST_P(LateReplicationTest, PinOfAnAddressPairSurvivesAWipeAtAnyTime) {
  Vm pair = client;
  pair.address = "10.0.9.9";
  fleet.Commit(1, {PutPortWithPair(client, pair.address)});
  ASSERT_TRUE(Passes(client, server, Build(pair, server, {kClientPort, kServerPort, packet::kTcpSyn, 0, 0}), 10ms));
  if (GetParam().is_tcp) {
    ASSERT_TRUE(Passes(server, client, Build(server, pair, {kServerPort, kClientPort, kTcpSynAck, 0, 1}), 10ms));
  }
  WipeAndStart({server.host_index});
  const Vm other{5, 2, MakeAddress(3)};
  fleet.Commit(1, {PutPortWithPair(other, pair.address), other.PutRule(kIngress), other.PutRule(kEgress)});
  fleet.Run(200ms);
  EXPECT_TRUE(Passes(server, client, Build(server, pair, {kServerPort, kClientPort, packet::kTcpAck, 1, 1})));
}

class LostPinTest : public LateReplicationTest {
 protected:
  // A wipe loses the server's pin, and then the client's fixed IP becomes the pair of an older port.
  uint64_t FindReceiverOfReply() {
    ImpairPushes(/*loss_percent=*/100, 0ms);
    EXPECT_TRUE(Open(kClientPort, 10ms));
    WipeAndStart({server.host_index});
    fleet.filter = nullptr;
    const Vm other{5, 2, MakeAddress(3)};
    fleet.Commit(1, {PutPortWithPair(other, client.address), other.PutRule(kIngress), server.PutRule(kEgress)});
    fleet.Run(200ms);
    Send(server, Build(server, client, {kServerPort, kClientPort, packet::kTcpAck, 1, 1}));
    fleet.Run(100ms);
    const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
    return deliveries.empty() ? 0 : packet::Load<uint64_t>(deliveries[0].frame.data());
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(LostPinTest, !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(LostPinTest, SegmentReachesTheOwnerOfTheFixedIp) {
  if (!GetParam().is_tcp) return;
  EXPECT_EQ(FindReceiverOfReply(), client.port);
}

// Expected to fail: journal/bugs/known-sole-owner-pin-lost.md.
TEST_P(LostPinTest, KnownIssueDatagramReachesTheOwnerOfTheFixedIp) {
  if (GetParam().is_tcp) return;
  const uint64_t receiver = FindReceiverOfReply();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(receiver, client.port), "receiver");
}

// The client's previous host misses the migration. Its table could record a later handshake, if the VM returned.
TEST_P(LateReplicationTest, SynThatWouldReverseAnEntryWaitsForThePreviousHost) {
  if (!GetParam().is_tcp || GetParam().is_same_host) return;
  AllowReverse();
  ASSERT_TRUE(Connect());
  fleet.Run(200ms);
  const std::vector<size_t> holders = ListHolders(0);
  fleet.SetRelay(0, false);
  Migrate(client, std::ranges::max(holders));
  fleet.Run(30ms);
  EXPECT_TRUE(PassesToServer());
  EXPECT_FALSE(PassesToClient(packet::kTcpSyn));
  fleet.SetRelay(0, true);
  EXPECT_TRUE(WaitForDelivery(500ms));
}

TEST_P(LateReplicationTest, DeferredHoldersThatAloneAnswerAreListedAnew) {
  if (!GetParam().is_tcp || !GetParam().is_same_host) return;
  fleet.has_controller = true;
  const std::vector<size_t> holders = ListHolders(0);
  const std::set<size_t> deferred{holders[0], holders[1]};
  CutTunnels(deferred);
  WipeAndStart({0});
  ASSERT_TRUE(Open(1000));
  std::set<size_t> others;
  for (size_t index = 1; index < kHostCount; ++index) {
    if (!deferred.contains(index)) others.insert(index);
  }
  CutTunnels(others);
  fleet.Run(10s);
  EXPECT_TRUE(Open(1001, 1s));
}

// The second part is expected to fail: journal/bugs/only-deferred-holders.md.
TEST_P(LateReplicationTest, KnownIssueSoleHolderThatIsDeferredServesNewConnections) {
  if (!GetParam().is_tcp || !GetParam().is_same_host) return;
  fleet.has_controller = true;
  const std::vector<size_t> holders = ListHolders(0);
  CutTunnels({holders[0], holders[1]});
  WipeAndStart({0});
  ASSERT_TRUE(Open(1000));
  // Both deferred holders are read, and only the first keeps running.
  fleet.has_controller = false;
  fleet.filter = nullptr;
  fleet.Run(3s);
  for (size_t index = 1; index < kHostCount; ++index) {
    if (index == holders[0]) continue;
    fleet.Kill(index);
    fleet.DelistHost(index);
  }
  fleet.has_controller = true;
  fleet.Run(5s);
  EXPECT_TRUE(Passes(client, server, client.BuildTo(server).BuildUdp(kClientPort, kServerPort)));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Open(1001, 1s)), "Open");
}

class DeferredPortTest : public LateReplicationTest {
 protected:
  static constexpr uint16_t kQuota = 64;

  // The next handshake defers those two.
  void WipeServerBesideTwoSilentHolders() {
    fleet.has_controller = true;
    const std::vector<size_t> holders = ListHolders(server.host_index);
    CutTunnels({holders[0], holders[1]});
    WipeAndStart({server.host_index});
    fleet.Run(2s);
  }
  // Several times more connections than the quota has room for, with their tombstones. The first has kClientPort.
  void OpenAndResetConnections() {
    proto::Change change;
    change.mutable_put_quota()->set_connections_per_host(kQuota);
    fleet.Commit(1, {change});
    constexpr uint16_t kEndPort = kClientPort + 5 * kQuota;
    for (uint16_t port = kClientPort; port < kEndPort; ++port) {
      ASSERT_TRUE(Open(port, 2s)) << port;
      ASSERT_TRUE(Passes(client, server, Build(client, server, {port, kServerPort, packet::kTcpAck, 1, 1})));
      ASSERT_TRUE(Passes(client, server, Build(client, server, {port, kServerPort, packet::kTcpRst, 1, 0}), 800ms));
    }
    fleet.Run(1min);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(DeferredPortTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(DeferredPortTest, TwoOfFiveHostsOpenConnections) {
  fleet.has_controller = true;
  const std::vector<size_t> holders = ListHolders(server.host_index);
  const std::set<size_t> failed_hosts{server.host_index, holders[0], holders[1]};
  for (const size_t index : failed_hosts) fleet.Kill(index);
  size_t destination = 2;
  while (failed_hosts.contains(destination)) ++destination;
  Migrate(server, destination);
  fleet.Run(2s);
  EXPECT_TRUE(Open(1000, 2s));
}

TEST_P(DeferredPortTest, FormerOwnersConnectionKeepsItsAdmissionEpoch) {
  if (GetParam().is_ipv6) return;
  Vm pair = client;
  pair.address = "10.0.9.9";
  const Epoch admission_epoch = fleet.Commit(1, {PutPortWithPair(client, pair.address)});
  const auto connect_from = [&](const Vm& owner, uint32_t isn) {
    return Passes(owner, server, Build(pair, server, {kClientPort, kServerPort, packet::kTcpSyn, isn, 0}), 2s) &&
           Passes(server, owner, Build(server, pair, {kServerPort, kClientPort, kTcpSynAck, isn, isn + 1}), 2s);
  };
  ASSERT_TRUE(connect_from(client, 0));
  const Vm other{5, client.host_index, MakeAddress(3)};
  fleet.Commit(1, {client.PutPort(), PutPortWithPair(other, pair.address), other.PutRule(kEgress)});
  WipeServerBesideTwoSilentHolders();
  ASSERT_TRUE(connect_from(other, 100'000));
  const std::vector<ConnectionView> views = ListConnections(server.host_index);
  const auto view = std::ranges::find(views, PortId{client.port}, &ConnectionView::initiator_port);
  ASSERT_NE(view, views.end());
  EXPECT_EQ(view->admission.epoch, admission_epoch);
}

TEST_P(DeferredPortTest, ClosedConnectionsLeaveRoomForNewOnes) {
  WipeServerBesideTwoSilentHolders();
  OpenAndResetConnections();
}

// Each connection has another server port, and so leaves a listener override of its own.
TEST_P(DeferredPortTest, QuotaBoundsTheOverrides) {
  WipeServerBesideTwoSilentHolders();
  proto::Change change;
  change.mutable_put_quota()->set_connections_per_host(kQuota);
  fleet.Commit(1, {change});
  const conntrack::Table& table = fleet.GetDatapath(server.host_index).GetTable();
  size_t max_row_count = 0;
  for (uint16_t port = 1; port <= 10 * kQuota; ++port) {
    if (Passes(client, server, Build(client, server, {kClientPort, port, packet::kTcpSyn, 0, 0}), 500ms) &&
        Passes(server, client, Build(server, client, {port, kClientPort, kTcpSynAck, 0, 1}), 500ms)) {
      Passes(client, server, Build(client, server, {kClientPort, port, packet::kTcpRst, 1, 0}));
    }
    max_row_count = std::max(max_row_count, table.partitions().at(PortId{server.port}).usage.CountRows());
  }
  EXPECT_GT(max_row_count, 2 * kQuota);
  EXPECT_LE(max_row_count, 3 * kQuota);
}

TEST_P(DeferredPortTest, ReturningHoldersReviveNoEntryThatAClosedConnectionHasReversed) {
  AllowReverse();
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(1s);
  WipeServerBesideTwoSilentHolders();
  ASSERT_NO_FATAL_FAILURE(OpenAndResetConnections());
  WipeAndStart({server.host_index});
  fleet.Run(3s);
  fleet.filter = nullptr;
  fleet.Run(5s);
  EXPECT_EQ(CountEntries(), 0);
}

}  // namespace
}  // namespace epochwall::datapath::testing
