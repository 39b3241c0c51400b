#include "control/api/resources/networks.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/parsed_request.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

// A change of admin_state_up that has reached only some ports. Its row holds these fields as numbers, and then the key.
struct Transition {
  bool is_down;
  uint64_t first_revision;     // The network's, before the steps.
  uint64_t last_revision;      // After the latest step, or 0 if another write came between the steps.
  uint64_t update_digest;      // Of the request that ran the steps since `first_revision`.
  bool is_finished;            // By the controller. The row then stays, for a retry of the request.
  std::string serialized_key;  // Of the request that ran the latest step, unless the controller did.
};

uint64_t ComputeUpdateDigest(const FieldReader& fields) {
  return ReadNumber(ComputeSha256(json::serialize(fields.GetObject())));
}

Transition ParseTransition(std::string_view value) {
  const std::vector<uint64_t> numbers = ReadNumbers(value);
  return {numbers.at(0) != 0, numbers.at(1),      numbers.at(2),
          numbers.at(3),      numbers.at(4) != 0, std::string(value.substr(5 * sizeof(uint64_t)))};
}

std::optional<Transition> FindTransition(const RowStore& store, uint64_t network) {
  const RowValue value = store.Find(MakeKey(RowType::kNetworkTransition, network));
  return value ? std::optional(ParseTransition(*value)) : std::nullopt;
}

std::optional<Transition> FindUnfinishedTransition(const RowStore& store, uint64_t network) {
  const std::optional<Transition> transition = FindTransition(store, network);
  return transition && !transition->is_finished ? transition : std::nullopt;
}

void WriteTransition(Edit& edit, uint64_t network, const Transition& transition) {
  std::string value;
  for (const uint64_t number : {uint64_t{transition.is_down}, transition.first_revision, transition.last_revision,
                                transition.update_digest, uint64_t{transition.is_finished}}) {
    AppendNumber(value, number);
  }
  edit.SetRow(MakeKey(RowType::kNetworkTransition, network), value + transition.serialized_key);
}

void DeleteTransition(Edit& edit, uint64_t network) {
  edit.SetRow(MakeKey(RowType::kNetworkTransition, network), std::nullopt);
}

// Ports carry a copy of their network's state, so that each compiles from its own row.
void PropagateAdminState(Edit& edit, uint64_t network, bool is_down) {
  const auto update_port = [&](Resource& port) {
    if (!edit.ReserveDeletion(port.ByteSizeLong())) return false;
    port.mutable_port()->set_network_admin_state_down(is_down);
    edit.Put(port);
    return true;
  };
  // Disabled ports go first: they give no delta, and a wait for the last step's epoch must cover the project's hosts.
  std::vector<uint64_t> enabled_ports;
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, network, Resource::kPort)) {
    Resource port = edit.GetStore().GetResource(number);
    if (port.port().network_admin_state_down() == is_down) continue;
    if (!port.port().admin_state_down()) {
      enabled_ports.push_back(number);
    } else if (!update_port(port)) {
      return;
    }
  }
  for (const uint64_t number : enabled_ports) {
    if (Resource port = edit.GetStore().GetResource(number); !update_port(port)) return;
  }
}

// Too many ports for one epoch take several steps. The network shows as down only while all of its ports are.
void ChangeAdminState(Edit& edit, const FieldReader& fields, Resource& resource, bool is_down) {
  const std::optional<Transition> transition = FindUnfinishedTransition(edit.GetStore(), resource.number());
  if (!transition && resource.network().admin_state_down() == is_down) return;
  // Two opposite requests would otherwise undo each other's steps.
  if (edit.HasCommittedStep() && (!transition || transition->is_down != is_down)) {
    throw ApiError(503, kNewRequestNeededType,
                   "This request has changed admin_state_up of some or all ports, and another has set the opposite "
                   "value since. To override that, repeat it as a new request.");
  }
  PropagateAdminState(edit, resource.number(), is_down);
  resource.mutable_network()->set_admin_state_down(is_down && !edit.NeedsAnotherStep());
  if (!edit.NeedsAnotherStep() && !edit.IsResumed()) return DeleteTransition(edit, resource.number());
  Transition next{is_down, resource.revision_number(), resource.revision_number(), ComputeUpdateDigest(fields)};
  if (transition && (edit.IsResumed() || (transition->update_digest == next.update_digest &&
                                          transition->last_revision == next.last_revision))) {
    next = *transition;
  }
  const bool has_only_own_steps = next.last_revision == resource.revision_number();
  edit.Put(resource);  // Advances the revision.
  next.last_revision = has_only_own_steps ? resource.revision_number() : 0;
  if (!edit.IsResumed()) next.serialized_key = edit.GetSerializedKey();
  next.is_finished = !edit.NeedsAnotherStep();
  WriteTransition(edit, resource.number(), next);
}

// Ports and their VMs' devices copy the MTU when they are created.
void UpdateMtu(const Edit& edit, FieldReader& fields, Resource& resource) {
  const uint32_t current_mtu = DecodeMtu(resource.network().mtu());
  const auto mtu = fields.TakeInteger("mtu", kMinNetworkMtu, std::max(current_mtu, edit.GetCaller().max_network_mtu));
  if (!mtu || *mtu == current_mtu) return;
  RequireFinishedUpgrade(edit, "Another mtu than 1400");
  RefuseIfUsed(edit, resource, edit.GetIndex().FindFirst(Index::kReference, resource.number(), Resource::kPort));
  resource.mutable_network()->set_mtu(EncodeMtu(*mtu));
}

