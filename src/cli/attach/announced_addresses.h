// The addresses that a VM announced in the frames that its device's holder discarded while no switch ran.
//
// The holder is privileged, so it parses nothing: it compares fixed offsets of a fixed-size buffer. The switch checks
// that the port owns each address, and probes the VM.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

namespace epochwall::attach {

// The start of a message from a device's queue, padded with zeros. A VRRP packet with 255 IPv6 addresses fits.
using MessagePrefix = std::array<uint8_t, 4224>;

struct VrrpPacket {
  uint32_t router_key = 0;  // The IP version and the virtual router's ID.
  std::string bytes;        // From the IP header on.
};

// The 4 or 16 bytes of the address in a gratuitous ARP or an unsolicited, overriding neighbor advertisement.
std::optional<std::string> FindAnnouncedAddress(const MessagePrefix& message, bool is_ethernet);
// `size` is the result of the read.
std::optional<VrrpPacket> FindVrrpPacket(const MessagePrefix& message, size_t size, bool is_ethernet);

}  // namespace epochwall::attach
