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
  datapath::DeliveryVerdict RevalidateDelivery(const datapath::DeliveryRecord& record) override {
    return get_verdict_(record);
  }
  void RecordIoDrop(const datapath::IoDrop& drop) override { drops_.emplace_back(ToNumber(drop.tenant), drop.reason); }

  // Every byte of the frame is the tenant's number.
  void Enqueue(uint8_t tenant, Endpoint address, lease::Lease lease) {
    std::fill_n(output_.Reserve(TenantId{tenant}, address, 64, 0, lease), 64, tenant);
  }
  // Every byte of the frame is `number`, which is also its tenant's.
  void EnqueueDelivery(uint8_t number, uint32_t flow, lease::Lease lease) {
    const datapath::DeliveryRecord record{.port = PortId{flow}, .epoch = lease.epoch};
    std::fill_n(output_.ReserveDelivery(TenantId{number}, vm_address_, 64, flow, lease, record), 64, number);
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
  VmOutput output_{socket_, tun_ports_, scheduler_, *this, [] {}};
  lease::LeaseSet leases_;
  std::function<datapath::DeliveryVerdict(const datapath::DeliveryRecord&)> get_verdict_;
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

TEST_F(VmOutputTest, ExpiredDeliveryWaitsForANewVerdictAheadOfItsFlowAlone) {
  EnqueueDelivery(1, /*flow=*/1, {7, now_});
  EnqueueDelivery(2, /*flow=*/1, {8, now_ + 1h});
  EnqueueDelivery(3, /*flow=*/2, {8, now_ + 1h});
  output_.Flush();
  get_verdict_ = [](const auto&) { return datapath::DeliveryVerdict(); };
  output_.RevalidateWaitingFrames(/*may_wait=*/true);
  EnqueueDelivery(4, /*flow=*/1, {8, now_ + 1h});
  output_.Flush();
  EXPECT_THAT(ReceiveTenants(), ElementsAre(3));

  get_verdict_ = [&](const datapath::DeliveryRecord& record) {
    EXPECT_EQ(record.epoch, 8);
    return datapath::DeliveryVerdict{.expiry = now_ + 1h};
  };
  output_.RevalidateWaitingFrames(/*may_wait=*/true);
  EXPECT_THAT(ReceiveTenants(), ElementsAre(1, 2, 4));
  EXPECT_THAT(drops_, testing::IsEmpty());
  EXPECT_FALSE(output_.HasWaitingFrames());
}

TEST_F(VmOutputTest, WaitingDeliveryThatIsDeniedOrMayNotWaitIsACountedDrop) {
  EnqueueDelivery(1, /*flow=*/1, {7, now_});
  EnqueueDelivery(2, /*flow=*/2, {7, now_});
  output_.Flush();
  get_verdict_ = [](const datapath::DeliveryRecord& record) {
    return record.port == PortId{1} ? datapath::DeliveryVerdict{.drop_reason = DropReason::kConnectionBlocked}
                                    : datapath::DeliveryVerdict();
  };
  output_.RevalidateWaitingFrames(/*may_wait=*/true);
  EXPECT_TRUE(output_.HasWaitingFrames());
  output_.RevalidateWaitingFrames(/*may_wait=*/false);
  EXPECT_THAT(ReceiveTenants(), testing::IsEmpty());
  EXPECT_THAT(drops_, ElementsAre(Pair(1, DropReason::kConnectionBlocked), Pair(2, DropReason::kLeaseExpired)));
  EXPECT_EQ(output_.udp_counters().voided_packet_count, 2);
}

TEST_F(VmOutputTest, BarrierWaitsForAWaitingDeliveryOnlyFromItsNewVerdictOn) {
  EnqueueDelivery(1, /*flow=*/1, {7, now_});
  output_.Flush();
  output_.StartBarrier(1);
  EXPECT_TRUE(output_.HasPassedBarrier(1));
  get_verdict_ = [&](const auto&) {
    output_.StartBarrier(2);
    EXPECT_FALSE(output_.HasPassedBarrier(2));
    return datapath::DeliveryVerdict{.expiry = now_ + 1h};
  };
  output_.RevalidateWaitingFrames(/*may_wait=*/true);
  EXPECT_THAT(ReceiveTenants(), ElementsAre(1));
  EXPECT_TRUE(output_.HasPassedBarrier(2));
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

TEST_F(VmOutputTest, DeferredFramesKeepTheirOrderAndBarrierAndOnlyDeniedOnesAreDropped) {
  get_verdict_ = [](const datapath::DeliveryRecord& record) {
    return datapath::DeliveryVerdict{.drop_reason = record.port == PortId{2} ? DropReason::kConnectionBlocked
                                                                             : DropReason::kLeaseExpired};
  };
  EnqueueDelivery(1, /*flow=*/1, {8, now_ + 1h});
  EnqueueDelivery(2, /*flow=*/2, {8, now_ + 1h});
  Enqueue(3, vm_address_, {8, now_ + 1h});
  output_.Flush(now_);
  output_.StartBarrier(1);
  EnqueueDelivery(4, /*flow=*/1, {9, now_ + 1h});
  output_.Flush(now_ + 1h);
  EXPECT_THAT(ReceiveTenants(), testing::IsEmpty());
  EXPECT_FALSE(output_.HasPassedBarrier(1));

  output_.RevalidateDeferredFrames();
  output_.Flush(now_ + 1h);
  EXPECT_THAT(ReceiveTenants(), ElementsAre(1, 3, 4));
  EXPECT_THAT(drops_, ElementsAre(Pair(2, DropReason::kConnectionBlocked)));
  EXPECT_TRUE(output_.HasPassedBarrier(1));
}

TEST_F(VmOutputTest, FlushWithoutADeadlineSendsDeferredFramesFirst) {
  Enqueue(1, vm_address_, {8, now_ + 1h});
  output_.Flush(now_);
  Enqueue(2, vm_address_, {8, now_ + 1h});
  output_.Flush();
  EXPECT_THAT(ReceiveTenants(), ElementsAre(1, 2));
  EXPECT_THAT(drops_, testing::IsEmpty());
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
