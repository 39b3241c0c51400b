#include "common/ip_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace epochwall {
namespace {

absl::uint128 GetHostMask(IpFamily family, int length) {
  const int host_bit_count = GetBitCount(family) - length;
  return host_bit_count == 0 ? 0 : absl::Uint128Max() >> (128 - host_bit_count);
}

std::optional<unsigned> ParseNumber(std::string_view text, unsigned maximum) {
  unsigned value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value > maximum) return std::nullopt;
  return value;
}

}  // namespace

std::optional<IpAddress> IpAddress::Parse(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const bool is_v6 = text.find(':') != std::string_view::npos;
  char bytes[16];
  if (inet_pton(is_v6 ? AF_INET6 : AF_INET, std::string(text).c_str(), bytes) != 1) return std::nullopt;
  return Decode({bytes, is_v6 ? size_t{16} : size_t{4}});
}

std::optional<IpAddress> IpAddress::Decode(std::string_view bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) return std::nullopt;
  absl::uint128 value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return FromInteger(bytes.size() == 4 ? IpFamily::kV4 : IpFamily::kV6, value);
}

std::string IpAddress::Encode() const {
  std::string bytes(GetBitCount(family) / 8, '\0');
  absl::uint128 value = ToInteger();
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, value >>= 8) *byte = static_cast<char>(value);
  return bytes;
}

std::string IpAddress::ToString() const {
  char text[INET6_ADDRSTRLEN];
  return inet_ntop(family == IpFamily::kV4 ? AF_INET : AF_INET6, Encode().data(), text, sizeof text);
}

IpPrefix IpPrefix::FromAddress(const IpAddress& address, int length) {
  return {IpAddress::FromInteger(address.family, address.ToInteger() & ~GetHostMask(address.family, length)),
          static_cast<uint8_t>(length)};
}

std::optional<IpPrefix> IpPrefix::Parse(std::string_view text) {
  const size_t slash_index = text.find('/');
  const auto address = IpAddress::Parse(text.substr(0, slash_index));
  if (!address) return std::nullopt;
  const int bit_count = GetBitCount(address->family);
  if (slash_index == std::string_view::npos) return FromAddress(*address, bit_count);
  const auto length = ParseNumber(text.substr(slash_index + 1), bit_count);
  if (!length) return std::nullopt;
  return FromAddress(*address, static_cast<int>(*length));
}

std::optional<IpPrefix> IpPrefix::Decode(std::string_view bytes) {
  if (bytes.empty()) return std::nullopt;
  const auto address = IpAddress::Decode(bytes.substr(0, bytes.size() - 1));
  const int length = static_cast<uint8_t>(bytes.back());
  if (!address || length > GetBitCount(address->family)) return std::nullopt;
  return FromAddress(*address, length);
}

IpAddress IpPrefix::GetLastAddress() const {
  return IpAddress::FromInteger(address.family, address.ToInteger() | GetHostMask(address.family, length));
}

bool IpPrefix::Contains(const IpAddress& other) const {
  return other.family == address.family && FromAddress(other, length).address == address;
}

std::string IpPrefix::ToString() const { return fmt::format("{}/{}", address.ToString(), length); }

std::string IpPrefix::Encode() const { return address.Encode() + static_cast<char>(length); }

std::optional<Endpoint> Endpoint::Parse(std::string_view text) {
  const size_t colon_index = text.find(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  const auto address = IpAddress::Parse(text.substr(0, colon_index));
  const auto port = ParseNumber(text.substr(colon_index + 1), UINT16_MAX);
  if (!address || !port) return std::nullopt;
  return Endpoint{static_cast<uint32_t>(address->low), static_cast<uint16_t>(*port)};
}

Endpoint Endpoint::ParseField(std::string_view field, std::string_view text) {
  if (const auto endpoint = Parse(text)) return *endpoint;
  throw std::invalid_argument(fmt::format("{} is '{}'; expected an IPv4 address and port, IP:PORT", field, text));
}

std::string Endpoint::ToString() const { return fmt::format("{}:{}", IpAddress::FromV4(address).ToString(), port); }

}  // namespace epochwall
