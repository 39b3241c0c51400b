#include "switch/replica/holder.h"

#include "switch/conntrack/upgrade_window.h"

namespace epochwall::replica {
namespace {

constexpr Duration kMinFillRequestInterval = 20ms;
// Each lost request leaves the replica empty for this long.
constexpr Duration kMaxFillRequestInterval = 250ms;
// Of fill requests or refills. At a higher rate, they would crowd out the messages with which a slow host fills
// replicas.
constexpr size_t kMaxPortsPerSlice = 256;
constexpr Duration kFillRequestSliceInterval = 20ms;
constexpr Duration kFullStorageSilence = 2s;
// A run visits every refill.
constexpr Duration kMinRefillRunInterval = 10ms;
// Several attempts. A replica that no other switch can fill must not keep this switch unhealthy.
constexpr Duration kFillProgressTimeout = 1s;
// If the port's host makes no progress, a refill starts within this time.
constexpr Duration kHostProgressTimeout = kRefillDelay + kFillProgressTimeout;
// A refill revokes the host's token. If the host is only slow, that starts its fill again, and adds to its congestion.
constexpr Duration kSlowHostRefillDelay = 20s;
constexpr size_t kMaxPagesPerMessage = 16;

}  // namespace

struct Holder::Push {
  static Push Read(const Table& table, const Partition& partition, packet::Reader& body) {
    const auto [sequence, known_listing, filled_version] = ReadFields<3>(body);
    return {sequence, known_listing != 0, known_listing, filled_version, ReadRecords(table, partition, body)};
  }

