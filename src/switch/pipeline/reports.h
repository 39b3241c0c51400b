// What a datapath tells operators and tenants about itself.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/clock.h"
#include "common/ids.h"
#include "common/relaxed.h"
#include "protocol/policy/model.h"
#include "protocol/policy/verdict.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::datapath {

enum class DropReason : uint8_t {
  kMalformedPacket,
  kUnknownPort,
  kWrongVmAddress,
  kSpoofedSource,
  kNoRoute,
  kTooBig,
  kHopLimitExceeded,
  kPolicyDenied,
  kConnectionBlocked,
  kNoConnection,
  kAdmissionClosed,
  kLeaseExpired,
  kQuotaExceeded,
  kTableFull,
  kRestoreTimeout,
  kHolderTimeout,
  kFragmentOverlap,
  kFragmentTimeout,
  kQueueFull,
  kClassificationLimit,
  kMalformedTunnel,
  kAuthenticationFailed,
  kReplayed,
  kNetworkMismatch,
  kFormerHost,
  kOvertaken,
  kCongestionMark,
  kForgedFrame,
  kUnsupportedFrame,
  kLinkRateLimit,
  kReceiveOverflow,
  kSendFailed,
  kNoDevice,
  kNoAssignment,
  kNoGateway,
  kStalePacket,
  kSnatPortsExhausted,
  kOutsideOpenLimit,
  kTupleInUse,
  kQosLimit,
  kTunnelLoss,
};
inline constexpr size_t kDropReasonCount = static_cast<size_t>(DropReason::kTunnelLoss) + 1;

// A stable snake_case name, such as "policy_denied".
std::string_view GetDropReasonName(DropReason reason);

// Indexed by DropReason.
using DropCounts = std::array<uint64_t, kDropReasonCount>;

struct DropSample {
  uint64_t sequence = 0;  // From 1, rising across all tenants.
  DropReason reason{};
  WallTime time;
  TenantId tenant{};  // 0 if the packet belongs to no known tenant.
  PortId source_port{};
  PortId destination_port{};
  std::optional<packet::Tuple> tuple;
  RuleId rule{};  // The denying rule, if one matched.
  Epoch epoch = 0;
  uint64_t packet_count = 1;
  Endpoint peer;  // The switch that the packets were sent to, if they were lost on the way.
};

// Packets that were lost before they reached the datapath, or after they had left it.
struct IoDrop {
  DropReason reason{};
  TenantId tenant{};  // 0 for peer messages.
  uint64_t packet_count = 1;
  PortId source_port{};
  bool is_tunnel = false;
  Endpoint peer;
  packet::ByteSpan bytes;  // The tunnel datagram or VM-link frame that was not sent. Empty for received packets.
};

// Packets that the kernel has accepted for `peer`.
struct SentPackets {
  TenantId tenant{};
  Endpoint peer;
  uint64_t packet_count = 0;
};

// For how long a loss on a path or at a device is reported as a problem.
inline constexpr Duration kRecentLossTime = 10s;

// The tunnel to one peer. Peer messages are not counted.
struct PathView {
  Endpoint peer;
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t lost_count = 0;
  uint64_t unconfirmed_count = 0;  // The selected tenant's packets since the peer last reported its count.
  Instant answer_time = Instant::min();
  Duration silence{};  // 0 unless the peer has stopped answering.
  bool has_recent_loss = false;
};

// Since the last wipe, as the counts of a PathView are.
struct TunnelTotals {
  int64_t creation_unix_ns = 0;
  uint64_t start_count = 0;
  uint64_t overflow_count = 0;
};

// Since the process started.
struct Counters {
  void Add(const Counters& other) {
    for (const auto field : {&Counters::vm_frames, &Counters::tunnel_datagrams, &Counters::unverified_packets,
                             &Counters::redirected_packets, &Counters::admitted_connections,
                             &Counters::restored_connections, &Counters::expired_connections, &Counters::revalidations,
                             &Counters::adopted_stamps, &Counters::orientation_changes, &Counters::peer_leases}) {
      this->*field += other.*field;
    }
  }

  Relaxed<uint64_t> vm_frames;
  Relaxed<uint64_t> tunnel_datagrams;
  Relaxed<uint64_t> unverified_packets;  // Forwarded without an entry.
  Relaxed<uint64_t> redirected_packets;  // Passed on to a migrated port's new host.
  Relaxed<uint64_t> admitted_connections;
  Relaxed<uint64_t> restored_connections;  // From a holder.
  Relaxed<uint64_t> expired_connections;
  Relaxed<uint64_t> revalidations;
  Relaxed<uint64_t> adopted_stamps;  // That allowed what this switch denied.
  Relaxed<uint64_t> orientation_changes;
  Relaxed<uint64_t> peer_leases;
};

