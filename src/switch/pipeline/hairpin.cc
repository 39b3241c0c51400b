#include "switch/pipeline/hairpin.h"

#include "switch/conntrack/record.h"
#include "switch/pipeline/versioned_verdict.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kMaxAnswerCount = 65536;
// For each half of a query. Further ones are not kept, so the host that lags reaches these however far it lags.
constexpr size_t kMaxPendingVerdictCount = 16;
// A queued frame asks this long before its lease ends, so that its writer need not wait for the answer.
constexpr Duration kRenewalLeadTime = 500ms;
// A packet that waits for an answer keeps its flow's order. The wait outlasts a distant gateway's round trip.
constexpr PacketDisposition kAnswerWait{
    .reason = DropReason::kLeaseExpired, .timeout = kMaxWait, .retry_interval = 10ms};

// Null unless the sender is a port of the receiver's tenant, and this switch has a later edit of it than the packet.
const policy::Port* FindEditedSource(const LocalPort& port, const HairpinSource& source) {
  if (port.scope->last_change() <= source.epoch) [[likely]]
    return nullptr;
  const policy::Port* const sender = port.scope->FindPort(source.port);
  return sender != nullptr && port.scope->GetLastChange(*sender) > source.epoch ? sender : nullptr;
}

std::optional<HairpinQuery> MakeQuery(const LocalPort& port, const DeliveryRecord& record) {
  const HairpinSource& source = record.hairpin;
  const policy::Assignment* const assignment = FindAssignment(port, record.remote_port);
  if (source.port == PortId{} || assignment == nullptr) return std::nullopt;
  packet::Tuple tuple = record.key.ToTuple().Reverse();
  if (assignment->IsTranslated()) tuple.destination = assignment->public_address;
  if (assignment->IsBlock()) tuple.ports.dst_port = source.destination_l4_port;
  return HairpinQuery{port.id,
                      record.remote_port,
                      source.port,
                      record.orientations,
                      source.orientations,
                      conntrack::Key::FromTuple(tuple)};
}

}  // namespace

HairpinQuery HairpinQuery::Read(packet::Reader& reader) {
  const auto [port, assignment, source_port] = ReadFields<3>(reader);
  return {PortId{port},           PortId{assignment},     PortId{source_port},
          reader.Read<uint8_t>(), reader.Read<uint8_t>(), conntrack::ReadKey(reader)};
}

void HairpinQuery::Write(packet::Writer& writer) const {
  for (const PortId number : {port, assignment, source_port}) writer.Write<uint64_t>(ToNumber(number));
  writer.Write<uint8_t>(orientations);
  writer.Write<uint8_t>(source_orientations);
  conntrack::WriteKey(writer, key);
}

HairpinAnswer HairpinAnswer::Read(packet::Reader& reader) {
  const auto [epoch, source_binding] = ReadFields<2>(reader);
  return {epoch, source_binding, reader.Read<uint8_t>() != 0};
}

void HairpinAnswer::Write(packet::Writer& writer) const {
  writer.Write<uint64_t>(epoch);
  writer.Write<uint64_t>(source_binding);
  writer.Write<uint8_t>(is_allowed ? 1 : 0);
}

// The source port comes first, because it selects the shard.
HairpinSourceQuery HairpinSourceQuery::Read(packet::Reader& reader) {
  const auto [source_port, source_assignment] = ReadFields<2>(reader);
  HairpinSourceQuery result{
      PortId{source_assignment}, {reader.Read<uint32_t>(), reader.Read<uint16_t>()}, HairpinQuery::Read(reader)};
  result.query.source_port = PortId{source_port};
  return result;
}

void HairpinSourceQuery::Write(packet::Writer& writer) const {
  for (const PortId number : {query.source_port, source_assignment}) writer.Write<uint64_t>(ToNumber(number));
  writer.Write<uint32_t>(receiver.address);
  writer.Write<uint16_t>(receiver.port);
  query.Write(writer);
}

