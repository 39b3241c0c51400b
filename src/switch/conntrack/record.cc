#include "switch/conntrack/record.h"

namespace epochwall::conntrack {
namespace {

constexpr uint64_t kOriginMask = (uint64_t{1} << 48) - 1;

}  // namespace

Record Record::FromTable(const Table& table, Slot slot) {
  const Entry& entry = table.GetEntry(slot);
  return {table.GetKey(slot), entry.remote_port, entry.flags, entry.origin, table.GetProvenance(slot).admission_epoch};
}

Record Record::Read(packet::Reader& reader) {
  Record record;
  record.key.kind = reader.Read<uint16_t>();
  record.key.l4_ports = reader.Read<uint32_t>();
  record.key.addresses = reader.Read<uint64_t>();
  record.key.port = PortId{reader.Read<uint64_t>()};
  record.remote_port = PortId{reader.Read<uint64_t>()};
  const auto flags_and_origin = reader.Read<uint64_t>();
  record.flags = flags_and_origin >> 48;
  record.origin = flags_and_origin & kOriginMask;
  record.admission_epoch = reader.Read<uint64_t>();
  if (record.key.IsIpv6()) {
    for (uint64_t& word : record.key.upper) word = reader.Read<uint64_t>();
  }
  return record;
}

packet::ByteSpan Record::ReadEncoded(packet::Reader& reader) {
  const bool is_ipv6 = (packet::Reader(reader).Read<uint16_t>() & Key::kIpv6) != 0;
  return reader.ReadBytes(is_ipv6 ? kMaxSize : kIpv4Size);
}

void Record::Write(packet::Writer& writer) const {
  writer.Write<uint16_t>(key.kind);
  writer.Write<uint32_t>(key.l4_ports);
  writer.Write<uint64_t>(key.addresses);
  writer.Write<uint64_t>(ToNumber(key.port));
  writer.Write<uint64_t>(ToNumber(remote_port));
  writer.Write<uint64_t>(uint64_t{flags} << 48 | (origin & kOriginMask));
  writer.Write<uint64_t>(admission_epoch);
  if (key.IsIpv6()) {
    for (const uint64_t word : key.upper) writer.Write<uint64_t>(word);
  }
}

}  // namespace epochwall::conntrack
