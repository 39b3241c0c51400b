#include "switch/pipeline/entry_queries.h"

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
constexpr size_t kMaxBatchOwnerCount = 1024;
// One packet causes an answer from each owner, in a queue that all tenants share. So a tenant starts no query while it
// awaits kMaxAwaitedCount answers. From kBacklogCount, a missing one is more likely queued than lost.
constexpr size_t kMaxAwaitedCount = 1024;
constexpr size_t kBacklogCount = 256;
// No window limits the messages to silent owners, so a query with more of them asks each only once.
constexpr int kMaxResentSilentCount = 16;

uint64_t EncodeTime(Instant time) { return time.time_since_epoch().count(); }

}  // namespace

struct EntryQueries::Message {
  PortId receiving_port{};
  PortId sending_port{};
  uint64_t nonce = 0;
  uint64_t kind = 0;
  // An owner query: the segment's sequence and acknowledgement numbers. Its answer: Owner::flags and Owner::distance.
  // A listing query: 0 and its index. Its answer: whether the entry is listed, and that index.
  // A refused open: whether the datagram's sender must count it as dropped, and 0.
  uint64_t first_value = 0;
  uint64_t second_value = 0;
  conntrack::Key key;  // As the receiving port has it.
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
  if (query->owners.empty()) AddAllOwners(*query, port, ip.tuple.destination, chosen_port);
  if (!PollOwnerQuery(port, ip, *query)) return std::nullopt;
  const PortId owner = key.IsTcp() ? SelectTcpOwner(*query, port, key, slot != kNoSlot)
                                   : SelectLatestOwner(*query, port, ip.tuple, chosen_port, slot);
  if (owner != PortId{}) owner_queries_.at({port.id, false}).by_key.erase(key);
  return owner;
}

std::optional<PortId> EntryQueries::FindTracedOwner(const LocalPort& port, const IpPacket& ip, PortId chosen_port,
                                                    Slot slot, PortId hinted_port) {
  if (port.policy->tenant->ListOtherOwners(port.network, ip.tuple.destination, chosen_port, 1).empty()) return PortId{};
  OwnerQuery* const query = StartOwnerQuery(port.id, conntrack::Key::FromTuple(ip.tuple), /*is_traced=*/true);
  if (query == nullptr) return std::nullopt;
  if (query->owners.empty()) AddAllOwners(*query, port, ip.tuple.destination, chosen_port);
  if (!PollOwnerQuery(port, ip, *query)) return std::nullopt;
  if (hinted_port != PortId{} && query->MayRetainFlow(hinted_port)) return hinted_port;
  return SelectLatestOwner(*query, port, ip.tuple, chosen_port, slot);
}

bool EntryQueries::OwnerQuery::MayRetainFlow(PortId owner) const {
  return std::ranges::none_of(owners, [&](const Owner& each) {
    return each.port == owner && each.answer_time && (each.flags & kHasConnection) == 0;
  });
}

void EntryQueries::AddAllOwners(OwnerQuery& query, const LocalPort& port, const IpAddress& address,
                                PortId chosen_port) {
  query.unasked_owners = port.policy->tenant->ListOtherOwners(port.network, address, chosen_port, SIZE_MAX);
  query.unasked_owners.push_back(chosen_port);
  StartNextBatch(query, port.id);
}

void EntryQueries::StartNextBatch(OwnerQuery& query, PortId port) {
  query.batch_index = query.owners.size();
  query.next_send_time = context_.now;
  query.expiry = context_.now + kAnswerTimeout + kResultLifetime;
  std::vector<PortId>& unasked = query.unasked_owners;
  for (size_t count = std::min(unasked.size(), kMaxBatchOwnerCount); count > 0; --count, unasked.pop_back())
    AddOwner(query, port, unasked.back());
}

void EntryQueries::AddOwner(OwnerQuery& query, PortId port, PortId owner) {
  if (silent_owners_.contains(owner))
    return query.owners.push_back({.port = owner, .deadline = context_.now + kSilentOwnerTimeout, .was_silent = true});
  query.owners.push_back({owner, context_.now + kAnswerTimeout});
  AwaitedAnswers& answers = GetAwaitedAnswers(port);
  ++answers.count;
  ++answers.counts_by_deadline[query.owners.back().deadline];
}