bool HairpinGate::HasCommonEpoch(const InboundPacket& packet, Orientations orientations, Epoch verdict_epoch) const {
  const PacketHeader& header = packet.header;
  if (header.Has(PacketHeader::kHairpinJudged)) return (header.flags & orientations) == orientations;
  // Before cluster version 5, no query could admit an allowed packet that has crossed an edit.
  if (header.hairpin_source_port == PortId{} || header.hairpin_epoch == verdict_epoch) return true;
  return verdict_epoch == packet.port->GetAppliedEpoch(context_) && packet.port->last_update <= header.hairpin_epoch &&
         header.hairpin_epoch < verdict_epoch;
}

bool HairpinGate::IsSourceDenied(Instant now, const LocalPort& port, const DeliveryRecord& record) const {
  const policy::Port* const sender = FindEditedSource(port, record.hairpin);
  const std::optional<HairpinQuery> query = sender != nullptr ? MakeQuery(port, record) : std::nullopt;
  if (!query) return false;
  packet::Tuple tuple = query->key.ToTuple();
  const auto* const entry = context_.store.public_addresses().Find(tuple.source, tuple.ports.src_port);
  const policy::Assignment* const assignment =
      entry != nullptr ? FindAssignment(port, PortId{entry->assignment}) : nullptr;
  if (assignment == nullptr) return true;
  if (assignment->IsTranslated()) tuple.source = assignment->private_address;
  return std::ranges::any_of(std::array{kSourceOpened, kDestinationOpened}, [&](Orientations orientation) {
    const bool is_initiator = orientation == kSourceOpened;
    return (query->source_orientations & orientation) != 0 &&
           !port.tenant_shard->classifier
                .ComputeExternalVerdict(now, *port.scope, *sender, assignment,
                                        is_initiator ? policy::Direction::kEgress : policy::Direction::kIngress,
                                        MakeFlow(is_initiator ? tuple : tuple.Reverse()), context_.costly_tenants,
                                        VerdictUse::kPacket)
                .IsAllowed();
  });
}

PacketDisposition HairpinGate::CheckPacket(const InboundPacket& packet, Orientations orientations,
                                           lease::Lease& lease) {
  const HairpinSource source = GetHairpinSource(packet);
  const bool has_common_epoch = HasCommonEpoch(packet, orientations, lease.epoch);
  const DeliveryRecord record{
      .remote_port = packet.header.source_port, .key = packet.key.key, .orientations = orientations, .hairpin = source};
  if (FindEditedSource(*packet.port, source) != nullptr &&
      packet.port->tenant_shard->classifier.IsThrottled(context_.now))
    return kClassifierWait;
  std::optional<Epoch> epoch = source.epoch;
  if ((!has_common_epoch && source.port == PortId{}) || IsSourceDenied(context_.now, *packet.port, record)) {
    epoch.reset();
  } else if (!has_common_epoch || !context_.HasLease(source.epoch)) {
    epoch = PollAnswer(*packet.port, record, context_.now);
  } else if (held_.HasPackets(packet.port->id)) {
    // This packet answers the query of its flow's earlier ones, which a cut-off gateway cannot.
    if (const std::optional<HairpinQuery> query = MakeQuery(*packet.port, record))
      AddAnswer(*query, {.epoch = source.epoch, .is_allowed = true});
  }
  if (!epoch) return {has_common_epoch ? DropReason::kConnectionBlocked : DropReason::kPolicyDenied};
  if (*epoch == 0 || !context_.HasLease(*epoch)) {
    if (!context_.HasLease(source.epoch)) context_.worker->host_inbox.lease_senders.push_back(packet.header.sender);
    return source.port != PortId{} ? kAnswerWait
                                   : PacketDisposition{.reason = DropReason::kLeaseExpired, .timeout = kAnswerTimeout};
  }
  if (*epoch < lease.epoch) lease = {*epoch, context_.leases.GetDeliveryExpiry(*epoch)};
  return kForward;
}

