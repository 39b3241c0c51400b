#include "switch/ethernet/dhcp4.h"

#include "common/chunks.h"
#include "switch/ethernet/dhcp_settings.h"
#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

enum MessageType : uint8_t { kDiscover = 1, kOffer = 2, kRequest = 3, kAck = 5, kNak = 6, kInform = 8 };

enum OptionCode : uint8_t {
  kPad = 0,
  kNetmask = 1,
  kRouter = 3,
  kNameServers = 6,
  kMtu = 26,
  kRequestedAddress = 50,
  kLeaseTime = 51,
  kMessageType = 53,
  kServerId = 54,
  kRequestedOptions = 55,
  kMaxMessageSize = 57,
  kRenewalTime = 58,
  kRebindingTime = 59,
  kClientId = 61,
  kBootFile = 67,
  kClasslessRoutes = 121,
  kEnd = 255,
};

// The operation, the hardware type, its address size, and no relay hop.
constexpr uint32_t kRequestStart = 0x01'01'06'00;
constexpr uint32_t kReplyStart = 0x02'01'06'00;
constexpr uint32_t kMagicCookie = 0x6382'5363;
constexpr uint16_t kBroadcastFlag = 0x8000;
constexpr size_t kBootFileOffset = 108;
constexpr size_t kCookieOffset = 236;
constexpr size_t kMinMessageSize = 300;      // BOOTP's, which some clients require.
constexpr size_t kMinPacketSizeLimit = 576;  // Every client accepts an IP packet of this size.
constexpr size_t kOptionHeaderSize = 2;
constexpr IpAddress kBroadcastAddress = IpAddress::FromV4(UINT32_MAX);

struct Request {
  uint8_t type = 0;
  uint32_t transaction_id = 0;
  uint16_t flags = 0;
  IpAddress client_address;
  MacAddress mac_address{};
  IpAddress requested_address;
  ByteSpan client_id;
  Bytes requested_codes;
  size_t max_packet_size = 0;  // 0 if the client names none.
};

std::optional<Request> ParseRequest(ByteSpan message) {
  packet::Reader reader(message);
  if (reader.Read<uint32_t>() != kRequestStart) return std::nullopt;
  Request request{.transaction_id = reader.Read<uint32_t>()};
  reader.Read<uint16_t>();  // The elapsed time.
  request.flags = reader.Read<uint16_t>();
  request.requested_address = request.client_address = ReadAddress(reader, IpFamily::kV4);
  reader.ReadBytes(12);  // Three addresses that servers and relay agents set.
  request.mac_address = ReadMacAddress(reader);
  reader.ReadBytes(kCookieOffset - (message.size() - reader.rest().size()));
  if (reader.Read<uint32_t>() != kMagicCookie) return std::nullopt;
  while (!reader.rest().empty()) {
    const auto code = reader.Read<uint8_t>();
    if (code == kEnd) break;
    if (code == kPad) continue;
    packet::Reader value(reader.ReadBytes(reader.Read<uint8_t>()));
    if (code == kMessageType) request.type = value.Read<uint8_t>();
    if (code == kRequestedAddress) request.requested_address = ReadAddress(value, IpFamily::kV4);
    if (code == kClientId) request.client_id = value.rest();
    if (code == kRequestedOptions) std::ranges::copy(value.rest(), std::back_inserter(request.requested_codes));
    if (code == kMaxMessageSize)
      request.max_packet_size = std::max<size_t>(value.Read<uint16_t>(), kMinPacketSizeLimit);
  }
  return reader.is_valid() ? std::optional(request) : std::nullopt;
}

Bytes EncodeRoute(const IpPrefix& destination, const IpAddress& next_hop) {
  const std::string address = destination.address.Encode().substr(0, (destination.length + 7) / 8);
  return MessageWriter()
      .Write<uint8_t>(destination.length)
      .WriteBytes(packet::AsBytes(address))
      .WriteAddress(next_hop)
      .bytes();
}

