#include "switch/replica/holder.h"

namespace epochwall::replica {
namespace {

constexpr Duration kMinFillRequestInterval = 20ms;
// Each lost request leaves the replica empty for this long.
constexpr Duration kMaxFillRequestInterval = 250ms;
constexpr Duration kFullStorageSilence = 2s;
constexpr size_t kMaxPagesPerMessage = 16;

}  // namespace

void Holder::PutReplica(Partition& partition, const policy::Placement& placement) {
  const conntrack::PartitionHeader& header = *partition.header;
  Replica& replica = replicas_[header.port];
  if (replica.binding == placement.binding && replica.listing == header.listing) return;
  replica = {&partition, placement.host, placement.binding, header.listing};
  unfilled_ports_.erase(header.port);
  if (header.is_complete || placement.host == HostNumber{}) return;
  unfilled_ports_.insert(header.port);
  next_fill_request_ = context_.now;
  fill_request_interval_ = kMinFillRequestInterval;
}

void Holder::EraseReplica(PortId port) {
  replicas_.erase(port);
  early_opens_.erase(port);
  unfilled_ports_.erase(port);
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
  return unfilled_ports_.empty() ? Instant::max() : next_fill_request_;
}

void Holder::Tick() {
  std::erase_if(early_opens_, [&](const auto& open) {
    if (!CanServe(open.first, open.second)) return false;
    SendFillRequest(open.first);
    return true;
  });
  if (context_.now < GetNextDeadline()) return;
  next_fill_request_ = context_.now + fill_request_interval_;
  fill_request_interval_ = std::min(2 * fill_request_interval_, kMaxFillRequestInterval);
  for (const PortId port : unfilled_ports_) SendFillRequest(port);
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
  if (peer != context_.FindTunnel(replica.host)) return true;
  if (type == MessageType::kOpen) return HandleOpen(peer, port, replica, token, body);
  const bool have_entries_moved = replica.layout_version != replica.partition->layout_version;
  if (token == 0 || token != replica.token || (type == MessageType::kRead && have_entries_moved)) {
    context_.outbox.Add(peer, MessageWriter(MessageType::kReject, {port_number, token}));
    return true;
  }
  if (type == MessageType::kPush) return HandlePush(peer, port, replica, body);
  return type == MessageType::kRead ? HandleRead(peer, port, replica, body) : HandleLookup(peer, port, replica, body);
}

bool Holder::HandleOpen(Endpoint peer, PortId port, Replica& replica, uint64_t nonce, packet::Reader body) {
  const auto [binding, listing, writer] = ReadFields<3>(body);
  if (!body.is_valid() || nonce == 0) return false;
  if (binding != replica.binding || listing != replica.listing || context_.now < silent_until_) return true;
  const Partition& partition = *replica.partition;
  if (std::exchange(replica.nonce, nonce) != nonce) {
    replica.token = context_.GenerateNonzero();
    replica.writer = writer;
    replica.next_sequence = 0;
    replica.layout_version = partition.layout_version;
  }
  const conntrack::PartitionHeader& header = *partition.header;
  const uint64_t version = header.source_writer == writer ? header.source_version : 0;
  context_.outbox.Add(peer, MessageWriter(MessageType::kOpened, {ToNumber(port), nonce, replica.token, version,
                                                                 header.is_complete, partition.usage.entry_count}));
  return true;
}

bool Holder::HandlePush(Endpoint peer, PortId port, Replica& replica, packet::Reader body) {
  const auto [sequence, is_last, filled_version] = ReadFields<3>(body);
  const conntrack::RecordList records = ReadRecords(context_.table, *replica.partition, body);
  if (!body.is_valid()) return false;
  if (sequence == replica.next_sequence) {
    for (const Record& record : records) {
      if (!StoreRecord(context_.table, *replica.partition, record)) {
        silent_until_ = context_.now + kFullStorageSilence;
        return true;
      }
    }
    ++replica.next_sequence;
    unfilled_ports_.erase(port);
    if (filled_version != 0) {
      conntrack::PartitionHeader& header = *replica.partition->header;
      // An earlier writer never returns, so it does not matter that its version changes first.
      conntrack::OrderStores();
      header.source_version = filled_version;
      header.is_complete = true;
      conntrack::OrderStores();
      header.source_writer = replica.writer;
    }
  }
  if (is_last != 0) {
    context_.outbox.Add(peer,
                        MessageWriter(MessageType::kPushAck, {ToNumber(port), replica.token, replica.next_sequence}));
  }
  return true;
}

bool Holder::WriteConnection(MessageWriter& message, Slot slot) const {
  if (context_.table.GetEntry(slot).GetType() != EntryType::kConnection) return true;
  if (!message.HasRoom(Record::kMaxSize)) return false;
  Record::FromTable(context_.table, slot).Write(message);
  return true;
}

bool Holder::HandleRead(Endpoint peer, PortId port, const Replica& replica, packet::Reader body) {
  auto [round, cursor] = ReadFields<2>(body);
  if (!body.is_valid()) return false;
  for (size_t count = 1; count <= kMaxMessagesPerRound && cursor < Table::kScanEnd; ++count) {
    MessageWriter answer(MessageType::kReadAnswer, {ToNumber(port), replica.token, round, cursor, 0, 0});
    cursor = context_.table.Scan(*replica.partition, cursor, kMaxPagesPerMessage,
                                 [&](Slot slot) { return WriteConnection(answer, slot); });
    answer.SetField(4, cursor);
    answer.SetField(5, count == kMaxMessagesPerRound || cursor == Table::kScanEnd);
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
                                         [&](Slot slot) { return WriteConnection(answer, slot); }));
  context_.outbox.Add(peer, answer);
  return true;
}

}  // namespace epochwall::replica
