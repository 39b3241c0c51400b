// A set-up that outlasts the idle timeout of UDP entries, or that congests its machines.
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "bench/host/traffic_scheduler.h"
#include "bench/runner/host_plans.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

using workload::kSecond;

class LongSetupTest : public testing::Test, protected host::PacketSink {
 protected:
  void Send(uint64_t /*port_number*/, const host::VmPacket& packet) override {
    if (packet.label->kind != host::PacketKind::kOpen) return;
    send_times[{packet.label->stream, packet.label->connection}].push_back(now);
    opens.push_back(packet);
  }
  RunTime GetSendTime() override { return now; }

  RunTime now = 0;
  std::vector<host::VmPacket> opens;
  std::map<std::pair<uint32_t, uint16_t>, std::vector<RunTime>> send_times;
};

TEST_F(LongSetupTest, EveryUdpConnectionIsRefreshedUntilTheRunStarts) {
  const proto::Workload workload = workload::ParseWorkload(R"({
    "duration_s": 10, "host_count": 1, "vm_count": 8, "tenant_count": 1,
    "traffic": [{"protocol": "udp", "connection_count": 200}]})");
  const workload::Scenario scenario = workload::BuildScenario(workload);
  std::vector<uint64_t> port_numbers(scenario.vms.size());
  std::iota(port_numbers.begin(), port_numbers.end(), 0);
  const proto::HostPlan plan = HostPlanner(scenario).MakePlan(0, 1, port_numbers);
  host::GuestStack stack(plan, *this);
  host::TrafficScheduler scheduler(plan, stack);
  while (now < 400 * kSecond) {
    const std::optional<RunTime> next = scheduler.AdvanceSetup(now);
    ASSERT_TRUE(next.has_value());
    for (const host::VmPacket& open : std::exchange(opens, {})) {
      for (host::BundleState& bundle : stack.bundles()) {
        if (bundle.id == open.label->stream / 2) bundle.is_established[open.label->connection] = true;
      }
    }
    now = *next;
  }
  EXPECT_EQ(send_times.size(), 200);
  for (auto& [connection, times] : send_times) {
    times.push_back(now);
    std::adjacent_difference(times.begin(), times.end(), times.begin());
    EXPECT_LE(std::ranges::max(times), 90 * kSecond);
  }
}

TEST_F(LongSetupTest, AHostSlowsDownWhileItsOpensAreNotAnswered) {
  const proto::Workload workload = workload::ParseWorkload(R"({
    "duration_s": 10, "host_count": 1, "vm_count": 8, "tenant_count": 1, "setup_connections_per_second": 200,
    "traffic": [{"protocol": "tcp", "connection_count": 20000}]})");
  const workload::Scenario scenario = workload::BuildScenario(workload);
  std::vector<uint64_t> port_numbers(scenario.vms.size());
  std::iota(port_numbers.begin(), port_numbers.end(), 0);
  const proto::HostPlan plan = HostPlanner(scenario).MakePlan(0, 1, port_numbers);
  host::GuestStack stack(plan, *this);
  host::TrafficScheduler scheduler(plan, stack);
  while (now < 20 * kSecond) now = scheduler.AdvanceSetup(now).value();
  EXPECT_LT(opens.size(), 1000);
  const size_t congested_count = opens.size();
  for (size_t index = 0; now < 40 * kSecond; now = scheduler.AdvanceSetup(now).value()) {
    for (; index < opens.size(); ++index) {
      for (host::BundleState& bundle : stack.bundles()) {
        if (bundle.id == opens[index].label->stream / 2) bundle.is_established[opens[index].label->connection] = true;
      }
    }
  }
  EXPECT_NEAR(static_cast<double>(opens.size() - congested_count), 4000, 100);
}

}  // namespace
}  // namespace epochwall::bench
