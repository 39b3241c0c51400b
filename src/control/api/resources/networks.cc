#include "control/api/resources/networks.h"

#include "control/api/resources/rendering.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::api {
namespace {

// Ports carry a copy of their network's state, so that each compiles from its own row.
void PropagateAdminState(Edit& edit, const Resource& network) {
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, network.number(), Resource::kPort)) {
    Resource port = edit.GetStore().GetResource(number);
    port.mutable_port()->set_network_admin_state_down(network.network().admin_state_down());
    edit.Put(port);
  }
}

void UpdateNetwork(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::NetworkResource& network = *resource.mutable_network();
  if (const auto enabled = fields.TakeBoolean("port_security_enabled")) network.set_port_security_disabled(!*enabled);
  if (const auto is_up = fields.TakeBoolean("admin_state_up"); is_up && *is_up == network.admin_state_down()) {
    network.set_admin_state_down(!*is_up);
    PropagateAdminState(edit, resource);
  }
  fields.TakeConstant("shared", false);
  fields.TakeConstant("router:external", false);
  fields.TakeConstant("is_default", false);
  const auto mtu = static_cast<int64_t>(packet::kOverlayMtu);
  fields.TakeInteger("mtu", mtu, mtu);
}

void PrepareNetworkDelete(Edit& edit, const Resource& network) {
  RefuseIfUsed(edit, network, edit.GetIndex().FindFirst(Index::kReference, network.number(), Resource::kPort));
  for (const uint64_t subnet : edit.GetIndex().List(Index::kReference, network.number(), Resource::kSubnet)) {
    if (!edit.ReserveDeletion(edit.GetStore().GetResource(subnet).ByteSizeLong())) return;
    edit.Delete(subnet);
  }
}

void RenderNetwork(const Resource& resource, FieldWriter& fields) {
  fields.Set("admin_state_up", !resource.network().admin_state_down());
  fields.Set("port_security_enabled", !resource.network().port_security_disabled());
  fields.Set("status", "ACTIVE");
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

constinit const ResourceType kNetworkType = {
    .names = GetNames(Resource::kNetwork),
    .create = UpdateNetwork,
    .update = UpdateNetwork,
    .prepare_delete = PrepareNetworkDelete,
    .render = RenderNetwork,
};

}  // namespace epochwall::api