  uint64_t sequence = 0;
  bool is_last = false;
  Epoch known_listing = 0;  // In a round's last push.
  uint64_t filled_version = 0;
  conntrack::RecordList records;
};

void Holder::PutReplica(Partition& partition, const policy::Placement& placement) {
  const conntrack::PartitionHeader& header = *partition.header;
  Replica& replica = replicas_[header.port];
  if (!header.is_complete) incomplete_ports_.insert(header.port);
  if (replica.binding != placement.binding || replica.listing != header.listing) {
    replica = {&partition, placement.host, placement.binding, header.listing};
    RecordFillProgress(replica, placement.host != HostNumber{} ? kHostProgressTimeout : kFillProgressTimeout);
    refills_.erase(header.port);
    unfilled_ports_.erase(header.port);
    // A host that has read this replica while it was empty must learn of the copy.
    const bool is_copy = header.is_copyable && header.source_writer == 0;
    if ((!header.is_complete || is_copy) && placement.host != HostNumber{}) {
      unfilled_ports_.insert(header.port);
      next_fill_request_ = context_.now;
      fill_request_interval_ = kMinFillRequestInterval;
    }
  }
  replica.placement = unfilled_ports_.contains(header.port) ? std::make_unique<policy::Placement>(placement) : nullptr;
  if (placement.host != HostNumber{}) return;
  UpdateRefill(replica, placement);
  if (refills_.contains(header.port)) next_refill_run_ = context_.now;
}

void Holder::UpdateRefill(Replica& replica, const policy::Placement& placement) {
  if (replica.partition->header->is_complete || placement.binding != replica.binding ||
      !context_.IsCommitted(placement.epoch) ||
      std::ranges::count(placement.holders, context_.host, &policy::Listing::host) == 0)
    return;
  const auto [refill, is_new] =
      refills_.try_emplace(replica.partition->header->port, context_, refill_window_, *replica.partition);
  if (is_new) RecordFillProgress(replica, kFillProgressTimeout);
  replica.nonce = replica.token = 0;
  refill->second.SetPlacement(placement);
}

void Holder::RequestFill(PortId port) {
  Replica& replica = replicas_.at(port);
  // A host that is filling other ports will get to this one. A refill, or many requests, would only compete with it.
  const HostState& host = hosts_[replica.host];
  const bool is_host_slow = context_.now < host.slow_until && !IsEmptiedByWipe(replica);
  const bool is_host_filling = context_.now < host.fill_time + (is_host_slow ? kSlowHostRefillDelay : kRefillDelay);
  if (is_host_filling) refills_.erase(port);
  if (!replica.silence_start) {
    replica.silence_start = context_.now;
    if (replica.token != 0) return;  // The host is filling it.
  } else if (is_host_filling && unfilled_ports_.size() > kMaxPortsPerSlice) {
    if (context_.now < *replica.silence_start + kRefillDelay) return;
    replica.silence_start = context_.now;
  }
  SendFillRequest(port);
  if (is_host_filling || context_.now < *replica.silence_start + kRefillDelay || !context_.CanAdmit(context_.now))
    return;
  if (replica.placement) UpdateRefill(replica, *replica.placement);
  if (const auto found = refills_.find(port); found != refills_.end() && RunRefill(port, found->second))
    refills_.erase(found);
}

void Holder::EraseReplica(PortId port) {
  replicas_.erase(port);
  incomplete_ports_.erase(port);
  refills_.erase(port);
  early_opens_.erase(port);
  unfilled_ports_.erase(port);
}

size_t Holder::CountIncompleteReplicas() {
  absl::erase_if(incomplete_ports_,
                 [&](PortId port) { return replicas_.at(port).partition->header->is_complete != 0; });
  return incomplete_ports_.size();
}

bool Holder::IsRefilling() const {
  // Slices delay both a port's first fill request and the one that starts its refill.
  const Duration round_duration = kFillRequestSliceInterval * (replicas_.size() / kMaxPortsPerSlice);
  return context_.now < fill_progress_deadline_ + 2 * round_duration &&
         std::ranges::any_of(incomplete_ports_, [&](PortId port) { return IsEmptiedByWipe(replicas_.at(port)); });
}

bool Holder::IsEmptiedByWipe(const Replica& replica) const {
  return !replica.partition->header->is_complete && replica.listing <= context_.pages.progress().start_epoch;
}

void Holder::RecordFillProgress(const Replica& replica, Duration timeout) {
  if (IsEmptiedByWipe(replica)) fill_progress_deadline_ = std::max(fill_progress_deadline_, context_.now + timeout);
}

bool Holder::RunRefill(PortId port, ReplicaRefill& refill) {
  next_refill_run_ = std::min(next_refill_run_, std::max(refill.Run(), context_.now + kMinRefillRunInterval));
  return replicas_.at(port).partition->header->is_complete;
}

bool Holder::HandleAnswer(Endpoint peer, MessageType type, PortId port, packet::Reader body) {
  const auto found = refills_.find(port);
  if (found == refills_.end()) return true;
  if (!found->second.HandleMessage(peer, type, body)) return false;
  if (type != MessageType::kReject) RecordFillProgress(replicas_.at(port), kFillProgressTimeout);
  if (RunRefill(port, found->second)) refills_.erase(found);
  return true;
}

bool Holder::CanServe(PortId port, Epoch binding) const {
  const Replica& replica = replicas_.at(port);
  return replica.binding >= binding && replica.partition->IsAttached();
}

void Holder::SendFillRequest(PortId port) {
  context_.outbox.Add(context_.FindTunnel(replicas_.at(port).host),
                      MessageWriter(MessageType::kFillRequest, {ToNumber(port), 0}));
}

Instant Holder::GetNextDeadline() const {
  if (std::ranges::any_of(early_opens_, [&](const auto& open) { return CanServe(open.first, open.second); })) {
    return context_.now;
  }
  return std::min(GetRefillDeadline(), unfilled_ports_.empty() ? Instant::max() : next_fill_request_);
}

void Holder::Tick() {
  std::erase_if(early_opens_, [&](const auto& open) {
    if (!CanServe(open.first, open.second)) return false;
    SendFillRequest(open.first);
    return true;
  });
  if (GetRefillDeadline() <= context_.now) RunRefillSlice();
  if (!unfilled_ports_.empty() && next_fill_request_ <= context_.now) RunFillRequestSlice();
}

void Holder::RunRefillSlice() {
  if (!refill_cursor_) next_refill_run_ = Instant::max();
  auto refill = refills_.lower_bound(refill_cursor_.value_or(PortId{}));
  for (size_t count = 0; count < kMaxPortsPerSlice && refill != refills_.end(); ++count)
    refill = RunRefill(refill->first, refill->second) ? refills_.erase(refill) : std::next(refill);
  refill_cursor_ = refill != refills_.end() ? std::optional(refill->first) : std::nullopt;
  next_refill_slice_ = context_.now + kMinRefillRunInterval;
}

void Holder::RunFillRequestSlice() {
  auto port = unfilled_ports_.lower_bound(std::exchange(fill_request_cursor_, PortId{}));
  for (size_t count = 0; count < kMaxPortsPerSlice && port != unfilled_ports_.end(); ++count) RequestFill(*port++);
  if (port != unfilled_ports_.end()) {
    fill_request_cursor_ = *port;
    next_fill_request_ = context_.now + kFillRequestSliceInterval;
    return;
  }
  next_fill_request_ = context_.now + fill_request_interval_;
  fill_request_interval_ = std::min(2 * fill_request_interval_, kMaxFillRequestInterval);
}

bool Holder::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  const auto [port_number, token] = ReadFields<2>(body);
  const PortId port{port_number};
  const auto found = replicas_.find(port);
  if (!body.is_valid() || found == replicas_.end()) return body.is_valid();
  Replica& replica = found->second;
  if (type == MessageType::kOpen) {
    if (const auto binding = packet::Reader(body).Read<uint64_t>(); !CanServe(port, binding)) {
      early_opens_[port] = binding;
      return true;
    }
  }
  // A replica has no token until it is attached.
  if (replica.host == HostNumber{} || peer != context_.FindTunnel(replica.host))
    return HandleCopyRequest(peer, type, replica, token, body);
  replica.silence_start.reset();
  if (type == MessageType::kOpen) return HandleOpen(peer, port, replica, token, body);
  const bool have_entries_moved = replica.layout_version != replica.partition->layout_version;
  if (token == 0 || token != replica.token || (type == MessageType::kRead && have_entries_moved)) {
    context_.outbox.Add(peer, MessageWriter(MessageType::kReject, {port_number, token}));
    return true;
  }
  if (type == MessageType::kPush) return HandlePush(peer, port, replica, body);
  if (type == MessageType::kRead) return HandleRead(peer, *replica.partition, token, body);
  return HandleLookup(peer, port, replica, body);
}

