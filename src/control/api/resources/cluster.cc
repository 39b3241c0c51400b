#include "control/api/resources/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <set>

#include "absl/strings/ascii.h"
#include "common/api_headers.h"
#include "common/roles.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/resource_writes.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

// Node names appear in paths, logs and metric labels.
std::string ReadNodeName(std::string_view field, const json::value& value) {
  const std::string_view name = ReadText(field, value);
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
  };
  if (name.empty() || !std::ranges::all_of(name, is_allowed)) {
    ThrowInvalidInput(field, name, "does not consist of letters, digits, '-', '_' and '.'");
  }
  return std::string(name);
}

// An empty string removes the label.
void ReadFailureDomain(const View& view, FieldReader& fields, const char* field, std::string& label) {
  const json::value* value = fields.Take(field);
  if (!value) return;
  label = ReadText(field, *value).empty() ? "" : ReadNodeName(field, *value);
  // A relay of the previous release would omit the label from its snapshots.
  if (!label.empty()) RequireFinishedUpgrade(view, fmt::format("A host's {}", field));
}

// A label follows each change of the cluster directory's, and otherwise stays as the operator has set it. The host's
// description has the directory's last labels, so that it returns to the same time as the labels in a recovery.
void ReadConfiguredLabels(const View& view, FieldReader& fields, Resource& resource) {
  const json::value* const value = fields.Take("configured_labels");
  if (!value) return;
  FieldReader label_fields("configured_labels", *value);
  ConfiguredLabels labels;
  ReadFailureDomain(view, label_fields, "zone", labels.zone);
  ReadFailureDomain(view, label_fields, "rack", labels.rack);
  label_fields.Finish();
  const std::optional<ConfiguredLabels> previous = FindConfiguredLabels(resource);
  proto::Host& host = *resource.mutable_host();
  if (previous ? previous->zone != labels.zone : host.zone().empty()) host.set_zone(labels.zone);
  if (previous ? previous->rack != labels.rack : host.rack().empty()) host.set_rack(labels.rack);
  resource.set_description(labels.zone + "/" + labels.rack);
}

void ReadHostFields(const View& view, FieldReader& fields, proto::Host& host) {
  if (const json::value* value = fields.Take("tunnel_address")) {
    host.set_tunnel_address(ReadEndpoint("tunnel_address", *value).ToString());
    const auto owner = view.GetStore().FindByUniqueKey(0, host.tunnel_address(), [&](const Resource& other) {
      return other.number() != host.number() && other.host().tunnel_address() == host.tunnel_address();
    });
    if (owner) {
      throw ApiError(409, "TunnelAddressInUse",
                     fmt::format("tunnel_address {} belongs to host {}.", host.tunnel_address(), Quote(owner->id())));
    }
  }
  if (const auto machine = fields.TakeText("machine")) host.set_machine(*machine);
  ReadFailureDomain(view, fields, "zone", *host.mutable_zone());
  ReadFailureDomain(view, fields, "rack", *host.mutable_rack());
  if (const auto draining = fields.TakeBoolean("draining")) host.set_draining(*draining);
}

Resource RegisterHost(Edit& edit, FieldReader& fields) {
  const std::string host_id = ReadNodeName("host_id", fields.TakeRequired("host_id"));
  fields.TakeRequired("tunnel_address");
  const bool is_gateway = fields.TakeBoolean("gateway").value_or(false);
  if (is_gateway) RequireFinishedUpgrade(edit, "A gateway");
  if (std::optional<Resource> existing = edit.Find(Resource::kHost, host_id)) {
    proto::Host requested = existing->host();
    requested.set_is_gateway(is_gateway);
    ReadHostFields(edit, fields, requested);
    if (requested.SerializeAsString() != existing->host().SerializeAsString()) {
      throw ApiError(409, "HostExists",
                     fmt::format("host_id {} is registered with other values; change them with PUT.", Quote(host_id)));
    }
    const std::string previous_labels = existing->description();
    ReadConfiguredLabels(edit, fields, *existing);
    if (existing->description() != previous_labels) edit.Put(*existing);
    return std::move(*existing);
  }
  Resource resource = edit.MakeResource(edit.SelectProject(std::string(kOperatorProjectId)), host_id);
  resource.mutable_host()->set_number(resource.number());
  resource.mutable_host()->set_host_id(host_id);
  resource.mutable_host()->set_is_gateway(is_gateway);
  ReadHostFields(edit, fields, *resource.mutable_host());
  ReadConfiguredLabels(edit, fields, resource);
  edit.Put(resource);
  return resource;
}

