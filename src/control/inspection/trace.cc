// GET /v1/trace. The switches at both ends run their forwarding code on the described packet.
#include "switch/pipeline/trace.h"

#include <fmt/format.h>

#include "common/ip_protocol.h"
#include "control/api/protocols.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/rules.h"
#include "control/inspection/handlers.h"
#include "control/inspection/paths.h"
#include "control/inspection/public_targets.h"
#include "control/inspection/renderer.h"
#include "protocol/policy/assignment_number.h"
#include "protocol/policy/flow_log_table.h"

namespace epochwall::inspection {
namespace {

constexpr uint8_t kEchoRequestV4 = 8;
constexpr uint8_t kEchoRequestV6 = 128;

std::optional<IpAddress> FindFixedIp(const proto::Resource& port, IpFamily family) {
  for (const auto& fixed_ip : port.port().fixed_ips()) {
    const std::optional<IpAddress> address = IpAddress::Decode(fixed_ip.address());
    if (address && address->family == family) return address;
  }
  return std::nullopt;
}

bool AreConnected(const Inspection& inspection, const proto::Resource& source, const proto::Resource& destination,
                  const policy::Flow& flow) {
  if (source.port().network().number() == destination.port().network().number()) return true;
  const policy::Scope* const tenant = inspection.replicator().store().FindScope(TenantId{source.project().number()});
  const policy::Port* const initiator = tenant ? tenant->FindPort(PortId{source.number()}) : nullptr;
  const policy::Port* const responder = tenant ? tenant->FindPort(PortId{destination.number()}) : nullptr;
  return initiator && responder && tenant->route_table().ConnectsPorts(*initiator, *responder, flow);
}

// `destination` is an address or a port. Of a port's addresses, IPv4 is preferred unless `source` or the protocol
// implies IPv6.
std::pair<IpAddress, IpAddress> ReadAddresses(const Inspection& inspection, const proto::Resource& source_port) {
  const std::optional<std::string> destination_text = inspection.call().FindParameter("destination");
  if (!destination_text) api::ThrowBadRequest("The query parameter 'destination' is required.");
  std::optional<IpAddress> source;
  if (const auto text = inspection.call().FindParameter("source"))
    source = api::ReadAddress("source", json::value(*text));
  std::optional<IpAddress> destination = IpAddress::Parse(*destination_text);
  std::optional<proto::Resource> destination_port;
  if (!destination) {
    const proto::Resource& port =
        destination_port.emplace(*inspection.FindResource("destination", proto::Resource::kPort));
    const bool prefers_v4 = inspection.FindProtocol() != IPPROTO_ICMPV6 && FindFixedIp(source_port, IpFamily::kV4) &&
                            FindFixedIp(port, IpFamily::kV4);
    destination = FindFixedIp(port, source ? source->family : prefers_v4 ? IpFamily::kV4 : IpFamily::kV6);
    if (!destination)
      api::ThrowInvalidInput("destination", *destination_text, "has no fixed IP of the source's version");
  }
  if (!source) source = FindFixedIp(source_port, destination->family);
  if (!source || source->family != destination->family) {
    api::ThrowInvalidInput("destination", *destination_text, "is not of the source's IP version");
  }
  // Otherwise the trace could be that of another port with the same address.
  if (destination_port && !AreConnected(inspection, source_port, *destination_port, {*source, *destination})) {
    api::ThrowInvalidInput("destination", *destination_text,
                           "is in another network, and no router joins the two addresses");
  }
  return {*source, *destination};
}

proto::FiveTuple ReadTuple(const Inspection& inspection, const IpAddress& source, const IpAddress& destination) {
  proto::FiveTuple tuple;
  tuple.set_source_address(source.Encode());
  tuple.set_destination_address(destination.Encode());
  const bool is_v6 = source.family == IpFamily::kV6;
  const uint8_t protocol = inspection.FindProtocol().value_or(IPPROTO_TCP);
  tuple.set_protocol(is_v6 && protocol == IPPROTO_ICMP ? uint8_t{IPPROTO_ICMPV6} : protocol);
  tuple.set_src_port(inspection.call().FindIntegerParameter("src_port", UINT16_MAX).value_or(0));
  const auto dst_port = inspection.call().FindIntegerParameter("dst_port", UINT16_MAX);
  const auto icmp_type = inspection.call().FindIntegerParameter("icmp_type", UINT8_MAX);
  const auto icmp_code = inspection.call().FindIntegerParameter("icmp_code", UINT8_MAX);
  const std::string protocol_name = api::FormatProtocol(protocol);
  if (dst_port.has_value() != HasPorts(protocol)) {
    api::ThrowInvalidInput("protocol", protocol_name, dst_port ? "has no dst_port" : "requires dst_port");
  }
  if (IsIcmp(protocol)) {
    tuple.set_dst_port(
        policy::MakeIcmpService(icmp_type.value_or(is_v6 ? kEchoRequestV6 : kEchoRequestV4), icmp_code.value_or(0)));
    if (!datapath::ParseTracedTuple({source,
                                     destination,
                                     static_cast<uint8_t>(tuple.protocol()),
                                     {0, static_cast<uint16_t>(tuple.dst_port())}})) {
      api::ThrowInvalidInput("icmp_type", std::to_string(tuple.dst_port() >> 8),
                             "is an ICMP error, which matches no rule; trace a reply to the packet that it quotes");
    }
  } else if (icmp_type || icmp_code) {
    api::ThrowInvalidInput("protocol", protocol_name, "has no icmp_type or icmp_code");
  }
  if (dst_port) tuple.set_dst_port(*dst_port);
  return tuple;
}

// The packet belongs to a connection that its destination retains, so it need not open one.
void ClearRefusalToOpen(proto::TraceAnswer& source) {
  if (source.drop_reason() != datapath::GetDropReasonName(datapath::DropReason::kTunnelLoss))
    source.clear_drop_reason();
}

class TraceRenderer {
 public:
  explicit TraceRenderer(const Inspection& inspection) : inspection_(inspection), renderer_(inspection) {}

