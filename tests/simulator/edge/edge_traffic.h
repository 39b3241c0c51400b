// The VMs and the outside's peers of a run with gateways. Each packet's payload is its index in the oracle's record.
#pragma once

#include "edge_oracle.h"

namespace epochwall::simulator {

class EdgeTraffic final : public Wire {
 public:
  EdgeTraffic(Fleet& fleet, const EdgeEditor& editor, EdgeOracle& oracle);

  void OpenRandomFlow();
  // Each side of each live flow sends once within `interval`, if it can.
  void ScheduleRound(Duration interval);
  // Ends the flows that an idle period would let expire.
  void EndUnestablishedAndDatagramFlows();
  // The outside sends one datagram to `address`, which is or was the tenant's, through `gateway`.
  void SendProbe(size_t tenant, const IpAddress& address, SwitchNode& gateway);

 private:
  using Kind = EdgePacket::Kind;
  // By whether it is the VM's.
  struct Sockets {
    std::array<bool, 2> has_received{};  // A packet that is no SYN.
    PublicEndpoint vm_endpoint;          // As the peer knows it.
  };

  size_t AddFlow(EdgeFlow flow, const IpAddress& vm_address);
  // An established TCP connection may close, which frees its SNAT port. Any other falls silent.
  void EndFlow(size_t flow);
  void SendNext(size_t flow, bool is_from_vm);
  void SendPacket(size_t flow, bool is_from_vm, Kind kind, SwitchNode* gateway = nullptr);
  void ReceivePacket(const EdgePacket& sent);
  void DeliverToOutside(size_t packet, const packet::IpPacket& ip);

  void ObserveInput(SwitchNode& /*node*/, packet::ByteSpan /*bytes*/, bool /*is_from_vm*/) override {}
  void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override;
  void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) override;
  Action DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override;
  Action DeferDelivery(SwitchNode& source, packet::ByteSpan frame) override;

  Fleet& fleet_;
  World& world_;
  const EdgeEditor& editor_;
  EdgeOracle& oracle_;
  std::vector<Sockets> sockets_;  // By flow.
  std::vector<size_t> live_flows_;
};

}  // namespace epochwall::simulator
