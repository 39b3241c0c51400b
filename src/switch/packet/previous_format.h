// The tunnel format of release 0.3.0, which is authenticated but not encrypted. A switch sends it while the cluster
// version is kPreviousClusterVersion, and reads it later too (see previous_format_tags.h).
#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "switch/packet/tunnel_key.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::packet {

// Separates the meanings of that header's flags, its last byte and its word at offset 60, which is in
// `header.entry_id`. A handover from that release has them too.
void DecodePreviousFields(const IpPacket& ip, uint8_t flags, uint8_t last_byte, PacketHeader& header);

// The methods take the buffers of TunnelCodec's, and pad to the same sizes.
class PreviousFormatCodec {
 public:
  PreviousFormatCodec(std::string_view cluster_id, std::span<const TunnelKey> keys, uint32_t first_serial_number);
  ~PreviousFormatCodec();

  void EncodePacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* datagram);
  void EncodeMessages(Endpoint sender, ByteSpan body, uint8_t* datagram) const;
  void DecodeDatagram(ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result) const;
  // `datagram` has been decoded without an error.
  static uint64_t ReadTag(ByteSpan datagram);

 private:
  class Pmac;

  Writer WriteCommonFields(uint8_t flags, Endpoint sender, uint8_t* datagram) const;
  void WriteTag(uint8_t* datagram, size_t size) const;

  std::map<uint8_t, std::unique_ptr<Pmac>> macs_;  // By key ID.
  uint8_t signing_key_id_;
  uint32_t next_serial_number_;
};

}  // namespace epochwall::packet
