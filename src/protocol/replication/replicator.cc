#include "protocol/replication/replicator.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>

#include "common/ip_address.h"
#include "protocol/lease/timings.h"

namespace epochwall::replication {
namespace {

using Comparison = Replica::Comparison;

// After activation, how long a relay that neither reports nor refuses the link may hold up the first write.
constexpr Duration kReconciliationGrace = 150ms;
constexpr Duration kShortReconciliationGrace = 25ms;
// Older requests could give only expired leases.
constexpr size_t kMaxHeadRequestCount = lease::kLeaseDuration / lease::kQuorumLeaseInterval;
constexpr size_t kMaxAppendTimeCount = 4096;
// Relays report every 100 ms.
constexpr Duration kRelaySilenceTimeout = 250ms;
// Longer than the commit of the largest record over a slow link.
constexpr Duration kStalledCommitTimeout = 1s;
// An added relay has this long to answer, and the result is kept as long again for the repeated request.
constexpr Duration kProbeTimeout = 2s;

}  // namespace

Replicator::Replicator(Options options, LinkTransport& transport, Owner& owner)
    : owner_(owner),
      transport_(transport),
      replica_(std::move(options.relays), {.keeps_old_deltas = false}, options.worker),
      probe_links_(options.cluster_id, transport, [](LinkId) {}),
      links_(std::move(options.cluster_id), transport,
             [this](LinkId link) {
               followers_.erase(link);
               sender_.RemoveLink(link);
               log_server_.RemoveLink(link);
             }),
      sender_(transport),
      log_server_(replica_, sender_),
      hosts_(replica_, links_, sender_),
      placement_queue_(options.seed) {}

void Replicator::Reset(Instant now, Position head, const policy::Deltas& snapshots) {
  replica_.Load(std::move(head), snapshots);
  committed_epoch_ = std::min(committed_epoch_, replica_.head().epoch);
  placement_epoch_ = replica_.head().epoch;
  append_times_.clear();
  if (!is_active_) return;
  links_.SetRelays(relays());
  links_.Poll(now);
}

void Replicator::Append(Instant now, std::vector<SealedRecord> records, PartBatch batch) {
  proto::ControlMessage message;
  const Position* previous = &head();
  for (const SealedRecord& record : records) {
    if (!record.Follows(*previous)) {
      throw std::invalid_argument(
          fmt::format("record of epoch {} does not follow epoch {}", record.position.epoch, previous->epoch));
    }
    previous = &record.position;
    if (std::ranges::any_of(record.record.deltas(), &proto::ScopeDelta::is_placement))
      placement_epoch_ = previous->epoch;
    if (is_active_) AddRecordToMessage(record, message);
    if (hosts_.IsWatchPrepared(previous->epoch)) message.add_awaited_epochs(previous->epoch);
  }
  if (!records.empty()) links_.Broadcast(message);  // First: the local replica is not on an edit's path.
  if (!batch.message.parts().empty()) {             // Apart from the records, which a relay acknowledges first.
    message.Clear();
    *message.mutable_record_parts() = std::move(batch.message);
    links_.Broadcast(message);
  }
  const Epoch previous_epoch = head().epoch;
  if (!records.empty()) replica_.AppendBatch(std::move(records));
  for (const PartReference& part : batch.parts) replica_.StagePart(part);
  if (!is_active_) return;
  if (head().epoch == previous_epoch) return;
  if (append_times_.size() < kMaxAppendTimeCount) append_times_.emplace_back(head().epoch, now);
  if (replica_.relay_set_epoch() > previous_epoch) {
    probe_links_.SetRelays({});
    probe_start_ = now;
    links_.SetRelays(relays());
    links_.Poll(now);
  }
}

void Replicator::SetActive(Instant now, bool is_active) {
  if (is_active == is_active_) return;
  is_active_ = is_active;
  is_reconciled_ = false;
  reconciliation_deadline_ = now + kReconciliationGrace;
  next_heartbeat_ = now;  // It shows the relays the records that the predecessor wrote but did not send.
  append_times_.clear();
  links_.SetRelays(is_active ? relays() : std::vector<proto::Relay>());
  links_.Poll(now);
  hosts_.SetActive(is_active);
}

void Replicator::ShortenReconciliation(Instant now) { reconciliation_deadline_ = now + kShortReconciliationGrace; }

void Replicator::FinishLeaseWrite(Instant /*now*/, uint64_t write_id, Epoch head_epoch) {
  // If etcd has lost records, a relay knows better. A quorum lease with a higher epoch is always safe.
  for (const auto& [link, follower] : followers_) {
    if (follower.head) head_epoch = std::max(head_epoch, follower.head->epoch);
  }
  for (auto& [link, follower] : followers_) {
    proto::ControlMessage message;
    for (auto& requests = follower.head_requests; !requests.empty() && requests.front().second <= write_id;) {
      message.mutable_head_answer()->set_nonce(requests.front().first);
      message.mutable_head_answer()->set_epoch(head_epoch);
      requests.pop_front();
    }
    if (message.has_head_answer()) SendMessage(transport_, link, message);
  }
  if (write_id == last_write_id_) next_lease_write_ = Instant::min();
}

bool Replicator::CanWrite() const { return is_reconciled_ && !FindWitness(); }

std::optional<HistoryWitness> Replicator::FindWitness() const {
  std::optional<HistoryWitness> witness;
  const auto add_candidate = [&](const std::string& name, const Position& position, Comparison comparison) {
    if (comparison != Comparison::kAhead && comparison != Comparison::kDiverged) return;
    if (witness && witness->position.epoch >= position.epoch) return;
    witness = HistoryWitness{name, position, comparison == Comparison::kDiverged};
  };
  for (const RelayLinks::Peer& peer : links_.peers()) {
    const auto found = followers_.find(peer.link);
    if (found == followers_.end()) continue;
    const Follower& follower = found->second;
    if (follower.head) add_candidate(peer.relay.name(), *follower.head, CompareFollower(follower));
    if (const auto& other = follower.unmatched_switch) {
      add_candidate(other->name, other->position, replica_.Compare(other->position));
    }
  }
  return witness;
}

bool Replicator::CanCommit(Instant now) const {
  const size_t heard_count = std::ranges::count_if(
      followers_, [&](const auto& entry) { return now < entry.second.heard_at + kRelaySilenceTimeout; });
  return CanWrite() && heard_count >= replica_.GetMajorityCount() &&
         (append_times_.empty() || now < append_times_.front().second + kStalledCommitTimeout);
}

// journal/relay-membership.md shows why these conditions keep every quorum lease valid.
std::string Replicator::CheckRelaySetChange(Instant now, const std::vector<proto::Relay>& relays) const {
  if (relays.empty()) return "relays must not be empty";
  std::set<std::string> names;
  for (const proto::Relay& relay : relays) {
    if (!Endpoint::Parse(relay.address())) return fmt::format("relay address '{}' is not IP:PORT", relay.address());
    if (relay.name().empty()) return fmt::format("the relay at '{}' has no name", relay.address());
    if (!names.insert(relay.name()).second) return fmt::format("relay name '{}' appears twice", relay.name());
  }
  size_t removed_count = 0;
  for (const proto::Relay& current : replica_.relays()) {
    if (names.erase(current.name()) == 0) {
      ++removed_count;
    } else if (std::ranges::none_of(relays, std::bind_front(IsSameRelay, current))) {
      // The process at the old address may still vote, so this would remove one member and add another.
      return fmt::format("relay '{}' has address '{}': to change it, remove the relay and then add it", current.name(),
                         current.address());
    }
  }
  if (names.size() + removed_count > 1) {
    return fmt::format("relays adds {} and removes {}: add or remove one relay at a time", names.size(), removed_count);
  }
  if (committed_epoch_ < replica_.relay_set_epoch()) return "the previous change of relays is not committed yet";
  const std::vector<std::string> needed_names = ListNeededRelays(now, relays);
  if (names.size() + removed_count == 0 || needed_names.empty()) return "";
  return fmt::format("the controller would reach no majority of the {} relays, because it does not reach {}",
                     relays.size(), fmt::join(needed_names, ", "));
}

// Without a majority of the new set, not even the edit that would undo the change could commit.
std::vector<std::string> Replicator::ListNeededRelays(Instant now, const std::vector<proto::Relay>& relays) const {
  std::vector<std::string> names;
  names.reserve(relays.size());
  for (const proto::Relay& relay : relays) {
    const auto has_answered = [&](const RelayLinks::Peer& peer) {
      return peer.has_answered && IsSameRelay(peer.relay, relay);
    };
    if (std::ranges::none_of(probe_links_.peers(), has_answered)) names.push_back(relay.name());
  }
  for (const RelayStatus& status : ListRelayStatuses(now)) {
    if (status.is_reachable) std::erase(names, status.name);
  }
  return 2 * names.size() < relays.size() ? std::vector<std::string>() : names;
}

bool Replicator::ProbeAddedRelay(Instant now, const std::vector<proto::Relay>& relays) {
  if (ListNeededRelays(now, relays).empty()) return false;
  // The link to a relay that the previous change added may still be opening.
  if (relays.size() != replica_.relays().size() + 1) return now < probe_start_ + kProbeTimeout;
  const auto added =
      std::ranges::find_if(relays, [&](const auto& relay) { return !ContainsRelay(replica_.relays(), relay); });
  if (added == relays.end() || !Endpoint::Parse(added->address())) return false;
  if (probe_links_.peers().empty() || !IsSameRelay(probe_links_.peers().front().relay, *added)) {
    probe_start_ = now;
    probe_links_.SetRelays({*added});
    probe_links_.Poll(now);
  }
  return now < probe_start_ + kProbeTimeout;
}

std::vector<RelayStatus> Replicator::ListRelayStatuses(Instant now) const {
  std::vector<RelayStatus> statuses;
  for (const RelayLinks::Peer& peer : links_.peers()) {
    const auto follower = followers_.find(peer.link);
    const bool has_head = follower != followers_.end() && follower->second.head;
    statuses.push_back({peer.relay.name(), has_head && now < peer.deadline,
                        has_head ? std::min(follower->second.head->epoch, committed_epoch_) : 0});
    if (!has_head) continue;
    statuses.back().max_cluster_version = follower->second.max_cluster_version;
    statuses.back().outdated_leaves = follower->second.outdated_leaves;
  }
  return statuses;
}

std::string Replicator::DescribeProblem(Instant now) const {
  if (!is_active_) return "";
  std::string refusal;
  for (const RelayLinks::Peer& peer : links_.peers()) {
    if (!peer.refusal.empty()) refusal = fmt::format(" ({}: {})", peer.relay.name(), peer.refusal);
    const auto follower = followers_.find(peer.link);
    if (follower == followers_.end()) continue;
    const Comparison comparison = CompareFollower(follower->second);
    if (comparison == Comparison::kDiverged) {
      return fmt::format("the history of {} has diverged from etcd's; writes are stopped", peer.relay.name());
    }
    if (comparison == Comparison::kAhead && follower->second.has_trimmed_log) {
      return fmt::format("etcd has lost more records than {} keeps; writes are stopped until etcd is restored",
                         peer.relay.name());
    }
    if (comparison == Comparison::kAhead) {
      return fmt::format("{} has records that etcd lacks; writes wait until etcd has them", peer.relay.name());
    }
  }
  const size_t reachable_count = std::ranges::count(ListRelayStatuses(now), true, &RelayStatus::is_reachable);
  if (reachable_count >= replica_.GetMajorityCount()) return "";
  return fmt::format("only {} of {} relays are reachable; edits wait{}", reachable_count, relays().size(), refusal);
}

void Replicator::WriteMetrics(MetricsWriter& writer) const {
  writer.AddHistogram("replication_commit_seconds",
                      "From etcd having a group of records to a relay majority having it.", commit_latency_);
  writer.AddCounter("replication_root_writes_total", "etcd writes requested for relays' quorum leases.",
                    static_cast<double>(last_write_id_));
}

void Replicator::HandleMessage(Instant now, LinkId link, std::string_view bytes) {
  if (probe_links_.DecodeMessage(now, link, bytes)) return;
  std::optional<proto::ControlMessage> message = links_.DecodeMessage(now, link, bytes);
  if (!message) return;
  Follower& follower = followers_[link];
  follower.heard_at = now;
  if (message->has_head()) {
    follower.head = DecodePosition(message->head());
    follower.awaits_switches = message->awaits_switches();
  }
  if (message->max_cluster_version() != 0) {
    follower.max_cluster_version = message->max_cluster_version();
    follower.outdated_leaves.assign(message->outdated_leaves().begin(), message->outdated_leaves().end());
  }
  if (message->has_unmatched_switch()) {
    const proto::SwitchPosition& reported = message->unmatched_switch();
    follower.unmatched_switch = HistoryWitness{reported.switch_name(), DecodePosition(reported.position())};
  }
  if (message->has_head_request()) {
    if (follower.head_requests.size() == kMaxHeadRequestCount) follower.head_requests.pop_front();
    follower.head_requests.emplace_back(message->head_request().nonce(), last_write_id_ + 1);
  }
  if (message->reads_compressed_messages()) transport_.AllowCompression(link);
  if (message->fragment_ack()) sender_.HandleAck(now, link);
  if (message->has_log_request()) log_server_.HandleRequest(link, message->log_request());
  if (message->host_reports_size() > 0) hosts_.HandleReports(now, links_.FindPeer(link)->relay.name(), *message);
  if (message->has_query_answer()) hosts_.HandleAnswer(now, *message->mutable_query_answer());
  for (auto& request : *message->mutable_placement_requests()) placement_queue_.AddRequest(now, std::move(request));
  // The owner may close any link from here on.
  if (message->has_log_answer()) HandleLogAnswer(now, link, *message->mutable_log_answer());
  if (message->has_head()) UpdateCommit(now);
}

void Replicator::HandleClose(Instant now, LinkId link) {
  probe_links_.HandleClose(now, link);
  links_.HandleClose(now, link);
}

Instant Replicator::Poll(Instant now) {
  if (now >= next_heartbeat_) {
    next_heartbeat_ = now + lease::kQuorumLeaseInterval;
    SendHeartbeat(now);
  }
  UpdateCommit(now);
  RequestMissingRecords(now);
  StartLeaseWrite(now);
  if (now >= probe_start_ + 2 * kProbeTimeout) probe_links_.SetRelays({});
  Instant next = std::min({next_heartbeat_, hosts_.Poll(now), links_.Poll(now), probe_links_.Poll(now)});
  if (is_active_ && !is_reconciled_ && now < reconciliation_deadline_) {
    next = std::min(next, reconciliation_deadline_);
  }
  const auto handle_send = [this, now](LinkId link, size_t size) { owner_.HandleSentSnapshot(now, link, size); };
  return log_server_.ContinueSnapshot(handle_send) ? now : std::min(next, sender_.Poll(now));
}

void Replicator::SendHeartbeat(Instant now) {
  proto::ControlMessage heartbeat;
  *heartbeat.mutable_head() = EncodePosition(head());
  heartbeat.set_committed_epoch(committed_epoch_);
  heartbeat.set_has_working_controller(CanCommit(now));
  heartbeat.set_placement_nonce(placement_queue_.IssueNonce(now));
  links_.Broadcast(heartbeat);
}

Replica::Comparison Replicator::CompareFollower(const Follower& follower) const {
  if (follower.has_diverged_log) return Comparison::kDiverged;
  return follower.head ? replica_.Compare(*follower.head) : Comparison::kOlderThanLog;
}

void Replicator::UpdateCommit(Instant now) {
  if (!is_active_) return;
  const bool was_reconciled = is_reconciled_;
  is_reconciled_ = is_reconciled_ || CheckReconciliation(now);
  if (!was_reconciled && !CanWrite()) is_reconciled_ = false;
  if (!is_reconciled_) return;

  std::vector<Epoch> epochs;
  for (const auto& [link, follower] : followers_) {
    if (CompareFollower(follower) == Comparison::kMatches) epochs.push_back(follower.head->epoch);
  }
  std::ranges::sort(epochs, std::greater());
  const size_t quorum = replica_.GetMajorityCount();
  const Epoch held_epoch = epochs.size() >= quorum ? epochs[quorum - 1] : 0;
  if (held_epoch <= committed_epoch_ && was_reconciled) return;

  const bool has_waiting_switches = committed_epoch_ < placement_epoch_;
  committed_epoch_ = std::max(committed_epoch_, held_epoch);
  if (has_waiting_switches) SendHeartbeat(now);
  for (; !append_times_.empty() && append_times_.front().first <= committed_epoch_; append_times_.pop_front()) {
    commit_latency_.Observe(now - append_times_.front().second);
  }
  hosts_.HandleCommit(now, committed_epoch_);
  owner_.HandleCommit(now, committed_epoch_);
}

// A majority has every committed record unless one of it has just restarted, so the others are given a moment too.
// If a majority may have just restarted, only the switches can show that etcd has lost records.
bool Replicator::CheckReconciliation(Instant now) const {
  size_t reported_count = 0;
  size_t uninformed_count = relays().size();
  size_t awaited_count = 0;
  for (const RelayLinks::Peer& peer : links_.peers()) {
    const auto follower = followers_.find(peer.link);
    if (follower != followers_.end() && follower->second.head) {
      ++reported_count;
      if (!follower->second.awaits_switches) --uninformed_count;
    } else if (peer.link != LinkId::kNone) {
      ++awaited_count;
    }
  }
  return reported_count >= replica_.GetMajorityCount() && uninformed_count < replica_.GetMajorityCount() &&
         (awaited_count == 0 || now >= reconciliation_deadline_);
}

void Replicator::RequestMissingRecords(Instant now) {
  if (owner_.HasRecordsFromRelay()) return;
  for (auto& [link, follower] : followers_) {
    if (CompareFollower(follower) != Comparison::kAhead || now < follower.next_log_request) continue;
    follower.next_log_request = now + lease::kQuorumLeaseInterval;
    proto::ControlMessage message;
    *message.mutable_log_request()->mutable_position() = EncodePosition(head());
    SendMessage(transport_, link, message);
  }
}

void Replicator::HandleLogAnswer(Instant now, LinkId link, proto::LogAnswer& answer) {
  if (answer.is_diverged()) followers_[link].has_diverged_log = true;
  followers_[link].has_trimmed_log = answer.records().empty();
  if (owner_.HasRecordsFromRelay()) return;
  std::vector<SealedRecord> records;
  for (std::string& bytes : *answer.mutable_records()) {
    std::optional<SealedRecord> record = ParseRecord(std::move(bytes));
    if (record && record->Follows(records.empty() ? head() : records.back().position)) {
      records.push_back(*std::move(record));
    }
  }
  if (!records.empty()) owner_.HandleMissingRecords(now, std::move(records));
}

// One write serves every request that arrived before it started. A write that is lost or slow is replaced.
void Replicator::StartLeaseWrite(Instant now) {
  const bool is_needed =
      std::ranges::any_of(followers_, [](const auto& entry) { return !entry.second.head_requests.empty(); });
  if (!is_needed || now < next_lease_write_) return;
  next_lease_write_ = now + lease::kQuorumLeaseInterval;
  owner_.StartLeaseWrite(now, ++last_write_id_);
}

}  // namespace epochwall::replication
