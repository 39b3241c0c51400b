// A connection's 5-tuple, as the local VM sends it.
//
// Keys are looked up in one port's partition. A port belongs to one network and its number is never reused, so networks
// stay apart and a reused address inherits nothing. Both directions map to one key without a symmetric hash.
#pragma once

#include <array>
#include <cstdint>
#include <random>

#include "absl/numeric/int128.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::conntrack {

// The upper 96 bits of both addresses. They are stored apart, so IPv4 entries do not pay for them.
using Ipv6Words = std::array<uint64_t, 3>;

struct Key {
  static constexpr uint16_t kIpv6 = 0x100;
  static constexpr uint16_t kIcmpReply = 0x200;
  static constexpr uint16_t kKindMask = 0x3ff;

  static Key FromTuple(const packet::Tuple& tuple) {
    Key key;
    key.Assign(tuple);
    return key;
  }
  // In place, for the packet path: copying a key that was just built stalls on store forwarding.
  [[gnu::always_inline]] void Assign(const packet::Tuple& tuple) {
    const auto& [local, remote, protocol, ports] = tuple;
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
  bool IsIpv6() const { return (kind & kIpv6) != 0; }
  bool IsTcp() const { return static_cast<uint8_t>(kind) == IPPROTO_TCP; }
  bool operator==(const Key&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const Key& key) {
    return Hash::combine(std::move(state), key.addresses, key.l4_ports, key.kind, key.upper);
  }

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
  uint64_t HashKey(uint32_t partition_id, const Key& key) const {
    uint64_t hash = Fold(partition_id ^ secrets_[2], key.addresses ^ secrets_[3]);
    if (key.IsIpv6()) {
      for (const uint64_t word : key.upper) hash = HashPair(hash, word);
    }
    return HashPair(hash, uint64_t{key.l4_ports} << 16 | key.kind);
  }

 private:
  static uint64_t Fold(uint64_t left, uint64_t right) {
    const absl::uint128 product = absl::uint128(left) * right;
    return absl::Uint128High64(product) ^ absl::Uint128Low64(product);
  }

  std::array<uint64_t, 4> secrets_;
};

}  // namespace epochwall::conntrack
