// Gives each later fragment from one port the L4 fields of its datagram's first fragment.
//
// Nothing is reassembled: every fragment is then judged like any packet of its connection, so a revocation also stops
// the rest of a datagram. The state is per port and of fixed size, so a flood of fragments costs only that port.
// What it knows of first fragments survives a kill.
#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "common/clock.h"
#include "switch/packet/ip_packet.h"
#include "switch/pipeline/port_rows.h"

namespace epochwall::datapath {

class FragmentTracker {
 public:
  static constexpr size_t kMaxDatagrams = 128;  // In progress.
  static constexpr size_t kMaxWaitingFragments = 128;
  static constexpr Duration kTimeout = 2s;

  enum class Match : uint8_t { kFound, kUnknown, kOverlapsHeaders };

  // For a successor. `first` has only the fields that AddFirstFragment reads.
  struct SavedDatagram {
    packet::IpPacket first;
    size_t received_size;
    size_t total_size;
  };

  static bool IsInherited(const PortStorage& storage) { return storage.HasInheritedRows(PortRowKind::kFirstFragment); }

  FragmentTracker(Instant now, const PortStorage& storage, PortRowKind kind = PortRowKind::kFirstFragment);

  // Returns the fragments of the same datagram that were waiting.
  std::vector<packet::Bytes> AddFirstFragment(Instant now, const packet::IpPacket& fragment);
  // On kFound, completes `fragment.tuple`, and sets the SYN flag in a fragment of a SYN.
  Match ResolveLaterFragment(Instant now, packet::IpPacket& fragment);
  // Keeps a fragment until its first arrives. Returns false if that pushed out the oldest waiting one.
  bool AddWaitingFragment(Instant now, const packet::IpPacket& fragment);
  // Returns how many waiting fragments timed out.
  size_t Expire(Instant now);

  std::vector<SavedDatagram> ListDatagrams(Instant now) const;
  void RestoreDatagram(Instant now, const SavedDatagram& datagram);
  std::vector<packet::ByteSpan> ListWaitingFragments() const;
  bool IsIdle(Instant now) const {
    return waiting_.empty() && ipv6_header_expiry_ <= now && (datagrams_.empty() || datagrams_.back()->expiry <= now);
  }
  void SetBinding(Epoch binding) { rows_.SetBinding(binding); }

 private:
  struct DatagramId {
    static DatagramId FromFragment(const packet::IpPacket& fragment);
    bool operator==(const DatagramId&) const = default;

    uint32_t fragment_id;
    uint8_t ipv4_protocol;
    IpAddress source;
    IpAddress destination;
  };
  struct KnownDatagram {
    DatagramId id;
    Instant expiry;
    uint8_t protocol;
    packet::FlowPorts ports;
    bool is_syn;
    uint16_t header_end;
    uint64_t sequence;
    size_t received_size = 0;
    size_t total_size = SIZE_MAX;  // Known from the last fragment.
  };
  struct WaitingFragment {
    DatagramId id;
    Instant expiry;
    packet::Bytes bytes;
  };

  // Byte ranges of a datagram: ascending, and neither overlapping nor adjacent.
  using Ranges = absl::InlinedVector<std::pair<uint16_t, uint16_t>, 2>;

  static void AddRange(Ranges& ranges, uint16_t begin, uint16_t end);
  // A new row, or one that it removes from `datagrams_`.
  KnownDatagram* TakeRow(Instant now);

  PortRows<KnownDatagram> rows_;
  // Oldest first.
  std::deque<KnownDatagram*> datagrams_;
  std::deque<WaitingFragment> waiting_;
  // No later IPv6 fragment may begin before the end of any first one's headers that a receiver may still hold.
  // Extension headers can move the L4 header, and a sender can evict the row that would show it.
  uint16_t max_ipv6_header_end_ = 0;
  Instant ipv6_header_expiry_ = Instant::min();
  // `received_size` also counts duplicates, so only these show that a datagram is whole. An inherited row has none.
  absl::flat_hash_map<const KnownDatagram*, Ranges> received_ranges_;
};

}  // namespace epochwall::datapath
