// Accepts the devices that `epochwall port attach` and `port adopt` lend, so that the switch itself needs no
// privileges.
//
// An offer is accepted even if the policy does not know its port yet, as after a wipe. That is safe because the
// datapath checks every frame against the port's binding, and port numbers are never reused within a cluster. In case
// a lost history breaks that rule, a device is refused once its number belongs to a port with another fingerprint.
//
// The switch that a port leaves redirects its holder. It may be down or lack the port, so the switch that has a port
// without a device also notifies the holder, if this machine has one. An Ethernet device belongs to a hypervisor on one
// host, and so stays with its switch, before its port arrives and after it leaves (but see cli/attach/adoption.h).
#pragma once

#include <list>

#include "common/local_socket.h"
#include "common/stream.h"
#include "proto/handover.pb.h"
#include "protocol/policy/store.h"
#include "switch/io/attach_socket.h"
#include "switch/io/link_announcers.h"
#include "switch/io/tun_ports.h"

namespace epochwall::vswitch {

class AttachServer {
 public:
  using EthernetHandler = std::function<void(PortId port, bool is_attached)>;
  // For each address that a VM announced while no switch ran. See ClaimRequester::AddMissedAnnouncement.
  using AnnouncementHandler =
      std::function<void(PortId port, const IpAddress& address, std::optional<Instant> vrrp_expiry)>;

  // Attaches the devices that are already offered at `listener`, because packets for them may be queued too.
  AttachServer(EventLoop& loop, FileDescriptor listener, std::string cluster_id, Endpoint tunnel_address,
               const policy::Store& store, TunPorts& ports, datapath::Output& output,
               EthernetHandler on_ethernet_device, AnnouncementHandler on_announcement);

  // Sends the holder of each port that has migrated on to the port's new switch. Must follow a change of the ports.
  void RedirectMovedPorts();
  // Must follow a change of the ports before any packet is processed.
  void RefuseReplacedPorts();

  // Does nothing if the port has no device.
  void SendStatus(PortId port, const proto::TunStatus& status);
  // For each report from the holder of the external device.
  void SetUplinkHandler(std::function<void(const proto::TunOverflow&)> handler) {
    on_uplink_report_ = std::move(handler);
  }

  void ExportState(proto::AttachmentState& state, DescriptorList& descriptors) const;
  void ImportHolders(const proto::AttachmentState& state, LocalMessage& message);
  const FileDescriptor& listener() const { return acceptor_.socket(); }

 private:
  struct Holder {
    FileDescriptor socket;
    std::unique_ptr<ReadWatcher> watcher;
    PortId port{};  // 0 until the offer is accepted.
    Epoch epoch = 0;
    uint64_t port_fingerprint = 0;
    uint64_t attach_time = 0;
    bool is_ethernet = false;
  };
  using HolderList = std::list<Holder>;

  void ImportHolder(const proto::AttachmentState::Holder& encoded, LocalMessage& message);
  void HandleConnection(FileDescriptor socket);
  HolderList::iterator AddHolder(FileDescriptor socket);
  void HandleReadable(HolderList::iterator holder);
  void ReportMissedAnnouncements(const proto::TunOffer& offer) const;
  // Takes `queues` if it attaches them.
  void AcceptOffer(HolderList::iterator holder, const proto::TunOffer& offer, std::vector<FileDescriptor>& queues);
  void AttachDevice(Holder& holder, std::vector<FileDescriptor> queues, Instant min_arrival_time = {});
  void AnswerQuery(HolderList::iterator holder, const proto::TunOffer& offer);
  proto::TunStatus::PortList FindPorts(const proto::PortQuery& query) const;
  bool IsBoundOrArriving(const policy::Port& port) const;
  void ScheduleNotices();
  void NotifyHolders();
  void ReceiveOverflow(HolderList::iterator holder);
  std::string CheckOffer(const proto::TunOffer& offer, std::span<const FileDescriptor> queues) const;
  // Sets a `fingerprint` of 0, as offered by a version before 0.3.0, to that of the port.
  bool MatchFingerprint(PortId port_number, uint64_t& fingerprint) const;
  void Refuse(HolderList::iterator holder, const std::string& reason);
  void Close(HolderList::iterator holder, const proto::TunStatus* last_status);

  EventLoop& loop_;
  const std::string cluster_id_;
  const Endpoint tunnel_address_;
  const policy::Store& store_;
  TunPorts& ports_;
  EthernetHandler on_ethernet_device_;
  AnnouncementHandler on_announcement_;
  LinkAnnouncers announcers_;
  Acceptor acceptor_;
  HolderList holders_;
  Timer notice_timer_{loop_};
  std::function<void(const proto::TunOverflow&)> on_uplink_report_;
  bool are_notices_scheduled_ = false;
  PortId last_notified_port_{};  // Of an unfinished round.
};

}  // namespace epochwall::vswitch
