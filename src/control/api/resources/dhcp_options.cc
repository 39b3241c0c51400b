#include "control/api/resources/dhcp_options.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "control/api/request/api_error.h"
#include "control/api/store/cluster_version_row.h"
#include "protocol/policy/model.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxOptionCount = 32;
// For each IP version. With the most routes and name servers that a subnet can have, a reply then fits an MTU of 1,280.
constexpr size_t kMaxEncodedSize = 300;
constexpr size_t kMaxLabelSize = 63;
constexpr char kValueField[] = "extra_dhcp_opts.opt_value";

enum class Format : uint8_t { kText, kAddress, kAddresses, kUint8, kUint16, kUint32, kDomains, kRoutes, kReserved };

struct OptionType {
  IpFamily family;
  uint16_t code;
  std::string_view name;
  Format format;
};

constexpr IpFamily kV4 = IpFamily::kV4, kV6 = IpFamily::kV6;
// A number that is not listed takes text.
constexpr OptionType kOptionTypes[] = {
    {kV4, 1, "netmask", Format::kAddress},
    {kV4, 3, "router", Format::kAddresses},
    {kV4, 6, "dns-server", Format::kAddresses},
    {kV4, 7, "log-server", Format::kAddresses},
    {kV4, 12, "hostname", Format::kText},
    {kV4, 15, "domain-name", Format::kText},
    {kV4, 17, "root-path", Format::kText},
    {kV4, 19, "ip-forward-enable", Format::kUint8},
    {kV4, 23, "default-ttl", Format::kUint8},
    {kV4, 26, "mtu", Format::kUint16},
    {kV4, 28, "broadcast", Format::kAddress},
    {kV4, 40, "nis-domain", Format::kText},
    {kV4, 41, "nis-server", Format::kAddresses},
    {kV4, 42, "ntp-server", Format::kAddresses},
    {kV4, 44, "netbios-ns", Format::kAddresses},
    {kV4, 46, "netbios-nodetype", Format::kUint8},
    {kV4, 51, "lease-time", Format::kUint32},
    {kV4, 52, "option-overload", Format::kReserved},
    {kV4, 53, "message-type", Format::kReserved},
    {kV4, 54, "server-identifier", Format::kReserved},
    {kV4, 58, "T1", Format::kUint32},
    {kV4, 59, "T2", Format::kUint32},
    {kV4, 61, "client-id", Format::kReserved},
    {kV4, 66, "tftp-server", Format::kText},
    {kV4, 67, "bootfile-name", Format::kText},
    {kV4, 119, "domain-search", Format::kDomains},
    {kV4, 121, "classless-static-route", Format::kRoutes},
    {kV4, 150, "tftp-server-address", Format::kAddresses},
    {kV4, 249, "ms-classless-static-route", Format::kRoutes},
    {kV4, 252, "wpad", Format::kText},
    {kV4, policy::kNextServerOptionCode, "server-ip-address", Format::kAddress},
    {kV6, 1, "client-id", Format::kReserved},
    {kV6, 2, "server-id", Format::kReserved},
    {kV6, 3, "ia-na", Format::kReserved},
    {kV6, 13, "status", Format::kReserved},
    {kV6, 14, "rapid-commit", Format::kReserved},
    {kV6, 23, "dns-server", Format::kAddresses},
    {kV6, 24, "domain-search", Format::kDomains},
    {kV6, 31, "sntp-server", Format::kAddresses},
    {kV6, 32, "information-refresh-time", Format::kUint32},
    {kV6, 59, "bootfile-url", Format::kText},
};

OptionType FindOptionType(IpFamily family, std::string_view text) {
  const std::string name(absl::StripAsciiWhitespace(std::string(text)));
  uint32_t code = 0;
  const bool is_number = absl::SimpleAtoi(name, &code);
  OptionType found{family, static_cast<uint16_t>(code), {}, Format::kReserved};
  if (is_number && code > 0 && code <= (family == kV4 ? UINT8_MAX : UINT16_MAX)) found.format = Format::kText;
  for (const OptionType& type : kOptionTypes) {
    if (type.family == family && (is_number ? type.code == code : absl::EqualsIgnoreCase(std::string(type.name), name)))
      found = type;
  }
  if (found.format == Format::kReserved)
    ThrowInvalidInput("extra_dhcp_opts.opt_name", text, "is not the name or number of an option that can be set");
  return found;
}

std::string EncodeAddress(IpFamily family, const std::string& text) {
  const bool has_brackets = text.starts_with('[') && text.ends_with(']');
  const auto address = IpAddress::Parse(has_brackets ? text.substr(1, text.size() - 2) : text);
  if (!address || address->family != family) ThrowInvalidInput(kValueField, text, "is not an address of ip_version");
  return address->Encode();
}

std::string EncodeInteger(const std::string& text, int byte_count) {
  const int64_t value = ReadInteger(kValueField, json::value(text), 0, (int64_t{1} << 8 * byte_count) - 1);
  std::string bytes;
  while (byte_count-- > 0) bytes += static_cast<char>(value >> 8 * byte_count);
  return bytes;
}

