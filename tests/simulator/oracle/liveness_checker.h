// Decides which packets must arrive, from the ends' entries when each is sent and the outages until its deadline.
//
//   P2    A connection passes both ways while its orientation is allowed, either end retains a confirmed entry, its
//         switches reach each other, and one of them is connected to a relay.
//   live  An allowed connection opens, or is refused by the VM, while both switches are connected.
//
// A packet that waits for a restore, a deletion or replication must arrive if the holders that it needs are available.
// One that opens a connection between hosts needs none, but may wait until their failure is noticed.
#pragma once

#include "route_checker.h"

namespace epochwall::simulator {

class LivenessChecker {
 public:
  // The longest that a required packet may take.
  static constexpr Duration kMaxDeliveryTime = 400ms;

  LivenessChecker(const OracleContext& context, const ReplicaMonitor& replicas, RouteChecker& routes)
      : context_(context), replicas_(replicas), routes_(routes) {}

  // The packet must arrive if each of `connections`, for which it may be meant, would have to carry it.
  void ObserveSend(size_t packet, const std::vector<Connection*>& connections);
  void ObserveInput(size_t packet);
  // Call when every packet has had time to arrive.
  void CheckRequiredPackets() const;

  size_t GetRequiredCount() const { return required_packets_.size(); }
  size_t restored_count() const { return restored_count_; }
  // Whether the entry of the SYN that `sent` answers may be gone.
  bool MayLackSynEntry(const SentPacket& sent, const Connection& connection) const;

 private:
  struct EndCondition {
    bool is_restoring = false;
    SwitchSet entry_sources;      // While restoring: one of these switches must be the host or answer it.
    SwitchSet inherited_sources;  // Or one of these, if every holder answers, and so a witness of their deferral.
    bool needs_all_holders = false;
    bool needs_two_holders = false;
    bool awaits_late_holders = false;
    bool needs_relay = false;
  };
  // What must hold until the deadline for the packet to be required.
  struct Conditions {
    const Connection* connection = nullptr;
    Openers openers = 0;  // All are allowed.
    bool needs_admission = false;
    std::optional<RealTime> syn_time;  // Both ends keep their SYN entries of the SYN that was sent then.
    std::array<EndCondition, 2> ends;
    bool may_wait = false;
  };
  struct RequiredPacket {
    size_t packet = 0;
    const char* check = nullptr;
  };
  struct HandshakeInput {
    RealTime time{};
    size_t packet = 0;
  };

  // Makes the packet required if its conditions have held until now.
  void JudgePacket(size_t packet, const std::vector<Conditions>& alternatives);
  bool MayHaveLateHolder(PortId port, Interval interval) const;
  bool MayAwaitSeveralHolders(const SentPacket& sent, const Connection& connection) const;
  bool IsRouteCertain(const SentPacket& sent, const std::vector<Conditions>& alternatives) const;
  std::optional<Conditions> FindConditions(const SentPacket& sent, const Connection& connection) const;
  std::optional<Conditions> FindTcpConditions(const SentPacket& sent, const Connection& connection) const;
  static std::optional<Conditions> FindDatagramConditions(const SentPacket& sent, const Connection& connection);
  EndCondition GetEndCondition(const SentPacket& sent, const Conditions& conditions, Side side) const;
  bool AreConditionsMet(const SentPacket& sent, const Conditions& conditions) const;
  bool IsEndReady(const SentPacket& sent, const Conditions& conditions, Side side) const;
  bool IsRouteKnown(const SentPacket& sent, const Connection& connection) const;
  bool AreSynEntriesIntact(const SentPacket& sent, const Conditions& conditions) const;
  const Attachment& GetAttachment(const Connection& connection, Side side) const;
  const SwitchNode& GetHost(const Connection& connection, Side side) const;

  const OracleContext& context_;
  const ReplicaMonitor& replicas_;
  RouteChecker& routes_;
  size_t restored_count_ = 0;
  std::map<size_t, std::vector<HandshakeInput>> handshake_inputs_;  // By flow: each SYN or answer that a switch got.
  std::vector<RequiredPacket> required_packets_;
};

}  // namespace epochwall::simulator
