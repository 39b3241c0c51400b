#include "control/api/resources/port_bindings.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/link_settings.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/instance_ports.h"

namespace epochwall::api {
namespace {

struct Profile {
  std::string udp_address;
  std::string migrating_to;
};

Profile ReadProfile(const std::string& field, const json::value* value) {
  Profile profile;
  if (value == nullptr || value->is_null()) return profile;
  FieldReader fields(field, *value);
  if (const json::value* address = fields.TakeUnlessNull("udp_address")) {
    const Endpoint endpoint = ReadEndpoint(field + ".udp_address", *address);
    if (endpoint.address >> 24 != IN_LOOPBACKNET)
      ThrowInvalidValue(field + ".udp_address", *address, "is not a loopback address");
    profile.udp_address = endpoint.ToString();
  }
  profile.migrating_to = fields.TakeNonEmptyText("migrating_to").value_or("");
  fields.TakeBoolean(
      "os_vif_delegation");  // Nova's libvirt driver sends it in each live migration; it has no effect on `tap`.
  fields.Finish();
  return profile;
}

json::object RenderProfile(const Profile& profile) {
  json::object object;
  if (!profile.udp_address.empty()) object["udp_address"] = profile.udp_address;
  if (!profile.migrating_to.empty()) object["migrating_to"] = profile.migrating_to;
  return object;
}

// A migration that began before its destination was drained may finish: the VM may have moved already.
proto::Reference ResolveHost(const View& view, std::string_view field, const std::string& host_id,
                             const proto::PortResource& port) {
  const auto host = view.Find(Resource::kHost, host_id);
  if (!host) ThrowInvalidInput(field, host_id, "is not a registered host");
  if (host->host().is_gateway()) ThrowInvalidInput(field, host_id, "is a gateway, which has no ports");
  if (host->host().draining() && host_id != port.inactive_host().id() && host_id != port.migrating_to().id())
    throw ApiError(409, "HostDraining", fmt::format("{} {} is draining.", field, Quote(host_id)));
  return MakeReference(*host);
}

void ClearInactiveBinding(proto::PortResource& port) {
  port.clear_inactive_host();
  port.clear_inactive_udp_address();
}

void SetHost(const Edit& edit, const std::string& host_id, proto::PortResource& port) {
  if (host_id == port.host().id()) return;
  if (port.has_host()) {
    port.clear_previous_hosts();
    port.add_previous_hosts(port.host().number());
  }
  port.clear_host();
  port.set_binding(edit.GetEpoch());
  if (!host_id.empty()) *port.mutable_host() = ResolveHost(edit, "binding:host_id", host_id, port);
  if (host_id == port.inactive_host().id()) ClearInactiveBinding(port);
}

// No verdict covers udp_address, so only a new binding keeps a cut-off host from serving the previous VM.
void SetUdpAddress(const Edit& edit, const std::string& address, proto::PortResource& port) {
  if (port.has_host() && port.udp_address() != address) port.set_binding(edit.GetEpoch());
  port.set_udp_address(address);
}

void SetProfile(const Edit& edit, const Profile& profile, proto::PortResource& port) {
  SetUdpAddress(edit, profile.udp_address, port);
  if (profile.migrating_to.empty()) return port.clear_migrating_to();
  if (profile.migrating_to == port.migrating_to().id()) return;
  RequireFinishedUpgrade(edit, "binding:profile.migrating_to");
  *port.mutable_migrating_to() = ResolveHost(edit, "binding:profile.migrating_to", profile.migrating_to, port);
}

void RenderBinding(const Resource& resource, bool is_active, const std::string& prefix, FieldWriter& fields) {
  const proto::PortResource& port = resource.port();
  fields.Set(prefix + "profile", RenderProfile(is_active ? Profile{port.udp_address(), port.migrating_to().id()}
                                                         : Profile{port.inactive_udp_address()}));
  fields.Set(prefix + "vnic_type", "normal");
  const bool has_device =
      port.has_link_in_policy() && (is_active ? port.udp_address() : port.inactive_udp_address()).empty();
  fields.Set(prefix + "vif_type", is_active && !port.has_host() ? "unbound" : has_device ? "tap" : "other");
  fields.Set(prefix + "vif_details", json::object{{"port_number", resource.number()}});
}

json::object RenderListedBinding(const Resource& resource, bool is_active) {
  FieldWriter fields(nullptr, {});
  fields.Set("host", is_active ? resource.port().host().id() : resource.port().inactive_host().id());
  fields.Set("status", is_active ? "ACTIVE" : "INACTIVE");
  RenderBinding(resource, is_active, "", fields);
  return fields.TakeObject();
}

// Throws a 404 if the port has no binding to `host_id`.
bool IsActiveBinding(const Resource& resource, const std::string& host_id) {
  const proto::PortResource& port = resource.port();
  if (!host_id.empty() && (host_id == port.host().id() || host_id == port.inactive_host().id()))
    return host_id == port.host().id();
  throw ApiError(404, "PortBindingNotFound",
                 fmt::format("Port {} has no binding to host {}.", resource.id(), Quote(host_id)));
}

// Returns whether the new binding is active.
bool CreateBinding(const Edit& edit, const Call& call, proto::PortResource& port) {
  RequireFinishedUpgrade(edit, "The extension binding-extended");
  FieldReader fields("binding", call.GetBodyField("binding"));
  const std::string host_id(ReadText("host", fields.TakeRequired("host")));
  const Profile profile = ReadProfile("profile", fields.Take("profile"));
  fields.TakeConstant("vnic_type", "normal");
  fields.Finish();
  const proto::Reference host = ResolveHost(edit, "host", host_id, port);
  if (host_id == port.host().id() || port.has_inactive_host()) {
    throw ApiError(409, "PortBindingAlreadyExists",
                   fmt::format("The port has a binding to host {}; delete that first.",
                               Quote(host_id == port.host().id() ? host_id : port.inactive_host().id())));
  }
  if (port.has_host()) {
    *port.mutable_inactive_host() = host;
    port.set_inactive_udp_address(profile.udp_address);
    return false;
  }
  SetHost(edit, host_id, port);
  SetProfile(edit, profile, port);
  return true;
}

// The active binding becomes the inactive one.
void ActivateBinding(const Edit& edit, proto::PortResource& port) {
  const proto::PortResource before = port;
  SetHost(edit, before.inactive_host().id(), port);
  SetUdpAddress(edit, before.inactive_udp_address(), port);
  if (!before.has_host()) return;
  *port.mutable_inactive_host() = before.host();
  port.set_inactive_udp_address(before.udp_address());
}

}  // namespace

void ReadBindingFields(const Edit& edit, FieldReader& fields, proto::PortResource& port) {
  if (const json::value* value = fields.Take("binding:host_id")) {
    const std::string host_id(value->is_null() ? "" : ReadText("binding:host_id", *value));
    edit.RequireOperator(fmt::format("set binding:host_id ({})", Quote(host_id)));
    SetHost(edit, host_id, port);
    if (host_id.empty()) ClearInactiveBinding(port);
  }
  if (const json::value* profile = fields.Take("binding:profile")) {
    edit.RequireOperator(fmt::format("set binding:profile ({})", Quote(json::serialize(*profile))));
    SetProfile(edit, ReadProfile("binding:profile", profile), port);
  }
  if (fields.TakeBoolean("binding:rebooted").value_or(false)) {
    edit.RequireOperator("set binding:rebooted");
    port.set_binding(edit.GetEpoch());
    port.set_reboot_epoch(edit.GetEpoch());
  }
  fields.TakeConstant("binding:vnic_type", "normal");
}

void RenderBindingFields(const Resource& resource, FieldWriter& fields) {
  fields.Set("binding:host_id", resource.port().host().id());
  RenderBinding(resource, /*is_active=*/true, "binding:", fields);
}

void ClearMigration(proto::PortResource& port) {
  ClearInactiveBinding(port);
  port.clear_migrating_to();
}

bool IsBindingPath(const Call& call) {
  return call.segments.size() >= 4 && call.segments[1] == "ports" && call.segments[3] == "bindings";
}

std::string ReadBindings(const View& view, const Call& call) {
  view.RequireOperator("read a port's bindings");
  call.RefuseParametersExcept({});
  const Resource resource = view.Get(Resource::kPort, call.segments[2]);
  if (call.segments.size() > 5) call.ThrowUnknownPath();
  if (call.segments.size() == 5)
    return json::serialize(
        json::object{{"binding", RenderListedBinding(resource, IsActiveBinding(resource, call.segments[4]))}});
  json::array bindings;
  if (resource.port().has_host()) bindings.push_back(RenderListedBinding(resource, /*is_active=*/true));
  if (resource.port().has_inactive_host()) bindings.push_back(RenderListedBinding(resource, /*is_active=*/false));
  return json::serialize(json::object{{"bindings", std::move(bindings)}});
}

proto::OperationResult WriteBindings(Edit& edit, const Call& call, Resource resource) {
  edit.RequireOperator("change a port's bindings");
  proto::PortResource& port = *resource.mutable_port();
  const bool is_activation = call.HasPath({"v2.0", "ports", "*", "bindings", "*", "activate"});
  if (call.segments.size() > 5 && !is_activation) call.ThrowUnknownPath();
  PublishPortLink(edit, port);
  proto::OperationResult result = MakeResult(204);
  if (call.segments.size() == 4 && call.method == "POST") {
    const bool is_active = CreateBinding(edit, call, port);
    result = MakeResult(201, json::object{{"binding", RenderListedBinding(resource, is_active)}});
  } else if (call.segments.size() == 5 && call.method == "DELETE") {
    IsActiveBinding(resource, call.segments[4]) ? SetHost(edit, "", port) : ClearInactiveBinding(port);
    RecordPortUnbinding(edit, resource);
  } else if (is_activation && call.method == "PUT") {
    if (IsActiveBinding(resource, call.segments[4]))
      throw ApiError(409, "PortBindingAlreadyActive",
                     fmt::format("The binding to host {} is active.", Quote(port.host().id())));
    ActivateBinding(edit, port);
    result = MakeResult(200, RenderListedBinding(resource, /*is_active=*/true));  // Neutron does not wrap this one.
  } else {
    call.ThrowUnsupportedMethod();
  }
  UpdateRouterOfPort(edit, resource);
  edit.Put(resource);
  return result;
}

}  // namespace epochwall::api