std::optional<bool> EntryQueries::MayRetainFlow(const LocalPort& port, const IpPacket& ip, PortId owner) {
  const conntrack::Key key = conntrack::Key::FromTuple(ip.tuple);
  OwnerQuery* const query = StartOwnerQuery(port.id, key);
  if (query == nullptr) return std::nullopt;
  if (query->owners.empty()) AddOwner(*query, port.id, owner);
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

bool EntryQueries::PollBatch(const LocalPort& port, const IpPacket& ip, OwnerQuery& query) {
  const Instant now = context_.now;
  const std::span batch = std::span(query.owners).subspan(query.batch_index);
  const auto is_awaited = [&](const Owner& owner) { return !owner.answer_time && now < owner.deadline; };
  if (now >= query.next_send_time) {
    const bool resends_promptly = GetAwaitedAnswers(port.id).count < kBacklogCount &&
                                  std::ranges::count_if(batch, &Owner::was_silent) <= kMaxResentSilentCount;
    const Duration min_interval = resends_promptly ? kOwnerWait.retry_interval : kMaxResendInterval;
    query.next_send_time = now + std::clamp(now - query.start_time, min_interval, kMaxResendInterval);
    for (const Owner& owner : batch) {
      if (!is_awaited(owner)) continue;
      Send(FindPeer(owner.port),
           {owner.port, port.id, EncodeTime(query.start_time), query.is_traced ? kTraceQuery : kOwnerQuery,
            ip.tcp_sequence, ip.tcp_acknowledgement, conntrack::Key::FromTuple(ip.tuple.Reverse())});
    }
  }
  if (std::ranges::any_of(batch, is_awaited)) return false;
  for (const Owner& owner : batch) {
    if (!owner.answer_time) silent_owners_[owner.port] = now;
  }
  return true;
}

bool EntryQueries::PollOwnerQuery(const LocalPort& port, const IpPacket& ip, OwnerQuery& query) {
  while (!query.is_finished && PollBatch(port, ip, query)) {
    if (query.unasked_owners.empty()) {
      query.is_finished = true;
      query.expiry = context_.now + (query.is_traced ? kTraceResultLifetime : kResultLifetime);
    } else if (GetAwaitedAnswers(port.id).count < kMaxAwaitedCount) {
      StartNextBatch(query, port.id);
    } else {
      break;
    }
  }
  return query.is_finished;
}

// The owner whose numbers are nearest. They may be far off, with large windows or after a restore, and then it wins
// only if no other owner can have the connection. An owner whose local entry is abandoned needs an exact match, which
// shows that every replica has missed its latest handshake.
PortId EntryQueries::SelectTcpOwner(const OwnerQuery& query, const LocalPort& port, const conntrack::Key& key,
                                    bool has_entry) const {
  const conntrack::Table& table = context_.table;
  const conntrack::SlotList slots = table.FindAll(*port.partition, table.Hash(*port.partition, key));
  const bool may_eliminate =
      !has_entry && std::ranges::all_of(query.owners, [](const Owner& owner) { return owner.answer_time.has_value(); });
  PortId nearest{};
  uint64_t min_distance = UINT64_MAX;
  for (const Owner& owner : query.owners) {
    if ((owner.flags & kHasConnection) == 0) continue;
    const Slot slot = table.SelectFlow(slots, owner.port)[EntryType::kConnection];
    const bool may_fit = slot != kNoSlot && table.GetEntry(slot).IsAbandoned()
                             ? owner.distance == 0
                             : may_eliminate || owner.distance <= kMaxSequenceDistance;
    if (!may_fit || owner.distance > min_distance) continue;
    nearest = std::exchange(min_distance, owner.distance) != owner.distance ? owner.port : PortId{};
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
  const auto get_datagram_time = [&](const Owner& owner) -> std::optional<Instant> {
    if ((owner.flags & kHasConnection) == 0) return std::nullopt;
    if ((owner.flags & kIsSuperseded) != 0) return kSuperseded;
    if ((owner.flags & kHasDistance) == 0) return kUnknown;
    return (owner.port == chosen_port ? *owner.answer_time : query.start_time) -
           std::chrono::milliseconds(owner.distance);
  };
  const auto chosen = std::ranges::find(query.owners, chosen_port, &Owner::port);
  std::optional<Instant> latest_time = chosen != query.owners.end() ? get_datagram_time(*chosen) : std::nullopt;
  if (slot != kNoSlot) {
    latest_time = latest_time.value_or(kUnknown);
    if (latest_time == kUnknown && !context_.table.GetEntry(slot).HasMark(Entry::kPreviousOwner)) return {};
  }
  PortId latest{};
  for (const Owner& owner : query.owners) {
    // A datagram flow that the local VM opened moves to an owner with a longer prefix.
    if ((owner.flags & kIsInitiator) == 0 && get_match_length(owner.port) < get_match_length(chosen_port)) continue;
    if (get_datagram_time(owner) <= latest_time ||
        port.owner_hints.IsDeleted(conntrack::Key::FromTuple(tuple), owner.port))
      continue;
    latest_time = get_datagram_time(owner);
    latest = owner.port;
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
  absl::erase_if(silent_owners_, [&](const auto& item) { return now >= item.second + kSilenceLifetime; });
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
  Process(peer, {PortId{receiving_port}, PortId{sending_port}, nonce, kind, first_value, second_value, key});
  return true;
}

void EntryQueries::Process(Endpoint peer, const Message& message) {
  if (message.kind == kOwnerAnswer || message.kind == kTraceAnswer) return RecordOwnerAnswer(message);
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
  if (message.kind == kRetentionQuery && flow[EntryType::kConnection] != kNoSlot) {
    Send(peer, {.receiving_port = message.sending_port,
                .sending_port = port->id,
                .kind = kRetentionAnswer,
                .key = conntrack::Key::FromTuple(message.key.ToTuple().Reverse())});
  }
  if (message.kind == kOwnerChange && !message.key.IsTcp() && flow[EntryType::kConnection] != kNoSlot)
    context_.table.GetEntry(flow[EntryType::kConnection]).local_sequence = kSupersededTime;
  if (message.kind != kOwnerQuery && message.kind != kListingQuery && message.kind != kTraceQuery) return;
  // The sender repeats its query. A listing's queries would fill the restore's lookups.
  if (flow[EntryType::kConnection] == kNoSlot && !port->replicas->IsRestored() &&
      (message.kind == kListingQuery || !port->replicas->AwaitRestore(message.key))) {
    return;
  }
  Message answer{.receiving_port = message.sending_port,
                 .sending_port = port->id,
                 .nonce = message.nonce,
                 .kind = message.kind + 1,
                 .key = conntrack::Key::FromTuple(message.key.ToTuple().Reverse())};
  if (message.kind != kListingQuery) {
    AnswerOwnerQuery(*port, flow[EntryType::kConnection], message, answer);
  } else {
    answer.first_value = IsListed(flow) ? 1 : 0;
    answer.second_value = message.second_value;
  }
  Send(peer, answer);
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
  if (slot == kNoSlot) return;
  const Entry& entry = context_.table.GetEntry(slot);
  if (!entry.HasAny(Entry::kConfirmed)) return;  // None of its datagrams may have arrived.
  if (query.kind == kTraceQuery && conntrack::IsClosed(entry)) return;
  const bool has_distance =
      entry.local_sequence != 0 && !entry.IsUnusedCopy() && entry.GetVerdictEpoch() >= port.binding;
  answer.first_value = kHasConnection | (entry.IsInitiator() ? kIsInitiator : 0) | (has_distance ? kHasDistance : 0);
  if (entry.IsTcp() && query.kind == kTraceQuery) {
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
  silent_owners_.erase(answer.sending_port);
  const auto queries = owner_queries_.find(QuerySource{answer.receiving_port, answer.kind == kTraceAnswer});
  if (queries == owner_queries_.end()) return;
  const auto found = queries->second.by_key.find(answer.key);
  if (found == queries->second.by_key.end() || EncodeTime(found->second.start_time) != answer.nonce) return;
  const std::span owners = std::span(found->second.owners).subspan(found->second.batch_index);
  const auto owner = std::ranges::find(owners, answer.sending_port, &Owner::port);
  if (owner == owners.end() || owner->answer_time) return;
  AwaitedAnswers& answers = GetAwaitedAnswers(answer.receiving_port);
  if (const auto count = answers.counts_by_deadline.find(owner->deadline);
      !owner->was_silent && count != answers.counts_by_deadline.end()) {
    --answers.count;
    if (--count->second == 0) answers.counts_by_deadline.erase(count);
  }
  *owner = {owner->port, owner->deadline, context_.now, answer.first_value, answer.second_value};
  // Silent owners may still delay this query, but it has left the window, so a waiting packet can start its own.
  if (std::ranges::all_of(owners, [](const Owner& each) { return each.answer_time || each.was_silent; }))
    held_.RequestReplay(answer.receiving_port);
}

Endpoint EntryQueries::FindPeer(PortId port) const {
  const policy::Port* const remote = context_.store.FindPort(port);
  return routes_.Resolve(port, remote != nullptr ? Route{remote->binding, remote->host->tunnel} : Route{}).peer;
}

void EntryQueries::Send(Endpoint peer, const Message& message) {
  if (peer == context_.address && context_.IsInShard(message.receiving_port)) return Process(peer, message);
  MessageWriter writer(MessageType::kVerdict,
                       {ToNumber(message.receiving_port), ToNumber(message.sending_port), message.nonce, message.kind,
                        message.first_value, 0, message.second_value});
  WriteKey(writer, message.key);
  if (peer == context_.address) return context_.worker->QueueLocalMessage(peer, writer);
  context_.outbox.Add(peer, writer);
}

}  // namespace epochwall::datapath