// It has no ports, which alone these settings would affect.
void RefuseIneffectiveSettings(const FieldReader& fields, const proto::NetworkResource& network) {
  if (!network.is_external()) return;
  if (network.admin_state_down() &&
      (fields.Peek("admin_state_up") != nullptr || fields.Peek("router:external") != nullptr))
    ThrowInvalidInput("admin_state_up", "false",
                      "is not supported on an external network; disable its routers instead");
  if (const json::value* const mtu = fields.Peek("mtu"); mtu != nullptr && network.mtu() != 0)
    ThrowInvalidValue("mtu", *mtu,
                      fmt::format("is not supported on an external network, whose mtu is {}", DecodeMtu(0)));
}

void UpdateNetwork(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::NetworkResource& network = *resource.mutable_network();
  if (const auto enabled = fields.TakeBoolean("port_security_enabled"); enabled && !edit.HasCommittedStep()) {
    network.set_port_security_disabled(!*enabled);
  }
  if (const auto is_up = fields.TakeBoolean("admin_state_up")) ChangeAdminState(edit, fields, resource, !*is_up);
  fields.TakeConstant("shared", false);
  ReadExternalFlag(edit, fields, resource);
  fields.TakeConstant("is_default", false);
  UpdateMtu(edit, fields, resource);
  RefuseIneffectiveSettings(fields, network);
  ReadQosPolicyId(edit, fields, resource);
}

void CreateNetwork(Edit& edit, FieldReader& fields, Resource& resource) {
  if (ReadClusterVersion(edit.GetStore()) > policy::kPreviousClusterVersion)
    resource.mutable_network()->set_mtu(EncodeMtu(edit.GetCaller().max_network_mtu));
  UpdateNetwork(edit, fields, resource);
}

void PrepareNetworkDelete(Edit& edit, const Resource& network) {
  RefuseIfUsed(edit, network, edit.GetIndex().FindFirst(Index::kReference, network.number(), Resource::kPort));
  RefuseIfExternalUsed(edit, network);
  DeleteTransition(edit, network.number());
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, network.number(), Resource::kSubnet)) {
    const Resource subnet = edit.GetStore().GetResource(number);
    if (!edit.ReserveDeletion(subnet.ByteSizeLong())) return;
    ReleaseSubnetPrefix(edit, subnet);
    edit.Delete(number);
  }
}

void RenderNetwork(const Resource& resource, FieldWriter& fields) {
  // Release 0.4.0 has stored both settings for external networks, where they have no effect.
  const bool is_external = resource.network().is_external();
  fields.Set("admin_state_up", is_external || !resource.network().admin_state_down());
  fields.Set("port_security_enabled", !resource.network().port_security_disabled());
  const RowStore* status_store = fields.GetStoreFor("status");
  fields.Set("status", status_store != nullptr && FindUnfinishedTransition(*status_store, resource.number())
                           ? "BUILD"
                           : "ACTIVE");
  fields.Set("shared", false);
  fields.Set("router:external", is_external);
  fields.Set("mtu", DecodeMtu(is_external ? 0 : resource.network().mtu()));
  RenderQosPolicyId(resource, fields);
  if (const RowStore* store = fields.GetStoreFor("subnets")) {
    json::array ids;
    for (const uint64_t subnet : store->GetIndex().List(Index::kReference, resource.number(), Resource::kSubnet)) {
      ids.emplace_back(store->GetResource(subnet).id());
    }
    fields.Set("subnets", std::move(ids));
  }
}

}  // namespace

bool IsRevisionBeforeTransition(const RowStore& store, const Call& call, const Resource& resource, uint64_t revision) {
  if (call.method != "PUT" || !call.HasPath({"v2.0", "networks", "*"})) return false;
  const std::optional<Transition> transition = FindTransition(store, resource.number());
  if (!transition || transition->first_revision != revision ||
      transition->update_digest != ComputeUpdateDigest(FieldReader("network", call.GetBodyField("network")))) {
    return false;
  }
  if (transition->last_revision == resource.revision_number()) return true;
  throw ApiError(503, kNewRequestNeededType,
                 "An earlier attempt has changed admin_state_up of some or all ports, and another write has changed "
                 "the network since. Repeat the request with the current revision_number.");
}

std::vector<NetworkTransition> ListUnfinishedTransitions(const RowStore& store) {
  std::vector<std::pair<uint64_t, Transition>> rows;
  store.VisitRowsFrom(MakeKey(RowType::kNetworkTransition), [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kNetworkTransition) return false;
    rows.emplace_back(ReadNumber(key, 1), ParseTransition(value));
    return true;
  });
  std::vector<NetworkTransition> transitions;
  for (const auto& [number, transition] : rows) {
    const std::optional<Resource> network = transition.is_finished ? std::nullopt : store.FindResource(number);
    if (network)
      transitions.push_back({network->id(), transition.is_down, transition.last_revision, transition.serialized_key});
  }
  return transitions;
}

constinit const ResourceType kNetworkType = {
    .names = GetNames(Resource::kNetwork),
    .create = CreateNetwork,
    .update = UpdateNetwork,
    .prepare_delete = PrepareNetworkDelete,
    .render = RenderNetwork,
};

}  // namespace epochwall::api
