// The network stacks of one host's VMs: builds their packets, checks and answers the ones that they receive, and logs
// both. It has no I/O and no timers; TrafficScheduler decides when to send.
//
// No connection has state beyond one bit. A packet's label says what it is, and its reply follows from that:
//
//   set-up       kOpen > kOpenAck > kHandshake > kHandshakeAck     (UDP: the first two; unsequenced and retried)
//   short-lived  kOpen > kOpenAck > [kHandshake >] kRequest > kResponse, later kClose > kCloseAck > kLastAck
//   sweep        kRequest from the server > kResponse
#pragma once

#include <queue>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "bench/host/bundle_state.h"
#include "bench/workload/violation_log.h"

namespace epochwall::host {

class PacketSink {
 public:
  virtual ~PacketSink() = default;
  virtual void Send(uint64_t port_number, const VmPacket& packet) = 0;
  // Returns the time to stamp on the next packet.
  virtual RunTime GetSendTime() = 0;
};

class GuestStack {
 public:
  // `plan` and `sink` must outlive this object. Throws std::invalid_argument if `plan` is malformed.
  GuestStack(const proto::HostPlan& plan, PacketSink& sink);

  // `datagram` is as on the VM link. `time` is when the switch handed it over.
  void Receive(std::span<const uint8_t> datagram, RunTime time);

  void OpenLongLived(BundleState& bundle, uint16_t connection);
  // Sends the next packet, or opens the next connection, of the bundle's pattern.
  void SendScheduled(BundleState& bundle, bool is_from_server);
  void SendServerRequest(BundleState& bundle, uint16_t connection);
  void CloseExpiredConnections(RunTime now);

  std::vector<BundleState>& bundles() { return bundles_; }
  const std::vector<BundleState>& bundles() const { return bundles_; }
  const BundleState* FindBundle(uint32_t id) const;
  const workload::ViolationLog& violations() const { return violations_; }
  const std::vector<proto::HostFindings::Interval>& series() const { return series_; }
  RunTime series_interval() const { return plan_.series_interval_us(); }
  uint64_t established_count() const { return established_count_; }
  uint64_t sent_count() const { return sent_count_; }
  uint64_t received_count() const { return received_count_; }
  uint64_t duplicate_count() const { return duplicate_count_; }

 private:
  struct PendingClose {
    RunTime time;
    BundleState* bundle;
    uint16_t connection;
    uint32_t tcp_sequence;
    uint32_t tcp_acknowledgement;

    bool operator>(const PendingClose& other) const { return time > other.time; }
  };

  // Returns the bundle that `packet` belongs to, or records a violation and returns null.
  BundleState* CheckDelivery(uint64_t port_number, const VmPacket& packet);
  // Returns false for a duplicate.
  bool LogReceipt(BundleState& bundle, const VmPacket& packet, RunTime time);
  void HandlePacket(BundleState& bundle, const VmPacket& packet, RunTime time);
  void HandleOpenAck(BundleState& bundle, const VmPacket& packet, RunTime time);
  void MarkEstablished(BundleState& bundle, uint16_t connection);
  void SendReply(BundleState& bundle, const VmPacket& received, PacketKind kind, uint8_t tcp_flags = kTcpAck);
  void SendData(BundleState& bundle, bool is_from_server, uint64_t index);
  void SendFlood(BundleState& bundle, uint64_t index);
  void Send(BundleState& bundle, VmPacket& packet, bool is_sequenced);
  proto::HostFindings::Interval& GetInterval(RunTime time);

  const proto::HostPlan& plan_;
  PacketSink& sink_;
  std::vector<BundleState> bundles_;
  absl::flat_hash_map<uint32_t, BundleState*> bundles_by_id_;
  std::priority_queue<PendingClose, std::vector<PendingClose>, std::greater<>> pending_closes_;
  workload::ViolationLog violations_;
  std::vector<proto::HostFindings::Interval> series_;
  uint64_t established_count_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  uint64_t duplicate_count_ = 0;
};

}  // namespace epochwall::host
