#include "control/inspection/renderer.h"

#include "control/api/protocols.h"
#include "protocol/policy/assignment_number.h"

namespace epochwall::inspection {

json::object Renderer::RenderConnection(std::string_view host_id, const proto::ConnectionRecord& record) {
  json::object connection{
      {"host_id", host_id}, {"project_id", RenderId(record.tenant())}, {"network_id", RenderId(record.network())}};
  AddFlow(record.tuple(), record.initiator_port(), record.responder_port(), connection);
  AddPublicEnd(record.public_end(), connection);
  connection["state"] = record.state();
  connection["idle_seconds"] = record.idle_seconds();
  connection["admission"] = RenderVerdict(record.admission());
  connection["verdict"] = RenderVerdict(record.verdict());
  return connection;
}

json::object Renderer::RenderDrop(std::string_view host_id, const proto::DropRecord& record) {
  json::object drop{{"unix_time_ns", record.unix_time_ns()},   {"host_id", host_id},
                    {"project_id", RenderId(record.tenant())}, {"reason", record.reason()},
                    {"rule_id", RenderId(record.rule())},      {"epoch", record.epoch()}};
  drop["packet_count"] = std::max<uint64_t>(record.packet_count(), 1);
  drop["peer_host_id"] = record.peer_host_id().empty() ? json::value() : json::value(record.peer_host_id());
  if (record.has_tuple()) {
    AddFlow(record.tuple(), record.source_port(), record.destination_port(), drop);
  } else {
    drop["protocol"] = nullptr;
    drop["source"] = RenderEnd(record.source_port(), "");
    drop["destination"] = RenderEnd(record.destination_port(), "");
  }
  return drop;
}

json::object Renderer::RenderVerdict(const proto::ConnectionVerdict& verdict) {
  return {{"allowed", verdict.allowed()},
          {"epoch", verdict.epoch()},
          {"egress_rule_id", RenderId(verdict.egress_rule())},
          {"ingress_rule_id", RenderId(verdict.ingress_rule())}};
}

void Renderer::AddFlow(const proto::FiveTuple& tuple, uint64_t source_port, uint64_t destination_port,
                       json::object& object) {
  object["protocol"] = api::FormatProtocol(tuple.protocol());
  json::object source = RenderEnd(source_port, tuple.source_address());
  json::object destination = RenderEnd(destination_port, tuple.destination_address());
  if (IsIcmp(tuple.protocol())) {
    object["icmp"] = {{"type", tuple.dst_port() >> 8}, {"code", tuple.dst_port() & 0xff}, {"id", tuple.src_port()}};
  } else if (tuple.src_port() != 0 || tuple.dst_port() != 0) {
    source["l4_port"] = tuple.src_port();
    destination["l4_port"] = tuple.dst_port();
  }
  object["source"] = std::move(source);
  object["destination"] = std::move(destination);
}

void Renderer::AddPublicEnd(const proto::PublicEnd& end, json::object& object) {
  json::value& value = object["public"];
  const std::optional<IpAddress> address = IpAddress::Decode(end.address());
  if (!address) return;
  value = json::object{{"address", address->ToString()}};
  if (end.l4_port() != 0) value.as_object()["l4_port"] = end.l4_port();
}

json::value Renderer::RenderId(uint64_t number) {
  if (number == 0) return nullptr;
  const proto::Resource* const resource = FindResource(number);
  return json::string(resource ? resource->id() : "deleted");
}

const proto::Resource* Renderer::FindResource(uint64_t number) {
  const auto [found, is_new] = resources_.try_emplace(number);
  if (is_new) found->second = inspection_.catalog().FindResource(inspection_.caller(), number);
  return found->second ? &*found->second : nullptr;
}

json::object Renderer::RenderEnd(uint64_t port, const std::string& address) {
  if (policy::IsAssignment(PortId{port})) port = 0;
  json::object end{{"port_id", RenderId(port)}, {"port_name", nullptr}, {"address", nullptr}};
  if (const proto::Resource* const resource = FindResource(port)) end["port_name"] = resource->name();
  if (const std::optional<IpAddress> decoded = IpAddress::Decode(address)) end["address"] = decoded->ToString();
  return end;
}

}  // namespace epochwall::inspection