// The leading routes that fit in `max_size` bytes of options. Each option has whole routes, for a client that does not
// join them. A client that gets one ignores the router option, so the default route always follows.
Bytes EncodeRouteOptions(const Link& link, const policy::Subnet& subnet, ByteSpan router_option, size_t max_size) {
  constexpr IpAddress kOnLink;
  packet::Reader routers(router_option);
  const IpAddress gateway = ReadAddress(routers, IpFamily::kV4);
  std::vector<Bytes> routes;
  Bytes default_route;
  if (routers.is_valid() && !subnet.prefix.Contains(gateway)) routes.push_back(EncodeRoute({gateway, 32}, kOnLink));
  for (const auto& [destination, next_hop] : subnet.routes)
    (destination.length == 0 && default_route.empty() ? default_route : routes.emplace_back()) =
        EncodeRoute(destination, next_hop);
  if (!routers.is_valid()) {
    for (const IpPrefix& prefix : link.ListOtherSubnets(IpFamily::kV4)) routes.push_back(EncodeRoute(prefix, kOnLink));
  } else if (default_route.empty() && !routes.empty()) {
    default_route = EncodeRoute({}, gateway);
  }
  Bytes options;
  size_t length_offset = 0;
  const auto try_add_route = [&](const Bytes& route, size_t reserved_size) {
    const bool starts_option = options.empty() || options[length_offset] + route.size() > UINT8_MAX;
    if (options.size() + (starts_option ? kOptionHeaderSize : 0) + route.size() + reserved_size > max_size)
      return false;
    if (starts_option) {
      options.insert(options.end(), {kClasslessRoutes, 0});
      length_offset = options.size() - 1;
    }
    options[length_offset] += route.size();
    options.insert(options.end(), route.begin(), route.end());
    return true;
  };
  for (const Bytes& route : routes) {
    if (!try_add_route(route, kOptionHeaderSize + default_route.size())) break;
  }
  if (!default_route.empty()) try_add_route(default_route, 0);
  return options;
}

DhcpSettings ListSettings(const Link& link, const policy::Subnet& subnet, bool has_lease) {
  DhcpSettings settings = {
      {kNetmask, MessageWriter().Write<uint32_t>(~uint64_t{0} << (32 - subnet.prefix.length)).bytes()},
      {kNameServers, EncodeAddresses(subnet.name_servers, IpFamily::kV4)},
      {kMtu, MessageWriter().Write<uint16_t>(link.port.mtu).bytes()},
      {kLeaseTime, MessageWriter().Write<uint32_t>(kLeaseSeconds).bytes()}};
  if (subnet.gateway) settings[kRouter] = MessageWriter().WriteAddress(*subnet.gateway).bytes();
  ApplyExtraOptions(link.port, IpFamily::kV4, settings);
  if (!has_lease) {
    for (const uint16_t code : {kLeaseTime, kRenewalTime, kRebindingTime}) settings.erase(code);
  }
  return settings;
}

// A long value continues in further options (RFC 3396).
void WriteOption(uint8_t code, ByteSpan value, MessageWriter& writer) {
  ForEachChunk(value, UINT8_MAX,
               [&](ByteSpan chunk) { writer.Write<uint8_t>(code).Write<uint8_t>(chunk.size()).WriteBytes(chunk); });
}

// Writes the options that fit, the most needed first. A client discards a reply that exceeds its maximum size. One that
// names no maximum gets the options that it requests up to the MTU. `subnet` is null in a DHCPNAK.
void WriteSettings(const Link& link, const Request& request, const policy::Subnet* subnet, DhcpSettings settings,
                   MessageWriter& writer) {
  const auto is_requested = [&](uint16_t code) {
    return request.requested_codes.empty() || std::ranges::count(request.requested_codes, code) > 0;
  };
  const auto get_free_size = [&](bool is_needed) {
    const size_t limit = request.max_packet_size != 0 ? request.max_packet_size
                         : is_needed                  ? SIZE_MAX
                                                      : kMinPacketSizeLimit;
    const size_t used_size = packet::kIpv4HeaderSize + packet::kUdpHeaderSize + writer.size() + sizeof kEnd;
    return std::max(std::min<size_t>(limit, link.port.mtu), used_size) - used_size;
  };
  const auto write_setting = [&](uint8_t code, bool is_needed) {
    const auto setting = settings.find(code);
    if (setting == settings.end()) return;
    MessageWriter option;
    WriteOption(code, setting->second, option);
    if (option.size() <= get_free_size(is_needed)) writer.WriteBytes(option.bytes());
    settings.erase(setting);
  };
  const Bytes router_option = settings[kRouter];
  const bool has_subnet_routes = subnet != nullptr && !settings.contains(kClasslessRoutes);
  settings[kClientId].assign(request.client_id.begin(), request.client_id.end());
  for (const uint8_t code : {kLeaseTime, kNetmask, kRouter, kMtu, kClientId}) write_setting(code, /*is_needed=*/true);
  for (const bool is_needed : {true, false}) {
    for (uint8_t code = 1; code != kEnd; ++code) {
      if (is_requested(code) == is_needed) write_setting(code, is_needed);
    }
    if (has_subnet_routes && is_requested(kClasslessRoutes) == is_needed)
      writer.WriteBytes(EncodeRouteOptions(link, *subnet, router_option, get_free_size(is_needed)));
  }
}

