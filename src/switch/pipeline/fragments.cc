#include "switch/pipeline/fragments.h"

#include <algorithm>

namespace epochwall::datapath {

// In IPv6 the protocol is not part of a datagram's identity, and a later fragment may not even show it.
FragmentTracker::DatagramId FragmentTracker::DatagramId::FromFragment(const packet::IpPacket& fragment) {
  const packet::Tuple& tuple = fragment.tuple;
  const uint8_t protocol = tuple.source.family == IpFamily::kV4 ? tuple.protocol : 0;
  return {fragment.fragment_id, protocol, tuple.source, tuple.destination};
}

FragmentTracker::FragmentTracker(Instant now, const PortStorage& storage, PortRowKind kind) : rows_(storage, kind) {
  for (KnownDatagram* datagram : rows_.ListRows()) {
    // The previous process may have had another time namespace.
    datagram->expiry = std::min(datagram->expiry, now + kTimeout);
    datagrams_.push_back(datagram);
  }
  std::ranges::sort(datagrams_, {}, &KnownDatagram::sequence);
}

std::vector<packet::Bytes> FragmentTracker::AddFirstFragment(Instant now, const packet::IpPacket& fragment) {
  const DatagramId id = DatagramId::FromFragment(fragment);
  const uint64_t sequence = datagrams_.empty() ? 0 : datagrams_.back()->sequence + 1;
  KnownDatagram& row = *datagrams_.emplace_back(TakeRow(now));
  row.expiry = Instant::min();
  conntrack::OrderStores();
  row = {id,
         Instant::min(),
         fragment.tuple.protocol,
         fragment.GetInferredPorts(),
         fragment.IsSyn(),
         fragment.fragment_offset,
         sequence,
         fragment.fragment_size};
  conntrack::OrderStores();
  row.expiry = now + kTimeout;
  if (id.source.family == IpFamily::kV6 && fragment.fragment_offset > packet::kUdpHeaderSize) {
    constexpr Duration kReassemblyTimeout = 60s;  // RFC 8200.
    max_ipv6_header_end_ =
        std::max<uint16_t>(now < ipv6_header_expiry_ ? max_ipv6_header_end_ : 0, fragment.fragment_offset);
    ipv6_header_expiry_ = now + kReassemblyTimeout;
  }
  received_ranges_[&row] = {{0, fragment.fragment_size}};

  std::vector<packet::Bytes> released;
  for (WaitingFragment& waiting : waiting_) {
    if (waiting.id == id) released.push_back(std::move(waiting.bytes));
  }
  std::erase_if(waiting_, [&](const WaitingFragment& waiting) { return waiting.id == id; });
  return released;
}

FragmentTracker::KnownDatagram* FragmentTracker::TakeRow(Instant now) {
  if (datagrams_.size() < kMaxDatagrams) return &rows_.AddRow({.expiry = Instant::min()});
  auto position = std::ranges::find_if(datagrams_, [&](const KnownDatagram* datagram) {
    return datagram->received_size >= datagram->total_size || datagram->expiry <= now;
  });
  if (position == datagrams_.end()) position = datagrams_.begin();
  KnownDatagram* const row = *position;
  datagrams_.erase(position);
  return row;
}

void FragmentTracker::AddRange(Ranges& ranges, uint16_t begin, uint16_t end) {
  constexpr size_t kMaxRangeCount = 32;  // A datagram with more gaps is never seen to be whole.
  auto* const first = std::ranges::lower_bound(ranges, begin, {}, &Ranges::value_type::second);
  auto* const last = std::ranges::upper_bound(ranges, end, {}, &Ranges::value_type::first);
  if (first != last) {
    *first = {std::min(begin, first->first), std::max(end, std::prev(last)->second)};
    ranges.erase(first + 1, last);
  } else if (ranges.size() < kMaxRangeCount) {
    ranges.emplace(first, begin, end);
  }
}

FragmentTracker::Match FragmentTracker::ResolveLaterFragment(Instant now, packet::IpPacket& fragment) {
  if (fragment.tuple.source.family == IpFamily::kV6 && now < ipv6_header_expiry_ &&
      fragment.fragment_offset < max_ipv6_header_end_)
    return Match::kOverlapsHeaders;
  const DatagramId id = DatagramId::FromFragment(fragment);
  const auto position = std::ranges::find(datagrams_.rbegin(), datagrams_.rend(), id, &KnownDatagram::id);
  if (position == datagrams_.rend() || (*position)->expiry <= now) return Match::kUnknown;
  KnownDatagram* const found = *position;
  // After a whole datagram, the ID may be another's, whose first fragment is late.
  Ranges& ranges = received_ranges_[found];
  if (!ranges.empty() && ranges.front().first == 0 && ranges.front().second >= found->total_size)
    return Match::kUnknown;
  // Such a fragment could rewrite the ports or flags that were judged (RFC 1858).
  if (fragment.fragment_offset < found->header_end) return Match::kOverlapsHeaders;
  AddRange(ranges, fragment.fragment_offset, fragment.fragment_offset + fragment.fragment_size);
  fragment.tuple.protocol = found->protocol;
  fragment.SetInferredPorts(found->ports);
  fragment.tcp_flags = found->is_syn ? packet::kTcpSyn : 0;
  found->received_size += fragment.fragment_size;
  if (!fragment.has_more_fragments) found->total_size = fragment.fragment_offset + fragment.fragment_size;
  return Match::kFound;
}

bool FragmentTracker::AddWaitingFragment(Instant now, const packet::IpPacket& fragment) {
  const bool has_room = waiting_.size() < kMaxWaitingFragments;
  if (!has_room) waiting_.pop_front();
  waiting_.push_back(
      {DatagramId::FromFragment(fragment), now + kTimeout, {fragment.bytes.begin(), fragment.bytes.end()}});
  return has_room;
}

std::vector<FragmentTracker::SavedDatagram> FragmentTracker::ListDatagrams(Instant now) const {
  std::vector<SavedDatagram> saved;
  for (const KnownDatagram* row : datagrams_) {
    const KnownDatagram& datagram = *row;
    if (datagram.expiry <= now) continue;
    packet::IpPacket fragment;
    fragment.tuple = {datagram.id.source, datagram.id.destination, datagram.protocol, datagram.ports};
    fragment.tcp_flags = datagram.is_syn ? packet::kTcpSyn : 0;
    fragment.fragment_id = datagram.id.fragment_id;
    fragment.fragment_offset = datagram.header_end;
    saved.push_back({fragment, datagram.received_size, datagram.total_size});
  }
  return saved;
}

void FragmentTracker::RestoreDatagram(Instant now, const SavedDatagram& datagram) {
  AddFirstFragment(now, datagram.first);
  datagrams_.back()->received_size = datagram.received_size;
  datagrams_.back()->total_size = datagram.total_size;
}

std::vector<packet::ByteSpan> FragmentTracker::ListWaitingFragments() const {
  std::vector<packet::ByteSpan> fragments(waiting_.size());
  std::ranges::transform(waiting_, fragments.begin(), &WaitingFragment::bytes);
  return fragments;
}

size_t FragmentTracker::Expire(Instant now) {
  return std::erase_if(waiting_, [&](const WaitingFragment& waiting) { return waiting.expiry <= now; });
}

}  // namespace epochwall::datapath
