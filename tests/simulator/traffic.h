// The random workload: which connections the VMs open, use, close and open again.
#pragma once

#include "vms.h"

namespace epochwall::simulator {

class Traffic {
 public:
  Traffic(World& world, const Editor& editor, Vms& vms) : world_(world), editor_(editor), vms_(vms) {}

  // Opens a connection now and then, and sends one packet on each.
  void RunRound();
  void OpenInitialFlows();
  // Opens a flow between each two VMs of a tenant that both run on `host`, and a few from there to other hosts.
  void OpenFlowsOnHost(size_t host);
  // Ends a `share` of the TCP connections, and reuses their tuples, mostly in the opposite direction.
  void ReopenTcpConnections(double share);
  void OpenUdpFlowsToHost(size_t host);
  void OpenFlowsBetweenAllVms();
  void SendFromBothEndsOfEachFlow();
  // The established flows of `host` send nothing for `duration`, and then its VMs send first.
  void SilenceHost(size_t host, Duration duration);
  // Each VM of `host` sends `packet_count` datagrams to an address that it may not connect to, if there is one.
  void FloodFromHost(size_t host, size_t packet_count);
  // Ends most UDP and ICMP flows. One side of the others sends every few seconds for `duration`.
  void StartIdlePeriod(Duration duration);

 private:
  struct Behavior {
    bool IsLive() const { return ended_at == RealTime::max(); }

    Side opener = 0;
    double opener_share = 0;
    double send_probability = 1;  // In each round, once established.
    double stray_probability = 0;
    RealTime silent_until{};
    RealTime ended_at{};
    size_t connection_count = 0;
  };

  size_t AddFlow(Protocol protocol, size_t tenant, size_t opener, size_t responder);
  void OpenNewFlow(Protocol protocol, size_t tenant, size_t opener, size_t responder);
  void OpenRandomFlow();
  void OpenFlowOnNewTuple();
  void OpenConnection(size_t flow, Side opener);
  void ReuseTuple(size_t flow, double reversal_probability);
  void ScheduleTupleReuse(size_t flow);
  void EndConnection(size_t flow);
  void SendFromRandomSide(size_t flow);
  void SendPeriodically(size_t flow, Side side, RealTime end_time);
  bool IsEstablished(size_t flow) const;
  bool DrawCollision() { return world_.random().DrawChance(world_.profile().collision_probability); }
  const Flow& GetFlow(size_t flow) const { return vms_.record().flows[flow]; }

  World& world_;
  const Editor& editor_;
  Vms& vms_;
  std::vector<Behavior> behaviors_;  // By flow.
};

}  // namespace epochwall::simulator