std::string EncodeDomain(const std::string& text) {
  std::string bytes;
  for (const absl::string_view label : absl::StrSplit(absl::StripSuffix(text, "."), '.')) {
    const auto is_valid = [](char each) { return absl::ascii_isalnum(each) || each == '-' || each == '_'; };
    if (label.empty() || label.size() > kMaxLabelSize || !std::ranges::all_of(label, is_valid))
      ThrowInvalidInput(kValueField, text, "is not a domain name");
    (bytes += static_cast<char>(label.size())).append(label.data(), label.size());
  }
  return bytes + '\0';
}

// RFC 3442.
std::string EncodeRouteDestination(const std::string& text) {
  const auto prefix = IpPrefix::Parse(text);
  if (!prefix || prefix->address.family != kV4) ThrowInvalidInput(kValueField, text, "is not an IPv4 prefix");
  return static_cast<char>(prefix->length) + prefix->address.Encode().substr(0, (prefix->length + 7) / 8);
}

// An empty value removes the option from the replies.
std::string EncodeValue(const OptionType& type, const std::string& text) {
  if (std::ranges::any_of(text, absl::ascii_iscntrl)) ThrowInvalidInput(kValueField, text, "has a control character");
  if (type.format == Format::kText || text.empty()) return text;
  if (type.format == Format::kUint8) return EncodeInteger(text, 1);
  if (type.format == Format::kUint16) return EncodeInteger(text, 2);
  if (type.format == Format::kUint32) return EncodeInteger(text, 4);
  const std::vector<std::string> items = absl::StrSplit(text, absl::ByAnyChar(", "), absl::SkipEmpty());
  if (type.format == Format::kAddress && items.size() != 1) ThrowInvalidInput(kValueField, text, "is not one address");
  if (type.format == Format::kRoutes && items.size() % 2 != 0)
    ThrowInvalidInput(kValueField, text, "is not a list of prefixes that are each followed by a next hop");
  std::string bytes;
  for (size_t index = 0; index < items.size(); ++index) {
    if (type.format == Format::kDomains) {
      bytes += EncodeDomain(items[index]);
    } else {
      const bool is_destination = type.format == Format::kRoutes && index % 2 == 0;
      bytes += is_destination ? EncodeRouteDestination(items[index]) : EncodeAddress(type.family, items[index]);
    }
  }
  return bytes;
}

void ApplyOption(const json::value& item, proto::PortResource& port) {
  FieldReader fields("extra_dhcp_opts", item);
  const int64_t version = fields.TakeNullableInteger("ip_version", 4, 6).value_or(4);
  if (version == 5) ThrowInvalidInput("extra_dhcp_opts.ip_version", "5", "is neither 4 nor 6");
  const std::string name(ReadText("extra_dhcp_opts.opt_name", fields.TakeRequired("opt_name")));
  const json::value* const value = fields.TakeUnlessNull("opt_value");
  fields.Finish();
  const OptionType type = FindOptionType(version == 4 ? kV4 : kV6, name);
  auto& options = *port.mutable_extra_dhcp_opts();
  const auto old_option = std::ranges::find_if(options, [&](const auto& option) {
    return option.policy().ipv6() == (version == 6) && option.policy().code() == type.code;
  });
  if (value == nullptr) {
    if (old_option != options.end()) options.erase(old_option);
    return;
  }
  auto& option = old_option != options.end() ? *old_option : *options.Add();
  option.set_name(name);
  option.set_value(std::string(ReadText(kValueField, *value)));
  option.mutable_policy()->set_ipv6(version == 6);
  option.mutable_policy()->set_code(type.code);
  option.mutable_policy()->set_value(EncodeValue(type, option.value()));
}

}  // namespace

void ReadDhcpOptions(const View& view, FieldReader& fields, proto::PortResource& port) {
  const json::array* const items = fields.TakeNullableArray("extra_dhcp_opts", kMaxOptionCount);
  if (items == nullptr || items->empty()) return;
  RequireFinishedUpgrade(view, "extra_dhcp_opts");
  for (const json::value& item : *items) ApplyOption(item, port);
  size_t sizes[2] = {};
  for (const auto& option : port.extra_dhcp_opts())
    sizes[option.policy().ipv6() ? 1 : 0] += (option.policy().ipv6() ? 4 : 2) + option.policy().value().size();
  if (const size_t size = std::max(sizes[0], sizes[1]); size > kMaxEncodedSize) {
    ThrowBadRequest(
        fmt::format("extra_dhcp_opts of one ip_version take {} bytes; the maximum is {}", size, kMaxEncodedSize));
  }
}

json::array RenderDhcpOptions(const proto::PortResource& port) {
  json::array items;
  for (const auto& option : port.extra_dhcp_opts()) {
    items.push_back(json::object{
        {"opt_name", option.name()}, {"opt_value", option.value()}, {"ip_version", option.policy().ipv6() ? 6 : 4}});
  }
  return items;
}

}  // namespace epochwall::api
