// What DHCPv4 and DHCPv6 replies have in common.
#pragma once

#include <map>

#include "switch/ethernet/link.h"

namespace epochwall::ethernet {

// Neutron's default. The switch records no lease: a port's addresses are those of the policy.
inline constexpr uint32_t kLeaseSeconds = 24 * 3600;

// By code. Those with an empty value are not sent.
using DhcpSettings = std::map<uint16_t, Bytes>;

inline void ApplyExtraOptions(const policy::Port& port, IpFamily family, DhcpSettings& settings) {
  if (!port.link) return;
  for (const policy::DhcpOption& option : port.link->dhcp_options) {
    if (option.family == family) settings[option.code].assign(option.value.begin(), option.value.end());
  }
}

}  // namespace epochwall::ethernet
