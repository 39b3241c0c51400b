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

bool HairpinGate::HasCommonEpoch(const InboundPacket& packet, Orientations orientations, Epoch verdict_epoch) const {
  const PacketHeader& header = packet.header;
  if (header.Has(PacketHeader::kHairpinJudged)) return (header.flags & orientations) == orientations;
  // Before cluster version 5, no query could admit an allowed packet that has crossed an edit.
  if (header.hairpin_source_port == PortId{} || header.hairpin_epoch == verdict_epoch) return true;
  return verdict_epoch == packet.port->GetAppliedEpoch(context_) && packet.port->last_change <= header.hairpin_epoch &&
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
  const bool is_queued = !unsent_queries_.empty() && unsent_queries_.back() == query;
  if (!is_queued && (epoch == 0 || context_.leases.GetDeliveryExpiry(epoch) <= needed_time))
    unsent_queries_.push_back(*query);
  return epoch;
}

void HairpinGate::SendQueries() {
  for (const HairpinQuery& query : std::exchange(unsent_queries_, {})) {
    MessageWriter message(MessageType::kHairpinQuery);
    query.Write(message);
    context_.outbox.Add(gateways_.SelectGateway(query.key), message);
  }
}

bool HairpinGate::HandleAnswer(packet::Reader body) {
  const HairpinQuery query = HairpinQuery::Read(body);
  const HairpinAnswer answer = HairpinAnswer::Read(body);
  if (body.is_valid()) AddAnswer(query, answer);
  return body.is_valid();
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
