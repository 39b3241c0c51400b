// Connections between two public addresses. Each end judges only its own half, at its own epoch, so a packet is
// delivered only under a lease for an epoch that is known to allow both halves. One of these shows that epoch:
//
//   the gateway's verdict    it has judged the receiver's half at the sender's epoch, as for nearly every packet
//   the receiver's verdict   its tenant has had no update since the sender's epoch
//   a query                  a gateway judges both halves again, at its current epoch
//   the sender's verdict     a gateway that lags passes the query on, and each host judges its own half for a range of
//                            epochs
//   a later packet           of the same flow and source port has such an epoch
//
// The query also serves a packet that has waited until the lease for its epoch has expired.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "switch/pipeline/gateway_selector.h"
#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/packet_kinds.h"

namespace epochwall::datapath {

// Asks whether one epoch allows both halves of a connection.
struct HairpinQuery {
  static HairpinQuery Read(packet::Reader& reader);
  void Write(packet::Writer& writer) const;
  bool operator==(const HairpinQuery&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const HairpinQuery& query) {
    return Hash::combine(std::move(state), query.port, query.source_port, query.key);
  }

  PortId port{};        // The receiver.
  PortId assignment{};  // The receiver's.
  PortId source_port{};
  // Each half must be allowed in all of its orientations.
  Orientations orientations = 0;
  Orientations source_orientations = 0;
  conntrack::Key key;  // With both public addresses, as the source sends it.
};

struct HairpinAnswer {
  static HairpinAnswer Read(packet::Reader& reader);
  void Write(packet::Writer& writer) const;

  Epoch epoch = 0;
  Epoch source_binding = 0;
  bool is_allowed = false;
};

// A query that a gateway has passed on to the host of its source port.
struct HairpinSourceQuery {
  static HairpinSourceQuery Read(packet::Reader& reader);
  void Write(packet::Writer& writer) const;

  PortId source_assignment{};
  Endpoint receiver;  // Its host.
  HairpinQuery query;
};

// In the header of a hairpin packet.
inline constexpr int kHairpinOrientationShift = 9;
static_assert(kSourceOpened << kHairpinOrientationShift == PacketHeader::kHairpinSourceOpened &&
              kDestinationOpened << kHairpinOrientationShift == PacketHeader::kHairpinDestinationOpened);

// Empty for any other packet.
inline HairpinSource GetHairpinSource(const InboundPacket& packet) {
  const PacketHeader& header = packet.header;
  if (header.hairpin_epoch == 0) [[likely]]
    return {};
  return {header.hairpin_epoch, header.hairpin_source_port, packet.public_l4_port,
          static_cast<Orientations>(header.flags >> kHairpinOrientationShift & (kSourceOpened | kDestinationOpened))};
}

// One shard's part of the delivery gate for hairpin packets.
class HairpinGate {
 public:
  HairpinGate(Context& context, const PortTable& ports, const GatewaySelector& gateways, HoldQueue& held)
      : context_(context), ports_(ports), gateways_(gateways), held_(held) {}

  // For a packet whose own half `orientations` allow at `lease.epoch`. Returns kForward unless it must wait or be
  // dropped, and then has lowered `lease` to cover the sender's half too.
  PacketDisposition CheckPacket(const InboundPacket& packet, Orientations orientations, lease::Lease& lease);
  // For a frame that CheckPacket has admitted. Returns the newest epoch that is known to allow both halves, or nothing
  // if a later one denies them. It needs no Worker, and leaves its query to SendQueries.
  std::optional<Epoch> RenewEpoch(Instant now, const LocalPort& port, const DeliveryRecord& record);

  bool HasUnsentQueries() const { return !unsent_queries_.empty(); }
  void SendQueries();
  // These three return false if `body` is malformed.
  bool HandleAnswer(packet::Reader body);
  bool HandleSourceQuery(packet::Reader body);
  bool HandleSourceAnswer(packet::Reader body);

 private:
  // It holds at every epoch from `first_epoch` to `last_epoch`.
  struct HalfVerdict {
    Epoch first_epoch = 0;
    Epoch last_epoch = 0;
    Epoch binding = 0;
    bool is_allowed = false;
  };
  // Either host may lag, so the verdicts of each wait here until those of the other have reached them.
  struct PendingVerdicts {
    std::vector<HalfVerdict> source;
    std::vector<HalfVerdict> receiver;
  };

  bool HasCommonEpoch(const InboundPacket& packet, Orientations orientations, Epoch verdict_epoch) const;
  // Whether the sender is a port of the receiver's tenant whose half the applied epoch denies, after an edit that the
  // packet has crossed. A wait for that edit's enforcement does not cover packets that have left their gateway.
  bool IsSourceDenied(Instant now, const LocalPort& port, const DeliveryRecord& record) const;
  // As RenewEpoch, but returns 0 without an answer. Queues a query unless a lease covers the result at `needed_time`.
  std::optional<Epoch> PollAnswer(const LocalPort& port, const DeliveryRecord& record, Instant needed_time);
  void AddAnswer(const HairpinQuery& query, const HairpinAnswer& answer);

  // `tuple` is as the VM of `port` sends it, from the public address. Returns nothing while the tenant is throttled.
  std::optional<HalfVerdict> ComputeHalfVerdict(const LocalPort& port, PortId assignment_number, packet::Tuple tuple,
                                                Orientations orientations, Orientations local_orientation) const;
  // Answers the query for the newest epoch at which the verdicts of both halves are known.
  void CombineVerdicts(const HairpinQuery& query, const HalfVerdict& source, const HalfVerdict& receiver);
  // Forgets all answers and verdicts if they are unused or too many.
  void TrimAnswers();

  Context& context_;
  const PortTable& ports_;
  const GatewaySelector& gateways_;
  HoldQueue& held_;
  std::vector<std::pair<HairpinQuery, Epoch>> unsent_queries_;  // With the lowest epoch of a useful answer.
  absl::flat_hash_map<HairpinQuery, HairpinAnswer> answers_;
  absl::flat_hash_map<HairpinQuery, PendingVerdicts> pending_verdicts_;
  Instant answer_time_{};  // Of the last answer.
};

}  // namespace epochwall::datapath
