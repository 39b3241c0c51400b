#include "switch/pipeline/owner_locator.h"

#include "switch/conntrack/pins.h"
#include "switch/conntrack/record.h"
#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/ingress.h"
#include "switch/pipeline/outside_opens.h"
#include "switch/pipeline/visit_charge.h"

namespace epochwall::datapath {
namespace {

using Evidence = OwnerLocator::Evidence;
using Kind = Evidence::Kind;

constexpr PacketDisposition kOwnerWait{.reason = DropReason::kNoConnection, .timeout = kMaxWait, .may_be_denied = true};
// An exact answer also routes later segments. It is renewed after half of this time.
constexpr Duration kRouteLifetime = 2s;
// More than the packets that a port can hold.
constexpr size_t kMaxSearchCountPerPort = 65'536;
constexpr uint32_t kVisitsPerQuery = 16;

// A query or its answer. docs/formats.md has the layout.
struct OwnerMessage {
  static OwnerMessage Read(packet::Reader& reader) {
    const auto [receiving_port, sending_port, assignment, query_time, admission_epoch] = ReadFields<5>(reader);
    OwnerMessage message{PortId{receiving_port}, PortId{sending_port}, PortId{assignment},
                         Instant(Duration(query_time))};
    message.evidence = {static_cast<Kind>(reader.Read<uint8_t>()), admission_epoch};
    IpPacket& segment = message.segment;
    segment.tcp_sequence = reader.Read<uint32_t>();
    segment.tcp_acknowledgement = reader.Read<uint32_t>();
    segment.tcp_flags = reader.Read<uint8_t>();
    segment.is_icmp_error = reader.Read<uint8_t>() != 0;
    if (reader.Read<uint8_t>() != 0) segment.fragment = packet::FragmentKind::kLater;
    message.key = conntrack::ReadKey(reader);
    return message;
  }

  void Send(Context& context, Endpoint peer, MessageType type) const {
    MessageWriter writer(type,
                         {ToNumber(receiving_port), ToNumber(sending_port), ToNumber(assignment),
                          static_cast<uint64_t>(query_time.time_since_epoch().count()), evidence.admission_epoch});
    writer.Write<uint8_t>(static_cast<uint8_t>(evidence.kind));
    writer.Write<uint32_t>(segment.tcp_sequence);
    writer.Write<uint32_t>(segment.tcp_acknowledgement);
    writer.Write<uint8_t>(segment.tcp_flags);
    writer.Write<uint8_t>(segment.is_icmp_error ? 1 : 0);
    writer.Write<uint8_t>(segment.fragment == packet::FragmentKind::kLater ? 1 : 0);
    WriteKey(writer, key);
    peer == context.address ? context.worker->QueueLocalMessage(peer, writer) : context.outbox.Add(peer, writer);
  }

