#include "switch/pipeline/pin_recovery.h"

#include "google/protobuf/io/coded_stream.h"
#include "switch/conntrack/lifetime.h"
#include "switch/conntrack/pins.h"
#include "switch/conntrack/record.h"
#include "switch/conntrack/upgrade_window.h"
#include "switch/pipeline/address_owners.h"
#include "switch/pipeline/egress.h"
#include "switch/pipeline/ethernet_ports.h"

namespace epochwall::datapath {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr size_t kMaxQueryCountPerPort = 4096;
constexpr size_t kMaxOwnersPerMessage = 64;  // The bits of a mask.

// The values of release 0.3.0. An answer's kind follows its query's.
enum Kind : uint64_t { kOwnerQuery = 1, kTraceQuery = 7, kTraceAnswer = 8 };
enum AnswerFlag : uint64_t { kHasConnection = 1, kIsInitiator = 2, kIsSuperseded = 8 };

struct OwnerMessage {
  PortId receiving_port{};
  PortId sending_port{};
  uint64_t nonce = 0;
  uint64_t kind = 0;
  uint64_t answer_flags = 0;
  conntrack::Key key;  // As the receiving port has it.
  uint64_t group_index = 0;
  uint64_t pending_mask = 0;   // The `owners` that a query has yet to look up.
  uint64_t answered_mask = 0;  // Those for which an answer holds.
  std::vector<PortId> owners;
};

std::optional<OwnerMessage> ReadOwnerMessage(packet::Reader body) {
  const auto [receiving_port, sending_port, nonce, kind, flags, binding, distance] = replica::ReadFields<7>(body);
  OwnerMessage message{PortId{receiving_port}, PortId{sending_port}, nonce, kind, flags, conntrack::ReadKey(body)};
  if (!body.is_valid()) return std::nullopt;
  CodedInputStream input(body.rest().data(), static_cast<int>(body.rest().size()));
  for (uint64_t* field : {&message.group_index, &message.pending_mask, &message.answered_mask}) {
    if (!input.ReadVarint64(field)) return std::nullopt;
  }
  for (uint64_t number = 0, difference = 0; input.ReadVarint64(&difference);)
    message.owners.push_back(PortId{number ^= difference});
  if (message.owners.size() > kMaxOwnersPerMessage) return std::nullopt;
  return message;
}

// With `is_local`, the receiving port's shard gets the message as if `peer` had sent it.
void SendOwnerMessage(Context& context, Endpoint peer, const OwnerMessage& message, bool is_local = false) {
  replica::MessageWriter writer(MessageType::kPreviousVerdict,
                                {ToNumber(message.receiving_port), ToNumber(message.sending_port), message.nonce,
                                 message.kind, message.answer_flags, 0, 0});
  WriteKey(writer, message.key);
  const auto write_varint = [&](uint64_t value) {
    std::array<uint8_t, 10> bytes{};
    const uint8_t* const end = CodedOutputStream::WriteVarint64ToArray(value, bytes.data());
    for (const uint8_t* byte = bytes.data(); byte != end; ++byte) writer.Write<uint8_t>(*byte);
  };
  for (const uint64_t field : {message.group_index, message.pending_mask, message.answered_mask}) write_varint(field);
  uint64_t previous_number = 0;
  for (const PortId owner : message.owners)
    write_varint(ToNumber(owner) ^ std::exchange(previous_number, ToNumber(owner)));
  if (is_local || peer == context.address) return context.worker->QueueLocalMessage(peer, writer);
  context.outbox.Add(peer, writer);
}

// Nothing while a restore may yet return the entry. The sender then repeats its query.
std::optional<uint64_t> DescribeConnection(const Core& core, const LocalPort& owner, const OwnerMessage& query) {
  const conntrack::Table& table = core.context.table;
  const Slot slot = table.FindFlow(*owner.partition, table.Hash(*owner.partition, query.key),
                                   query.sending_port)[EntryType::kConnection];
  if (slot == kNoSlot) return owner.replicas->PollRestore(query.key) ? std::optional(uint64_t{0}) : std::nullopt;
  const Entry& entry = table.GetEntry(slot);
  if (!entry.HasAny(Entry::kConfirmed) || conntrack::IsClosed(entry)) return 0;
  return kHasConnection | (entry.IsInitiator() ? kIsInitiator : uint64_t{0});
}

// Each shard answers for its own ports, and passes the query on.
void AnswerQuery(Core& core, Endpoint peer, OwnerMessage query) {
  OwnerMessage answer = query;
  answer.receiving_port = query.sending_port;
  answer.kind = query.kind + 1;
  answer.key = conntrack::Key::FromTuple(query.key.ToTuple().Reverse());
  answer.pending_mask = 0;
  PortId next_owner{};
  for (size_t index = 0; index < query.owners.size(); ++index) {
    const uint64_t bit = uint64_t{1} << index;
    if ((query.pending_mask & bit) == 0) continue;
    if (!core.context.IsInShard(query.owners[index])) {
      next_owner = query.owners[index];
      continue;
    }
    query.pending_mask &= ~bit;
    const LocalPort* const owner = core.ports.Find(query.owners[index]);
    const std::optional<uint64_t> flags = owner != nullptr ? DescribeConnection(core, *owner, query) : std::nullopt;
    if (!flags) continue;
    answer.sending_port = owner->id;
    answer.answer_flags = *flags;
    answer.answered_mask = bit;
    SendOwnerMessage(core.context, peer, answer);
  }
  if (next_owner == PortId{}) return;
  query.receiving_port = next_owner;
  SendOwnerMessage(core.context, peer, query, /*is_local=*/true);
}

bool MayLackPin(const Context& context, const OutboundPacket& packet, const conntrack::SlotList& slots) {
  const conntrack::PageStore::Progress& progress = context.pages.progress();
  const uint64_t expiry = progress.entry_loss_expiry;
  const IpPacket& ip = packet.ip;
  const bool is_tcp = packet.key.key.IsTcp();
  if (!is_tcp && !conntrack::IsInUpgradeWindow(progress, is_tcp)) return false;
  if (expiry == 0 || progress.clock >= expiry + (is_tcp ? conntrack::kTcpEstablishedTimeoutSeconds : 0)) return false;
  if ((ip.tcp_flags & packet::kTcpSyn) != 0 || ip.is_icmp_error || SelectOwner(*packet.port, ip) != PortId{})
    return false;
  // A handshake and a flow that the local VM opened have their own rules.
  return HasSharedAddresses(*packet.port) && packet.port->policy->OwnsAddress(ip.tuple.source) &&
         std::ranges::none_of(slots, [&](Slot slot) {
           const Entry& entry = context.table.GetEntry(slot);
           return entry.HasAny(Entry::kPinned) || entry.IsSynEntry() ||
                  (!is_tcp && entry.IsConnection() && entry.IsInitiator());
         });
}

// The owners that must say whether they have the connection. Empty if only the active one can have it.
std::vector<PortId> ListCandidates(const Context& context, const OutboundPacket& packet) {
  const LocalPort& port = *packet.port;
  const IpAddress& address = packet.ip.tuple.destination;
  const policy::Port* const active_owner = FindActiveOwner(port, packet.ip.tuple);
  if (active_owner == nullptr) return {};
  // Release 0.3.0 had no routers, so the owners are in the port's network.
  if (conntrack::IsInUpgradeWindow(context.pages.progress(), packet.key.key.IsTcp()) &&
      port.scope->HasOtherOwner(port.network, address, active_owner->id))
    return port.scope->ListOtherOwners(port.network, address, {}, SIZE_MAX);
  if (!packet.key.key.IsTcp() || !active_owner->OwnsAddress(address) || HasFixedIp(*active_owner, address)) return {};
  for (const PortId id : port.scope->ListOtherOwners(active_owner->network, address, active_owner->id, SIZE_MAX)) {
    if (const policy::Port& owner = *port.scope->FindPort(id); HasFixedIp(owner, address))
      return {id, active_owner->id};
  }
  return {};
}

}  // namespace

