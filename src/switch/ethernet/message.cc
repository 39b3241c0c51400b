#include "switch/ethernet/message.h"

#include <algorithm>

#include "switch/packet/builder.h"

namespace epochwall::ethernet {

// RFC 1112, section 6.4, and RFC 2464, section 7.
MacAddress GetGroupMacAddress(const IpAddress& group) {
  return MacAddress{group.family == IpFamily::kV4 ? 0x0100'5e00'0000 | (group.low & 0x7f'ffff)
                                                  : 0x3333'0000'0000 | (group.low & 0xffff'ffff)};
}

MessageWriter& MessageWriter::WriteBytes(ByteSpan bytes) {
  std::ranges::copy(bytes, Extend(bytes.size()));
  return *this;
}

MessageWriter& MessageWriter::WriteAddress(const IpAddress& address) {
  return WriteBytes(packet::AsBytes(address.Encode()));
}

MessageWriter& MessageWriter::WriteMacAddress(MacAddress address) {
  packet::StoreMacAddress(Extend(kMacAddressSize), address);
  return *this;
}

MessageWriter& MessageWriter::PadTo(size_t size) {
  bytes_.resize(std::max(size, bytes_.size()));
  return *this;
}

uint8_t* MessageWriter::Extend(size_t byte_count) {
  bytes_.resize(bytes_.size() + byte_count);
  return bytes_.data() + bytes_.size() - byte_count;
}

IpAddress ReadAddress(packet::Reader& reader, IpFamily family) {
  if (family == IpFamily::kV4) return IpAddress::FromV4(reader.Read<uint32_t>());
  return {family, reader.Read<uint64_t>(), reader.Read<uint64_t>()};
}

MacAddress ReadMacAddress(packet::Reader& reader) {
  const ByteSpan bytes = reader.ReadBytes(kMacAddressSize);
  return bytes.empty() ? MacAddress{} : packet::LoadMacAddress(bytes.data());
}

Bytes EncodeAddresses(std::span<const IpAddress> addresses, IpFamily family) {
  MessageWriter writer;
  for (const IpAddress& address : addresses) {
    if (address.family == family) writer.WriteAddress(address);
  }
  return writer.bytes();
}

}  // namespace epochwall::ethernet
