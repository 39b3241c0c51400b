// A gateway's packet path, which takes the place of a shard's Ingress and Egress. It keeps no entries and rewrites no
// packet, so any gateway can carry any packet.
//
// Inbound, it only maps the public address to its assignment and port. The port's host decides, and the header's epoch
// is no stamp. Only a host that may be cut off gets stamps, as it would from a peer switch.
//
// Outbound, it is the delivery gate of the outside. The newer of the packet's stamp and its own verdict wins, and the
// packet leaves only under a lease for that epoch.
//
// A packet between two public addresses takes both steps, and its receiver needs one epoch that allows both
// (hairpin.h). See journal/gateways.md.
#pragma once

#include "switch/pipeline/core.h"
#include "switch/pipeline/edge_state.h"

namespace epochwall::datapath {

// Well below the quarantine of a released address, so that its next tenant gets no packet from before the release.
inline constexpr Duration kMaxExternalPacketAge = 1s;

class Edge {
 public:
  Edge(Core& core, EdgeState& state) : core_(core), context_(core.context), state_(state) {}

  // Empties `inbox`.
  void ProcessInbox(Inbox& inbox);
  void ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes);

 private:
  // A tenant as the gateway has it, and one of its assignments and ports. ComputeVerdict needs all three.
  struct Subject {
    const policy::Scope* tenant = nullptr;
    const policy::Assignment* assignment = nullptr;
    const policy::Port* port = nullptr;
  };

  bool MayBeOlderThan(Duration age, CoarseInstant min_arrival_time) const;
  // Also bounds a packet whose arrival time is unknown.
  CoarseInstant BoundArrivalTime(CoarseInstant min_arrival_time) const {
    return std::min(min_arrival_time, std::chrono::floor<CoarseInstant::duration>(context_.now));
  }

  // From the outside.
  void ProcessFrame(const Datagram& frame);
  // Returns false, after disposing of the packet, if it is a later fragment whose L4 port is needed and unknown.
  bool ResolveFragment(const Datagram& frame, IpPacket& ip);
  // How long a frame from the outside may have waited through a pause or a restart, or zero.
  Duration GetDelay(const Datagram& frame) const;
  // `hairpin` is empty for a packet from the outside. With a `delay`, the packet gets kDelayed.
  void SendToHost(const policy::PublicAddresses::Entry& entry, const IpPacket& ip, uint16_t gso_size,
                  const HairpinSource& hairpin, Duration delay);
  // Sets the "may open" flags, if the receiver needs them.
  void StampPacket(const Subject& subject, const IpPacket& ip, Endpoint host, PacketHeader& header);

  bool AdmitSyn(PortId port);
  uint8_t GetFlowHash(const IpPacket& ip);
  // For a packet that another gateway could not send to its host.
  void ForwardDetouredPacket(PacketHeader header, const IpPacket& ip);

  // To the outside.
  void ProcessDatagram(const packet::TunnelDatagram& datagram, CoarseInstant min_arrival_time);
  void ProcessPacket(const PacketHeader& header, const IpPacket& ip, CoarseInstant min_arrival_time, bool is_replay);
  // On kForward, `epoch` is the newest at which the packet is known to be allowed.
  PacketDisposition RevalidatePacket(const PacketHeader& header, const IpPacket& ip, Epoch& epoch);
  void SendToOutside(const PacketHeader& header, const IpPacket& ip, lease::Lease lease);
  // For a packet whose destination is a public address of the cluster.
  void SendHairpin(const PacketHeader& header, const IpPacket& ip, Epoch epoch, CoarseInstant min_arrival_time,
                   bool is_replay);

  // Returns false if `message` is malformed.
  bool HandleMessage(const PeerMessage& message);
  void AnswerVerdictRequest(Endpoint peer, const FlowMessage& request, bool is_outside_initiator);
  // Passes it on to the host of its source port if this gateway has no answer at `min_epoch` or later.
  void AnswerHairpinQuery(Endpoint peer, const HairpinQuery& query, Epoch min_epoch);
  // Without an assignment if the tenant of `port` does not have the destination of `tuple`. Empty if `port` is unknown.
  Subject FindSubject(PortId port, const packet::Tuple& tuple) const;

  Epoch GetTenantEpoch(const policy::Scope& tenant) const {
    return std::min(context_.GetAppliedEpoch(), tenant.max_epoch());
  }
  TenantClassifier& GetClassifier(TenantId tenant) const {
    return core_.ports.GetTenant(context_, tenant).shards[context_.shard_index].classifier;
  }
  // `tuple` is as the outside sends it, to the public or the private address.
  policy::Verdict ComputeVerdict(const Subject& subject, packet::Tuple tuple, bool is_outside_initiator);
  void RecordDrop(const PacketDisposition& drop, const PacketHeader& header = {}, const IpPacket* ip = nullptr);

  Core& core_;
  Context& context_;
  EdgeState& state_;
  // Of the current second.
  absl::flat_hash_map<PortId, uint32_t> syn_counts_;
  Instant syn_period_end_{};
  // The flow hashes of recent first fragments, by their addresses and ID. A collision costs only their order.
  std::array<uint8_t, 4096> fragment_flow_hashes_{};
};

}  // namespace epochwall::datapath