std::optional<Epoch> HairpinGate::RenewEpoch(Instant now, const LocalPort& port, const DeliveryRecord& record) {
  if (IsSourceDenied(now, port, record)) return std::nullopt;
  const Instant needed_time = now + kRenewalLeadTime;
  if (context_.leases.GetDeliveryExpiry(record.hairpin.epoch) > needed_time) return record.hairpin.epoch;
  const std::optional<Epoch> epoch = PollAnswer(port, record, needed_time);
  return epoch == 0 ? record.hairpin.epoch : epoch;
}

std::optional<Epoch> HairpinGate::PollAnswer(const LocalPort& port, const DeliveryRecord& record, Instant needed_time) {
  const HairpinSource& source = record.hairpin;
  const std::optional<HairpinQuery> query = MakeQuery(port, record);
  if (!query) return 0;
  Epoch epoch = 0;
  if (const auto found = answers_.find(*query); found != answers_.end() && found->second.epoch >= source.epoch) {
    // The entry of a host that the source port has left may have the wrong orientation.
    if (!found->second.is_allowed || found->second.source_binding > source.epoch) return std::nullopt;
    epoch = found->second.epoch;
  }
  const bool is_queued = !unsent_queries_.empty() && unsent_queries_.back().first == query;
  if (!is_queued && (epoch == 0 || context_.leases.GetDeliveryExpiry(epoch) <= needed_time))
    unsent_queries_.emplace_back(*query, std::max(source.epoch, epoch + 1));
  return epoch;
}

void HairpinGate::SendQueries() {
  for (const auto& [query, min_epoch] : std::exchange(unsent_queries_, {})) {
    MessageWriter message(MessageType::kHairpinQuery);
    query.Write(message);
    message.Write<uint64_t>(min_epoch);
    context_.outbox.Add(gateways_.SelectGateway(query.key), message);
  }
}

bool HairpinGate::HandleAnswer(packet::Reader body) {
  const HairpinQuery query = HairpinQuery::Read(body);
  const HairpinAnswer answer = HairpinAnswer::Read(body);
  if (body.is_valid()) AddAnswer(query, answer);
  return body.is_valid();
}

std::optional<HairpinGate::HalfVerdict> HairpinGate::ComputeHalfVerdict(const LocalPort& port, PortId assignment_number,
                                                                        packet::Tuple tuple, Orientations orientations,
                                                                        Orientations local_orientation) const {
  if (port.tenant_shard->classifier.IsThrottled(context_.now)) return std::nullopt;
  const Epoch applied_epoch = port.GetAppliedEpoch(context_);
  const policy::Assignment* const assignment = FindAssignment(port, assignment_number);
  if (assignment == nullptr || !assignment->HasPublicAddress(tuple.source))
    return HalfVerdict{port.last_update, applied_epoch, port.binding, /*is_allowed=*/false};
  if (assignment->IsTranslated()) tuple.source = assignment->private_address;
  bool is_allowed = true;
  Epoch first_epoch = port.min_verdict_epoch;
  for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
    if ((orientations & orientation) == 0) continue;
    const bool is_initiator = orientation == local_orientation;
    is_allowed &= ClassifyExternal(context_, port, tuple, assignment, is_initiator, VerdictUse::kPacket).IsAllowed();
    first_epoch = std::max(first_epoch, port.scope->recent_edits().GetFirstEpoch(
                                            *port.policy, assignment->number,
                                            is_initiator ? policy::Direction::kEgress : policy::Direction::kIngress,
                                            MakeFlow(is_initiator ? tuple : tuple.Reverse())));
  }
  // The edits of a lagging tenant are not later than its `last_update`, although their update is.
  return HalfVerdict{std::min(first_epoch, port.last_update), applied_epoch, port.binding, is_allowed};
}

