#include "cli/attach/port_query.h"

#include <net/if.h>

#include "cli/attach/ethernet_device.h"
#include "common/local_socket.h"

namespace epochwall::attach {
namespace {

constexpr Duration kQueryTimeout = 1s;
// So that the answer fits in a message.
constexpr size_t kMaxNamesPerQuery = 1000;

}  // namespace

proto::ReleaseRequest PortLocation::MakeReleaseRequest(bool is_from_operator) const {
  proto::ReleaseRequest request;
  *request.mutable_port() = port;
  request.set_tunnel_address(tunnel_address.ToString());
  request.set_is_from_operator(is_from_operator);
  return request;
}

proto::TunStatus SwitchQuerier::SendQuery(proto::TunOffer query, TrustedUsers& trusted_users, Duration timeout) {
  if (unanswered_socket_.is_open() && !WaitUntilReadable(unanswered_socket_, Instant())) return {};
  unanswered_socket_ = FileDescriptor();
  query.set_format_version(vswitch::kAttachFormatVersion);
  FileDescriptor socket = vswitch::ConnectForAttachment(tunnel_address_);
  if (!socket.is_open() || !trusted_users.IncludesPeer(socket) || !vswitch::SendAttachMessage(socket, query)) return {};
  if (!WaitUntilReadable(socket, BootClock::now() + timeout)) {
    unanswered_socket_ = std::move(socket);
    return {};
  }
  proto::TunStatus status;
  if (vswitch::ReceiveAttachMessage(socket, status) != vswitch::ReceiveResult::kReceived) return {};
  return status;
}

std::vector<PortLocation> SwitchQuerier::FindPorts(std::span<const std::string> device_names,
                                                   TrustedUsers& trusted_users) {
  std::vector<PortLocation> locations;
  for (size_t offset = 0; offset < device_names.size(); offset += kMaxNamesPerQuery) {
    const auto names = device_names.subspan(offset, std::min(kMaxNamesPerQuery, device_names.size() - offset));
    proto::TunOffer query;
    query.mutable_port_query()->mutable_device_names()->Assign(names.begin(), names.end());
    const proto::TunStatus status = SendQuery(query, trusted_users, kQueryTimeout);
    for (const auto& port : status.port_list().ports())
      locations.push_back({port, tunnel_address_, status.queue_count()});
    if (!status.has_refusal()) continue;
    // A switch of release 0.4.0 answers for one name at a time, and does not say which ports have a device.
    for (const std::string& name : names) {
      const uint32_t index = if_nametoindex(name.c_str());
      if (index == 0 || EthernetDevice::IsHeld(index)) continue;
      query.Clear();
      query.set_queried_device_name(name);
      const proto::TunStatus answer = SendQuery(query, trusted_users, kQueryTimeout);
      if (!answer.has_found_port()) continue;
      locations.push_back({answer.found_port(), tunnel_address_});
      locations.back().port.set_device_name(name);
    }
  }
  return locations;
}

}  // namespace epochwall::attach
