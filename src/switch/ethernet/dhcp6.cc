#include "switch/ethernet/dhcp6.h"

#include "switch/ethernet/dhcp_settings.h"
#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

using AddressMode = policy::Subnet::AddressMode;

enum MessageType : uint8_t {
  kSolicit = 1,
  kAdvertise = 2,
  kRequest = 3,
  kConfirm = 4,
  kRenew = 5,
  kRebind = 6,
  kReply = 7,
  kRelease = 8,
  kDecline = 9,
  kInformationRequest = 11,
};

enum OptionCode : uint16_t {
  kClientId = 1,
  kServerId = 2,
  kAssociation = 3,  // IA_NA.
  kAddress = 5,
  kPreference = 7,
  kStatus = 13,
  kRapidCommit = 14,
  kNameServers = 23,
};

enum StatusCode : uint16_t { kSuccess = 0, kNoAddressAvailable = 2, kNotOnLink = 4 };

constexpr uint32_t kLinkLayerIdStart = 0x0003'0001;  // DUID-LL, Ethernet.
constexpr size_t kMaxIdSize = 130;
constexpr size_t kOptionHeaderSize = 4;
constexpr size_t kMaxWithdrawnAddressCount = 4;

struct Request {
  uint8_t type = 0;
  uint32_t transaction_id = 0;
  ByteSpan client_id;
  bool has_other_server = false;
  bool has_rapid_commit = false;
  std::optional<uint32_t> association_id;  // Of the first association, which gets all addresses.
  std::vector<IpAddress> addresses;        // That it has now.
};

Bytes GetServerId() {
  return MessageWriter().Write<uint32_t>(kLinkLayerIdStart).WriteMacAddress(kSwitchMacAddress).bytes();
}

// Returns false if an option is truncated.
bool VisitOptions(packet::Reader reader, absl::FunctionRef<void(uint16_t code, packet::Reader value)> visit) {
  while (!reader.rest().empty()) {
    const auto code = reader.Read<uint16_t>();
    visit(code, packet::Reader(reader.ReadBytes(reader.Read<uint16_t>())));
  }
  return reader.is_valid();
}

bool ParseAssociation(packet::Reader value, Request& request) {
  request.association_id = value.Read<uint32_t>();
  value.Read<uint64_t>();  // The renewal and rebinding times that the client would prefer.
  return VisitOptions(value, [&](uint16_t code, packet::Reader address) {
    if (code == kAddress) request.addresses.push_back(ReadAddress(address, IpFamily::kV6));
  });
}

