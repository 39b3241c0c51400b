// Keeps a device lent to its port's switch, across restarts, wipes and migrations on this machine.
//
// Opening a device in another network namespace needs root, and a switch parses hostile packets, so it does not get
// that privilege. A small process holds the descriptors and passes them to each new switch process. While no
// switch runs, the device keeps its carrier and queues what the VM sends, for as long as a socket keeper would.
#pragma once

#include <optional>

#include "cli/attach/announced_addresses.h"
#include "cli/attach/device.h"
#include "cli/attach/external_routes.h"
#include "cli/attach/trusted_users.h"
#include "common/clock.h"
#include "common/ids.h"
#include "common/ip_address.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {

class DeviceHolder {
 public:
  // The port was on the host with `tunnel_address` at `epoch`.
  DeviceHolder(Device& device, TrustedUsers trusted_users, PortId port, uint64_t port_fingerprint,
               Endpoint tunnel_address, Epoch epoch);

  // Returns once the switch has accepted the device. Throws CommandError.
  // The port's device with the latest `attach_time` serves it.
  void LendToSwitch(uint64_t attach_time = vswitch::ReadAttachTime());
  // Returns when the device or its namespace is deleted, a switch refuses it, the port is attached again, or the device
  // is released. The parameters are for a gateway: it also returns if that is down and `is_removed`.
  void KeepLending(ExternalRoutes* routes = nullptr, const std::function<bool()>& is_removed = {});

 private:
  enum class ConnectResult : uint8_t { kConnected, kAbsent, kUntrusted };

  ConnectResult Connect();
  // Listens for TunNotices, or asks the holder that does to exit.
  void ClaimNoticeSocket();
  // Returns false if the port has a newer device.
  bool ReceiveNotices();
  // Returns false if the device was released.
  bool ReceiveReleaseRequest();
  bool ShouldRelease(const proto::ReleaseRequest& request);
  void FollowPort(const proto::TunStatus::Move& move);
  void DiscardStalePackets();
  // The next offer names `address`, whose announcement no switch has read.
  void RecordAnnouncement(std::string address);
  void RecordVrrpPacket(VrrpPacket packet);
  void ReportOverflow(ExternalRoutes* routes);
  // Closes the connection at its end, and the queues that an accepting switch does not read. A notice ends the
  // wait, and so does the device's lock or event if `watches_device`.
  std::optional<proto::TunStatus> WaitForStatus(Duration timeout, bool watches_device = false);

  Device& device_;
  uint64_t reported_overflow_count_ = device_.ReadOverflowCount();
  uint64_t discarded_count_ = 0;
  std::optional<Instant> outage_start_time_;  // Set while no switch has accepted the device.
  Endpoint tunnel_address_;
  proto::TunOffer offer_;
  TrustedUsers trusted_users_;
  FileDescriptor socket_;
  FileDescriptor notice_listener_;
};

}  // namespace epochwall::attach
