#include "control/api/protocols.h"

#include <netinet/in.h>

#include <charconv>

#include "absl/strings/ascii.h"

namespace epochwall::api {
namespace {

struct ProtocolName {
  std::string_view name;
  uint8_t number;
};

// Neutron also has "ip", as 0. It is left out because Neutron's drivers disagree on whether it means every protocol.
constexpr ProtocolName kProtocolNames[] = {
    {"hopopt", 0},     {"icmp", 1},  {"igmp", 2},        {"ipip", 4},        {"tcp", 6},        {"egp", 8},
    {"udp", 17},       {"dccp", 33}, {"ipv6-encap", 41}, {"ipv6-route", 43}, {"ipv6-frag", 44}, {"rsvp", 46},
    {"gre", 47},       {"esp", 50},  {"ah", 51},         {"ipv6-icmp", 58},  {"icmpv6", 58},    {"ipv6-nonxt", 59},
    {"ipv6-opts", 60}, {"ospf", 89}, {"vrrp", 112},      {"pgm", 113},       {"sctp", 132},     {"udplite", 136},
};

}  // namespace

std::optional<uint8_t> ParseProtocol(std::string_view text) {
  const std::string lower_case = absl::AsciiStrToLower(std::string(text));
  for (const auto& [name, number] : kProtocolNames) {
    if (name == lower_case) return number;
  }
  uint8_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

bool IsAnyProtocol(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text)) == "any" || (text.starts_with('0') && ParseProtocol(text) == 0);
}

bool IsIpv6OnlyProtocol(uint8_t protocol, bool is_deny_rule) {
  return (protocol == IPPROTO_IPV6 && !is_deny_rule) || protocol == IPPROTO_ROUTING || protocol == IPPROTO_FRAGMENT ||
         protocol == IPPROTO_ICMPV6 || protocol == IPPROTO_NONE || protocol == IPPROTO_DSTOPTS;
}

std::string FormatProtocol(uint32_t protocol) {
  for (const auto& [name, number] : kProtocolNames) {
    if (number == protocol) return std::string(name);
  }
  return std::to_string(protocol);
}

}  // namespace epochwall::api