void RenderHost(const Resource& resource, FieldWriter& fields) {
  fields.Set("host_id", resource.id());
  fields.Set("number", resource.number());
  fields.Set("tunnel_address", resource.host().tunnel_address());
  fields.Set("machine", resource.host().machine());
  fields.Set("zone", resource.host().zone());
  fields.Set("rack", resource.host().rack());
  fields.Set("draining", resource.host().draining());
  fields.Set("gateway", resource.host().is_gateway());
}

proto::RelaySet ReadRelays(const json::value& values) {
  proto::RelaySet relays;
  std::set<std::string> names_and_addresses;
  for (const json::value& value : ReadArray("relays", values, kMaxRelayCount)) {
    FieldReader fields("relays", value);
    proto::Relay& relay = *relays.add_relays();
    relay.set_name(ReadNodeName("name", fields.TakeRequired("name")));
    relay.set_address(ReadEndpoint("address", fields.TakeRequired("address")).ToString());
    fields.Finish();
    if (!names_and_addresses.insert(relay.name()).second || !names_and_addresses.insert(relay.address()).second) {
      ThrowInvalidValue("relays", value, "repeats a name or an address");
    }
  }
  if (relays.relays().empty()) ThrowInvalidValue("relays", values, "is empty");
  return relays;
}

size_t CountDifferences(const proto::RelaySet& left, const proto::RelaySet& right) {
  std::set<std::string> differences;
  for (const proto::Relay& relay : left.relays()) differences.insert(relay.SerializeAsString());
  for (const proto::Relay& relay : right.relays()) {
    if (differences.erase(relay.SerializeAsString()) == 0) differences.insert(relay.SerializeAsString());
  }
  return differences.size();
}

void CheckExpectedRelays(const proto::RelaySet& current, const std::string& header) {
  if (header.empty()) return;
  boost::system::error_code error;
  const json::value expected = json::parse(header, error);
  if (!expected.is_array()) ThrowInvalidInput(kExpectedRelaysHeader, header, "is not a JSON array");
  if (expected == RenderRelays(current).at("relays")) return;
  throw ApiError(412, "PreconditionFailed", "Another request has changed the relays since they were read; try again.");
}

void StoreRelays(Edit& edit, const proto::RelaySet& relays) {
  for (const proto::Relay& relay : relays.relays()) {
    if (!std::ranges::binary_search(relays.removed_nodes(), relay.name())) continue;
    throw ApiError(409, "NodeRemoved",
                   fmt::format("{} cannot be both a relay and a removed node.", Quote(relay.name())));
  }
  edit.SetRow(MakeKey(RowType::kRelays), relays.SerializeAsString());
}

}  // namespace

std::optional<ConfiguredLabels> FindConfiguredLabels(const Resource& host) {
  const size_t separator = host.description().find('/');
  if (separator == std::string::npos) return std::nullopt;
  return ConfiguredLabels{host.description().substr(0, separator), host.description().substr(separator + 1)};
}