struct Status {
  size_t entry_count = 0;  // One for each end of a connection, or of an unanswered SYN, that is on this host.
  size_t max_entries = 0;
  bool has_table_full_drop = false;  // A packet was dropped as kTableFull in the last minute.
  size_t attached_entry_count = 0;   // Found in the table at start.
  bool discarded_state_file = false;
  // Holders that are not listed or not filled, and replicas here that their hosts have not begun to fill.
  size_t missing_replica_count = 0;
  size_t missing_holder_count = 0;  // The part of those that concerns this host's own ports.
  size_t stalled_shard_count = 0;
  bool awaits_first_holders = false;
  bool is_restoring = false;  // The switch does not know its ports yet, or one of them lacks its policy or a replica.
  bool is_refilling = false;  // The replicas that it held before a wipe are still arriving.
  bool has_blocking_holder = false;  // Packets have recently waited for a silent holder that is still listed.
  bool has_pending_import = false;
};

// How a gateway's routes to the public prefixes are announced to the outside.
enum class RoutePreference : uint8_t { kWithdrawn, kLow, kNormal };

struct VerdictRecord {
  bool allowed = false;
  Epoch epoch = 0;
  RuleId egress_rule{};
  RuleId ingress_rule{};
};

// The VM's end of a connection with the outside, as the outside sees it.
struct PublicEndView {
  IpAddress address;
  uint16_t l4_port = 0;  // 0 unless SNAT has chosen one.
};

// One end of a connection.
struct ConnectionView {
  TenantId tenant{};
  NetworkId network{};  // The initiator's.
  NetworkId responder_network{};
  PortId initiator_port{};
  PortId responder_port{};
  bool is_initiator_local = false;
  bool is_listed = false;  // This end stands for the connection in listings and dry runs.
  packet::Tuple tuple;     // In the original direction.
  policy::Flow flow;       // The same, as ComputeVerdict takes it.
  std::string_view state;  // "opening", "established", "closing" or "closed".
  // The rules are 0 if this host did not evaluate them: it adopted a stamp, or recovered the entry from another host.
  VerdictRecord admission;
  VerdictRecord verdict;  // What the next packet would get.
  uint32_t idle_seconds = 0;
  PortId pinned_port{};  // Of the initiator's tuple. 0 if that has no pin, or this is the responder's end.
  std::optional<PublicEndView> public_end;
};

// Whether their initiators' switches list these connections, of which this host has the responders' ends.
struct ListingQueries {
  enum class Answer : uint8_t { kNone, kListed, kUnlisted };

  explicit ListingQueries(std::vector<ConnectionView> views)
      : connections(std::move(views)), peers(connections.size()), answers(connections.size()) {}

  std::vector<ConnectionView> connections;
  std::vector<Endpoint> peers;           // Where each query was sent. 0 if the initiator is unbound.
  std::vector<Relaxed<Answer>> answers;  // Any worker may write them.
  uint64_t nonce = 0;
};

struct RuleHits {
  bool operator==(const RuleHits&) const = default;

  TenantId tenant{};
  RuleId rule{};
  uint64_t count = 0;
};

// Of IP packets, with their headers.
struct TrafficCounts {
  void Add(const TrafficCounts& other) {
    packets += other.packets;
    bytes += other.bytes;
    limited_packets += other.limited_packets;
    limited_bytes += other.limited_bytes;
  }

  Relaxed<uint64_t> packets;
  Relaxed<uint64_t> bytes;
  Relaxed<uint64_t> limited_packets;  // Dropped by a QoS limit, and not part of the first two.
  Relaxed<uint64_t> limited_bytes;
};

struct TrafficUsage {
  void Add(const TrafficUsage& other) {
    egress.Add(other.egress);
    ingress.Add(other.ingress);
  }
  bool IsZero() const {
    return (egress.packets | egress.limited_packets | ingress.packets | ingress.limited_packets) == 0;
  }

  TrafficCounts egress;  // From the VM.
  TrafficCounts ingress;
};

// Of a port, or of all ports of a tenant.
struct UsageView {
  uint64_t number = 0;
  uint64_t fingerprint = 0;
  TrafficUsage usage;
};

// How the source's switch would pass a traced packet on.
struct TracedHeader {
  PortId destination_port{};
  uint8_t flags = 0;  // Of packet::PacketHeader.
  bool is_syn = false;
  bool is_from_outside = false;  // A gateway sends it, and the traced port is its destination.
};

struct TraceResult {
  PortId destination_port{};  // 0 if no port that the source can reach owns the destination address.
  policy::Verdict verdict;    // For a new connection in the packet's direction, at the applied epoch.
  // The packet's fate at this switch. Absent if it would pass, or if neither port is here.
  std::optional<DropReason> drop_reason;
  // With a `drop_reason`, the packet opens no connection, but may belong to one that only its destination retains.
  std::optional<TracedHeader> header;
  std::optional<ConnectionView> connection;
  std::optional<PublicEndView> public_end;
  bool is_answered_by_router = false;
  bool is_source_local = false;
  bool is_destination_local = false;
  bool admits_connections = false;
  bool source_lacks_device = false;
  bool is_source_device_unknown = false;
  bool is_destination_device_unknown = false;
};

}  // namespace epochwall::datapath
