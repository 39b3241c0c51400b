#include "bench/host/tunnel_capture.h"

#include <gmock/gmock.h>

#include "bench/host/vm_packet.h"

namespace epochwall::host {
namespace {

Endpoint BindSocket(const FileDescriptor& socket, uint32_t address) {
  sockaddr_in local = Endpoint{address, 0}.ToSocketAddress();
  socklen_t size = sizeof local;
  EXPECT_EQ(bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), size), 0);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size);
  return Endpoint::FromSocketAddress(local);
}

TEST(TunnelCaptureTest, RecordsTheTimesOfOldPacketsOnly) {
  constexpr uint32_t kRunId = 0x5ca1ab1e;
  const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
  const FileDescriptor receiver(socket(AF_INET, SOCK_DGRAM, 0));
  const std::array tunnels = {BindSocket(sender, INADDR_LOOPBACK), BindSocket(receiver, INADDR_LOOPBACK + 1)};
  proto::HostPlan plan;
  plan.set_run_id(kRunId);
  for (const Endpoint endpoint : tunnels) {
    proto::HostPlan::Tunnel& tunnel = *plan.add_captured_tunnels();
    tunnel.set_address(endpoint.ToString());
    tunnel.set_is_local(true);
  }
  TunnelCapture capture(plan);
  const Instant origin = BootClock::now() - 100s;
  capture.SetOrigin(origin);
  const std::array labels = {PacketLabel{.run_id = kRunId, .sequence = 0, .send_time = 99 * workload::kSecond},
                             PacketLabel{.run_id = kRunId, .sequence = 1, .send_time = 200 * workload::kSecond}};
  const sockaddr_in address = tunnels[1].ToSocketAddress();
  ASSERT_GT(sendto(sender.get(), labels.data(), sizeof labels, 0, reinterpret_cast<const sockaddr*>(&address),
                   sizeof address),
            0);
  ASSERT_EQ(recv(receiver.get(), nullptr, 0, 0), 0);

  const proto::TunnelCapture result = capture.Finish();
  if (result.error().find("CAP_NET_RAW") != std::string::npos) GTEST_SKIP() << result.error();
  EXPECT_EQ(result.late_departures_size(), 1);
  ASSERT_EQ(result.late_arrivals_size(), 1);
  EXPECT_EQ(result.late_arrivals(0).sequence(), 0);
  EXPECT_GE(result.late_arrivals(0).time_us(), 100 * workload::kSecond - 1000);
  EXPECT_LE(result.late_arrivals(0).time_us(), workload::ToRunTime(BootClock::now() - origin));
}

}  // namespace
}  // namespace epochwall::host