proto::OperationResult WriteHosts(Edit& edit, const Call& call) {
  edit.RequireOperator("manage hosts");
  if (call.HasPath({"v1", "hosts", "*", "delist"})) {
    if (call.method != "POST") call.ThrowUnsupportedMethod();
    Resource host = edit.Get(Resource::kHost, call.segments[2]);
    host.set_delisting_epoch(edit.GetEpoch());
    edit.Put(host);
    return MakeResult(202);
  }
  if (call.segments.size() > 3) call.ThrowUnknownPath();
  if ((call.segments.size() == 2) != (call.method == "POST")) call.ThrowUnsupportedMethod();
  if (call.method == "POST") {
    proto::OperationResult result =
        CreateEach(edit, kHostType, call, [&](FieldReader& fields) { return RegisterHost(edit, fields); });
    if (edit.GetUndoLog().empty()) result.set_status(200);
    return result;
  }
  Resource host = edit.Get(Resource::kHost, call.segments[2]);
  if (call.method == "DELETE") {
    RefuseIfUsed(edit, host, edit.GetIndex().FindFirst(Index::kReference, host.number(), Resource::kPort));
    edit.Delete(host.number());
    return MakeResult(204);
  }
  FieldReader fields("host", call.GetBodyField("host"));
  ReadHostFields(edit, fields, *host.mutable_host());
  fields.Finish();
  edit.Put(host);
  return MakeResult(200, std::move(host));
}

std::optional<proto::RelaySet> FindRelays(const RowStore& store) {
  const RowValue value = store.Find(MakeKey(RowType::kRelays));
  if (!value) return std::nullopt;
  return ParseRow<proto::RelaySet>(*value);
}

json::object RenderRelays(const proto::RelaySet& relays) {
  json::array items;
  for (const proto::Relay& relay : relays.relays()) {
    items.push_back(json::object{{"name", relay.name()}, {"address", relay.address()}});
  }
  return {{"relays", std::move(items)}};
}

proto::OperationResult WriteRelays(Edit& edit, const proto::RelaySet& current, const Call& call) {
  edit.RequireOperator("manage relays");
  if (call.method != "PUT") call.ThrowUnsupportedMethod();
  proto::RelaySet relays = ReadRelays(call.GetBodyField("relays"));
  *relays.mutable_removed_nodes() = current.removed_nodes();
  CheckExpectedRelays(current, call.expected_relays);
  // Majorities of two sets intersect only if the sets differ by at most one member.
  const size_t difference_count = CountDifferences(current, relays);
  if (difference_count > 1) {
    throw ApiError(409, "RelayChangeTooLarge",
                   fmt::format("relays has {} additions and removals; make one at a time.", difference_count));
  }
  StoreRelays(edit, relays);
  return MakeResult(200, RenderRelays(relays));
}

json::object RenderRemovedNodes(const proto::RelaySet& relays) {
  return {{"removed_nodes", json::array(relays.removed_nodes().begin(), relays.removed_nodes().end())}};
}

proto::OperationResult AddRemovedNodes(Edit& edit, proto::RelaySet relays, const Call& call) {
  constexpr size_t kMaxRemovedNodeCount = 100'000;
  edit.RequireOperator("remove nodes");
  if (call.method != "POST") call.ThrowUnsupportedMethod();
  // A leaf of an earlier release omits the instance ID, so relays would refuse a removed switch's replacement.
  if (ReadClusterVersion(edit.GetStore()) < policy::kClusterVersion) {
    throw ApiError(409, "UpgradeInProgress", "removed_nodes needs a finished upgrade; see `epochwall upgrade status`.");
  }
  std::set<std::string> names(relays.removed_nodes().begin(), relays.removed_nodes().end());
  for (const json::value& value :
       ReadArray("removed_nodes", call.GetBodyField("removed_nodes"), kMaxRemovedNodeCount)) {
    names.emplace(ReadText("removed_nodes", value));
  }
  if (names.size() > kMaxRemovedNodeCount) {
    throw ApiError(409, "OverQuota", fmt::format("removed_nodes would have over {} names.", kMaxRemovedNodeCount));
  }
  relays.mutable_removed_nodes()->Assign(names.begin(), names.end());
  StoreRelays(edit, relays);
  return MakeResult(204);
}

constinit const ResourceType kHostType = {
    .names = GetNames(Resource::kHost),
    .render = RenderHost,
};

}  // namespace epochwall::api