bool Holder::ReportAbsence(Endpoint peer, packet::Reader body) {
  const auto [port_number, token] = ReadFields<2>(body);
  if (body.is_valid()) SendAbsence(peer, PortId{port_number}, token);
  return body.is_valid();
}

void Holder::SendAbsence(Endpoint peer, PortId port, uint64_t token) {
  context_.outbox.Add(peer, MessageWriter(MessageType::kReject, {ToNumber(port), token, ToNumber(context_.host)}));
}

bool Holder::HandleCopyRequest(Endpoint peer, MessageType type, Replica& replica, uint64_t token, packet::Reader body) {
  const Partition& partition = *replica.partition;
  const conntrack::PartitionHeader& header = *partition.header;
  const bool is_bound = replica.host != HostNumber{};
  // Each table reads the holders from before its binding.
  const Epoch known_listing = std::max(replica.binding - 1, header.is_copyable ? header.known_listing : 0);
  if (std::exchange(replica.copy_layout_version, partition.layout_version) != partition.layout_version)
    replica.copy_token = 0;
  if (type == MessageType::kOpen) {
    const auto [binding, listing, writer, reader_listing] = ReadFields<4>(body);
    if (!body.is_valid() || token == 0) return false;
    if (is_bound && (reader_listing == 0 || reader_listing > known_listing)) return true;
    if (binding != replica.binding || listing != replica.listing) return true;
    if (replica.copy_token == 0) replica.copy_token = context_.GenerateNonzero();
    context_.outbox.Add(
        peer, MessageWriter(MessageType::kOpened, {ToNumber(header.port), token, replica.copy_token, 0,
                                                   header.is_complete, partition.usage.CountRows(), known_listing,
                                                   conntrack::GetUpgradeWindowSeconds(context_.pages.progress())}));
    return true;
  }
  if (type != MessageType::kRead) return true;
  if (token == 0 || token != replica.copy_token) {
    context_.outbox.Add(peer, MessageWriter(MessageType::kReject, {ToNumber(header.port), token}));
    return true;
  }
  // A host that resumes from a pause must not count a late answer together with the reader's earlier one.
  replica.nonce = replica.token = 0;
  return HandleRead(peer, partition, token, body);
}

bool Holder::HandleOpen(Endpoint peer, PortId port, Replica& replica, uint64_t nonce, packet::Reader body) {
  const auto [binding, listing, writer, reader_listing] = ReadFields<4>(body);
  if (!body.is_valid() || nonce == 0) return false;
  if (reader_listing != 0) return true;
  if (!body.rest().empty()) conntrack::MergeUpgradeWindow(context_.pages.progress(), body.Read<uint64_t>());
  // The host has yet to learn that this switch is listed anew.
  if (binding == replica.binding && listing < replica.listing && replica.partition->usage.CountRows() == 0) {
    refills_.erase(port);
    SendAbsence(peer, port, nonce);
  }
  if (binding != replica.binding || listing != replica.listing || context_.now < silent_until_) return true;
  const Partition& partition = *replica.partition;
  if (refills_.erase(port) != 0) hosts_[replica.host].slow_until = context_.now + 3 * kSlowHostRefillDelay;
  if (std::exchange(replica.nonce, nonce) != nonce) {
    if (unfilled_ports_.contains(port)) hosts_[replica.host].fill_time = context_.now;
    replica.token = context_.GenerateNonzero();
    replica.writer = writer;
    replica.next_sequence = 0;
    replica.early_pushes.clear();
    replica.layout_version = partition.layout_version;
  }
  const conntrack::PartitionHeader& header = *partition.header;
  const uint64_t version = header.source_writer == writer ? header.source_version : 0;
  context_.outbox.Add(
      peer, MessageWriter(MessageType::kOpened, {ToNumber(port), nonce, replica.token, version, header.is_complete,
                                                 partition.usage.CountRows(), 0,
                                                 conntrack::GetUpgradeWindowSeconds(context_.pages.progress()),
                                                 context_.pages.progress().start_epoch}));
  return true;
}