std::optional<Request> ParseRequest(ByteSpan message) {
  packet::Reader reader(message);
  const auto first_word = reader.Read<uint32_t>();
  Request request{static_cast<uint8_t>(first_word >> 24), first_word & 0xff'ffff};
  bool is_association_valid = true;
  const bool is_complete = VisitOptions(reader, [&](uint16_t code, packet::Reader value) {
    if (code == kClientId) request.client_id = value.rest();
    if (code == kServerId) request.has_other_server = !std::ranges::equal(value.rest(), GetServerId());
    if (code == kRapidCommit) request.has_rapid_commit = true;
    if (code == kAssociation && !request.association_id) is_association_valid = ParseAssociation(value, request);
  });
  const bool is_id_valid =
      request.client_id.size() <= kMaxIdSize && (!request.client_id.empty() || request.type == kInformationRequest);
  return is_complete && is_association_valid && is_id_valid ? std::optional(request) : std::nullopt;
}

void WriteOption(uint16_t code, ByteSpan value, MessageWriter& writer) {
  writer.Write<uint16_t>(code).Write<uint16_t>(value.size()).WriteBytes(value);
}

void WriteStatus(StatusCode status, MessageWriter& writer) {
  WriteOption(kStatus, MessageWriter().Write<uint16_t>(status).bytes(), writer);
}

void WriteAddress(const IpAddress& address, uint32_t lifetime_seconds, MessageWriter& writer) {
  MessageWriter value;
  value.WriteAddress(address).Write<uint32_t>(lifetime_seconds).Write<uint32_t>(lifetime_seconds);
  WriteOption(kAddress, value.bytes(), writer);
}

void WriteAssociation(const Request& request, std::span<const IpAddress> addresses, MessageWriter& writer) {
  MessageWriter value;
  value.Write<uint32_t>(request.association_id.value_or(0));
  value.Write<uint32_t>(kLeaseSeconds / 2).Write<uint32_t>(kLeaseSeconds * 4 / 5);
  for (const IpAddress& address : addresses) WriteAddress(address, kLeaseSeconds, value);
  size_t withdrawn_count = 0;
  for (const IpAddress& address : request.addresses) {
    const bool is_lost =
        (request.type == kRenew || request.type == kRebind) && std::ranges::count(addresses, address) == 0;
    if (is_lost && withdrawn_count++ < kMaxWithdrawnAddressCount) WriteAddress(address, 0, value);
  }
  if (addresses.empty()) WriteStatus(kNoAddressAvailable, value);
  WriteOption(kAssociation, value.bytes(), writer);
}

void WriteSettings(const Link& link, const policy::Subnet& subnet, MessageWriter& writer) {
  DhcpSettings settings = {{kNameServers, EncodeAddresses(subnet.name_servers, IpFamily::kV6)}};
  ApplyExtraOptions(link.port, IpFamily::kV6, settings);
  const size_t max_size = link.port.mtu - packet::kIpv6HeaderSize - packet::kUdpHeaderSize;
  for (const auto& [code, value] : settings) {
    if (!value.empty() && writer.size() + kOptionHeaderSize + value.size() <= max_size)
      WriteOption(code, value, writer);
  }
}

// Returns false if the request has no reply.
bool WriteReplyOptions(const Link& link, const Request& request, MessageWriter& writer) {
  const policy::Subnet* first_subnet = nullptr;
  std::vector<IpAddress> addresses;
  for (const auto& [address, subnet] : link.ListFixedIps(IpFamily::kV6)) {
    if (subnet->address_mode == AddressMode::kDhcp) addresses.push_back(address);
    const bool has_dhcp =
        subnet->address_mode == AddressMode::kDhcp || subnet->address_mode == AddressMode::kSlaacWithDhcp;
    if (has_dhcp && first_subnet == nullptr) first_subnet = subnet;
  }
  if (first_subnet == nullptr) return false;
  switch (request.type) {
    case kSolicit:
      // With the highest preference, the client does not wait for other servers.
      if (!request.has_rapid_commit) WriteOption(kPreference, std::array{uint8_t{UINT8_MAX}}, writer);
      if (request.has_rapid_commit) WriteOption(kRapidCommit, {}, writer);
      [[fallthrough]];
    case kRequest:
    case kRenew:
    case kRebind:
      request.association_id ? WriteAssociation(request, addresses, writer) : WriteStatus(kNoAddressAvailable, writer);
      [[fallthrough]];
    case kInformationRequest:
      WriteSettings(link, *first_subnet, writer);
      return true;
    case kConfirm: {
      const auto is_assigned = [&](const IpAddress& each) { return std::ranges::count(addresses, each) > 0; };
      WriteStatus(std::ranges::all_of(request.addresses, is_assigned) ? kSuccess : kNotOnLink, writer);
      return !request.addresses.empty();
    }
    case kRelease:
    case kDecline:
      WriteStatus(kSuccess, writer);
      return true;
    default:
      return false;
  }
}

}  // namespace

Response RespondToDhcp6(const Link& link, MacAddress client, const IpPacket& ip) {
  const std::optional<Request> request = ParseRequest(ip.bytes.subspan(ip.payload_offset));
  if (!request) return {Response::Status::kMalformed};
  // The fixed IPs are for the guest's own interface, not for that of an address pair.
  if (request->has_other_server || client != link.port.mac_address) return {};
  const uint32_t type = request->type == kSolicit && !request->has_rapid_commit ? kAdvertise : kReply;
  MessageWriter writer;
  writer.Write<uint32_t>(type << 24 | request->transaction_id);
  WriteOption(kServerId, GetServerId(), writer);
  if (!request->client_id.empty()) WriteOption(kClientId, request->client_id, writer);
  if (!WriteReplyOptions(link, *request, writer)) return {};
  const packet::PacketBuilder builder(kSwitchLinkLocalAddress, ip.tuple.source);
  return {.reply = Frame{{client, kSwitchMacAddress, EtherType::kIpv6},
                         builder.BuildUdp(kDhcp6ServerPort, kDhcp6ClientPort, writer.bytes())}};
}

}  // namespace epochwall::ethernet
