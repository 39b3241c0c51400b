#include "protocol/policy/link_encoding.h"

#include <fmt/format.h>

namespace epochwall::policy {
namespace {

template <typename Value>
Value RequireValue(std::string_view field, std::optional<Value> value) {
  if (!value) throw InvalidDelta(fmt::format("{} is not a valid address or prefix", field));
  return *value;
}

DhcpOption DecodeDhcpOption(const proto::DhcpOption& message) {
  if (message.code() == 0 || message.code() > (message.ipv6() ? UINT16_MAX : UINT8_MAX))
    throw InvalidDelta(fmt::format("port.link.dhcp_options.code is {}", message.code()));
  return {message.ipv6() ? IpFamily::kV6 : IpFamily::kV4, static_cast<uint16_t>(message.code()), message.value()};
}

}  // namespace

std::shared_ptr<const Subnet> DecodeSubnet(const proto::Subnet& message) {
  if (!proto::Subnet::AddressMode_IsValid(message.address_mode()))
    throw InvalidDelta(fmt::format("subnet.address_mode {} is unknown", static_cast<int>(message.address_mode())));
  const auto subnet = std::make_shared<Subnet>();
  subnet->number = message.number();
  subnet->network = NetworkId{message.network()};
  subnet->prefix = RequireValue("subnet.prefix", IpPrefix::Decode(message.prefix()));
  if (!message.gateway().empty())
    subnet->gateway = RequireValue("subnet.gateway", IpAddress::Decode(message.gateway()));
  subnet->address_mode = static_cast<Subnet::AddressMode>(message.address_mode());
  for (const std::string& bytes : message.name_servers())
    subnet->name_servers.push_back(RequireValue("subnet.name_servers", IpAddress::Decode(bytes)));
  for (const proto::Router::Route& route : message.routes()) {
    subnet->routes.push_back({RequireValue("subnet.routes.destination", IpPrefix::Decode(route.destination())),
                              RequireValue("subnet.routes.next_hop", IpAddress::Decode(route.next_hop()))});
  }
  return subnet;
}

void DecodePortLink(const proto::Port& message, Port& port) {
  if (message.mac_address().empty()) return;
  port.mac_address = RequireValue("port.mac_address", DecodeMacAddress(message.mac_address()));
  if (!message.has_link()) return;
  PortLink link{message.link().device_name(), message.link().fixed_ip_count()};
  if (link.fixed_ip_count > port.addresses.size()) {
    throw InvalidDelta(fmt::format("port.link.fixed_ip_count is {}, but the port has {} addresses", link.fixed_ip_count,
                                   port.addresses.size()));
  }
  for (const proto::PortLink::AddressPair& pair : message.link().address_pairs()) {
    link.address_pairs.push_back(
        {RequireValue("port.link.address_pairs.prefix", IpPrefix::Decode(pair.prefix())),
         RequireValue("port.link.address_pairs.mac_address", DecodeMacAddress(pair.mac_address()))});
  }
  for (const proto::DhcpOption& option : message.link().dhcp_options())
    link.dhcp_options.push_back(DecodeDhcpOption(option));
  port.link = std::make_shared<PortLink>(std::move(link));
}

void EncodeSubnet(const Subnet& subnet, proto::Subnet& message) {
  message.set_number(subnet.number);
  message.set_network(ToNumber(subnet.network));
  message.set_prefix(subnet.prefix.Encode());
  if (subnet.gateway) message.set_gateway(subnet.gateway->Encode());
  message.set_address_mode(static_cast<proto::Subnet::AddressMode>(subnet.address_mode));
  for (const IpAddress& address : subnet.name_servers) message.add_name_servers(address.Encode());
  for (const Router::ExtraRoute& route : subnet.routes) {
    proto::Router::Route& encoded = *message.add_routes();
    encoded.set_destination(route.destination.Encode());
    encoded.set_next_hop(route.next_hop.Encode());
  }
}

void EncodePortLink(const Port& port, proto::Port& message) {
  if (port.mac_address != MacAddress{}) message.set_mac_address(EncodeMacAddress(port.mac_address));
  if (!port.link) return;
  proto::PortLink& link = *message.mutable_link();
  link.set_device_name(port.link->device_name);
  link.set_fixed_ip_count(port.link->fixed_ip_count);
  for (const PortLink::AddressPair& pair : port.link->address_pairs) {
    proto::PortLink::AddressPair& encoded = *link.add_address_pairs();
    encoded.set_prefix(pair.prefix.Encode());
    encoded.set_mac_address(EncodeMacAddress(pair.mac_address));
  }
  for (const DhcpOption& option : port.link->dhcp_options) {
    proto::DhcpOption& encoded = *link.add_dhcp_options();
    encoded.set_ipv6(option.family == IpFamily::kV6);
    encoded.set_code(option.code);
    encoded.set_value(option.value);
  }
}

}  // namespace epochwall::policy
