#include "control/api/resources/compiled_port.h"

#include "control/api/resources/link_settings.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/store/resource_ids.h"
#include "control/api/store/resource_index.h"

namespace epochwall::api {

proto::Port CompilePort(const Resource& resource) {
  const proto::PortResource& source = resource.port();
  proto::Port port;
  port.set_number(resource.number());
  port.set_fingerprint(ComputePortFingerprint(resource.project().id(), resource.id()));
  port.set_project_fingerprint(ComputeProjectFingerprint(resource.project().id()));
  port.set_network(source.network().number());
  port.set_host(source.host().number());
  port.set_binding(source.binding());
  *port.mutable_previous_hosts() = source.previous_hosts();
  port.set_next_host(source.has_inactive_host() ? source.inactive_host().number() : source.migrating_to().number());
  for (const IpPrefix& prefix : ListPortPrefixes(source)) port.add_addresses(prefix.Encode());
  *port.mutable_claims() = source.claims();
  for (const auto& group : source.security_groups()) port.add_security_groups(group.number());
  port.set_mtu(source.network_mtu());
  port.set_udp_address(source.udp_address());
  port.set_disabled(source.admin_state_down() || source.network_admin_state_down());
  port.set_port_security_disabled(source.port_security_disabled());
  CompilePortLink(resource, port);
  if (source.has_qos()) *port.mutable_qos() = CompileQosBinding(resource);
  return port;
}

}  // namespace epochwall::api