void PinRecovery::RecordRestore(const Context& context) {
  conntrack::PageStore::Progress& progress = context.pages.progress();
  progress.entry_loss_expiry = progress.clock + conntrack::kLossLifetimeSeconds;
}

PacketDisposition PinRecovery::RecoverPin(Core& core, const OutboundPacket& packet, conntrack::SlotList& slots) {
  Context& context = core.context;
  LocalPort& port = *packet.port;
  if (!MayLackPin(context, packet, slots)) return kForward;
  if (ListCandidates(context, packet).empty()) return kForward;

  PacketDisposition wait = kRestoreWait;
  wait.may_be_denied = true;
  Query* const query = port.replicas->PollRestore(packet.key.key) ? FindOrStartQuery(core, packet) : nullptr;
  if (query == nullptr) return wait;
  std::erase_if(query->pending_owners, [&](PortId owner) {
    return !policy::CanReceive(context.store.FindPort(owner), packet.ip.tuple.destination);
  });
  if (!query->pending_owners.empty()) {
    if (context.now < query->next_send_time) return wait;
    query->next_send_time = context.now + wait.retry_interval;
    for (const PortId owner : query->pending_owners) {
      const policy::Port& remote = *context.store.FindPort(owner);
      SendOwnerMessage(context, core.locations.Resolve(owner, {remote.binding, context.store.GetTunnel(remote)}).peer,
                       {.receiving_port = owner,
                        .sending_port = port.id,
                        .nonce = query->nonce,
                        .kind = kTraceQuery,
                        .key = conntrack::Key::FromTuple(packet.ip.tuple.Reverse()),
                        .pending_mask = 1,
                        .owners = {owner}});
    }
    return wait;
  }
  if (query->connected_owners.empty()) return kForward;
  if (query->connected_owners.size() > 1) return {DropReason::kNoConnection};
  const PortId owner = query->connected_owners.front();
  FlowSlots flow = context.table.SelectFlow(slots, owner);
  const PacketDisposition result =
      core.pins.PinRemotePort(port, packet.key, flow, owner, port.GetAppliedEpoch(context), packet.ip);
  if (!result.is_forward) return result;
  queries_[port.id].erase(packet.key.key);
  slots = context.table.FindAll(*port.partition, packet.key);
  return kForward;
}

