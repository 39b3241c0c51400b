// The limits of a network's MTU, which is the size of its largest IP packet.
#pragma once

#include <algorithm>
#include <cstdint>

namespace epochwall {

// The outer IPv4 and UDP headers, and the tunnel's.
inline constexpr uint32_t kTunnelOverhead = 100;
inline constexpr uint32_t kDefaultNetworkMtu = 1500 - kTunnelOverhead;
inline constexpr uint32_t kMinNetworkMtu = 1280;  // That of IPv6.
inline constexpr uint32_t kMaxNetworkMtu = 8900;
inline constexpr uint32_t kMinUnderlayMtu = kMinNetworkMtu + kTunnelOverhead;
inline constexpr uint32_t kMaxUnderlayMtu = 65536;

// 0 selects the default.
constexpr uint32_t GetMaxNetworkMtu(uint32_t underlay_mtu) {
  return underlay_mtu == 0 ? kDefaultNetworkMtu : std::min(underlay_mtu - kTunnelOverhead, kMaxNetworkMtu);
}

// Resources and policy store the default as 0, like the releases that had no other.
constexpr uint32_t EncodeMtu(uint32_t mtu) { return mtu == kDefaultNetworkMtu ? 0 : mtu; }
constexpr uint32_t DecodeMtu(uint32_t stored_mtu) { return stored_mtu == 0 ? kDefaultNetworkMtu : stored_mtu; }

}  // namespace epochwall
