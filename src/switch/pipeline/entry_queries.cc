#include "switch/pipeline/entry_queries.h"

#include <bit>

#include "google/protobuf/io/coded_stream.h"
#include "switch/pipeline/owner_sequences.h"

namespace epochwall::datapath {
namespace {

// An answer follows its query.
enum Kind : uint64_t {
  kOwnerQuery = 1,
  kOwnerAnswer,
  kListingQuery,
  kListingAnswer,
  kOwnerChange,
  kRefusedOpen,
  kTraceQuery,
  kTraceAnswer,
  kRetentionQuery,
  kRetentionAnswer
};
// The flags of an owner's answer. Without kHasDistance the entry was restored, and its VM has not used it since.
constexpr uint64_t kHasConnection = 1;
constexpr uint64_t kIsInitiator = 2;
constexpr uint64_t kHasDistance = 4;
constexpr uint64_t kIsSuperseded = 8;
// In place of a datagram's time: the other end has since used the tuple with another owner of the local address.
constexpr uint32_t kSupersededTime = 2;

constexpr size_t kFieldCount = 7;
constexpr size_t kReceivingBindingField = 5;
constexpr Duration kMaxResendInterval = 40ms;
// For an owner that missed the previous query too, so that a dead standby hardly delays new flows.
constexpr Duration kSilentOwnerTimeout = 20ms;
constexpr Duration kSilenceLifetime = 60s;
// For the packets that waited behind the first.
constexpr Duration kResultLifetime = 250ms;
constexpr Duration kTraceResultLifetime = 10ms;  // For concurrent traces.
constexpr size_t kMaxQueryCountPerPort = 3584;
constexpr size_t kMaxGroupSize = 64;  // The bits of a mask.
// One packet causes an answer from each group, in a queue that all tenants share. So a tenant starts no query while it
// awaits kMaxAwaitedCount answers. From kBacklogCount, a missing one is more likely queued than lost.
constexpr size_t kMaxAwaitedCount = 1024;
constexpr size_t kBacklogCount = 256;
// No window limits the messages to a silent owner, so only one of a shard's queries in this interval asks it.
constexpr Duration kProbeInterval = 4ms;

uint64_t EncodeTime(Instant time) { return time.time_since_epoch().count(); }

// Calls `visit` with each of `ports` that `mask` selects, and with its bit.
template <typename Visitor>
void VisitPorts(std::span<const PortId> ports, uint64_t mask, Visitor visit) {
  for (; mask != 0; mask &= mask - 1) visit(ports[std::countr_zero(mask)], mask & -mask);
}

}  // namespace

struct EntryQueries::Message {
  // Both values are 0.
  Message MakeAnswer() const {
    return {.receiving_port = sending_port,
            .sending_port = receiving_port,
            .nonce = nonce,
            .kind = kind + 1,
            .key = conntrack::Key::FromTuple(key.ToTuple().Reverse()),
            .group_index = group_index,
            .answered_mask = answered_mask,
            .owners = owners};
  }