PinRecovery::Query* PinRecovery::FindOrStartQuery(Core& core, const OutboundPacket& packet) {
  const LocalPort& port = *packet.port;
  auto& queries = queries_[port.id];
  if (const auto found = queries.find(packet.key.key); found != queries.end()) return &found->second;
  if (queries.size() >= kMaxQueryCountPerPort) return nullptr;
  return &(queries[packet.key.key] = {.nonce = core.context.random(),
                                      .expiry = core.context.now + kMaxWait,
                                      .pending_owners = ListCandidates(core.context, packet)});
}

void PinRecovery::HandleMessage(Core& core, Endpoint peer, packet::Reader body) {
  const std::optional<OwnerMessage> message = ReadOwnerMessage(body);
  if (!message) return;
  // For TCP, release 0.3.0 expects sequence distances. Without an answer it sends the segment to every owner's switch.
  if (message->kind == kTraceQuery || (message->kind == kOwnerQuery && !message->key.IsTcp()))
    return AnswerQuery(core, peer, *message);
  const auto queries = queries_.find(message->receiving_port);
  if (message->kind != kTraceAnswer || message->owners.size() != 1 || queries == queries_.end()) return;
  const auto found = queries->second.find(message->key);
  if (found == queries->second.end() || found->second.nonce != message->nonce) return;
  Query& query = found->second;
  if (std::erase(query.pending_owners, message->owners.front()) == 0) return;
  // A datagram flow that the local VM opened follows the active owner.
  const uint64_t expected_flags = kHasConnection | (message->key.IsTcp() ? uint64_t{0} : kIsInitiator);
  if ((message->answer_flags & (expected_flags | kIsSuperseded)) == expected_flags)
    query.connected_owners.push_back(message->owners.front());
  if (query.pending_owners.empty()) core.held.RequestReplay(message->receiving_port);
}

void PinRecovery::EraseExpired(Instant now) {
  for (auto& [port, queries] : queries_)
    absl::erase_if(queries, [&](const auto& item) { return now >= item.second.expiry; });
  absl::erase_if(queries_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace epochwall::datapath
