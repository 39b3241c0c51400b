// A set-up that outlasts the idle timeout of UDP entries.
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

}  // namespace
}  // namespace epochwall::bench
