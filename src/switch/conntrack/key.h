// The identity of an entry: a local port and a 5-tuple as that port's VM sends it.
//
// A port belongs to one network and its number is never reused, so the key keeps networks apart and a reused address
// inherits nothing. Both directions of a connection map to one key without a symmetric hash.
#pragma once

#include <array>
#include <cstdint>
#include <random>

#include "absl/numeric/int128.h"
#include "common/ids.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::conntrack {

// The upper 96 bits of both addresses. They are stored apart, so IPv4 entries do not pay for them.
using Ipv6Words = std::array<uint64_t, 3>;

struct Key {
  static constexpr uint16_t kIpv6 = 0x100;
  static constexpr uint16_t kIcmpReply = 0x200;
  // Marks all but one of a TCP tuple's entries. It is not hashed, so it can change in place.
  static constexpr uint16_t kAlternate = 0x400;

  // `tuple` is that of a packet from the port's VM.
  static Key FromTuple(PortId port, const packet::Tuple& tuple) {
    Key key;
    key.Assign(port, tuple);
    return key;
  }
  // In place, for the packet path: copying a key that was just built stalls on store forwarding.
  [[gnu::always_inline]] void Assign(PortId local_port, const packet::Tuple& tuple) {
    const auto& [local, remote, protocol, ports] = tuple;
    port = local_port;
    addresses = local.low << 32 | (remote.low & 0xffffffff);
    l4_ports = uint32_t{ports.src_port} << 16 | ports.dst_port;
    kind = protocol | (local.family == IpFamily::kV6 ? kIpv6 : 0) | (ports.is_icmp_reply ? kIcmpReply : 0);
    upper[0] = local.high;
    upper[1] = remote.high;
    upper[2] = (local.low >> 32) << 32 | remote.low >> 32;
  }
  packet::Tuple ToTuple() const {
    const IpFamily family = IsIpv6() ? IpFamily::kV6 : IpFamily::kV4;
    return {{family, upper[0], (upper[2] >> 32) << 32 | addresses >> 32},
            {family, upper[1], upper[2] << 32 | (addresses & 0xffffffff)},
            static_cast<uint8_t>(kind),
            {static_cast<uint16_t>(l4_ports >> 16), static_cast<uint16_t>(l4_ports), (kind & kIcmpReply) != 0}};
  }
  Key GetPrimary() const { return {port, addresses, l4_ports, static_cast<uint16_t>(kind & ~kAlternate), upper}; }
  bool IsIpv6() const { return (kind & kIpv6) != 0; }
  bool IsTcp() const { return static_cast<uint8_t>(kind) == IPPROTO_TCP; }
  bool operator==(const Key&) const = default;

  PortId port{};
  uint64_t addresses = 0;  // The low 32 bits of the local address, then of the remote one.
  uint32_t l4_ports = 0;   // Local, then remote.
  uint16_t kind = 0;       // The IP protocol and the bits above.
  Ipv6Words upper{};
};

// Folded multiplication under secret words, so a tenant cannot choose tuples that collide.
class Hasher {
 public:
  explicit Hasher(uint64_t seed) {
    std::mt19937_64 random(seed);
    for (uint64_t& secret : secrets_) secret = random();
  }

  uint64_t HashPair(uint64_t left, uint64_t right) const { return Fold(left ^ secrets_[0], right ^ secrets_[1]); }
  uint64_t HashKey(const Key& key) const {
    uint64_t hash = Fold(ToNumber(key.port) ^ secrets_[2], key.addresses ^ secrets_[3]);
    if (key.IsIpv6()) {
      for (const uint64_t word : key.upper) hash = HashPair(hash, word);
    }
    return HashPair(hash, uint64_t{key.l4_ports} << 16 | (key.kind & ~Key::kAlternate));
  }

 private:
  static uint64_t Fold(uint64_t left, uint64_t right) {
    const absl::uint128 product = absl::uint128(left) * right;
    return absl::Uint128High64(product) ^ absl::Uint128Low64(product);
  }

  std::array<uint64_t, 4> secrets_;
};

}  // namespace epochwall::conntrack
