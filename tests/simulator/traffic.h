// The VMs: they open connections, exchange real IP packets through the switches and keep the Record.
#pragma once

#include <set>

#include "editor.h"
#include "record.h"
#include "tcp_stream.h"

namespace epochwall::simulator {

class Traffic final : public Wire {
 public:
  Traffic(Fleet& fleet, const Editor& editor);

  // Opens a connection now and then, and sends one packet on each.
  void RunRound();
  void OpenInitialFlows();
  // Opens a flow between each two VMs of a tenant that both run on `host`, and a few from there to other hosts.
  void OpenFlowsOnHost(size_t host);
  void OpenUdpFlowsToHost(size_t host);
  void OpenFlowsBetweenAllVms();
  void SendFromBothEndsOfEachFlow();
  // The established flows of `host` send nothing for `duration`, and then its VMs send first.
  void SilenceHost(size_t host, Duration duration);
  // Ends UDP and ICMP flows. TCP flows that are in their handshake leave only P2.
  void EndFlowsWithShortTimeouts();
  // Cancels the packets that are scheduled.
  void Stop() { is_stopped_ = true; }
  Record& record() { return record_; }

 private:
  struct Behavior {
    double initiator_share = 0;
    double send_probability = 1;       // In each round, once established.
    std::array<TcpStream, 2> streams;  // By sender.
    RealTime excused_until{};
    RealTime silent_until{};
    std::set<size_t> initiator_hosts;
  };

  void OpenRandomFlow();
  void OpenFlowOnNewTuple();
  void OpenSuccessor(size_t flow_index, bool is_reversed);
  void ScheduleTupleReuse(size_t flow_index);
  void EndTcpFlow(size_t flow_index);
  void OpenFlow(Flow flow);
  void CollideWithPredecessor(size_t flow_index);
  void OpenNewFlow(Protocol protocol, size_t tenant, size_t initiator, size_t responder);
  void SendPacketFromRandomEnd(size_t flow_index);
  void SendPacket(size_t flow_index, size_t sender, uint8_t closing_flags = 0);
  packet::Bytes BuildPacket(const SentPacket& sent, size_t packet_index) const;
  const Placement& GetPlacement(const VmId& vm) const { return editor_.GetPlacement(vm.tenant, vm.slot); }

  void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override;
  void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) override;

  Fleet& fleet_;
  World& world_;
  const Editor& editor_;
  Random stream_seeds_;  // Apart from the world's, so that the contents of packets do not change a seed's faults.
  bool is_stopped_ = false;
  Record record_;
  std::vector<Behavior> behaviors_;  // By flow.
};

}  // namespace epochwall::simulator
