#include "api/protocols.h"

#include <charconv>

namespace epochwall::api {
namespace {

struct ProtocolName {
  std::string_view name;
  uint32_t number;
};

// Neutron also has "ip", as 0. It is left out because it reads as "any protocol", which 0 is not.
constexpr ProtocolName kProtocolNames[] = {
    {"hopopt", 0},     {"icmp", 1},  {"igmp", 2},        {"ipip", 4},        {"tcp", 6},        {"egp", 8},
    {"udp", 17},       {"dccp", 33}, {"ipv6-encap", 41}, {"ipv6-route", 43}, {"ipv6-frag", 44}, {"rsvp", 46},
    {"gre", 47},       {"esp", 50},  {"ah", 51},         {"ipv6-icmp", 58},  {"icmpv6", 58},    {"ipv6-nonxt", 59},
    {"ipv6-opts", 60}, {"ospf", 89}, {"vrrp", 112},      {"pgm", 113},       {"sctp", 132},     {"udplite", 136},
};

}  // namespace

std::optional<uint32_t> ParseProtocol(std::string_view text) {
  for (const auto& [name, number] : kProtocolNames) {
    if (name == text) return number;
  }
  uint8_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::string FormatProtocol(uint32_t protocol) {
  for (const auto& [name, number] : kProtocolNames) {
    if (number == protocol) return std::string(name);
  }
  return std::to_string(protocol);
}

}  // namespace epochwall::api
