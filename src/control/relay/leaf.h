// A leaf relay: carries the links of a machine's or a rack's switches over one link to a voting relay, its upstream.
//
// Each switch's session is a channel on that link. The upstream sends an edit once for all channels, and the leaf
// merges the switches' renewals and reports. The leaf holds no policy and no lease: a grant still answers the
// switch's own nonce. To the promises it is therefore only a part of the network, which may be slow or fail.
//
// With hedging, a second relay also sends each switch's urgent edits, and the leaf passes on the copy that arrives
// first (shared_update.h). A slow or silent upstream then delays no ordinary edit.
//
// While the upstream is behind in reading, the leaf keeps only each switch's latest renewal. The relay's input is
// thus bounded, and it does not spend its time on requests whose leases would have expired.
//
// While grants are late but relays answer, it tells its switches to stay.
//
// It keeps a link to every voting relay. When the upstream fails it has its switches restart their sessions, on the
// links that they have, and the new channels go to another relay. It stays if the others answer no sooner.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/metrics.h"
#include "control/relay/answer_queue.h"
#include "control/relay/channel_batch.h"
#include "control/relay/chunk_cache.h"
#include "protocol/replication/liveness_probe.h"
#include "protocol/replication/relay_links.h"
#include "protocol/replication/round_trip_meter.h"

namespace epochwall::relay {

class Leaf final : public replication::LinkEndpoint {
 public:
  struct Options {
    std::string cluster_id;
    std::string name;
    std::vector<proto::Relay> relays;  // The configured set, until a relay names the policy's.
    bool has_hedging = true;
    std::vector<std::string> near_relays;  // As in proto::NodeConfig.
  };

  Leaf(const Options& options, replication::LinkTransport& transport);

  void HandleAccept(Instant now, replication::LinkId link, const PeerIdentity& peer) override;
  void HandleMessage(Instant now, replication::LinkId link, std::string_view bytes) override;
  void HandleClose(Instant now, replication::LinkId link) override;
  Instant Poll(Instant now) override;

  // Empty while no relay answers.
  std::string GetUpstreamName() const;
  // Why the switches get no fresh leases through this leaf, or an empty string.
  std::string DescribeProblem(Instant now) const;
  void WriteMetrics(Instant now, MetricsWriter& writer) const;

 private:
  struct SwitchLink {
    PeerIdentity peer;
    Instant heard_at;
    uint64_t channel = 0;        // 0 until the switch's next Hello.
    bool is_hedged = false;      // The channel is also open on `hedge_link_`.
    bool is_preloading = false;  // By its latest report.
    UpdateAssembler assembler;
    std::string renewal;  // The latest periodic one, until it joins a batch.
  };
  enum class Health { kSilent, kWithoutLease, kOverloaded, kFresh, kStable };
  struct Candidate {
    Health GetHealth(Instant now) const;
    bool IsGranting(Instant now) const;
    // Whether its pongs have had `has_fresh_lease` with this value for a while.
    bool IsSteady(Instant now, bool has_fresh_lease) const;

    int unanswered_ping_count = 0;       // Not a time, so that the leaf's own stall does not count.
    Instant stable_at = Instant::max();  // Instant::max() while the relay has no fresh lease.
    Instant overloaded_until = Instant::min();
    Instant freshness_change_time = Instant::min();  // When its pongs began or ceased to have a fresh lease.
    LogFingerprints fingerprints;
  };

  // A relay answers pings in order.
  struct PingHistory {
    std::deque<Instant> unanswered_times;
    Instant answered_time = Instant::min();  // When the last ping that has been answered was sent.
    bool has_fresh_lease = false;            // As of that answer.
    Instant pong_time = Instant::min();      // When it arrived.
    replication::RoundTripMeter round_trips;
  };

  void SetRelays(std::vector<proto::Relay> relays);
  void HandleSwitchMessage(Instant now, replication::LinkId link, SwitchLink& state, std::string_view bytes);
  static void NameSwitch(const SwitchLink& state, proto::ChannelFrame& frame);
  void AddRenewalToBatch(SwitchLink& state);
  void AddRenewalsToBatch(Instant now);
  void HandleRelayMessage(Instant now, replication::LinkId link, const proto::ControlMessage& message);
  void SendPings(Instant now, replication::LinkId skipped_link);
  void HandlePong(Instant now, replication::LinkId link, const proto::Pong& pong);
  void HandleOverload(Instant now, replication::LinkId link);
  bool AreGrantsLate(Instant now) const;
  bool ReachesRelays(Instant now) const;
  void TellSwitchesToStay(Instant now);
  Instant GetStableTime(Instant now) const;
  // Returns false if a frame is malformed.
  bool QueueFrames(replication::LinkId relay_link, const proto::ControlMessage& batch);
  void QueueSharedUpdate(replication::LinkId relay_link, const proto::SharedUpdate& shared);
  void OpenHedge(SwitchLink& state);
  void CloseHedge(SwitchLink& state);
  void CloseChannel(SwitchLink& state);
  void CloseSwitchLink(replication::LinkId link);
  void CloseSilentSwitchLinks(Instant now);
  bool CanFailoverHelp(replication::LinkId link) const;
  void SelectUpstream(Instant now);
  void SelectHedgeLink(Instant now);
  void RestartSession(replication::LinkId link);
  void RestartSessions();

  std::string name_;
  bool has_hedging_;
  std::vector<std::string> near_relays_;
  std::string hedge_hello_;
  replication::LinkTransport& transport_;
  std::map<replication::LinkId, ChunkDecoder> chunk_decoders_;
  std::map<replication::LinkId, DeltaRuns> runs_;
  std::map<replication::LinkId, Candidate> candidates_;  // The relays that have answered on their current links.
  std::map<replication::LinkId, PingHistory> pings_;
  replication::RelayLinks relays_;  // In order of preference.
  Epoch relay_set_epoch_ = 0;
  replication::LinkId upstream_ = replication::LinkId::kNone;
  replication::LinkId hedge_link_ = replication::LinkId::kNone;
  replication::LivenessProbe probe_;

  std::map<replication::LinkId, SwitchLink> switches_;
  absl::flat_hash_map<uint64_t, replication::LinkId> links_by_channel_;
  uint64_t last_channel_ = 0;
  // Sent by Poll, whose writes the driver spreads over threads.
  std::vector<std::pair<replication::LinkId, std::string>> deliveries_;
  ChannelBatch batch_;
  ChannelBatch hedge_batch_;
  AnswerQueue answers_;
  std::optional<Instant> ack_requested_at_;  // Set until the upstream has read that batch.
  bool is_batch_urgent_ = false;
  Instant next_urgent_flush_ = Instant::min();
  Instant next_heartbeat_ = Instant::min();
  Instant next_ping_ = Instant::min();
  Instant next_notice_ = Instant::min();

  uint64_t upstream_count_ = 0;
  uint64_t received_batch_count_ = 0;
  uint64_t delivery_count_ = 0;
  uint64_t hedged_update_count_ = 0;
};

}  // namespace epochwall::relay
