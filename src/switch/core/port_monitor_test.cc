#include "switch/core/port_monitor.h"

#include <gtest/gtest.h>

#include "tests/fixtures/pipeline/test_fleet.h"

namespace epochwall::datapath::testing {
namespace {

class PortMonitorTest : public ::testing::Test {
 protected:
  void AddPorts(size_t count, bool shares_socket) {
    std::vector<proto::Change> changes;
    for (size_t index = 0; index < count; ++index) {
      changes.push_back(Vm{100 + index, 0, IpAddress::FromV4(0x0a000001 + index).ToString()}.PutPort());
      if (!shares_socket) changes.back().mutable_put_port()->clear_udp_address();
    }
    fleet_.Commit(1, changes);
    SendReports(1);
    probe_count_ = 0;
  }
  // Returns the number of ports that the last one has as down.
  int SendReports(int count) {
    int down_count = 0;
    for (; count > 0; --count) {
      monitor_.SetTime(now_ += lease::kRenewalInterval);
      down_count = monitor_.UpdateReport().down_port_gaps_size();
    }
    return down_count;
  }

  Fleet fleet_{1};
  Instant now_{};
  bool has_devices_ = true;
  int probe_count_ = 0;
  vswitch::PortMonitor monitor_{"host-0", fleet_.GetHost(0).store, [this](const policy::Port&) {
                                  ++probe_count_;
                                  return has_devices_;
                                }};
};

TEST_F(PortMonitorTest, ProbesASharedSocketOnceASecond) {
  AddPorts(40, /*shares_socket=*/true);
  EXPECT_EQ(SendReports(50), 0);
  EXPECT_EQ(probe_count_, 10);
}

TEST_F(PortMonitorTest, FindsEveryLostDeviceWithinASecond) {
  AddPorts(300, /*shares_socket=*/false);
  has_devices_ = false;
  EXPECT_EQ(SendReports(5), 300);
}

}  // namespace
}  // namespace epochwall::datapath::testing
