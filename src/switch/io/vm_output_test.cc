#include "switch/io/vm_output.h"

#include <gmock/gmock.h>

#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

using datapath::DropReason;
using testing::ElementsAre;
using testing::Pair;

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};

class VmOutputTest : public testing::Test, protected PacketProcessor {
 protected:
  void ProcessVmFrames(Instant, std::span<const datapath::Datagram>) override {}
  void ProcessTunnelDatagrams(Instant, std::span<const datapath::Datagram>) override {}
  void FinishPass() override {}
  Instant GetDeliveryExpiry(Epoch epoch) const override { return leases_.GetDeliveryExpiry(epoch); }
  void RecordIoDrop(const datapath::IoDrop& drop) override { drops_.emplace_back(ToNumber(drop.tenant), drop.reason); }

  // Every byte of the frame is the tenant's number.
  void Enqueue(uint8_t tenant, Endpoint address, lease::Lease lease) {
    std::fill_n(output_.Reserve(TenantId{tenant}, address, 64, 0, lease), 64, tenant);
  }
  std::vector<int> ReceiveTenants() {
    std::vector<int> tenants;
    UdpReceiver().Receive(vm_, [&](Endpoint, packet::ByteSpan frame) { tenants.push_back(frame[0]); });
    return tenants;
  }

  const FileDescriptor socket_ = OpenUdpSocket(kLoopback);
  FileDescriptor vm_ = OpenUdpSocket(kLoopback);
  const Endpoint vm_address_ = GetLocalEndpoint(vm_);
  TunPorts tun_ports_{{}};
  FairScheduler scheduler_;
  VmOutput output_{socket_, tun_ports_, scheduler_, *this};
  lease::LeaseSet leases_;
  const Instant now_ = BootClock::now();
  std::vector<std::pair<uint64_t, DropReason>> drops_;
};

TEST_F(VmOutputTest, ExpiredFrameDoesNotVoidTheOthersInItsBatch) {
  Enqueue(1, vm_address_, {8, now_ + 1h});
  Enqueue(2, vm_address_, {7, now_});
  Enqueue(3, vm_address_, {8, now_ + 1h});
  output_.Flush();
  EXPECT_THAT(ReceiveTenants(), ElementsAre(1, 3));
  EXPECT_THAT(drops_, ElementsAre(Pair(2, DropReason::kLeaseExpired)));
  EXPECT_EQ(output_.udp_counters().packet_count, 2);
  EXPECT_EQ(output_.udp_counters().voided_packet_count, 1);
}

TEST_F(VmOutputTest, ExpiredFramePassesOnlyUnderALaterLeaseForItsEpoch) {
  Enqueue(1, vm_address_, {7, now_});
  Enqueue(2, vm_address_, {8, now_});
  leases_.Add(now_, {8, now_ + 1h}, lease::Grantor::kPeer);
  output_.Flush();
  EXPECT_THAT(ReceiveTenants(), ElementsAre(2));
  EXPECT_THAT(drops_, ElementsAre(Pair(1, DropReason::kLeaseExpired)));
}

TEST_F(VmOutputTest, BarrierWaitsOnlyForEarlierFrames) {
  output_.StartBarrier(1);
  Enqueue(1, vm_address_, {8, now_ + 1h});
  output_.StartBarrier(2);
  Enqueue(1, vm_address_, {9, now_ + 1h});
  EXPECT_TRUE(output_.HasPassedBarrier(1));
  EXPECT_FALSE(output_.HasPassedBarrier(2));
  output_.Flush();
  EXPECT_TRUE(output_.HasPassedBarrier(2));
}

TEST_F(VmOutputTest, FramesWithoutADeviceAreDropsAndNotDelivered) {
  vm_ = FileDescriptor();
  if (!output_.listeners().is_available()) GTEST_SKIP() << "the kernel has no udp_diag";
  Enqueue(1, vm_address_, {0, Instant::max()});
  Enqueue(2, {}, {0, Instant::max()});
  output_.Flush();
  EXPECT_THAT(drops_, ElementsAre(Pair(1, DropReason::kNoDevice), Pair(2, DropReason::kNoDevice)));
  EXPECT_EQ(output_.udp_counters().packet_count + output_.tun_counters().packet_count, 0);
}

}  // namespace
}  // namespace epochwall::vswitch
