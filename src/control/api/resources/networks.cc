#include "control/api/resources/networks.h"

#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/rendering.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::api {
namespace {

// A change of admin_state_up that has reached only some ports. Its row holds these fields as numbers.
struct Transition {
  bool is_down;
  uint64_t first_revision;  // The network's, before the steps.
  uint64_t last_revision;   // After the latest step.
  uint64_t update_digest;   // Of the request that ran the steps since `first_revision`.
};

uint64_t ComputeUpdateDigest(const FieldReader& fields) {
  return ReadNumber(ComputeSha256(json::serialize(fields.GetObject())));
}

std::optional<Transition> FindTransition(const RowStore& store, uint64_t network) {
  const RowValue value = store.Find(MakeKey(RowType::kNetworkTransition, network));
  if (!value) return std::nullopt;
  const std::vector<uint64_t> numbers = ReadNumbers(*value);
  return Transition{numbers.at(0) != 0, numbers.at(1), numbers.at(2), numbers.at(3)};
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
  const std::optional<Transition> transition = FindTransition(edit.GetStore(), resource.number());
  if (!transition && resource.network().admin_state_down() == is_down) return;
  // Two opposite requests would otherwise undo each other's steps forever.
  if (edit.IsLaterStep() && transition && transition->is_down != is_down) {
    throw ApiError(409, "Conflict", "Another request is changing admin_state_up to the opposite value.");
  }
  PropagateAdminState(edit, resource.number(), is_down);
  resource.mutable_network()->set_admin_state_down(is_down && !edit.NeedsAnotherStep());
  if (!edit.NeedsAnotherStep()) return DeleteTransition(edit, resource.number());
  const uint64_t digest = ComputeUpdateDigest(fields);
  const bool continues =
      transition && transition->update_digest == digest && transition->last_revision == resource.revision_number();
  const uint64_t first_revision = continues ? transition->first_revision : resource.revision_number();
  edit.Put(resource);  // Advances the revision.
  std::string value;
  for (const uint64_t number : {uint64_t{is_down}, first_revision, resource.revision_number(), digest})
    AppendNumber(value, number);
  edit.SetRow(MakeKey(RowType::kNetworkTransition, resource.number()), std::move(value));
}

void UpdateNetwork(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::NetworkResource& network = *resource.mutable_network();
  if (const auto enabled = fields.TakeBoolean("port_security_enabled")) network.set_port_security_disabled(!*enabled);
  if (const auto is_up = fields.TakeBoolean("admin_state_up")) ChangeAdminState(edit, fields, resource, !*is_up);
  fields.TakeConstant("shared", false);
  fields.TakeConstant("router:external", false);
  fields.TakeConstant("is_default", false);
  const auto mtu = static_cast<int64_t>(packet::kOverlayMtu);
  fields.TakeInteger("mtu", mtu, mtu);
}

void PrepareNetworkDelete(Edit& edit, const Resource& network) {
  RefuseIfUsed(edit, network, edit.GetIndex().FindFirst(Index::kReference, network.number(), Resource::kPort));
  DeleteTransition(edit, network.number());
  for (const uint64_t subnet : edit.GetIndex().List(Index::kReference, network.number(), Resource::kSubnet)) {
    if (!edit.ReserveDeletion(edit.GetStore().GetResource(subnet).ByteSizeLong())) return;
    edit.Delete(subnet);
  }
}

void RenderNetwork(const Resource& resource, FieldWriter& fields) {
  fields.Set("admin_state_up", !resource.network().admin_state_down());
  fields.Set("port_security_enabled", !resource.network().port_security_disabled());
  const RowStore* status_store = fields.GetStoreFor("status");
  fields.Set("status",
             status_store != nullptr && FindTransition(*status_store, resource.number()) ? "BUILD" : "ACTIVE");
  fields.Set("shared", false);
  fields.Set("router:external", false);
  fields.Set("mtu", packet::kOverlayMtu);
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
  return transition && transition->first_revision == revision &&
         transition->last_revision == resource.revision_number() &&
         transition->update_digest == ComputeUpdateDigest(FieldReader("network", call.GetBodyField("network")));
}

constinit const ResourceType kNetworkType = {
    .names = GetNames(Resource::kNetwork),
    .create = UpdateNetwork,
    .update = UpdateNetwork,
    .prepare_delete = PrepareNetworkDelete,
    .render = RenderNetwork,
};

}  // namespace epochwall::api