bool HairpinGate::HandleSourceQuery(packet::Reader body) {
  const auto [assignment, receiver, query] = HairpinSourceQuery::Read(body);
  const LocalPort* const port = body.is_valid() ? ports_.Find(query.source_port) : nullptr;
  // A gateway that lags may name an assignment that a newer one has replaced.
  if (port == nullptr || FindAssignment(*port, assignment) == nullptr) return body.is_valid();
  if (const auto verdict =
          ComputeHalfVerdict(*port, assignment, query.key.ToTuple(), query.source_orientations, kSourceOpened)) {
    MessageWriter message(MessageType::kHairpinSourceAnswer);
    query.Write(message);
    HairpinAnswer{verdict->last_epoch, verdict->binding, verdict->is_allowed}.Write(message);
    message.Write<uint64_t>(verdict->first_epoch);
    receiver == context_.address ? context_.worker->QueueLocalMessage(receiver, message)
                                 : context_.outbox.Add(receiver, message);
  }
  return true;
}

bool HairpinGate::HandleSourceAnswer(packet::Reader body) {
  const HairpinQuery query = HairpinQuery::Read(body);
  const HairpinAnswer answer = HairpinAnswer::Read(body);
  const HalfVerdict source{body.Read<uint64_t>(), answer.epoch, answer.source_binding, answer.is_allowed};
  const LocalPort* const port = body.is_valid() ? ports_.Find(query.port) : nullptr;
  if (port == nullptr) return body.is_valid();
  if (const std::optional<HalfVerdict> receiver = ComputeHalfVerdict(
          *port, query.assignment, query.key.ToTuple().Reverse(), query.orientations, kDestinationOpened))
    CombineVerdicts(query, source, *receiver);
  return true;
}

// Without an overlap, the query is repeated.
void HairpinGate::CombineVerdicts(const HairpinQuery& query, const HalfVerdict& source, const HalfVerdict& receiver) {
  HairpinAnswer newest;
  const auto combine = [&](const HalfVerdict& of_source, const HalfVerdict& of_receiver) {
    const Epoch epoch = std::min(of_source.last_epoch, of_receiver.last_epoch);
    if (epoch > newest.epoch && epoch >= std::max(of_source.first_epoch, of_receiver.first_epoch))
      newest = {epoch, of_source.binding, of_source.is_allowed && of_receiver.is_allowed};
  };
  const auto keep_verdict = [](const HalfVerdict& verdict, const HalfVerdict& other, std::vector<HalfVerdict>& kept) {
    if (!kept.empty() && kept.back().first_epoch == verdict.first_epoch) kept.pop_back();
    if (kept.size() < kMaxPendingVerdictCount) kept.push_back(verdict);
    // The other host has passed these.
    std::erase_if(kept, [&](const HalfVerdict& each) { return each.last_epoch <= other.last_epoch; });
  };
  TrimAnswers();
  PendingVerdicts& pending = pending_verdicts_[query];
  combine(source, receiver);
  for (const HalfVerdict& earlier : pending.source) combine(earlier, receiver);
  for (const HalfVerdict& earlier : pending.receiver) combine(source, earlier);
  keep_verdict(source, receiver, pending.source);
  keep_verdict(receiver, source, pending.receiver);
  if (pending.source.empty() && pending.receiver.empty()) pending_verdicts_.erase(query);
  if (newest.epoch != 0) AddAnswer(query, newest);
}

void HairpinGate::TrimAnswers() {
  const bool are_unused = std::exchange(answer_time_, context_.now) + kMaxDeliveryRecordAge < context_.now;
  if (are_unused || answers_.size() == kMaxAnswerCount) answers_.clear();
  if (are_unused || pending_verdicts_.size() == kMaxAnswerCount) pending_verdicts_.clear();
}

void HairpinGate::AddAnswer(const HairpinQuery& query, const HairpinAnswer& answer) {
  TrimAnswers();
  // A replay repeats the query, so one without progress would never end.
  HairpinAnswer& newest = answers_[query];
  if (answer.epoch <= newest.epoch) return;
  newest = answer;
  held_.RequestReplay(query.port);
}

}  // namespace epochwall::datapath
