#include "switch/core/query_encoding.h"

#include <fmt/format.h>

namespace epochwall::vswitch {
namespace {

IpAddress DecodeAddress(std::string_view field, std::string_view bytes) {
  const std::optional<IpAddress> address = IpAddress::Decode(bytes);
  if (!address) throw std::invalid_argument(fmt::format("{} has {} bytes; expected 4 or 16", field, bytes.size()));
  return *address;
}

template <typename Integer>
Integer DecodeInteger(std::string_view field, uint32_t value) {
  constexpr uint32_t kMax = std::numeric_limits<Integer>::max();
  if (value > kMax) throw std::invalid_argument(fmt::format("{} is {}; expected at most {}", field, value, kMax));
  return static_cast<Integer>(value);
}

proto::FiveTuple EncodeTuple(const packet::Tuple& tuple) {
  proto::FiveTuple result;
  result.set_source_address(tuple.source.Encode());
  result.set_destination_address(tuple.destination.Encode());
  result.set_protocol(tuple.protocol);
  result.set_src_port(tuple.ports.src_port);
  result.set_dst_port(tuple.ports.dst_port);
  return result;
}

proto::PublicEnd EncodePublicEnd(const datapath::PublicEndView& end) {
  proto::PublicEnd result;
  result.set_address(end.address.Encode());
  result.set_l4_port(end.l4_port);
  return result;
}

proto::ConnectionVerdict EncodeVerdictRecord(const datapath::VerdictRecord& verdict) {
  proto::ConnectionVerdict result;
  result.set_allowed(verdict.allowed);
  result.set_epoch(verdict.epoch);
  result.set_egress_rule(ToNumber(verdict.egress_rule));
  result.set_ingress_rule(ToNumber(verdict.ingress_rule));
  return result;
}

}  // namespace

packet::Tuple DecodeTuple(const proto::FiveTuple& tuple) {
  const packet::Tuple result{
      DecodeAddress("source_address", tuple.source_address()),
      DecodeAddress("destination_address", tuple.destination_address()),
      DecodeInteger<uint8_t>("protocol", tuple.protocol()),
      {DecodeInteger<uint16_t>("src_port", tuple.src_port()), DecodeInteger<uint16_t>("dst_port", tuple.dst_port())}};
  if (result.source.family != result.destination.family) {
    throw std::invalid_argument("source_address and destination_address are of different IP versions");
  }
  return result;
}

proto::ConnectionVerdict EncodeVerdict(const policy::Verdict& verdict, Epoch epoch) {
  return EncodeVerdictRecord({verdict.IsAllowed(), epoch, verdict.egress_rule, verdict.ingress_rule});
}

proto::ConnectionRecord EncodeConnection(const datapath::ConnectionView& connection) {
  proto::ConnectionRecord record;
  record.set_tenant(ToNumber(connection.tenant));
  record.set_network(ToNumber(connection.network));
  record.set_initiator_port(ToNumber(connection.initiator_port));
  record.set_responder_port(ToNumber(connection.responder_port));
  *record.mutable_tuple() = EncodeTuple(connection.tuple);
  record.set_state(std::string(connection.state));
  *record.mutable_admission() = EncodeVerdictRecord(connection.admission);
  *record.mutable_verdict() = EncodeVerdictRecord(connection.verdict);
  record.set_idle_seconds(connection.idle_seconds);
  if (connection.public_end) *record.mutable_public_end() = EncodePublicEnd(*connection.public_end);
  return record;
}

proto::DropRecord EncodeDrop(const datapath::DropSample& sample) {
  proto::DropRecord record;
  record.set_reason(std::string(datapath::GetDropReasonName(sample.reason)));
  record.set_unix_time_ns(Duration(sample.time.time_since_epoch()).count());
  record.set_tenant(ToNumber(sample.tenant));
  record.set_source_port(ToNumber(sample.source_port));
  record.set_destination_port(ToNumber(sample.destination_port));
  if (sample.tuple) *record.mutable_tuple() = EncodeTuple(*sample.tuple);
  record.set_rule(ToNumber(sample.rule));
  record.set_epoch(sample.epoch);
  record.set_packet_count(sample.packet_count);
  if (sample.peer != Endpoint{}) record.set_peer_host_id(sample.peer.ToString());
  return record;
}

proto::TraceAnswer EncodeTrace(const datapath::TraceResult& result, Epoch applied_epoch) {
  proto::TraceAnswer answer;
  answer.set_destination_port(ToNumber(result.destination_port));
  *answer.mutable_verdict() = EncodeVerdict(result.verdict, applied_epoch);
  if (result.drop_reason) answer.set_drop_reason(std::string(datapath::GetDropReasonName(*result.drop_reason)));
  if (result.connection) *answer.mutable_connection() = EncodeConnection(*result.connection);
  if (result.public_end) *answer.mutable_public_end() = EncodePublicEnd(*result.public_end);
  if (result.header) {
    answer.mutable_header()->set_destination_port(ToNumber(result.header->destination_port));
    answer.mutable_header()->set_flags(result.header->flags);
    answer.mutable_header()->set_is_syn(result.header->is_syn);
  }
  answer.set_verdict_reason(
      std::string(result.is_answered_by_router ? "answered_by_router" : policy::GetReasonName(result.verdict.reason)));
  answer.set_is_source_local(result.is_source_local);
  answer.set_is_destination_local(result.is_destination_local);
  answer.set_admits_connections(result.admits_connections);
  answer.set_source_lacks_device(result.source_lacks_device);
  answer.set_is_source_device_unknown(result.is_source_device_unknown);
  answer.set_is_destination_device_unknown(result.is_destination_device_unknown);
  return answer;
}

}  // namespace epochwall::vswitch