Frame BuildReply(const Link& link, const Request& request, MessageType type, const FixedIp& fixed_ip) {
  const bool has_lease = type != kNak && request.type != kInform;
  DhcpSettings settings = type == kNak ? DhcpSettings() : ListSettings(link, *fixed_ip.subnet, has_lease);
  const IpAddress server = GetDhcpServerAddress(*fixed_ip.subnet);
  const IpAddress client_address = type == kAck ? request.client_address : IpAddress();
  packet::Reader next_server(settings[policy::kNextServerOptionCode]);

  MessageWriter writer;
  writer.Write<uint32_t>(kReplyStart).Write<uint32_t>(request.transaction_id).Write<uint32_t>(request.flags);
  writer.WriteAddress(client_address).WriteAddress(has_lease ? fixed_ip.address : IpAddress());
  writer.WriteAddress(ReadAddress(next_server, IpFamily::kV4)).WriteAddress({}).WriteMacAddress(request.mac_address);
  // Some boot loaders read the file's name only from the header.
  if (const Bytes& name = settings[kBootFile]; name.size() < kCookieOffset - kBootFileOffset)
    writer.PadTo(kBootFileOffset).WriteBytes(name);
  writer.PadTo(kCookieOffset).Write<uint32_t>(kMagicCookie);
  WriteOption(kMessageType, std::array{uint8_t{type}}, writer);
  WriteOption(kServerId, packet::AsBytes(server.Encode()), writer);
  settings.erase(policy::kNextServerOptionCode);
  WriteSettings(link, request, type == kNak ? nullptr : fixed_ip.subnet, std::move(settings), writer);
  writer.Write<uint8_t>(kEnd).PadTo(kMinMessageSize);

  const bool is_configured = !IsUnspecified(client_address);
  const bool is_broadcast = !is_configured && (!has_lease || (request.flags & kBroadcastFlag) != 0);
  const IpAddress destination = is_broadcast ? kBroadcastAddress : is_configured ? client_address : fixed_ip.address;
  return {{is_broadcast ? kBroadcastMacAddress : request.mac_address, kSwitchMacAddress, EtherType::kIpv4},
          packet::PacketBuilder(server, destination).BuildUdp(kDhcp4ServerPort, kDhcp4ClientPort, writer.bytes())};
}

}  // namespace

bool IsDhcp4Renewal(const Link& link, const IpPacket& ip) {
  const std::optional<Request> request = ParseRequest(ip.bytes.subspan(ip.payload_offset));
  return request && request->type == kRequest && request->mac_address == link.port.mac_address &&
         std::ranges::any_of(link.ListFixedIps(IpFamily::kV4), [&](const FixedIp& each) {
           return each.address == request->client_address &&
                  each.subnet->address_mode != policy::Subnet::AddressMode::kStatic;
         });
}

Response RespondToDhcp4(const Link& link, MacAddress /*client*/, const IpPacket& ip) {
  const std::optional<Request> request = ParseRequest(ip.bytes.subspan(ip.payload_offset));
  if (!request) return {Response::Status::kMalformed};
  if (!link.OwnsMacAddress(request->mac_address)) return {Response::Status::kForged};
  std::vector<FixedIp> fixed_ips = link.ListFixedIps(IpFamily::kV4);
  std::erase_if(fixed_ips,
                [](const FixedIp& each) { return each.subnet->address_mode == policy::Subnet::AddressMode::kStatic; });
  // The fixed IPs are for the guest's own interface, not for that of an address pair.
  if (fixed_ips.empty() || request->mac_address != link.port.mac_address) return {};
  const auto requested = std::ranges::find(fixed_ips, request->requested_address, &FixedIp::address);
  const FixedIp& fixed_ip = requested != fixed_ips.end() ? *requested : fixed_ips.front();
  switch (request->type) {
    case kDiscover:
      return {.reply = BuildReply(link, *request, kOffer, fixed_ip)};
    case kRequest:
      return {.reply = BuildReply(link, *request, requested != fixed_ips.end() ? kAck : kNak, fixed_ip)};
    case kInform:
      return {.reply = BuildReply(link, *request, kAck, fixed_ip)};
    default:
      return {};
  }
}

}  // namespace epochwall::ethernet
