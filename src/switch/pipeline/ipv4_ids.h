// Translates the IPv4 IDs of one direction of a port's external packets. A receiver reassembles fragments by their
// addresses, protocol and ID alone (RFC 6864), so an address translation must keep different datagrams' IDs apart.
//
// Outbound, VMs on several hosts share a SNAT address. Each block uses only its own L4 port numbers as IDs (RFC 7597,
// section 8.3.3), which needs no state. Within that range, each destination gets the IDs in turn.
//
// Inbound, a port may have several public addresses. An ID changes only if an incomplete datagram to another has it.
//
// The rows survive a kill. See journal/bugs/known-snat-fragments-mix.md.
#pragma once

#include <vector>

#include "common/clock.h"
#include "protocol/policy/assignment_table.h"
#include "switch/packet/ip_packet.h"
#include "switch/pipeline/port_rows.h"

namespace epochwall::datapath {

class Ipv4IdTranslator {
 public:
  Ipv4IdTranslator(Instant now, const PortStorage& storage, PortRowKind kind);

  // Each returns the ID for `ip`, an IPv4 packet that is not atomic.
  uint16_t TranslateOutboundId(Instant now, const policy::Assignment& block, const packet::IpPacket& ip);
  uint16_t TranslateInboundId(Instant now, const policy::Assignment& assignment, const packet::IpPacket& ip);

  bool IsIdle(Instant now) const;
  void SetBinding(Epoch binding) { storage_.SetBinding(binding); }

 private:
  // The datagrams that share a sequence of IDs.
  struct Stream {
    static Stream FromPacket(const policy::Assignment& assignment, const IpAddress& remote_address,
                             const packet::IpPacket& ip);
    bool operator==(const Stream&) const = default;

    uint64_t assignment;
    uint32_t remote_address;
    uint8_t protocol;
    bool is_fragmented;
  };
  struct Datagram {
    Stream stream;
    Instant use_time;  // Instant::min() in a free row.
    uint16_t original_id;
    uint16_t translated_id;
    uint16_t contiguous_size;  // Of the payload that has passed, from offset 0.
    bool is_incomplete;
    bool is_newest;  // Of an outbound stream, whose next ID follows this one.
  };

  // Returns the translated ID if `ip` belongs to an incomplete datagram.
  std::optional<uint16_t> ContinueDatagram(Instant now, const Stream& stream, const packet::IpPacket& ip);
  // Whether an incomplete datagram with the remote address and protocol of `stream` has `translated_id`.
  bool IsIdInUse(Instant now, const Stream& stream, uint16_t translated_id) const;
  void AddDatagram(Instant now, const Stream& stream, const packet::IpPacket& ip, uint16_t translated_id,
                   bool is_newest);
  Datagram& TakeRow(Instant now);

  PortRows<Datagram> storage_;
  std::vector<Datagram*> rows_;
};

}  // namespace epochwall::datapath
