// IPv4 and IPv6 addresses and prefixes (overlay), and IPv4 socket addresses (underlay).
#pragma once

#include <netinet/in.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/numeric/int128.h"

namespace epochwall {

enum class IpFamily : uint8_t { kV4, kV6 };

constexpr int GetBitCount(IpFamily family) { return family == IpFamily::kV4 ? 32 : 128; }

// The address as an integer in host byte order. An IPv4 address is in the low 32 bits.
struct IpAddress {
  IpFamily family = IpFamily::kV4;
  uint64_t high = 0;
  uint64_t low = 0;

  static constexpr IpAddress FromV4(uint32_t value) { return {IpFamily::kV4, 0, value}; }
  static constexpr IpAddress FromInteger(IpFamily family, absl::uint128 value) {
    return {family, absl::Uint128High64(value), absl::Uint128Low64(value)};
  }
  static std::optional<IpAddress> Parse(std::string_view text);
  // `bytes` is 4 or 16 bytes in network byte order.
  static std::optional<IpAddress> Decode(std::string_view bytes);

  constexpr absl::uint128 ToInteger() const { return absl::MakeUint128(high, low); }
  std::string ToString() const;
  std::string Encode() const;

  auto operator<=>(const IpAddress&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const IpAddress& address) {
    return Hash::combine(std::move(state), address.family, address.high, address.low);
  }
};

// Always canonical: the host bits of `address` are zero.
struct IpPrefix {
  IpAddress address;
  uint8_t length = 0;

  // Clears the host bits. `length` is at most the family's bit count.
  static IpPrefix FromAddress(const IpAddress& address, int length);
  // Accepts "ADDRESS/LENGTH" or a bare address, and clears the host bits.
  static std::optional<IpPrefix> Parse(std::string_view text);
  // The encoding of proto/policy.proto.
  static std::optional<IpPrefix> Decode(std::string_view bytes);

  IpAddress GetLastAddress() const;
  bool Contains(const IpAddress& other) const;
  std::string ToString() const;
  std::string Encode() const;

  auto operator<=>(const IpPrefix&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const IpPrefix& prefix) {
    return Hash::combine(std::move(state), prefix.address, prefix.length);
  }
};

// An IPv4 address and L4 port, both in host byte order.
struct Endpoint {
  uint32_t address = 0;
  uint16_t port = 0;

  // Accepts "IP:PORT".
  static std::optional<Endpoint> Parse(std::string_view text);
  // Throws std::invalid_argument, naming `field`, if `text` is not "IP:PORT".
  static Endpoint ParseField(std::string_view field, std::string_view text);
  static Endpoint FromSocketAddress(const sockaddr_in& source) {
    return {ntohl(source.sin_addr.s_addr), ntohs(source.sin_port)};
  }

  sockaddr_in ToSocketAddress() const { return {AF_INET, htons(port), {htonl(address)}, {}}; }
  std::string ToString() const;

  auto operator<=>(const Endpoint&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const Endpoint& endpoint) {
    return Hash::combine(std::move(state), uint64_t{endpoint.address} << 16 | endpoint.port);
  }
};

}  // namespace epochwall