  json::object Render(const proto::TraceQuery& query, uint64_t destination_port, const Answers& answers) && {
    json::object body;
    renderer_.AddFlow(query.tuple(), query.header().is_from_outside() ? 0 : query.source_port(), destination_port,
                      body);
    json::array hosts;
    for (const bool is_source : {true, false}) {
      for (const auto& [host_id, answer] : answers.by_host) {
        if (answer.trace().is_source_local() == is_source) hosts.push_back(RenderHost(host_id, answer));
      }
    }
    body["hosts"] = std::move(hosts);
    body["untraced_reason"] = nullptr;
    body["rules"] = std::move(rules_);
    AddLogging(query.source_port(), destination_port, answers, body);
    json::array& limits = body["limits"].emplace_array();
    AddLimits(query.header().is_from_outside() ? 0 : query.source_port(), /*is_egress=*/true, limits);
    AddLimits(destination_port, /*is_egress=*/false, limits);
    return body;
  }

 private:
  void AddLimits(uint64_t port_number, bool is_egress, json::array& rendered) const {
    const policy::Store& store = inspection_.replicator().store();
    const policy::Port* const port = store.FindPort(PortId{port_number});
    if (port == nullptr) return;
    const policy::QosLimits port_limits = store.FindQosLimits(*port->tenant, *port).value_or(policy::QosLimits());
    const policy::DirectionLimits& limits = is_egress ? port_limits.egress : port_limits.ingress;
    for (const auto& [unit, limit] : {std::pair("bits", limits.bandwidth), {"packets", limits.packet_rate}}) {
      if (limit.thousands_per_second == 0) continue;
      rendered.push_back(json::object{{"direction", is_egress ? "egress" : "ingress"},
                                      {"unit", unit},
                                      {"rate", uint64_t{1000} * limit.thousands_per_second},
                                      {"burst", limit.burst}});
    }
  }

