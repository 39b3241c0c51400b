#include "switch/pipeline/hairpin.h"

#include "switch/conntrack/record.h"
#include "switch/pipeline/versioned_verdict.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kMaxAnswerCount = 65536;
// A queued frame asks this long before its lease ends, so that its writer need not wait for the answer.
constexpr Duration kRenewalLeadTime = 500ms;
// A packet that waits for an answer keeps its flow's order. The wait outlasts a distant gateway's round trip.
constexpr PacketDisposition kAnswerWait{
    .reason = DropReason::kLeaseExpired, .timeout = kMaxWait, .retry_interval = 10ms};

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

PacketDisposition HairpinGate::CheckPacket(const InboundPacket& packet, Orientations orientations,
                                           lease::Lease& lease) {
  const HairpinSource source = GetHairpinSource(packet);
  const bool has_common_epoch = HasCommonEpoch(packet, orientations, lease.epoch);
  const DeliveryRecord record{
      .remote_port = packet.header.source_port, .key = packet.key.key, .orientations = orientations, .hairpin = source};
  std::optional<Epoch> epoch = source.epoch;
  if (!has_common_epoch && source.port == PortId{}) {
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

std::optional<bool> HairpinGate::IsHalfAllowed(const LocalPort& port, PortId assignment_number, packet::Tuple tuple,
                                               Orientations orientations, Orientations local_orientation) const {
  if (port.tenant_shard->classifier.IsThrottled(context_.now)) return std::nullopt;
  const policy::Assignment* const assignment = FindAssignment(port, assignment_number);
  if (assignment == nullptr || !assignment->HasPublicAddress(tuple.source)) return false;
  if (assignment->IsTranslated()) tuple.source = assignment->private_address;
  return std::ranges::all_of(std::array{kSourceOpened, kDestinationOpened}, [&](Orientations orientation) {
    return (orientations & orientation) == 0 ||
           ClassifyExternal(context_, port, tuple, assignment, orientation == local_orientation, VerdictUse::kPacket)
               .IsAllowed();
  });
}

bool HairpinGate::HandleSourceQuery(packet::Reader body) {
  const auto [assignment, receiver, query] = HairpinSourceQuery::Read(body);
  const LocalPort* const port = body.is_valid() ? ports_.Find(query.source_port) : nullptr;
  // A gateway that lags may name an assignment that a newer one has replaced.
  if (port == nullptr || FindAssignment(*port, assignment) == nullptr) return body.is_valid();
  if (const auto is_allowed =
          IsHalfAllowed(*port, assignment, query.key.ToTuple(), query.source_orientations, kSourceOpened)) {
    MessageWriter message(MessageType::kHairpinSourceAnswer);
    query.Write(message);
    HairpinAnswer{port->GetAppliedEpoch(context_), port->binding, *is_allowed}.Write(message);
    message.Write<uint64_t>(port->last_update);
    receiver == context_.address ? context_.worker->QueueLocalMessage(receiver, message)
                                 : context_.outbox.Add(receiver, message);
  }
  return true;
}

bool HairpinGate::HandleSourceAnswer(packet::Reader body) {
  const HairpinQuery query = HairpinQuery::Read(body);
  HairpinAnswer answer = HairpinAnswer::Read(body);
  const auto source_update = body.Read<uint64_t>();
  const LocalPort* const port = body.is_valid() ? ports_.Find(query.port) : nullptr;
  if (port == nullptr) return body.is_valid();
  // Each verdict holds from its port's last update to its applied epoch. Without an overlap, the query is repeated.
  const Epoch applied_epoch = port->GetAppliedEpoch(context_);
  answer.epoch = std::min(answer.epoch, applied_epoch);
  if (answer.epoch < source_update) return true;
  if (const auto found = allowed_ranges_.find(query);
      found != allowed_ranges_.end() && answer.epoch >= found->second.first_epoch) {
    const Epoch epoch = std::min(answer.epoch, found->second.last_epoch);
    allowed_ranges_.erase(found);
    if (epoch >= source_update && answer.epoch < port->last_update)
      AddAnswer(query, {epoch, answer.source_binding, answer.is_allowed});
  }
  const std::optional<bool> is_allowed =
      IsHalfAllowed(*port, query.assignment, query.key.ToTuple().Reverse(), query.orientations, kDestinationOpened);
  if (!is_allowed) return true;
  if (answer.epoch >= port->last_update) {
    answer.is_allowed &= *is_allowed;
    AddAnswer(query, answer);
  } else if (*is_allowed) {
    if (allowed_ranges_.size() == kMaxAnswerCount) allowed_ranges_.clear();
    allowed_ranges_.try_emplace(query, EpochRange{port->last_update, applied_epoch});
  }
  return true;
}

void HairpinGate::AddAnswer(const HairpinQuery& query, const HairpinAnswer& answer) {
  const bool are_unused = std::exchange(answer_time_, context_.now) + kMaxDeliveryRecordAge < context_.now;
  if (are_unused || answers_.size() == kMaxAnswerCount) answers_.clear();
  // A replay repeats the query, so one without progress would never end.
  HairpinAnswer& newest = answers_[query];
  if (answer.epoch <= newest.epoch) return;
  newest = answer;
  held_.RequestReplay(query.port);
}

}  // namespace epochwall::datapath