bool Holder::HandlePush(Endpoint peer, PortId port, Replica& replica, packet::Reader body) {
  const packet::ByteSpan bytes = body.rest();
  const Push push = Push::Read(context_.table, *replica.partition, body);
  if (!body.is_valid()) return false;
  if (push.sequence == replica.next_sequence) {
    if (!ApplyPush(replica, push)) return true;
  } else if (push.sequence - replica.next_sequence < kMaxMessagesPerRound) {
    replica.early_pushes.try_emplace(push.sequence, bytes.begin(), bytes.end());
  }
  bool acknowledges = push.is_last;
  while (const auto early = replica.early_pushes.extract(replica.next_sequence)) {
    packet::Reader early_body(early.mapped());
    const Push early_push = Push::Read(context_.table, *replica.partition, early_body);
    if (!ApplyPush(replica, early_push)) return true;
    acknowledges |= early_push.is_last;
  }
  if (acknowledges) {
    context_.outbox.Add(peer,
                        MessageWriter(MessageType::kPushAck, {ToNumber(port), replica.token, replica.next_sequence}));
  }
  return true;
}

bool Holder::ApplyPush(Replica& replica, const Push& push) {
  for (const Record& record : push.records) {
    if (!StoreRecord(context_.table, *replica.partition, record)) {
      silent_until_ = context_.now + kFullStorageSilence;
      return false;
    }
  }
  ++replica.next_sequence;
  if (!push.records.empty()) RecordFillProgress(replica, kHostProgressTimeout);
  conntrack::PartitionHeader& header = *replica.partition->header;
  if (unfilled_ports_.contains(header.port) && (!push.records.empty() || push.filled_version != 0))
    hosts_[replica.host].fill_time = context_.now;
  if (push.filled_version == 0) return true;
  unfilled_ports_.erase(header.port);
  if (push.known_listing > policy::kInitialBinding) AllowCopies(header, push.known_listing);
  // An earlier writer never returns, so it does not matter that its version changes first.
  conntrack::OrderStores();
  header.source_version = push.filled_version;
  header.is_complete = true;
  conntrack::OrderStores();
  header.source_writer = replica.writer;
  return true;
}

bool Holder::WriteRecord(MessageWriter& message, Slot slot) const {
  const Entry& entry = context_.table.GetEntry(slot);
  const conntrack::RecordFormat format = context_.GetRecordFormat();
  // Release 0.3.0 restores every record that it reads as a connection, even a deleted one.
  if (format == conntrack::RecordFormat::kPrevious ? !entry.IsConnection() : !entry.IsConnectionOrPin()) return true;
  if (!message.HasRoom(Record::kMaxSize)) return false;
  Record::FromReplica(context_.table, slot).Write(message, format);
  return true;
}

bool Holder::HandleRead(Endpoint peer, const Partition& partition, uint64_t token, packet::Reader body) {
  auto [round, cursor] = ReadFields<2>(body);
  if (!body.is_valid()) return false;
  // Release 0.3.0 names no limit.
  const size_t max_count =
      body.rest().empty() ? kMaxMessagesPerRound : std::clamp<uint64_t>(body.Read<uint64_t>(), 1, kMaxMessagesPerRound);
  for (size_t count = 1; count <= max_count && cursor < Table::kScanEnd; ++count) {
    MessageWriter answer(MessageType::kReadAnswer, {ToNumber(partition.header->port), token, round, cursor, 0, 0});
    cursor = context_.table.Scan(partition, cursor, kMaxPagesPerMessage,
                                 [&](Slot slot) { return WriteRecord(answer, slot); });
    answer.SetField(4, cursor);
    answer.SetField(5, count == max_count || cursor == Table::kScanEnd);
    context_.outbox.Add(peer, answer);
  }
  return true;
}

bool Holder::HandleLookup(Endpoint peer, PortId port, const Replica& replica, packet::Reader body) {
  const auto [round, index] = ReadFields<2>(body);
  const conntrack::HashedKey key = context_.table.Hash(*replica.partition, conntrack::ReadKey(body));
  if (!body.is_valid()) return false;
  MessageWriter answer(MessageType::kLookupAnswer, {ToNumber(port), replica.token, round, index, 0});
  answer.SetField(4, std::ranges::all_of(context_.table.FindAll(*replica.partition, key),
                                         [&](Slot slot) { return WriteRecord(answer, slot); }));
  context_.outbox.Add(peer, answer);
  return true;
}

}  // namespace epochwall::replica