  // Whether the packet, as a new connection, would get a flow record.
  void AddLogging(uint64_t source_port, uint64_t destination_port, const Answers& answers, json::object& body) const {
    policy::LogEvents events = 0;
    for (const uint64_t number : {source_port, destination_port}) {
      const policy::Port* const port = inspection_.replicator().store().FindPort(PortId{number});
      if (port != nullptr && port->tenant->flow_logs()) events |= port->tenant->flow_logs()->GetEvents(*port);
    }
    json::array& names = body["logged_events"].emplace_array();
    if ((events & policy::kAcceptEvents) != 0) names.emplace_back("ACCEPT");
    if ((events & policy::kDropEvents) != 0) names.emplace_back("DROP");
    body["is_logged"] = std::ranges::any_of(answers.by_host, [&](const auto& each) {
      const proto::TraceAnswer& trace = each.second.trace();
      // A packet for a router or for no receiver, or one that its VM may not send, opens no connection.
      const auto is_dropped_as = [&](datapath::DropReason reason) {
        return trace.drop_reason() == GetDropReasonName(reason);
      };
      return trace.verdict_reason() != "answered_by_router" && !is_dropped_as(datapath::DropReason::kNoRoute) &&
             !is_dropped_as(datapath::DropReason::kSpoofedSource) &&
             !is_dropped_as(datapath::DropReason::kNoAssignment) &&
             (trace.is_source_local() || answers.CountHosts() == 1) &&
             (events & (trace.verdict().allowed() ? policy::kAcceptEvents : policy::kDropEvents)) != 0;
    });
  }

  json::object RenderHost(const std::string& host_id, const proto::SwitchAnswer& answer) {
    const proto::TraceAnswer& trace = answer.trace();
    json::object host{{"host_id", host_id},
                      {"applied_epoch", answer.applied_epoch()},
                      {"is_source", trace.is_source_local()},
                      {"is_destination", trace.is_destination_local()},
                      {"admits_connections", trace.admits_connections()},
                      {"verdict", renderer_.RenderVerdict(trace.verdict())},
                      {"source_lacks_device", trace.source_lacks_device()},
                      {"source_device_unknown", trace.is_source_device_unknown()},
                      {"destination_device_unknown", trace.is_destination_device_unknown()},
                      {"drop_reason", nullptr},
                      {"failing_path", nullptr},
                      {"connection", nullptr}};
    host["verdict"].as_object()["reason"] = trace.verdict_reason();
    Renderer::AddPublicEnd(trace.public_end(), host);
    if (!trace.drop_reason().empty()) host["drop_reason"] = trace.drop_reason();
    if (trace.has_failing_path()) host["failing_path"] = RenderFailingPath(host_id, trace.failing_path());
    if (trace.has_connection()) host["connection"] = renderer_.RenderConnection(host_id, trace.connection());
    for (const uint64_t number : {trace.verdict().egress_rule(), trace.verdict().ingress_rule()}) {
      if (const proto::Resource* const rule = renderer_.FindResource(number)) {
        rules_[rule->id()] = api::RenderResource(api::kRuleType, nullptr, *rule);
      }
    }
    return host;
  }

