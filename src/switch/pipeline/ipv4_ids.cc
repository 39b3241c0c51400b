#include "switch/pipeline/ipv4_ids.h"

#include <algorithm>

#include "switch/packet/translation.h"
#include "switch/pipeline/fragments.h"

namespace epochwall::datapath {
namespace {

using packet::FragmentKind;
using packet::GetIpv4Id;

constexpr size_t kMaxRowCount = 255;           // One page.
constexpr Duration kReassemblyTimeout = 120s;  // The longest that RFC 1122 recommends.
// Real paths carry a packet of this size whole.
constexpr size_t kMaxSmallPacketSize = 576;

struct IdRange {
  uint16_t GetId(uint32_t index) const { return first_id + index % std::max<uint32_t>(id_count, 1); }

  uint32_t first_id;
  uint32_t id_count;
};

// Packets that are less likely to be reassembled have their own IDs, so that they do not hasten the reuse of the
// others.
IdRange SelectIdRange(const policy::Assignment& block, bool is_fragmented, bool is_small) {
  const uint32_t first_id = block.first_l4_port;
  const uint32_t small_count = block.l4_port_count / 32;
  const uint32_t whole_count = block.l4_port_count / 4;
  if (is_fragmented) return {first_id + whole_count, block.l4_port_count - whole_count};
  return is_small ? IdRange{first_id, small_count} : IdRange{first_id + small_count, whole_count - small_count};
}

}  // namespace

Ipv4IdTranslator::Stream Ipv4IdTranslator::Stream::FromPacket(const policy::Assignment& assignment,
                                                              const IpAddress& remote_address,
                                                              const packet::IpPacket& ip) {
  return {assignment.number, static_cast<uint32_t>(remote_address.low),
          ip.is_icmp_error ? uint8_t{IPPROTO_ICMP} : ip.tuple.protocol, ip.fragment != FragmentKind::kNone};
}

Ipv4IdTranslator::Ipv4IdTranslator(Instant now, const PortStorage& storage, PortRowKind kind)
    : storage_(storage, kind), rows_(storage_.ListRows()) {
  static_assert(kMaxRowCount == PortPage::kRowByteCount / sizeof(Datagram));
  // The previous process may have had another time namespace.
  for (Datagram* const row : rows_) row->use_time = std::min(row->use_time, now);
}

uint16_t Ipv4IdTranslator::TranslateOutboundId(Instant now, const policy::Assignment& block,
                                               const packet::IpPacket& ip) {
  const Stream stream = Stream::FromPacket(block, ip.tuple.destination, ip);
  const bool is_small = !stream.is_fragmented && ip.bytes.size() <= kMaxSmallPacketSize;
  const IdRange range = SelectIdRange(block, stream.is_fragmented, is_small);
  if (is_small) return range.GetId(GetIpv4Id(ip.bytes));
  if (const std::optional<uint16_t> id = ContinueDatagram(now, stream, ip)) return *id;

  const auto found =
      std::ranges::find_if(rows_, [&](const Datagram* row) { return row->is_newest && row->stream == stream; });
  Datagram* const previous = found != rows_.end() ? *found : nullptr;
  // Starting at the VM's ID continues its sequence after a migration or a wipe, if the VM has only one.
  uint32_t index = previous != nullptr ? previous->translated_id - range.first_id + 1 : GetIpv4Id(ip.bytes);
  for (uint32_t count = 1; count < range.id_count && IsIdInUse(now, stream, range.GetId(index)); ++count) ++index;
  if (previous != nullptr) previous->is_newest = false;
  AddDatagram(now, stream, ip, range.GetId(index), /*is_newest=*/true);
  return range.GetId(index);
}

uint16_t Ipv4IdTranslator::TranslateInboundId(Instant now, const policy::Assignment& assignment,
                                              const packet::IpPacket& ip) {
  const Stream stream = Stream::FromPacket(assignment, packet::GetSourceAddress(ip), ip);
  if (const std::optional<uint16_t> id = ContinueDatagram(now, stream, ip)) return *id;
  // An odd step visits every ID, and this one avoids those that the sender will use next.
  constexpr uint16_t kIdStep = 0x9e37;
  uint16_t id = GetIpv4Id(ip.bytes);
  while (IsIdInUse(now, stream, id)) id += kIdStep;
  if (stream.is_fragmented) AddDatagram(now, stream, ip, id, /*is_newest=*/false);
  return id;
}

std::optional<uint16_t> Ipv4IdTranslator::ContinueDatagram(Instant now, const Stream& stream,
                                                           const packet::IpPacket& ip) {
  const uint16_t original_id = GetIpv4Id(ip.bytes);
  const auto found = std::ranges::find_if(rows_, [&](const Datagram* row) {
    return row->is_incomplete && row->original_id == original_id && row->stream == stream &&
           row->use_time + kReassemblyTimeout > now;
  });
  if (found == rows_.end()) return std::nullopt;
  Datagram& datagram = **found;
  datagram.use_time = now;
  // A datagram whose fragments are out of order only stays incomplete.
  if (ip.fragment == FragmentKind::kLater && ip.fragment_offset == datagram.contiguous_size) {
    datagram.contiguous_size += ip.fragment_size;
    datagram.is_incomplete = ip.has_more_fragments;
  }
  return datagram.translated_id;
}

bool Ipv4IdTranslator::IsIdInUse(Instant now, const Stream& stream, uint16_t translated_id) const {
  return std::ranges::any_of(rows_, [&](const Datagram* row) {
    return row->is_incomplete && row->translated_id == translated_id &&
           row->stream.remote_address == stream.remote_address && row->stream.protocol == stream.protocol &&
           row->use_time + kReassemblyTimeout > now;
  });
}

void Ipv4IdTranslator::AddDatagram(Instant now, const Stream& stream, const packet::IpPacket& ip,
                                   uint16_t translated_id, bool is_newest) {
  Datagram& row = TakeRow(now);
  row.use_time = Instant::min();
  row.is_newest = false;
  conntrack::OrderStores();
  row = {.stream = stream,
         .use_time = Instant::min(),
         .original_id = GetIpv4Id(ip.bytes),
         .translated_id = translated_id,
         .contiguous_size = ip.fragment == FragmentKind::kFirst ? ip.fragment_size : uint16_t{0},
         .is_incomplete = stream.is_fragmented,
         .is_newest = false};
  conntrack::OrderStores();
  row.is_newest = is_newest;
  row.use_time = now;
}

Ipv4IdTranslator::Datagram& Ipv4IdTranslator::TakeRow(Instant now) {
  const auto unused = std::ranges::find_if(rows_, [&](const Datagram* row) {
    return (!row->is_incomplete && !row->is_newest) || row->use_time + kReassemblyTimeout <= now;
  });
  if (unused != rows_.end()) return **unused;
  if (rows_.size() < kMaxRowCount) return *rows_.emplace_back(&storage_.AddRow({.use_time = Instant::min()}));
  // The oldest row, but last those whose fragments may still arrive.
  return **std::ranges::min_element(rows_, {}, [&](const Datagram* row) {
    return row->use_time + (row->is_incomplete ? FragmentTracker::kTimeout : Duration());
  });
}

bool Ipv4IdTranslator::IsIdle(Instant now) const {
  return std::ranges::none_of(rows_, [&](const Datagram* row) {
    return (row->is_incomplete || row->is_newest) && row->use_time + kReassemblyTimeout > now;
  });
}

}  // namespace epochwall::datapath
