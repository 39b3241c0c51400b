#include "switch/io/attach_server.h"

#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "absl/cleanup/cleanup.h"
#include "common/logging.h"
#include "switch/io/background_close.h"
#include "switch/packet/announcement.h"

namespace epochwall::vswitch {
namespace {

constexpr char kReplacedReason[] = "the port was attached again";
constexpr char kOtherPortReason[] = "the port_number belongs to another port";
constexpr char kNoMacAddressReason[] =
    "the port was last changed before the cluster's upgrade had finished; update it once";
constexpr Duration kNoticeInterval = 250ms;
// A notice takes a few microseconds of worker 0.
constexpr int kMaxNoticesPerInterval = 64;

bool HasPeerClosed(const FileDescriptor& socket) {
  pollfd request{socket.get(), POLLRDHUP};
  return poll(&request, 1, 0) == 1;
}

bool IsOffloadingTunDevice(const FileDescriptor& device) {
  constexpr int kExpectedFlags = IFF_TUN | IFF_VNET_HDR;
  ifreq request{};
  return ioctl(device.get(), TUNGETIFF, &request) == 0 && (request.ifr_flags & kExpectedFlags) == kExpectedFlags;
}

}  // namespace

AttachServer::AttachServer(EventLoop& loop, FileDescriptor listener, std::string cluster_id, Endpoint tunnel_address,
                           const policy::Store& store, TunPorts& ports, datapath::Output& output,
                           EthernetHandler on_ethernet_device, AnnouncementHandler on_announcement)
    : loop_(loop),
      cluster_id_(std::move(cluster_id)),
      tunnel_address_(tunnel_address),
      store_(store),
      ports_(ports),
      on_ethernet_device_(std::move(on_ethernet_device)),
      on_announcement_(std::move(on_announcement)),
      announcers_(loop, store, ports, output),
      acceptor_(loop, std::move(listener), std::bind_front(&AttachServer::HandleConnection, this)) {
  for (int count = 0; count < SOMAXCONN && acceptor_.AcceptNext(); ++count) continue;
  ScheduleNotices();
}

void AttachServer::ExportState(proto::AttachmentState& state, DescriptorList& descriptors) const {
  state.set_listener_descriptor(descriptors.Add(listener()));
  for (const Holder& holder : holders_) {
    const auto device = ports_.ShareDevice(holder.port);
    proto::AttachmentState::Holder& encoded = *state.add_holders();
    encoded.set_socket_descriptor(descriptors.Add(holder.socket));
    encoded.set_port(ToNumber(holder.port));
    encoded.set_epoch(holder.epoch);
    encoded.set_port_fingerprint(holder.port_fingerprint);
    encoded.set_attach_time(holder.attach_time);
    if (!device) continue;
    if (!device->arrivals.empty()) {
      const ArrivalBound oldest = std::ranges::min(device->arrivals, {}, &ArrivalBound::min_arrival_time);
      encoded.set_min_arrival_time(oldest.min_arrival_time().time_since_epoch().count());
    }
    for (const FileDescriptor& queue : device->queues) encoded.add_queue_descriptors(descriptors.Add(queue));
  }
}

void AttachServer::ImportHolders(const proto::AttachmentState& state, LocalMessage& message) {
  for (const auto& encoded : state.holders()) ImportHolder(encoded, message);
}

void AttachServer::ImportHolder(const proto::AttachmentState::Holder& encoded, LocalMessage& message) {
  const PortId port{encoded.port()};
  const auto holder = AddHolder(message.TakeDescriptor(encoded.socket_descriptor()));
  if (ports_.ShareDevice(port)) {  // From an offer that was waiting during the handover.
    const auto other = std::ranges::find(holders_, port, &Holder::port);
    if (other->attach_time > encoded.attach_time() || HasPeerClosed(holder->socket))
      return Refuse(holder, kReplacedReason);
    Refuse(other, kReplacedReason);
  }
  holder->attach_time = encoded.attach_time();
  holder->port = port;
  holder->epoch = encoded.epoch();
  holder->port_fingerprint = encoded.port_fingerprint();
  std::vector<FileDescriptor> queues;
  for (const uint32_t index : encoded.queue_descriptors()) queues.push_back(message.TakeDescriptor(index));
  if (!queues.empty()) AttachDevice(*holder, std::move(queues), Instant(Duration(encoded.min_arrival_time())));
}

void AttachServer::AttachDevice(Holder& holder, std::vector<FileDescriptor> queues, Instant min_arrival_time) {
  holder.is_ethernet = IsPacketSocket(queues.front());
  if (holder.is_ethernet) {
    on_ethernet_device_(holder.port, /*is_attached=*/true);
    announcers_.AddPort(holder.port);
  }
  ports_.Attach(holder.port, std::move(queues), min_arrival_time);
}

bool AttachServer::IsBoundOrArriving(const policy::Port& port) const {
  const policy::Host* const next_host = store_.FindHost(port.next_host);
  return port.host->tunnel == tunnel_address_ || (next_host != nullptr && next_host->tunnel == tunnel_address_);
}

proto::TunStatus::PortList AttachServer::FindPorts(const proto::PortQuery& query) const {
  proto::TunStatus::PortList list;
  const auto add_port = [&](const policy::Port* port) {
    if (port == nullptr || !IsBoundOrArriving(*port)) return;
    // A VM-link port's name is not reserved, so another project may have it.
    if (port->udp_address != Endpoint{}) return;
    proto::TunStatus::FoundPort& found = *list.add_ports();
    found.set_port(ToNumber(port->id));
    found.set_port_fingerprint(port->fingerprint);
    found.set_epoch(store_.applied_epoch());
    if (port->link) found.set_device_name(port->link->device_name);
    found.set_is_arriving(port->host->tunnel != tunnel_address_);
    found.set_has_device(ports_.ShareDevice(port->id) != nullptr);
  };
  for (const uint64_t number : query.ports()) add_port(store_.FindPort(PortId{number}));
  // Two ports make a name ambiguous, and more would not fit in the answer.
  std::map<std::string_view, int> remaining_counts;
  for (const std::string& name : query.device_names()) remaining_counts[name] = 2;
  const auto add_if_named = [&](PortId id) {
    const policy::Port* const port = store_.FindPort(id);
    if (port == nullptr || !port->link) return;
    const auto remaining = remaining_counts.find(port->link->device_name);
    if (remaining == remaining_counts.end() || remaining->second == 0) return;
    const int earlier_size = list.ports_size();
    add_port(port);
    remaining->second -= list.ports_size() - earlier_size;
  };
  std::ranges::for_each(ports_.local_ports(), add_if_named);
  for (const ScopeId id : store_.ListScopes()) {
    const policy::Scope* const scope = store_.FindScope(id);
    if (scope == nullptr) continue;
    scope->link_table().migrating_ports().VisitAll([&](PortId port) {
      if (!ports_.local_ports().contains(port)) add_if_named(port);
    });
  }
  return list;
}

void AttachServer::AnswerQuery(HolderList::iterator holder, const proto::TunOffer& offer) {
  proto::TunStatus status;
  if (offer.has_port_query()) {
    *status.mutable_port_list() = FindPorts(offer.port_query());
    status.set_queue_count(std::min(ports_.reader_count(), kMaxTunQueueCount));
    return Close(holder, &status);
  }
  proto::PortQuery query;
  query.add_device_names(offer.queried_device_name());
  const proto::TunStatus::PortList list = FindPorts(query);
  if (list.ports_size() != 1) return Refuse(holder, "none or several of the host's ports have this device name");
  *status.mutable_found_port() = list.ports(0);
  Close(holder, &status);
}

void AttachServer::HandleConnection(FileDescriptor socket) {
  const std::optional<uid_t> user = GetPeerUser(socket);
  if (user == 0 || user == geteuid()) HandleReadable(AddHolder(std::move(socket)));
}

AttachServer::HolderList::iterator AttachServer::AddHolder(FileDescriptor socket) {
  const auto holder = holders_.insert(holders_.end(), {std::move(socket)});
  holder->watcher =
      std::make_unique<ReadWatcher>(loop_, holder->socket.get(), [this, holder] { HandleReadable(holder); });
  return holder;
}

void AttachServer::HandleReadable(HolderList::iterator holder) {
  if (holder->port != PortId{}) return ReceiveOverflow(holder);
  proto::TunOffer offer;
  std::vector<FileDescriptor> queues;
  // The holder of an offer that is not accepted may have exited.
  const absl::Cleanup close_queues = [&] { CloseInBackground(std::move(queues)); };
  const ReceiveResult result = ReceiveAttachMessage(holder->socket, offer, &queues);
  if (result == ReceiveResult::kWouldBlock) return;
  if (result == ReceiveResult::kClosed || HasPeerClosed(holder->socket)) return Close(holder, nullptr);
  if (offer.has_port_query() || !offer.queried_device_name().empty()) return AnswerQuery(holder, offer);
  if (const std::string reason = CheckOffer(offer, queues); !reason.empty()) return Refuse(holder, reason);
  const PortId port{offer.port()};
  holder->port_fingerprint = offer.port_fingerprint();
  if (!MatchFingerprint(port, holder->port_fingerprint)) return Refuse(holder, kOtherPortReason);
  AcceptOffer(holder, offer, queues);
}

// A standby that has heard no master for lack of a switch announces the address too.
void AttachServer::ReportMissedAnnouncements(const proto::TunOffer& offer) const {
  std::map<IpAddress, std::optional<Instant>> vrrp_expiries;
  for (const std::string& bytes : offer.announced_addresses()) {
    if (const std::optional<IpAddress> address = IpAddress::Decode(bytes)) vrrp_expiries.try_emplace(*address);
  }
  for (const proto::TunOffer::VrrpPacket& vrrp : offer.vrrp_packets()) {
    const packet::Bytes bytes(vrrp.ip_packet().begin(), vrrp.ip_packet().end());
    const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(bytes);
    if (!ip) continue;
    const packet::AddressAnnouncement announcement = packet::ParseAddressAnnouncement(*ip);
    if (!announcement.vrrp_interval) continue;
    const Instant expiry =
        Instant(Duration(vrrp.read_time())) + packet::kVrrpExpiryIntervalCount * *announcement.vrrp_interval;
    if (expiry <= BootClock::now()) continue;
    for (const IpAddress& address : announcement.addresses) vrrp_expiries[address] = expiry;
  }
  for (const auto& [address, expiry] : vrrp_expiries) on_announcement_(PortId{offer.port()}, address, expiry);
}

void AttachServer::AcceptOffer(HolderList::iterator holder, const proto::TunOffer& offer,
                               std::vector<FileDescriptor>& queues) {
  const PortId port{offer.port()};
  ReportMissedAnnouncements(offer);  // The holder forgets them at the acceptance.
  const bool is_first_offer = offer.cluster_id().empty();
  holder->attach_time = is_first_offer && offer.attach_time() == 0 ? ReadAttachTime() : offer.attach_time();
  const size_t offered_queue_count = queues.size();
  // Only a first offer is reduced, because closing a queue discards its packets. The external device's
  // queues isolate floods, with any number of readers.
  if (is_first_offer && port != datapath::kExternalPort) queues.resize(std::min(queues.size(), ports_.reader_count()));
  proto::TunStatus status;
  status.set_queue_count(queues.size());
  status.set_accepted_in_cluster(cluster_id_);

  const auto previous = std::ranges::find(holders_, port, &Holder::port);
  const bool replaces_device = previous != holders_.end();
  if (replaces_device) {
    if (holder->attach_time <= previous->attach_time && !HasPeerClosed(previous->socket))
      return Refuse(holder, kReplacedReason);
    // A `port attach` that has just timed out must not take the port from a working device.
    if (!SendAttachMessage(holder->socket, status)) return Close(holder, nullptr);
    Refuse(previous, kReplacedReason);
  }
  holder->port = port;
  holder->epoch = offer.epoch();
  AttachDevice(*holder, std::exchange(queues, {}));
  spdlog::info("attached the {} device of port {}; queue count: {} of {} offered",
               holder->is_ethernet ? "Ethernet" : "TUN", offer.port(), status.queue_count(), offered_queue_count);
  if (!replaces_device) SendAttachMessage(holder->socket, status);
  RedirectMovedPorts();
}

void AttachServer::ReceiveOverflow(HolderList::iterator holder) {
  proto::TunOverflow overflow;
  const ReceiveResult result = ReceiveAttachMessage(holder->socket, overflow);
  if (result == ReceiveResult::kClosed) return Close(holder, nullptr);
  if (overflow.message_count() > 0) ports_.ReportOverflow(holder->port, overflow.message_count());
  if (overflow.has_has_lost_uplink() && on_uplink_report_) on_uplink_report_(overflow);
}

void AttachServer::SendStatus(PortId port, const proto::TunStatus& status) {
  const auto holder = std::ranges::find(holders_, port, &Holder::port);
  if (holder != holders_.end()) SendAttachMessage(holder->socket, status);
}

std::string AttachServer::CheckOffer(const proto::TunOffer& offer, std::span<const FileDescriptor> queues) const {
  if (offer.format_version() != kAttachFormatVersion) {
    return fmt::format("format_version is {}; expected {}", offer.format_version(), kAttachFormatVersion);
  }
  if (!offer.cluster_id().empty() && offer.cluster_id() != cluster_id_) return "the switch is of another cluster";
  if (offer.port() == 0) return "port is 0";
  if (!queues.empty() && std::ranges::all_of(queues, IsPacketSocket)) {
    // Only a first offer is checked: a restarted switch may have an older policy than its predecessor.
    const policy::Port* const port = offer.cluster_id().empty() ? store_.FindPort(PortId{offer.port()}) : nullptr;
    const bool lacks_address =
        port != nullptr && store_.applied_epoch() >= offer.epoch() && port->mac_address == MacAddress{};
    return lacks_address ? kNoMacAddressReason : "";
  }
  if (queues.empty() || !std::ranges::all_of(queues, IsOffloadingTunDevice))
    return "the descriptor is not a TUN device with IFF_VNET_HDR";
  return {};
}

bool AttachServer::MatchFingerprint(PortId port_number, uint64_t& fingerprint) const {
  const policy::Port* port = store_.FindPort(port_number);
  if (port == nullptr || port->fingerprint == 0) return true;
  if (fingerprint == 0) fingerprint = port->fingerprint;
  return fingerprint == port->fingerprint;
}

void AttachServer::RefuseReplacedPorts() {
  for (auto next = holders_.begin(); next != holders_.end();) {
    const auto holder = next++;
    if (MatchFingerprint(holder->port, holder->port_fingerprint)) continue;
    spdlog::error("detached the TUN device of port {}: {}", ToNumber(holder->port), kOtherPortReason);
    Refuse(holder, kOtherPortReason);
  }
}

void AttachServer::ScheduleNotices() {
  if (!std::exchange(are_notices_scheduled_, true))
    notice_timer_.StartAfter(kNoticeInterval, [this] { NotifyHolders(); });
}

void AttachServer::NotifyHolders() {
  are_notices_scheduled_ = false;
  const PortId previous_port = std::exchange(last_notified_port_, PortId{});
  if (previous_port != PortId{}) ScheduleNotices();
  proto::TunNotice notice;
  notice.mutable_moved()->set_tunnel_address(tunnel_address_.ToString());
  notice.mutable_moved()->set_epoch(store_.applied_epoch());
  const std::set<PortId>& local_ports = ports_.local_ports();
  int notice_count = 0;
  for (const PortId id : std::ranges::subrange(local_ports.upper_bound(previous_port), local_ports.end())) {
    const policy::Port* const port = store_.FindPort(id);
    if (port == nullptr || port->udp_address != Endpoint{} || ports_.ShareDevice(id)) continue;
    // If the host has another address, this switch would only send the holder on to that.
    if (port->host->tunnel != tunnel_address_) continue;
    SendNotice(cluster_id_, id, notice);
    ScheduleNotices();
    if (++notice_count < kMaxNoticesPerInterval) continue;
    last_notified_port_ = id;
    return;
  }
}

void AttachServer::RedirectMovedPorts() {
  ScheduleNotices();
  announcers_.RequestRound();
  for (auto next = holders_.begin(); next != holders_.end();) {
    const auto holder = next++;
    const policy::Port* port = store_.FindPort(holder->port);
    if (port == nullptr || holder->is_ethernet || store_.applied_epoch() < holder->epoch) continue;
    if (port->host->tunnel == tunnel_address_ || port->host->tunnel == Endpoint{}) continue;
    proto::TunStatus status;
    status.mutable_moved()->set_tunnel_address(port->host->tunnel.ToString());
    status.mutable_moved()->set_epoch(store_.applied_epoch());
    Close(holder, &status);
  }
}

void AttachServer::Refuse(HolderList::iterator holder, const std::string& reason) {
  proto::TunStatus status;
  status.set_refusal(reason);
  Close(holder, &status);
}

// The device is released first, so that this switch begins no read once another can have it.
void AttachServer::Close(HolderList::iterator holder, const proto::TunStatus* last_status) {
  ports_.Detach(holder->port);
  if (holder->is_ethernet) {
    on_ethernet_device_(holder->port, /*is_attached=*/false);
    announcers_.RemovePort(holder->port);
  }
  if (last_status != nullptr) SendAttachMessage(holder->socket, *last_status);
  holders_.erase(holder);
  ScheduleNotices();
}

}  // namespace epochwall::vswitch
