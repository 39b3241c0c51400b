// Derives which ports may be the peer of each VM's 5-tuple, from the VMs' packets and the clients' edits. It reads
// a pin only to confirm that holders have it.
//
//   route  A packet reaches only a port that the tuple may be pinned to or, where docs/connections.md says so, the
//          address's active owner. A VM gets TCP data only from such a pinned port.
//   pin    Before a packet pins one of several owners, all holders but one, and at least two, have its entry or pin.
//
// A packet that a switch has got may change the pin until it is delivered or can no longer be held. A delivery shows
// what the pin was, and rules out the values that no packet in progress can set again.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include "replica_monitor.h"

namespace epochwall::simulator {

class RouteChecker {
 public:
  using Ports = boost::container::small_flat_set<PortId, 6>;

  RouteChecker(const OracleContext& context, const ReplicaMonitor& replicas) : context_(context), replicas_(replicas) {}

  void ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm);
  void CheckDelivery(size_t packet, const Connection& connection, const SwitchNode& node);
  // Call when the table of `port` is wiped.
  void HandleRestore(PortId port);
  void HandleBinding(PortId port);

  // The rest cover the time from the sending of `sent` until now.
  // The ports to which the sender's switch may send it. Port 0 stands for none, or one that no client knows yet.
  Ports ListDestinations(const SentPacket& sent);
  // Whether the tuple of `receiver` may be pinned to another port than the sender.
  bool MayExpectOtherSender(const SentPacket& sent, PortId receiver);
  // Whether the tuple of `port`, at either end, may ever have been pinned to more than one port.
  bool HasHadSeveralPeers(const SentPacket& sent, Side side, PortId port);
  // Whether the packet may wait at the switch of `port`, at either end, for the replication of a pin.
  bool MayAwaitPin(const SentPacket& sent, Side side, PortId port);

 private:
  // A value that the pin may have had.
  struct Candidate {
    RealTime set_until{};                       // The last time at which a packet may have set it.
    RealTime stored_until = RealTime::max();    // In the table or a replica.
    RealTime in_table_until = RealTime::max();  // Never later than that.
  };
  // A packet that a switch has got, and may still process.
  struct Input {
    size_t packet = 0;
    size_t host = 0;
    RealTime time{};
    RealTime hold_end{};  // As of the last GetTuple.
  };
  struct Tuple {
    size_t flow = 0;
    Side side = 0;
    PortId port{};
    std::map<PortId, Candidate> pins{{PortId{}, {}}};  // Port 0 stands for no pin.
    std::vector<Input> inputs;
    std::set<std::pair<PortId, uint32_t>> handshakes;  // The peer and the SYN's number of each SYN-ACK.
    std::map<PortId, RealTime> syn_times;              // When the entry of a SYN from or to each port may have begun.
    RealTime used_at{};                                // The sending of the last packet that was delivered.
    RealTime pinned_at{};                              // When a delivery last ruled out a stored value.
    RealTime received_at{};                            // When a switch last got a packet for this end.
    RealTime unreplicated_until = RealTime::min();
    RealTime may_change_until = RealTime::min();
    bool may_have_been_unpinned = false;
    bool may_be_closed = false;  // A switch has got a FIN or a RST for this end.
  };

  RealTime GetHoldEnd(PortId port, const Input& input) const;
  // Brings the tuple up to date.
  Tuple& GetTuple(size_t flow, Side side, PortId port);
  void AddIncomingInput(PortId port, const Input& input);
  void AddLostPin(Tuple& tuple) const;
  void AddCandidates(Tuple& tuple, const Input& input) const;
  void AddCandidate(Tuple& tuple, PortId pin, RealTime time) const;
  // `sent` has shown that the pin was one of `pins`, and with `is_replicated` that no holder had another.
  void KeepCandidates(Tuple& tuple, const Ports& pins, RealTime since, bool is_replicated) const;
  void ObserveSent(Tuple& tuple, const SentPacket& sent, const Connection& connection) const;
  void ObserveReceived(Tuple& tuple, const SentPacket& sent, const Connection& connection,
                       const SwitchNode& node) const;
  // The running holders whose current replica pins the tuple to `peer`. None for TCP.
  SwitchSet FindPinHolders(const Tuple& tuple, PortId peer) const;
  void CheckReplication(Tuple& tuple, const Connection& connection, const SwitchNode& node, RealTime since) const;
  static Ports ListPins(const Tuple& tuple, RealTime since);
  Ports ListDestinations(const Tuple& tuple, const SentPacket& sent) const;
  // Whether the entry of a SYN from or to `peer` may route `sent` to that port.
  bool MayUseSynEntry(const Tuple& tuple, const SentPacket& sent, PortId peer) const;
  Ports ListActiveOwners(const Tuple& tuple, size_t host, RealTime since) const;
  bool MayBeUnreachable(const Tuple& tuple, PortId peer, size_t host, RealTime since) const;
  // Whether the sender's switch must know that `peer` cannot receive, and can have seen no newer stamp.
  bool MustUnpin(const Tuple& tuple, PortId peer, const SentPacket& sent) const;
  // Whether `predicate` holds for a version of the tuple's policy that `host` may have used since that time.
  bool MayHavePolicy(const Tuple& tuple, size_t host, RealTime since,
                     absl::FunctionRef<bool(const TenantPolicy&)> predicate) const;
  // Whether `node` has had the only table of the tuple's port, fully restored, since that time.
  bool HasCurrentTable(const Tuple& tuple, size_t host, RealTime since) const;
  size_t GetPeerAddress(const Tuple& tuple) const;
  VmAddress GetLocalEnd(const Tuple& tuple) const;

  const OracleContext& context_;
  const ReplicaMonitor& replicas_;
  std::map<std::pair<PortId, size_t>, Tuple> tuples_;  // By port and flow.
};

}  // namespace epochwall::simulator