  PortId receiving_port{};
  PortId sending_port{};
  PortId assignment{};
  Instant query_time;  // On the clock of the switch that asks.
  Evidence evidence;   // Only in an answer.
  IpPacket segment{};  // Without its tuple and bytes.
  conntrack::Key key;  // As every owner has it.
};

uint64_t GetSearchNumbers(const IpPacket& ip) {
  if (!MayConcernSynEntry(ip) && !ip.is_icmp_error) return 0;
  return (uint64_t{ip.tcp_sequence} << 32 | ip.tcp_acknowledgement) ^ UINT64_MAX;
}

Evidence GetEvidence(const conntrack::Table& table, const FlowSlots& flow, const IpPacket& ip) {
  const Slot sent_syn = flow[EntryType::kSentSyn];
  if (sent_syn != kNoSlot && conntrack::AnswersSyn(table.GetEntry(sent_syn).syn, ip)) return {Kind::kExactMatch};
  const Slot slot = flow[EntryType::kConnection];
  if (slot == kNoSlot) return {sent_syn != kNoSlot ? Kind::kOtherNumbers : Kind::kNoEntry};
  const Entry& entry = table.GetEntry(slot);
  const Epoch epoch = table.GetProvenance(slot).admission_epoch;
  if (ip.IsSynAck()) {
    const bool is_repeated = conntrack::BelongsToHandshake(FindHandshake(table, slot), ip);
    return {is_repeated ? Kind::kExactMatch : Kind::kOtherNumbers, epoch};
  }
  // Its SYN may be forged, or have been repeated to another owner, so it is no later than any other connection.
  if (IsUnacknowledgedHandshake(entry)) {
    const bool is_acknowledged =
        (ip.tcp_flags & packet::kTcpAck) != 0 && ip.tcp_acknowledgement == entry.tcp.local_sequence;
    const bool is_refused = ip.is_icmp_error
                                ? ip.tcp_acknowledgement + 1 == entry.tcp.local_sequence
                                : (ip.tcp_flags & packet::kTcpRst) != 0 && ip.tcp_sequence == entry.tcp.remote_sequence;
    return {is_acknowledged || is_refused ? Kind::kExactMatch : Kind::kOtherNumbers};
  }
  if (ContinuesConnection(entry, ip)) return {Kind::kExactMatch, epoch};
  return {entry.tcp.local_sequence != 0 && HasSequenceNumbers(ip) ? Kind::kOtherNumbers : Kind::kNoNumbers, epoch};
}

// Whether the policy shows that `other` may have been the active owner since `owner` admitted a connection at `epoch`.
bool MayHaveSucceeded(const InboundPacket& packet, const policy::Port& other, const policy::Port& owner, Epoch epoch) {
  const IpAddress& address = packet.ip.tuple.destination;
  if (std::ranges::any_of(other.claims, [&](const policy::AddressClaim& claim) {
        return claim.address == address && claim.epoch > epoch;
      }))
    return true;
  // Without claims, the active owner changes by edits that leave no trace. An ICMP error ends no connection, and no
  // retransmission would give it an exact number.
  return !packet.ip.is_icmp_error && packet.port->scope->FindLatestClaim(other.network, address).epoch == 0 &&
         policy::GetMatchLength(other, address) >= policy::GetMatchLength(owner, address);
}

void SendQueries(Core& core, const InboundPacket& packet, std::span<const PortId> owners) {
  Context& context = core.context;
  const VisitCharge charge(context, *packet.port);
  policy::VisitMeter::AddVisits(kVisitsPerQuery * owners.size());
  OwnerMessage query{.sending_port = packet.port->id,
                     .assignment = packet.header.source_port,
                     .query_time = context.now,
                     .segment = packet.ip,
                     .key = packet.key.key};
  for (const PortId id : owners) {
    const policy::Port& owner = *packet.port->scope->FindPort(id);
    const Endpoint peer = core.locations.Resolve(id, {owner.binding, context.store.GetTunnel(owner)}).peer;
    query.receiving_port = id;
    if (peer != Endpoint{}) query.Send(context, peer, MessageType::kOwnerQuery);
  }
}

// Sends nothing while a restore may yet return an entry. The query is then repeated.
void AnswerQuery(Core& core, Endpoint peer, OwnerMessage message) {
  LocalPort* const port = core.ports.Find(message.receiving_port);
  if (port == nullptr) return;
  const conntrack::Table& table = core.context.table;
  conntrack::SlotList slots;
  if (!core.tracker.FindAll(*port, table.Hash(*port->partition, message.key), slots).is_forward) return;
  const FlowSlots flow = table.SelectFlow(slots, message.assignment);
  message.evidence = GetEvidence(table, flow, message.segment);
  if (message.evidence.kind != Kind::kExactMatch && flow[EntryType::kConnection] == kNoSlot &&
      !port->replicas->PollRestore(message.key))
    return;
  std::swap(message.receiving_port, message.sending_port);
  message.Send(core.context, peer, MessageType::kOwnerAnswer);
}

}  // namespace

PacketDisposition OwnerLocator::FindReceiver(Core& core, const InboundPacket& packet, const FlowSlots& flow,
                                             PortId& receiver, bool& needs_probe) {
  const LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  receiver = port.id;
  const Evidence local_evidence = GetEvidence(core.context.table, flow, ip);
  if (local_evidence.kind == Kind::kExactMatch) return kForward;

  auto& searches = searches_[port.id];
  const SearchKey key{packet.key.key, GetSearchNumbers(ip)};
  if (searches.size() >= kMaxSearchCountPerPort && !searches.contains(key)) return {DropReason::kQueueFull};
  Search& search = searches[key];
  const Instant now = core.context.now;
  const Instant arrival_time = core.held.GetArrivalTime();
  if (std::exchange(search.last_change, port.last_change) != port.last_change) search.change_time = now;
  // A packet that was passed on needs a new answer, or two switches that disagree on the active owner could loop it.
  const Instant min_route_time = packet.header.Has(PacketHeader::kRedirected)
                                     ? arrival_time
                                     : std::min(arrival_time, std::max(search.change_time, now - kRouteLifetime));
  const bool has_route = search.exact_answer.query_time >= min_route_time;
  const bool is_retry_due = now >= search.send_time + kOwnerWait.retry_interval;
  if (has_route) {
    receiver = search.exact_answer.owner;
    if (is_retry_due && search.exact_answer.query_time < now - kRouteLifetime / 2 && port.scope->FindPort(receiver)) {
      search.send_time = now;
      SendQueries(core, packet, {&receiver, 1});
    }
    // That owner has opened a new connection on the tuple.
    if (ip.IsSynAck()) searches.erase({packet.key.key, 0});
    return kForward;
  }

  const std::vector<PortId> owners = port.scope->ListOtherOwners(port.network, ip.tuple.destination, port.id, SIZE_MAX);
  const std::optional<PortId> latest = SelectLatestOwner(packet, owners, search, local_evidence, arrival_time);
  if (!latest) {
    needs_probe = is_retry_due && now >= arrival_time + kOwnerWait.retry_interval &&
                  local_evidence.kind == Kind::kNoNumbers && (ip.tcp_flags & packet::kTcpAck) != 0 &&
                  HasSequenceNumbers(ip);
    // Each segment's numbers are sent once, because any of them may be exact.
    if (is_retry_due || arrival_time > search.send_time || !core.held.IsReplaying()) {
      search.send_time = now;
      SendQueries(core, packet, owners);
    }
    return kOwnerWait;
  }
  if (std::ranges::all_of(search.answers,
                          [](const auto& item) { return item.second.evidence.kind == Kind::kNoEntry; }) &&
      search.send_time <= arrival_time)
    searches.erase(key);
  receiver = *latest;
  return receiver != PortId{} ? kForward : PacketDisposition{DropReason::kNoConnection};
}

std::optional<PortId> OwnerLocator::SelectLatestOwner(const InboundPacket& packet, std::span<const PortId> owners,
                                                      const Search& search, Evidence local_evidence,
                                                      Instant arrival_time) {
  const policy::Scope& tenant = *packet.port->scope;
  Answer latest{.owner = packet.port->id, .evidence = local_evidence};
  const auto get_rank = [](Evidence evidence) {
    return std::pair(evidence.kind != Kind::kNoEntry, evidence.admission_epoch);
  };
  bool is_tied = false;
  std::vector<PortId> silent_owners;
  for (const PortId owner : owners) {
    const auto found = search.answers.find(owner);
    if (found == search.answers.end() || found->second.query_time < arrival_time) {
      silent_owners.push_back(owner);
    } else if (const Answer& answer = found->second; get_rank(answer.evidence) >= get_rank(latest.evidence)) {
      is_tied = get_rank(answer.evidence) == get_rank(latest.evidence);
      if (!is_tied) latest = answer;
    }
  }
  // An entry without numbers gets no exact segment, so it must not wait for an owner that cannot have replaced it.
  const auto is_awaited = [&](PortId owner) {
    return latest.evidence.kind != Kind::kNoNumbers ||
           MayHaveSucceeded(packet, *tenant.FindPort(owner), *tenant.FindPort(latest.owner),
                            latest.evidence.admission_epoch);
  };
  if (std::ranges::any_of(silent_owners, is_awaited)) return std::nullopt;
  return is_tied && latest.evidence.admission_epoch != 0 ? PortId{} : latest.owner;
}

bool OwnerLocator::HandleMessage(Core& core, Endpoint peer, MessageType type, packet::Reader body) {
  const OwnerMessage message = OwnerMessage::Read(body);
  if (!body.is_valid() || !message.key.IsTcp() || message.evidence.kind > Kind::kExactMatch) return false;
  if (type == MessageType::kOwnerQuery) {
    AnswerQuery(core, peer, message);
    return true;
  }
  const auto searches = searches_.find(message.receiving_port);
  if (searches == searches_.end()) return true;
  const auto found = searches->second.find({message.key, GetSearchNumbers(message.segment)});
  if (found == searches->second.end() || message.query_time > found->second.send_time) return true;
  const auto record_answer = [&](Answer& answer) {
    if (message.query_time >= answer.query_time) answer = {message.sending_port, message.query_time, message.evidence};
  };
  record_answer(found->second.answers[message.sending_port]);
  if (message.evidence.kind == Kind::kExactMatch) record_answer(found->second.exact_answer);
  core.held.RequestReplay(message.receiving_port);
  return true;
}

void OwnerLocator::EraseExpired(Instant now) {
  for (auto& [port, searches] : searches_)
    absl::erase_if(searches, [&](const auto& item) { return item.second.send_time < now - kRouteLifetime; });
  absl::erase_if(searches_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace epochwall::datapath