  const Inspection& inspection_;
  Renderer renderer_;
  json::object rules_;
};

const std::string& GetHostId(const proto::Resource& port) {
  if (port.port().has_host()) return port.port().host().id();
  throw api::ApiError(409, "PortNotBound",
                      fmt::format("Port {} is bound to no host, so it has no packets.", port.id()));
}

// Asks the host of `port` about a packet that a gateway sends to it. `tuple` has the private destination.
void TraceArrival(Inspection& inspection, PortId port, proto::FiveTuple tuple,
                  std::function<void(json::object body, Answers answers)> handle) {
  const std::optional<proto::Resource> resource =
      inspection.catalog().FindResource(inspection.caller(), ToNumber(port));
  if (!resource) throw api::ApiError(404, "PortNotFound", "The destination's port has just been deleted.");
  proto::SwitchQuery query;
  query.set_tenant(resource->project().number());
  query.mutable_trace()->set_source_port(resource->number());
  query.mutable_trace()->mutable_header()->set_is_from_outside(true);
  *query.mutable_trace()->mutable_tuple() = std::move(tuple);
  inspection.SendQuery(
      {GetHostId(*resource)}, query, [&inspection, query, handle = std::move(handle)](Answers answers) {
        json::object body = TraceRenderer(inspection).Render(query.trace(), query.trace().source_port(), answers);
        handle(std::move(body), std::move(answers));
      });
}

// Prefers an address that the outside can open connections to: a fixed IP, or else a virtual IP that `port` has now.
PublicTarget SelectTargetOfPort(const Inspection& inspection, const proto::Resource& port, IpFamily family) {
  const TenantId tenant{port.project().number()};
  const PortId id{port.number()};
  const NetworkId network{port.port().network().number()};
  const auto find_target = [&](const IpAddress& address) -> std::optional<PublicTarget> {
    if (address.family != family) return std::nullopt;
    const std::vector<PublicTarget> targets = ListPublicTargets(inspection, tenant, address, [&](const auto& each) {
      return each.network == network && each.HasPrivateAddress(address);
    });
    return targets.empty() ? std::nullopt : std::optional(targets.front());
  };
  for (const auto& fixed_ip : port.port().fixed_ips()) {
    if (const auto target = find_target(IpAddress::Decode(fixed_ip.address()).value()))
      return {target->owner != PortId{} ? target->owner : id, target->private_address};
  }
  for (const std::string& pair : port.port().allowed_address_pairs()) {
    if (const auto target = find_target(IpPrefix::Parse(pair).value().address); target && target->owner == id)
      return *target;
  }
  const std::optional<IpAddress> address = FindFixedIp(port, family);
  if (!address) api::ThrowInvalidInput("destination", port.id(), "has no fixed IP of the source's version");
  return {id, *address};
}

// `address` is public, or the private address of one of the selected project's floating IPs.
PublicTarget SelectTargetOfAddress(const Inspection& inspection, const IpAddress& address) {
  std::vector<PublicTarget> targets;
  if (const std::optional<PublicTarget> target = FindPublicTarget(inspection, address)) {
    targets.push_back(*target);
  } else if (inspection.SelectTenant() != TenantId{}) {
    targets = ListPublicTargets(inspection, inspection.SelectTenant(), address,
                                [&](const auto& each) { return each.HasPrivateAddress(address); });
  }
  if (targets.size() != 1) {
    api::ThrowInvalidInput("destination", address.ToString(),
                           targets.empty()
                               ? "is no floating IP or routed address of the project, and has no floating IP"
                               : "has floating IPs in several networks; name one of those");
  }
  if (targets[0].owner == PortId{}) {
    throw api::ApiError(
        409, "PortNotBound",
        fmt::format("No bound port has {}, so it has no packets.", targets[0].private_address.ToString()));
  }
  return targets[0];
}

// `source` is outside the cluster.
void TraceFromOutside(Inspection& inspection, const std::string& source_text) {
  const IpAddress source = api::ReadAddress("source", json::value(source_text));
  const std::optional<std::string> destination_text = inspection.call().FindParameter("destination");
  if (!destination_text) api::ThrowBadRequest("The query parameter 'destination' is required.");
  if (inspection.call().FindParameter("via")) api::ThrowBadRequest("The query parameter 'via' requires 'port'.");
  const std::optional<IpAddress> destination = IpAddress::Parse(*destination_text);
  if (destination && destination->family != source.family)
    api::ThrowInvalidInput("destination", *destination_text, "is not of the source's IP version");
  const PublicTarget target =
      destination ? SelectTargetOfAddress(inspection, *destination)
                  : SelectTargetOfPort(inspection, *inspection.FindResource("destination", proto::Resource::kPort),
                                       source.family);
  TraceArrival(
      inspection, target.owner, ReadTuple(inspection, source, target.private_address),
      [&inspection](json::object body, const Answers& answers) { inspection.Respond(std::move(body), answers); });
}

// Adds the trace of the second connection to that of the first.
void AppendArrival(const json::object& arrival, json::object& body) {
  for (const char* const name : {"hosts", "limits", "logged_events"}) {
    json::array& items = body.at(name).as_array();
    for (const json::value& item : arrival.at(name).as_array()) {
      if (std::ranges::count(items, item) == 0) items.push_back(item);
    }
  }
  for (const auto& [id, rule] : arrival.at("rules").as_object()) body.at("rules").as_object()[id] = rule;
  for (const char* const name : {"port_id", "port_name"})
    body.at("destination").at(name) = arrival.at("destination").at(name);
  body.at("is_logged") = body.at("is_logged").as_bool() || arrival.at("is_logged").as_bool();
}

// The source's switch would send the packet to a gateway. For a public address of the cluster, that sends it back as a
// second connection, from the first one's public end.
void TraceBeyondGateway(Inspection& inspection, const proto::SwitchQuery& query, const Answers& answers) {
  const proto::TraceAnswer& departure = answers.by_host.begin()->second.trace();
  json::object body = TraceRenderer(inspection).Render(query.trace(), departure.destination_port(), answers);
  proto::FiveTuple tuple = query.trace().tuple();
  const IpAddress destination = IpAddress::Decode(tuple.destination_address()).value();
  const std::optional<PublicTarget> target = FindPublicTarget(inspection, destination);
  if (!target || target->owner == PortId{}) {
    if (const std::string reason = ExplainMissingTarget(inspection, destination); !reason.empty())
      body["untraced_reason"] = reason;
    return inspection.Respond(std::move(body), answers);
  }
  tuple.set_destination_address(target->private_address.Encode());
  if (departure.has_public_end()) {
    tuple.set_source_address(departure.public_end().address());
    // SNAT chooses a new connection's L4 port only when it opens.
    const IpAddress source = IpAddress::Decode(tuple.source_address()).value();
    if (!FindPublicTarget(inspection, source)) tuple.set_src_port(departure.public_end().l4_port());
  }
  TraceArrival(inspection, target->owner, std::move(tuple),
               [&inspection, body, failures = answers.failures](const json::object& arrival, Answers other) mutable {
                 AppendArrival(arrival, body);
                 other.failures.merge(failures);
                 inspection.Respond(std::move(body), other);
               });
}

}  // namespace

void TracePacket(Inspection& inspection) {
  inspection.call().RefuseParametersExcept({"project_id", "port", "source", "destination", "protocol", "src_port",
                                            "dst_port", "icmp_type", "icmp_code", "via"});
  const std::optional<proto::Resource> port = inspection.FindResource("port", proto::Resource::kPort);
  if (const auto source = inspection.call().FindParameter("source"); source && !port)
    return TraceFromOutside(inspection, *source);
  if (!port)
    api::ThrowBadRequest("The query parameter 'port' is required, unless 'source' is an address outside the cluster.");
  const std::string source_host = GetHostId(*port);
  const auto [source_address, destination_address] = ReadAddresses(inspection, *port);
  proto::SwitchQuery query;
  query.set_tenant(port->project().number());
  query.mutable_trace()->set_source_port(port->number());
  *query.mutable_trace()->mutable_tuple() = ReadTuple(inspection, source_address, destination_address);
  if (const std::optional<proto::Resource> next_hop = inspection.FindResource("via", proto::Resource::kPort)) {
    if (next_hop->port().network().number() != port->port().network().number())
      api::ThrowInvalidInput("via", next_hop->id(), "is not in the source's network");
    query.mutable_trace()->set_next_hop_port(next_hop->number());
  }

  // Only the source's switch knows where it would send the packet.
  inspection.SendQuery({source_host}, query, [&inspection, query, source_host](Answers answers) {
    const uint64_t destination =
        answers.by_host.empty() ? 0 : answers.by_host.begin()->second.trace().destination_port();
    if (policy::IsAssignment(PortId{destination}) && answers.by_host.begin()->second.trace().drop_reason().empty())
      return TraceBeyondGateway(inspection, query, answers);
    HostIds other_hosts;
    if (const auto resource = inspection.catalog().FindResource(inspection.caller(), destination)) {
      const std::string& host_id = resource->port().host().id();
      if (!host_id.empty() && host_id != source_host) other_hosts.push_back(host_id);
    }
    proto::SwitchQuery next_query = query;
    const bool is_sent = !answers.by_host.empty() && answers.by_host.begin()->second.trace().has_header();
    if (is_sent) *next_query.mutable_trace()->mutable_header() = answers.by_host.begin()->second.trace().header();
    inspection.SendQuery(
        other_hosts, next_query,
        [&inspection, query, destination, is_sent, answers = std::move(answers)](Answers other) mutable {
          if (is_sent && !other.by_host.empty() && other.by_host.begin()->second.trace().has_connection()) {
            ClearRefusalToOpen(*answers.by_host.begin()->second.mutable_trace());
          }
          answers.by_host.merge(other.by_host);
          answers.failures.merge(other.failures);
          inspection.Respond(TraceRenderer(inspection).Render(query.trace(), destination, answers), answers);
        });
  });
}

}  // namespace epochwall::inspection
