#include "control/inspection/filters.h"

#include <future>

namespace epochwall::inspection {
namespace {

constexpr size_t kMaxForegroundBodyBytes = 32 << 10;

// Keeps only the cursors of `hosts`, because every host receives them all.
void ReadCursors(const std::string& body, const HostIds& hosts, Cursors& result) {
  const json::value document = api::ParseBody(body);
  api::FieldReader fields("the request body", document);
  const json::value* const cursors = fields.TakeUnlessNull("cursors");
  fields.Finish();
  if (!cursors) return;
  if (!cursors->is_object()) api::ThrowInvalidValue("cursors", *cursors, "is not an object");
  for (const std::string& host_id : hosts) {
    if (const json::value* const cursor = cursors->get_object().if_contains(host_id))
      result[host_id] = api::ReadInteger("cursors", *cursor, 0, INT64_MAX);
  }
}

}  // namespace

proto::ConnectionFilter ReadConnectionFilter(const Inspection& inspection, proto::SwitchQuery& query,
                                             const DeletedResources& deleted) {
  const api::Call& call = inspection.call();
  query.set_tenant(ToNumber(inspection.SelectTenant()));
  const auto find_number = [&](std::string_view parameter, api::ResourceKind kind) -> uint64_t {
    const auto found = deleted.find(kind);
    const std::optional<proto::Resource> resource =
        found != deleted.end() ? found->second : inspection.FindResource(parameter, kind);
    if (!resource) return 0;
    query.set_tenant(resource->project().number());  // Spares the hosts of other projects a scan.
    return resource->number();
  };
  proto::ConnectionFilter filter;
  filter.set_network(find_number("network", proto::Resource::kNetwork));
  filter.set_port(find_number("port", proto::Resource::kPort));
  filter.set_rule(find_number("rule", proto::Resource::kRule));
  if (const auto text = call.FindParameter("address")) {
    filter.set_prefix(api::ReadPrefix("address", json::value(*text)).Encode());
  }
  if (const auto text = call.FindParameter("blocked")) {
    filter.set_blocked(api::ReadBoolean("blocked", json::value(*text)));
  }
  if (const auto protocol = inspection.FindProtocol()) filter.set_protocol(*protocol);
  if (const auto l4_port = call.FindIntegerParameter("l4_port", UINT16_MAX)) filter.set_l4_port(*l4_port);
  return filter;
}

json::object RenderCursors(const Cursors& cursors) {
  json::object object;
  // Strings, because a cursor exceeds what a double holds exactly.
  for (const auto& [host_id, cursor] : cursors) object[host_id] = std::to_string(cursor);
  return object;
}

void AddCursors(Inspection& inspection, std::string body, const HostIds& hosts, proto::SwitchQuery query,
                std::function<void(const proto::SwitchQuery&)> handle) {
  const bool is_large = body.size() > kMaxForegroundBodyBytes;
  const auto reading = std::make_shared<std::packaged_task<proto::SwitchQuery()>>(
      [hosts, query = std::move(query), body = std::move(body)]() mutable {
        ReadCursors(
            body, hosts,
            query.has_drops() ? *query.mutable_drops()->mutable_cursors() : *query.mutable_flows()->mutable_cursors());
        return std::move(query);
      });
  inspection.RunDetached(
      is_large, [reading] { (*reading)(); },
      [reading, handle = std::move(handle)] { handle(reading->get_future().get()); });
}

}  // namespace epochwall::inspection
