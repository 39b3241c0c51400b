// Checks connections with the outside against the promises, from what VMs and outside peers send and get. It reads no
// switch's state.
#pragma once

#include "../random_run.h"
#include "edge_editor.h"

namespace epochwall::simulator {

struct PublicEndpoint {
  auto operator<=>(const PublicEndpoint&) const = default;

  IpAddress address;
  uint16_t l4_port = 0;
};

// One connection. No two have the same private tuple.
struct EdgeFlow {
  size_t tenant = 0;
  size_t slot = 0;
  size_t peer = 0;  // With kHairpinPeer, the VM only sends datagrams, to `peer_endpoint`.
  bool is_tcp = false;
  bool is_vm_opener = false;
  uint16_t vm_l4_port = 0;
  PublicEndpoint peer_endpoint;
  RealTime opened_at;
  // Of the first packet that has passed and is no SYN.
  std::optional<PublicEndpoint> translation;
  RealTime translated_at{};                   // When that packet was sent.
  RealTime established_at = RealTime::max();  // Each side has had a packet that is no SYN.
  bool may_have_expired = false;
};

struct EdgePacket {
  enum class Kind { kSyn, kSynAck, kData, kFin, kReset };

  size_t flow = 0;
  Kind kind = Kind::kData;
  bool is_from_vm = false;
  RealTime time;
  const SwitchNode* first_node = nullptr;  // The VM's switch, or the gateway to which the outside routes it.
  PublicEndpoint destination;
  bool has_passed = false;
};

class EdgeOracle {
 public:
  EdgeOracle(Fleet& fleet, const EdgeEditor& editor) : fleet_(fleet), world_(fleet.network.world()), editor_(editor) {}

  // Call every 100 ms.
  void Update();
  void HandleWipe(const SwitchNode& node) { wiped_at_[node.index()] = world_.now(); }
  // Whether every table has had time to be replicated again since the last wipe.
  bool HasRecoveredFromWipes() const { return std::ranges::max(wiped_at_) < calm_since_; }

  // `packet` indexes `packets`.
  void ObserveSend(size_t packet);
  void ObserveGatewayDatagram(const SwitchNode& gateway) { datagram_times_[&gateway].push_back(world_.now()); }
  void CheckPassToOutside(size_t packet, const PublicEndpoint& source);
  // Returns whether the packet has reached the socket of its own flow.
  bool CheckPassToVm(size_t packet, size_t tenant, size_t slot, const packet::Tuple& tuple);
  RunResult GetResult() const { return result_; }

  std::vector<EdgeFlow> flows;
  std::vector<EdgePacket> packets;

 private:
  // What had to be true for a packet that was sent 2 s ago.
  void CheckLiveness(size_t packet, bool is_settled, bool is_restored);
  bool IsPathWorking(const EdgePacket& packet, RealTime& sync_time) const;
  bool IsCalm(Interval interval) const;
  bool IsOpenRequired(const EdgePacket& packet) const;
  // Whether a version of `tenant` allows the packet.
  std::function<bool(const EdgePolicy&)> MakePolicyCheck(size_t packet, size_t tenant, size_t slot,
                                                         const IpAddress& public_address, Openers openers) const;
  // One epoch must allow both halves.
  void CheckHairpin(size_t packet, size_t tenant, size_t slot, const IpAddress& source, Openers openers);
  void CheckPolicy(size_t packet, size_t tenant, size_t slot, const IpAddress& public_address, Openers openers);
  void CheckTranslation(size_t packet, const PublicEndpoint& endpoint);
  // Whether the datagram was overtaken by the one that set its flow's translation, and has that of an assignment which
  // has ended in between. The later datagram has then opened a new connection.
  bool MayHaveEndedAssignment(const EdgePacket& sent, const PublicEndpoint& endpoint) const;
  // Whether the assignment of the flow's translation has lasted from its open until `end`.
  bool IsIntact(const EdgeFlow& flow, RealTime end) const;
  AssignmentKind GetKind(const EdgeFlow& flow) const;
  bool MayBeSnatAddress(size_t tenant, const IpAddress& address) const;
  void ReportViolation(const std::string& check, size_t packet, const std::string& detail);

  Fleet& fleet_;
  World& world_;
  const EdgeEditor& editor_;
  RunResult result_;
  std::array<RealTime, kSwitchCount> wiped_at_{};
  RealTime calm_since_ =
      RealTime::min();  // The start of the last interval without any fault that suffices for recovery.
  // For each switch and gateway, at every Update: it had every epoch that was committed by then.
  std::map<const SwitchNode*, std::map<RealTime, RealTime>> sync_times_;
  std::map<const SwitchNode*, std::vector<RealTime>> datagram_times_;  // Of gateways, ascending.
  std::map<std::tuple<PublicEndpoint, PublicEndpoint, bool>, size_t> translated_flows_;
};

}  // namespace epochwall::simulator
