// Asks other ports' switches what their ends of a connection retain. An answer routes a packet or lists a connection.
// It creates no entry and has no part in a verdict.
//
// An end that has lost or restored its entry cannot know which owner of a shared address has the 5-tuple, but the
// owners' switches do. Likewise, only the initiator's switch knows whether it still lists a connection.
//
// An address can have thousands of owners. One message therefore asks a group of them on one switch, and one answers
// for all of the group that have no entry.
#pragma once

#include "absl/container/btree_map.h"
#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/pending_drops.h"
#include "switch/pipeline/routes.h"
#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

class EntryQueries {
 public:
  EntryQueries(Context& context, PortTable& ports, const Routes& routes, Tracker& tracker, HoldQueue& held,
               PendingDrops& pending_drops)
      : context_(context),
        ports_(ports),
        routes_(routes),
        tracker_(tracker),
        held_(held),
        pending_drops_(pending_drops) {}

  // The port that has the connection of `ip`, from the VM of `port`: `chosen_port`, whose entry is in `slot` or absent,
  // or another owner of the address. 0 if no answer shows one. Absent while `ip` must wait for answers; call again
  // after kOwnerWait's retry interval.
  std::optional<PortId> FindOwner(const LocalPort& port, const IpPacket& ip, PortId chosen_port, Slot slot);
  // After FindOwner has returned 0 for a segment, the owner most likely to deliver it. 0 if that is `chosen_port`, if
  // none has the connection, or without a query. It affects only drop counts.
  PortId FindLikelyOwner(const LocalPort& port, const conntrack::Key& key, PortId chosen_port) const;
  // As FindOwner, for a traced packet. It has no sequence numbers, so it follows the rules for a datagram, unless
  // `hinted_port` may retain the connection. The answers route no other packet.
  std::optional<PortId> FindTracedOwner(const LocalPort& port, const IpPacket& ip, PortId chosen_port, Slot slot,
                                        PortId hinted_port);
  // False if the switch of `owner` answers that it has no entry for the flow of `ip`. Absent as for FindOwner.
  std::optional<bool> MayRetainFlow(const LocalPort& port, const IpPacket& ip, PortId owner);
  // Asks about `queries->connections[index]`, whose responder is a port of this shard.
  void SendListingQuery(const std::shared_ptr<ListingQueries>& queries, size_t index);
  // Tells the previous owners of connections that they are. The current one may be wiped together with this end.
  void ReportOwnerChanges();
  // If the sender of `ip` has refused to open an allowed flow for it, tells it whether it must count the drop.
  void ReportRefusedOpen(const PacketHeader& header, const IpPacket& ip, bool is_senders_drop);
  // Such a report may be lost. If the other end retains the flow, it has delivered or counted what arrived.
  void SendRetentionQueries();
  void EraseExpired();

  // These messages have the type kVerdict and a receiving binding of 0, which makes 0.2.0 ignore them.
  static bool IsQueryMessage(MessageType type, packet::Reader body);
  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, packet::Reader body);

 private:
  struct Message;
  // Of an owner that has the connection.
  struct OwnerAnswer {
    Instant arrival_time;
    uint64_t flags = 0;
    // Untraced TCP: how far the segment's numbers are from the entry's. Otherwise the ms since the entry's last packet.
    uint64_t distance = 0;
  };
  struct OwnerGroup {
    bool IsAwaited() const { return pending_mask != 0 && !has_timed_out; }

    std::vector<PortId> ports;
    uint64_t pending_mask = 0;          // A bit for each of `ports` that has not answered.
    Instant deadline = Instant::max();  // That value while the group waits for the tenant's window.
    bool is_silent = false;             // Its owners have missed an earlier query, so no answer is expected.
    bool is_probe = false;  // They are asked nevertheless. An owner that is being restored answers only a resend.
    bool has_timed_out = false;
  };
  struct SilentOwner {
    Instant timeout_time;  // Of the last query that it missed.
    Instant next_probe_time = Instant::min();
  };
  struct OwnerQuery {
    // False if `owner` has answered that it has no entry.
    bool MayRetainFlow(PortId owner) const;

    Instant start_time;
    Instant next_send_time;
    Instant expiry;
    std::vector<OwnerGroup> groups;
    absl::btree_map<PortId, OwnerAnswer> answers;
    bool is_finished = false;
    bool is_traced = false;
  };
  struct AwaitedAnswers {
    size_t count = 0;
    absl::btree_map<Instant, size_t> counts_by_deadline;
  };
  struct PortQueries {
    absl::flat_hash_map<conntrack::Key, OwnerQuery> by_key;
    Instant next_eviction_time = Instant::min();
  };

  // The port, and whether its queries are those of traces.
  using QuerySource = std::pair<PortId, bool>;

  // Null if the port or its tenant has too many. A new query has no owners yet.
  OwnerQuery* StartOwnerQuery(PortId port, const conntrack::Key& key, bool is_traced = false);
  void AddAllOwners(OwnerQuery& query, const LocalPort& port, const IpAddress& address, PortId chosen_port) const;
  void AddOwners(OwnerQuery& query, std::span<const PortId> owners) const;
  // Of the port's tenant, without those that have timed out.
  AwaitedAnswers& GetAwaitedAnswers(PortId port);
  // Returns true once every owner has answered or timed out.
  bool PollOwnerQuery(const LocalPort& port, const IpPacket& ip, OwnerQuery& query);
  void RefreshSilence(OwnerGroup& group) const;
  // Returns false if other queries have just asked every pending owner of the silent `group`.
  bool TryStartProbe(OwnerGroup& group);
  void SendGroupQuery(const LocalPort& port, const IpPacket& ip, const OwnerQuery& query, size_t group_index);
  PortId SelectTcpOwner(const OwnerQuery& query, const LocalPort& port, const conntrack::Key& key,
                        bool has_entry) const;
  PortId SelectLatestOwner(const OwnerQuery& query, const LocalPort& port, const packet::Tuple& tuple,
                           PortId chosen_port, Slot slot) const;
  void Process(Endpoint peer, const Message& message);
  void ProcessGroupQuery(Endpoint peer, Message query);
  void AnswerOwnerQuery(const LocalPort& port, Slot slot, const Message& query, Message& answer) const;
  bool IsListed(const FlowSlots& flow) const;
  void RecordOwnerAnswer(const Message& answer);
  FlowSlots FindRetainedFlow(const LocalPort& port, const Message& query) const;
  Endpoint FindPeer(PortId port) const;
  void Send(Endpoint peer, const Message& message);
  static void WriteMessage(MessageWriter& writer, const Message& message);

  Context& context_;
  PortTable& ports_;
  const Routes& routes_;
  Tracker& tracker_;
  HoldQueue& held_;
  PendingDrops& pending_drops_;
  absl::flat_hash_map<QuerySource, PortQueries> owner_queries_;
  absl::flat_hash_map<PortId, SilentOwner> silent_owners_;
  absl::flat_hash_map<TenantId, AwaitedAnswers> awaited_answers_;
  absl::flat_hash_map<uint64_t, std::weak_ptr<ListingQueries>> listing_queries_;
};

inline constexpr Refusal kOwnerWait{
    .reason = DropReason::kRestoreTimeout, .timeout = kMaxWait, .retry_interval = 4ms, .awaits_budget = true};

}  // namespace epochwall::datapath