  PortId receiving_port{};
  PortId sending_port{};
  uint64_t nonce = 0;
  uint64_t kind = 0;
  // An owner query: the segment's sequence and acknowledgement numbers. Its answer: the flags and the distance.
  // A listing query: 0 and its index. Its answer: whether the entry is listed, and that index.
  // A refused open: whether the datagram's sender must count it as dropped, and 0.
  uint64_t first_value = 0;
  uint64_t second_value = 0;
  conntrack::Key key;  // As the receiving port has it.
  // The rest is only in owner and trace queries, and in their answers.
  uint64_t group_index = 0;
  uint64_t pending_mask = 0;   // The `owners` that a query has yet to look up.
  uint64_t answered_mask = 0;  // Those for which an answer holds. In a query, those found without an entry so far.
  std::span<const PortId> owners;
};

std::optional<PortId> EntryQueries::FindOwner(const LocalPort& port, const IpPacket& ip, PortId chosen_port,
                                              Slot slot) {
  const bool is_marked_tcp = slot != kNoSlot && ip.tuple.protocol == IPPROTO_TCP &&
                             context_.table.GetEntry(slot).HasMark(Entry::kPreviousOwner);
  if (!is_marked_tcp &&
      port.policy->tenant->ListOtherOwners(port.network, ip.tuple.destination, chosen_port, 1).empty())
    return PortId{};
  const conntrack::Key key = conntrack::Key::FromTuple(ip.tuple);
  // The caller waits for the holders first, whose entries may decide.
  if (slot == kNoSlot && !port.replicas->AwaitRestore(key)) return PortId{};
  OwnerQuery* const query = StartOwnerQuery(port.id, key);
  if (query == nullptr) return std::nullopt;
  if (query->groups.empty()) AddAllOwners(*query, port, ip.tuple.destination, chosen_port);
  if (!PollOwnerQuery(port, ip, *query)) return std::nullopt;
  const PortId owner = key.IsTcp() ? SelectTcpOwner(*query, port, key, slot != kNoSlot)
                                   : SelectLatestOwner(*query, port, ip.tuple, chosen_port, slot);
  if (owner == PortId{}) return owner;
  // A TCP entry that the VM has used is current, so only an owner that expects exactly this segment overrides it.
  if (key.IsTcp() && slot != kNoSlot && !context_.table.GetEntry(slot).IsUnusedCopy() &&
      query->answers.at(owner).distance != 0)
    return PortId{};
  owner_queries_.at({port.id, false}).by_key.erase(key);
  return owner;
}

PortId EntryQueries::FindLikelyOwner(const LocalPort& port, const conntrack::Key& key, PortId chosen_port) const {
  const auto queries = owner_queries_.find(QuerySource{port.id, false});
  if (queries == owner_queries_.end()) return {};
  const auto found = queries->second.by_key.find(key);
  if (found == queries->second.by_key.end() || context_.now >= found->second.expiry) return {};
  const auto& answers = found->second.answers;
  const auto nearest = std::ranges::min_element(answers, {}, [](const auto& item) { return item.second.distance; });
  return nearest != answers.end() && nearest->first != chosen_port ? nearest->first : PortId{};
}

std::optional<PortId> EntryQueries::FindTracedOwner(const LocalPort& port, const IpPacket& ip, PortId chosen_port,
                                                    Slot slot, PortId hinted_port) {
  if (port.policy->tenant->ListOtherOwners(port.network, ip.tuple.destination, chosen_port, 1).empty()) return PortId{};
  OwnerQuery* const query = StartOwnerQuery(port.id, conntrack::Key::FromTuple(ip.tuple), /*is_traced=*/true);
  if (query == nullptr) return std::nullopt;
  if (query->groups.empty()) AddAllOwners(*query, port, ip.tuple.destination, chosen_port);
  if (!PollOwnerQuery(port, ip, *query)) return std::nullopt;
  if (hinted_port != PortId{} && query->MayRetainFlow(hinted_port)) return hinted_port;
  return SelectLatestOwner(*query, port, ip.tuple, chosen_port, slot);
}

bool EntryQueries::OwnerQuery::MayRetainFlow(PortId owner) const {
  for (const OwnerGroup& group : groups) {
    if (const auto found = std::ranges::find(group.ports, owner); found != group.ports.end())
      return (group.pending_mask >> (found - group.ports.begin()) & 1) != 0 || answers.contains(owner);
  }
  return true;
}

void EntryQueries::AddAllOwners(OwnerQuery& query, const LocalPort& port, const IpAddress& address,
                                PortId chosen_port) const {
  std::vector<PortId> owners = port.policy->tenant->ListOtherOwners(port.network, address, chosen_port, SIZE_MAX);
  owners.push_back(chosen_port);
  AddOwners(query, owners);
}

void EntryQueries::AddOwners(OwnerQuery& query, std::span<const PortId> owners) const {
  absl::flat_hash_map<std::pair<Endpoint, bool>, size_t> open_group_indexes;
  for (const PortId owner : owners) {
    const bool is_silent = silent_owners_.contains(owner);
    const auto [position, is_new] = open_group_indexes.try_emplace({FindPeer(owner), is_silent}, query.groups.size());
    if (is_new) {
      query.groups.push_back(
          {.deadline = is_silent ? context_.now + kSilentOwnerTimeout : Instant::max(), .is_silent = is_silent});
    }
    OwnerGroup& group = query.groups[position->second];
    group.pending_mask |= uint64_t{1} << group.ports.size();
    group.ports.push_back(owner);
    if (group.ports.size() == kMaxGroupSize) open_group_indexes.erase(position);
  }
}

std::optional<bool> EntryQueries::MayRetainFlow(const LocalPort& port, const IpPacket& ip, PortId owner) {
  const conntrack::Key key = conntrack::Key::FromTuple(ip.tuple);
  OwnerQuery* const query = StartOwnerQuery(port.id, key);
  if (query == nullptr) return std::nullopt;
  if (query->groups.empty()) AddOwners(*query, std::array{owner});
  if (!PollOwnerQuery(port, ip, *query)) return std::nullopt;
  const bool may_retain = query->MayRetainFlow(owner);
  owner_queries_.at({port.id, false}).by_key.erase(key);
  return may_retain;
}

EntryQueries::OwnerQuery* EntryQueries::StartOwnerQuery(PortId port, const conntrack::Key& key, bool is_traced) {
  const Instant now = context_.now;
  auto& [queries, next_eviction_time] = owner_queries_[{port, is_traced}];
  if (const auto found = queries.find(key); found != queries.end() && now < found->second.expiry) return &found->second;
  if (GetAwaitedAnswers(port).count >= kMaxAwaitedCount) return nullptr;
  if (queries.size() >= kMaxQueryCountPerPort && now >= next_eviction_time) {
    next_eviction_time = now + 1ms;
    absl::erase_if(queries, [&](const auto& item) { return item.second.is_finished || now >= item.second.expiry; });
  }
  if (queries.size() >= kMaxQueryCountPerPort) return nullptr;
  OwnerQuery& query = queries[key] = {now, now, now + kAnswerTimeout + kResultLifetime};
  query.is_traced = is_traced;
  return &query;
}

EntryQueries::AwaitedAnswers& EntryQueries::GetAwaitedAnswers(PortId port) {
  AwaitedAnswers& answers = awaited_answers_[ports_.GetTenant(ports_.Find(port)).id];
  auto& counts = answers.counts_by_deadline;
  for (; !counts.empty() && counts.begin()->first <= context_.now; counts.erase(counts.begin()))
    answers.count -= counts.begin()->second;
  return answers;
}

bool EntryQueries::PollOwnerQuery(const LocalPort& port, const IpPacket& ip, OwnerQuery& query) {
  if (query.is_finished) return true;
  const Instant now = context_.now;
  AwaitedAnswers& awaited = GetAwaitedAnswers(port.id);
  const bool is_resend_due = now >= query.next_send_time;
  if (is_resend_due) {
    const Duration min_interval =
        awaited.count + query.groups.size() < kBacklogCount ? kOwnerWait.retry_interval : kMaxResendInterval;
    query.next_send_time = now + std::clamp(now - query.start_time, min_interval, kMaxResendInterval);
  }
  // A query may overrun the window, so that smaller ones cannot starve it.
  size_t startable_count = awaited.count < kMaxAwaitedCount ? kMaxAwaitedCount : 0;
  for (size_t index = 0; index < query.groups.size(); ++index) {
    OwnerGroup& group = query.groups[index];
    if (!group.IsAwaited()) continue;
    if (group.is_silent && (is_resend_due || now >= group.deadline)) RefreshSilence(group);
    if (group.deadline == Instant::max()) {
      if (startable_count == 0) continue;
      --startable_count;
      group.deadline = now + kAnswerTimeout;
      query.expiry = group.deadline + kResultLifetime;
      ++awaited.count;
      ++awaited.counts_by_deadline[group.deadline];
      SendGroupQuery(port, ip, query, index);
    } else if (now >= group.deadline) {
      group.has_timed_out = true;
      VisitPorts(group.ports, group.pending_mask,
                 [&](PortId owner, uint64_t) { silent_owners_[owner].timeout_time = now; });
    } else if (is_resend_due && (!group.is_silent || TryStartProbe(group))) {
      SendGroupQuery(port, ip, query, index);
    }
  }
  if (std::ranges::any_of(query.groups, &OwnerGroup::IsAwaited)) return false;
  query.is_finished = true;
  query.expiry = now + (query.is_traced ? kTraceResultLifetime : kResultLifetime);
  return true;
}

// An owner that has answered another query's probe may not have been asked by this one, so the group starts again.
void EntryQueries::RefreshSilence(OwnerGroup& group) const {
  VisitPorts(group.ports, group.pending_mask,
             [&](PortId owner, uint64_t) { group.is_silent &= silent_owners_.contains(owner); });
  if (!group.is_silent) group.deadline = Instant::max();
}

bool EntryQueries::TryStartProbe(OwnerGroup& group) {
  if (group.is_probe) return true;
  VisitPorts(group.ports, group.pending_mask, [&](PortId owner, uint64_t) {
    Instant& next_probe_time = silent_owners_.at(owner).next_probe_time;
    if (context_.now < next_probe_time) return;
    next_probe_time = context_.now + kProbeInterval;
    group.is_probe = true;
  });
  return group.is_probe;
}

// Takes one message, unless some of the owners have migrated since the query began.
void EntryQueries::SendGroupQuery(const LocalPort& port, const IpPacket& ip, const OwnerQuery& query,
                                  size_t group_index) {
  const OwnerGroup& group = query.groups[group_index];
  Message message{.sending_port = port.id,
                  .nonce = EncodeTime(query.start_time),
                  .kind = query.is_traced ? kTraceQuery : kOwnerQuery,
                  .first_value = ip.tcp_sequence,
                  .second_value = ip.tcp_acknowledgement,
                  .key = conntrack::Key::FromTuple(ip.tuple.Reverse()),
                  .group_index = group_index,
                  .owners = group.ports};
  for (uint64_t unsent_mask = group.pending_mask; unsent_mask != 0;) {
    message.receiving_port = group.ports[std::countr_zero(unsent_mask)];
    const Endpoint peer = FindPeer(message.receiving_port);
    VisitPorts(group.ports, unsent_mask, [&](PortId owner, uint64_t bit) {
      if (FindPeer(owner) == peer) message.pending_mask |= bit;
    });
    Send(peer, message);
    unsent_mask &= ~std::exchange(message.pending_mask, 0);
  }
}

// The owner whose numbers are nearest. They may be far off, with large windows or after a restore, and then it wins
// only if no other owner can have the connection. An owner whose local entry is abandoned needs an exact match, which
// shows that every replica has missed its latest handshake.
PortId EntryQueries::SelectTcpOwner(const OwnerQuery& query, const LocalPort& port, const conntrack::Key& key,
                                    bool has_entry) const {
  const conntrack::Table& table = context_.table;
  const conntrack::SlotList slots = table.FindAll(*port.partition, table.Hash(*port.partition, key));
  const bool may_eliminate = !has_entry && std::ranges::none_of(query.groups, &OwnerGroup::pending_mask);
  PortId nearest{};
  uint64_t min_distance = UINT64_MAX;
  for (const auto& [owner, answer] : query.answers) {
    const Slot slot = table.SelectFlow(slots, owner)[EntryType::kConnection];
    const bool may_fit = slot != kNoSlot && table.GetEntry(slot).IsAbandoned()
                             ? answer.distance == 0
                             : may_eliminate || answer.distance <= kMaxSequenceDistance;
    if (!may_fit || answer.distance > min_distance) continue;
    nearest = std::exchange(min_distance, answer.distance) != answer.distance ? owner : PortId{};
  }
  return nearest;
}

// The owner with the latest packet. A current local entry keeps the flow unless another owner's is certainly later.
PortId EntryQueries::SelectLatestOwner(const OwnerQuery& query, const LocalPort& port, const packet::Tuple& tuple,
                                       PortId chosen_port, Slot slot) const {
  constexpr Instant kSuperseded = Instant::min();
  constexpr Instant kUnknown = kSuperseded + 1ns;
  const auto get_match_length = [&](PortId id) {
    const policy::Port* const owner = context_.store.FindPort(id);
    return owner != nullptr && tuple.protocol != IPPROTO_TCP ? policy::GetMatchLength(*owner, tuple.destination) : 0;
  };
  // An owner answered between the query's start and the answer's arrival.
  const auto get_datagram_time = [&](PortId owner) -> std::optional<Instant> {
    const auto found = query.answers.find(owner);
    if (found == query.answers.end()) return std::nullopt;
    const OwnerAnswer& answer = found->second;
    if ((answer.flags & kIsSuperseded) != 0) return kSuperseded;
    if ((answer.flags & kHasDistance) == 0) return kUnknown;
    return (owner == chosen_port ? answer.arrival_time : query.start_time) - std::chrono::milliseconds(answer.distance);
  };
  std::optional<Instant> latest_time = get_datagram_time(chosen_port);
  if (slot != kNoSlot) {
    latest_time = latest_time.value_or(kUnknown);
    if (latest_time == kUnknown && !context_.table.GetEntry(slot).HasMark(Entry::kPreviousOwner)) return {};
  }
  PortId latest{};
  for (const auto& [owner, answer] : query.answers) {
    // A datagram flow that the local VM opened moves to an owner with a longer prefix.
    if ((answer.flags & kIsInitiator) == 0 && get_match_length(owner) < get_match_length(chosen_port)) continue;
    if (get_datagram_time(owner) <= latest_time ||
        port.IsRecentlyDeleted(context_, conntrack::Key::FromTuple(tuple), owner))
      continue;
    latest_time = get_datagram_time(owner);
    latest = owner;
  }
  return latest;
}

void EntryQueries::SendListingQuery(const std::shared_ptr<ListingQueries>& queries, size_t index) {
  const ConnectionView& connection = queries->connections[index];
  const Endpoint peer = queries->peers[index] = FindPeer(connection.initiator_port);
  if (queries->nonce == 0) queries->nonce = context_.random() | 1;
  listing_queries_.try_emplace(queries->nonce, queries);
  Send(peer, {connection.initiator_port, connection.responder_port, queries->nonce, kListingQuery, 0, index,
              conntrack::Key::FromTuple(connection.tuple)});
}

void EntryQueries::ReportOwnerChanges() {
  for (const auto& [port, previous_owner, key] : tracker_.TakeOwnerChanges()) {
    Send(FindPeer(previous_owner), {.receiving_port = previous_owner,
                                    .sending_port = port,
                                    .kind = kOwnerChange,
                                    .key = conntrack::Key::FromTuple(key.ToTuple().Reverse())});
  }
}

void EntryQueries::ReportRefusedOpen(const PacketHeader& header, const IpPacket& ip, bool is_senders_drop) {
  if (header.Has(PacketHeader::kHasEntry) || !header.Has(PacketHeader::kSourceMayOpen) || !CanOpenFlow(ip)) return;
  Send(header.sender, {.receiving_port = header.source_port,
                       .sending_port = header.destination_port,
                       .kind = kRefusedOpen,
                       .first_value = is_senders_drop ? 1U : 0U,
                       .key = conntrack::Key::FromTuple(ip.tuple)});
}

void EntryQueries::SendRetentionQueries() {
  pending_drops_.VisitOverdueFlows([&](PortId id, PortId remote_port, const conntrack::Key& key) {
    const LocalPort* const port = ports_.Find(id);
    const Endpoint peer = FindPeer(remote_port);
    if (port == nullptr || peer == Endpoint{} || peer == context_.address) return;
    // A flow that has opened since says nothing about the earlier datagrams.
    if (FindRetainedFlow(*port, {.sending_port = remote_port, .key = key})[EntryType::kConnection] != kNoSlot) return;
    Send(peer, {.receiving_port = remote_port,
                .sending_port = id,
                .kind = kRetentionQuery,
                .key = conntrack::Key::FromTuple(key.ToTuple().Reverse())});
  });
}

void EntryQueries::EraseExpired() {
  const Instant now = context_.now;
  for (auto& [source, queries] : owner_queries_)
    absl::erase_if(queries.by_key, [&](const auto& item) { return now >= item.second.expiry; });
  absl::erase_if(owner_queries_, [](const auto& item) { return item.second.by_key.empty(); });
  absl::erase_if(silent_owners_, [&](const auto& item) { return now >= item.second.timeout_time + kSilenceLifetime; });
  absl::erase_if(awaited_answers_, [&](const auto& item) {
    const auto& counts = item.second.counts_by_deadline;
    return counts.empty() || now >= counts.rbegin()->first;
  });
  absl::erase_if(listing_queries_, [](const auto& item) { return item.second.expired(); });
}

bool EntryQueries::IsQueryMessage(MessageType type, packet::Reader body) {
  return type == MessageType::kVerdict && ReadFields<kFieldCount>(body)[kReceivingBindingField] == 0;
}

bool EntryQueries::HandleMessage(Endpoint peer, packet::Reader body) {
  const auto [receiving_port, sending_port, nonce, kind, first_value, binding, second_value] =
      ReadFields<kFieldCount>(body);
  const conntrack::Key key = conntrack::ReadKey(body);
  if (!body.is_valid() || second_value > UINT32_MAX) return false;
  Message message{PortId{receiving_port}, PortId{sending_port}, nonce, kind, first_value, second_value, key};
  absl::InlinedVector<PortId, kMaxGroupSize> owners;
  if (!body.rest().empty()) {
    google::protobuf::io::CodedInputStream input(body.rest().data(), static_cast<int>(body.rest().size()));
    for (uint64_t* field : {&message.group_index, &message.pending_mask, &message.answered_mask}) {
      if (!input.ReadVarint64(field)) return false;
    }
    for (uint64_t number = 0, difference = 0; input.ReadVarint64(&difference);)
      owners.push_back(PortId{number ^= difference});
    if (std::cmp_greater(std::bit_width(message.pending_mask | message.answered_mask), owners.size())) return false;
    message.owners = owners;
  }
  Process(peer, message);
  return true;
}

void EntryQueries::Process(Endpoint peer, const Message& message) {
  if (message.kind == kOwnerAnswer || message.kind == kTraceAnswer) return RecordOwnerAnswer(message);
  if (message.kind == kOwnerQuery || message.kind == kTraceQuery) return ProcessGroupQuery(peer, message);
  if (message.kind == kRefusedOpen) {
    return pending_drops_.ResolveDatagram(message.receiving_port, message.sending_port, message.key,
                                          message.first_value != 0);
  }
  if (message.kind == kRetentionAnswer)
    return pending_drops_.ResolveRetainedFlow(message.receiving_port, message.sending_port, message.key);
  if (message.kind == kListingAnswer) {
    const auto found = listing_queries_.find(message.nonce);
    const std::shared_ptr<ListingQueries> queries = found != listing_queries_.end() ? found->second.lock() : nullptr;
    if (queries == nullptr || message.second_value >= queries->answers.size()) return;
    queries->answers[message.second_value] =
        message.first_value != 0 ? ListingQueries::Answer::kListed : ListingQueries::Answer::kUnlisted;
    return;
  }
  const LocalPort* const port = ports_.Find(message.receiving_port);
  if (port == nullptr) return;
  const FlowSlots flow = FindRetainedFlow(*port, message);
  if (message.kind == kRetentionQuery && flow[EntryType::kConnection] != kNoSlot) Send(peer, message.MakeAnswer());
  if (const Slot slot = flow[EntryType::kConnection]; message.kind == kOwnerChange && slot != kNoSlot) {
    if (message.key.IsTcp()) {
      context_.table.GetProvenance(slot).is_superseded = true;
    } else {
      context_.table.GetEntry(slot).local_sequence = kSupersededTime;
    }
  }
  // The sender repeats its query. Calling AwaitRestore for a listing's queries would fill the restore's lookups.
  if (message.kind == kListingQuery && (flow[EntryType::kConnection] != kNoSlot || port->replicas->IsRestored())) {
    Message answer = message.MakeAnswer();
    answer.first_value = IsListed(flow) ? 1 : 0;
    answer.second_value = message.second_value;
    Send(peer, answer);
  }
}

// Each shard looks up its own ports and passes the query on. The last one answers for those without an entry.
void EntryQueries::ProcessGroupQuery(Endpoint peer, Message query) {
  VisitPorts(query.owners, query.pending_mask, [&](PortId owner, uint64_t bit) {
    if (!context_.IsInShard(owner)) return;
    query.pending_mask &= ~bit;
    const LocalPort* const port = ports_.Find(owner);
    if (port == nullptr) return;
    const Slot slot = FindRetainedFlow(*port, query)[EntryType::kConnection];
    if (slot == kNoSlot) {
      // Otherwise the sender repeats its query.
      if (port->replicas->AwaitRestore(query.key)) query.answered_mask |= bit;
      return;
    }
    Message answer = query.MakeAnswer();
    answer.answered_mask = bit;
    AnswerOwnerQuery(*port, slot, query, answer);
    Send(peer, answer);
  });
  if (query.pending_mask != 0) {
    query.receiving_port = query.owners[std::countr_zero(query.pending_mask)];
    MessageWriter writer(MessageType::kVerdict);
    WriteMessage(writer, query);
    context_.worker->QueueLocalMessage(peer, writer);
  } else if (query.answered_mask != 0) {
    Send(peer, query.MakeAnswer());
  }
}

FlowSlots EntryQueries::FindRetainedFlow(const LocalPort& port, const Message& query) const {
  const conntrack::Table& table = context_.table;
  FlowSlots flow = table.FindFlow(*port.partition, table.Hash(*port.partition, query.key), query.sending_port);
  for (Slot& slot : flow.slots) {
    if (slot != kNoSlot && tracker_.IsExpired(port, slot) && !tracker_.Evaluate(port, slot)) slot = kNoSlot;
  }
  return flow;
}

void EntryQueries::AnswerOwnerQuery(const LocalPort& port, Slot slot, const Message& query, Message& answer) const {
  const Entry& entry = context_.table.GetEntry(slot);
  if (!entry.HasAny(Entry::kConfirmed)) return;  // None of its datagrams may have arrived.
  if (query.kind == kTraceQuery && conntrack::IsClosed(entry)) return;
  const bool has_distance =
      entry.local_sequence != 0 && !entry.IsUnusedCopy() && entry.GetVerdictEpoch() >= port.binding;
  answer.first_value = kHasConnection | (entry.IsInitiator() ? kIsInitiator : 0) | (has_distance ? kHasDistance : 0);
  if (entry.IsTcp() && query.kind == kTraceQuery) {
    if (context_.table.GetProvenance(slot).is_superseded) answer.first_value |= kIsSuperseded;
    answer.second_value = std::min<uint64_t>(uint64_t{tracker_.GetIdleSeconds(slot)} * 1000, UINT32_MAX);
  } else if (entry.IsTcp()) {
    answer.second_value =
        std::min(GetSequenceDistance(query.first_value, entry.sequence_or_id),
                 has_distance ? GetSequenceDistance(query.second_value, entry.local_sequence) : UINT32_MAX);
  } else if (has_distance && entry.local_sequence == kSupersededTime) {
    answer.first_value |= kIsSuperseded;
  } else if (has_distance) {
    answer.second_value = EncodeDatagramTime(context_.now) - entry.local_sequence;
  }
}

bool EntryQueries::IsListed(const FlowSlots& flow) const {
  if (flow[EntryType::kConnection] == kNoSlot) return flow[EntryType::kSentSyn] != kNoSlot;
  return context_.table.GetEntry(flow[EntryType::kConnection]).IsListed();
}

void EntryQueries::RecordOwnerAnswer(const Message& answer) {
  VisitPorts(answer.owners, answer.answered_mask, [&](PortId owner, uint64_t) { silent_owners_.erase(owner); });
  const auto queries = owner_queries_.find(QuerySource{answer.receiving_port, answer.kind == kTraceAnswer});
  if (queries == owner_queries_.end()) return;
  const auto found = queries->second.by_key.find(answer.key);
  if (found == queries->second.by_key.end() || EncodeTime(found->second.start_time) != answer.nonce) return;
  OwnerQuery& query = found->second;
  if (answer.group_index >= query.groups.size()) return;
  OwnerGroup& group = query.groups[answer.group_index];
  const uint64_t answered_mask = answer.answered_mask & group.pending_mask;
  if (answered_mask == 0 || !std::ranges::equal(group.ports, answer.owners)) return;
  if ((answer.first_value & kHasConnection) != 0) {
    VisitPorts(group.ports, answered_mask, [&](PortId owner, uint64_t) {
      query.answers[owner] = {context_.now, answer.first_value, answer.second_value};
    });
  }
  group.pending_mask &= ~answered_mask;
  if (group.pending_mask != 0) return;
  AwaitedAnswers& answers = GetAwaitedAnswers(answer.receiving_port);
  if (const auto count = answers.counts_by_deadline.find(group.deadline);
      !group.is_silent && count != answers.counts_by_deadline.end()) {
    --answers.count;
    if (--count->second == 0) answers.counts_by_deadline.erase(count);
  }
  // Other groups may still delay this query, but it has left the window, so a waiting packet can start its own.
  const auto is_in_window = [](const OwnerGroup& each) {
    return each.IsAwaited() && !each.is_silent && each.deadline != Instant::max();
  };
  if (std::ranges::none_of(query.groups, is_in_window)) held_.RequestReplay(answer.receiving_port);
}

Endpoint EntryQueries::FindPeer(PortId port) const {
  const policy::Port* const remote = context_.store.FindPort(port);
  return routes_.Resolve(port, remote != nullptr ? Route{remote->binding, remote->host->tunnel} : Route{}).peer;
}

void EntryQueries::Send(Endpoint peer, const Message& message) {
  if (peer == context_.address && context_.IsInShard(message.receiving_port)) return Process(peer, message);
  MessageWriter writer(MessageType::kVerdict);
  WriteMessage(writer, message);
  if (peer == context_.address) return context_.worker->QueueLocalMessage(peer, writer);
  context_.outbox.Add(peer, writer);
}

void EntryQueries::WriteMessage(MessageWriter& writer, const Message& message) {
  for (const uint64_t field : {ToNumber(message.receiving_port), ToNumber(message.sending_port), message.nonce,
                               message.kind, message.first_value, uint64_t{0}, message.second_value})
    writer.Write<uint64_t>(field);
  WriteKey(writer, message.key);
  if (message.owners.empty()) return;
  constexpr size_t kMaxVarintSize = 10;
  std::array<uint8_t, (3 + kMaxGroupSize) * kMaxVarintSize> bytes;
  uint8_t* end = bytes.data();
  const auto write_varint = [&](uint64_t value) {
    end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, end);
  };
  for (const uint64_t field : {message.group_index, message.pending_mask, message.answered_mask}) write_varint(field);
  uint64_t previous_number = 0;
  for (const PortId owner : message.owners)
    write_varint(ToNumber(owner) ^ std::exchange(previous_number, ToNumber(owner)));
  writer.WriteBytes({bytes.data(), end});
}

}  // namespace epochwall::datapath
