// A relay: holds the policy in memory, streams it to switches and grants them leases. It needs neither a controller nor
// etcd to keep doing so, and stores nothing: after a restart it copies the policy from another relay or a controller.
//
// This class checks who is at the other end of each link and dispatches to the parts: QuorumLeaseFinder (leases),
// GapFiller (catching up), LogServer (letting others catch up), FailureDetector, ControllerProxy and SwitchServer. All
// run on one thread. Messages are handled at once and in bounded time; what is large (fan-out, then snapshots and their
// fragments) is done by Poll in slices.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "control/relay/controller_monitor.h"
#include "control/relay/controller_proxy.h"
#include "control/relay/failure_detector.h"
#include "control/relay/gap_filler.h"
#include "control/relay/leaf_transport.h"
#include "control/relay/quorum_lease_finder.h"
#include "control/relay/switch_server.h"
#include "protocol/replication/log_server.h"
#include "protocol/replication/relay_links.h"

namespace epochwall::relay {

class Relay final : public replication::LinkEndpoint {
 public:
  struct Options {
    std::string cluster_id;
    std::string name;
    std::vector<proto::Relay> relays;  // The configured set, until a put_relay_set replaces it.
    uint64_t seed = 0;                 // Must differ between starts.
    replication::LogLimits log_limits;
    Duration switch_reconnect_time{};  // For this long after its start, the relay reports `awaits_switches`.
  };

  Relay(const Options& options, replication::LinkTransport& transport);

  void HandleAccept(Instant now, replication::LinkId link, const PeerIdentity& peer) override;
  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override;
  Instant Poll(Instant now) override;

  const replication::Position& head() const { return replica_.head(); }
  bool IsRecovered() const { return quorum_leases_.IsRecovered(); }
  // Why the relay cannot serve switches fully, or an empty string.
  std::string DescribeProblem(Instant now) const;
  void WriteMetrics(Instant now, MetricsWriter& writer) const;

 private:
  struct AcceptedLink {
    PeerIdentity peer;
    Instant heard_at;
    bool is_greeted = false;
    bool is_refused = false;
    bool is_hedge = false;  // It sends nothing after its Hello, and its leaf closes it.
    replication::MessageDecoder decoder;
  };

  std::string HandleAcceptedMessage(Instant now, replication::LinkId link, AcceptedLink& state, std::string_view bytes);
  std::string HandleHello(Instant now, replication::LinkId link, const PeerIdentity& peer, const proto::Hello& hello);
  void RefuseLink(replication::LinkId link, std::string reason);
  void RefuseOutdatedLinks();
  void RefuseRemovedNodes();
  void SendPong(Instant now, replication::LinkId link, bool is_leaf);
  void HandleControllerMessage(Instant now, replication::LinkId link, proto::ControlMessage& message);
  // What a controller sends for the switches, directly or through a proxy.
  void HandleMessageForSwitches(Instant now, replication::LinkId link, proto::ControlMessage& message);
  void HandleRelayRequest(Instant now, replication::LinkId link, proto::ControlMessage& message);
  void HandleRelayAnswer(Instant now, replication::LinkId link, proto::ControlMessage& message);
  void HandleLogAnswer(Instant now, replication::LinkId link, proto::ControlMessage& message);
  // Returns false if there was none.
  bool StageNextPart();
  bool ContinueComparison(Instant now);
  void AppendRecords(Instant now, google::protobuf::RepeatedPtrField<std::string>& records,
                     const proto::RecordParts& parts = {});
  void UpdatePeers();
  void ReleaseLink(replication::LinkId link);
  void StartRound(Instant now);
  Instant StartRoundOnDemand(Instant now);
  void CloseSilentLinks(Instant now);
  void SendToControllers(proto::ControlMessage message);
  // The same for a message with this relay's own reports and placement requests, which also go to its proxy.
  void SendHostMessages(proto::ControlMessage message);

  std::string cluster_id_;
  std::string name_;
  Duration switch_reconnect_time_;
  // The configured set. These stay peers until the first lease, because the log's earlier sets may all be gone.
  std::vector<proto::Relay> fallback_relays_;
  LeafTransport transport_;
  replication::Replica replica_;
  replication::FragmentSender sender_;
  replication::LogServer log_server_;
  replication::RelayLinks peers_;
  FailureDetector failure_detector_{transport_, peers_};
  QuorumLeaseFinder quorum_leases_;
  ControllerMonitor controller_monitor_;
  ControllerProxy proxy_{sender_};
  replication::PrefixCollector prefixes_;
  std::deque<replication::PartReference> unstaged_parts_;
  GapFiller gap_filler_;
  SwitchServer switches_;

  absl::node_hash_map<replication::LinkId, AcceptedLink> accepted_links_;
  std::set<replication::LinkId> controller_links_;
  std::map<replication::LinkId, uint32_t> outdated_links_;  // From earlier releases, with their newest versions.
  uint32_t checked_cluster_version_ = 0;                    // All of those support it.
  std::optional<Instant> start_time_;
  bool has_new_relay_set_ = false;  // Its `removed_nodes` have not been compared with the open links.
  bool awaits_switches_ = switch_reconnect_time_ > Duration::zero();
  std::optional<Instant> next_poll_;
  Instant next_round_ = Instant::min();
  Instant next_silence_check_ = Instant::min();
  replication::RateLimiter round_limiter_{5ms, 4};  // Of rounds on demand. Switches that restart together share them.
  Epoch acknowledged_epoch_ = 0;
  Epoch writer_first_epoch_ = 0;  // One controller has written every record from this epoch on.
  std::string invalid_policy_error_;
  uint64_t refusal_count_ = 0;
  uint64_t snapshot_load_count_ = 0;
};

}  // namespace epochwall::relay
