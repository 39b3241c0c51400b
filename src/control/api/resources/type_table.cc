#include "control/api/resources/type_table.h"

#include "control/api/resources/address_groups.h"
#include "control/api/resources/cluster.h"
#include "control/api/resources/floating_ips.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/networks.h"
#include "control/api/resources/ports.h"
#include "control/api/resources/projects.h"
#include "control/api/resources/qos_policies.h"
#include "control/api/resources/routers.h"
#include "control/api/resources/rules.h"
#include "control/api/resources/security_groups.h"
#include "control/api/resources/subnet_pools.h"
#include "control/api/resources/subnets.h"

namespace epochwall::api {
namespace {

// In the order of kResourceNames.
constexpr std::array<const ResourceType*, kResourceNames.size()> kTypes = {
    &kProjectType,       &kHostType,      &kNetworkType,      &kSubnetType, &kPortType,
    &kSecurityGroupType, &kRuleType,      &kAddressGroupType, &kRouterType, &kFloatingIpType,
    &kSubnetPoolType,    &kQosPolicyType, &kLogType};

}  // namespace

const ResourceType& GetResourceType(ResourceKind kind) { return *kTypes[&GetNames(kind) - kResourceNames.data()]; }

const ResourceType* FindNeutronType(std::string_view path) {
  for (const ResourceNames& names : kNeutronNames) {
    // Neutron also routes the spelling with underscores.
    const bool has_prefix = names.path.find('/') != std::string_view::npos;
    if (names.path == path || (names.plural == path && !has_prefix)) return &GetResourceType(names.kind);
  }
  return nullptr;
}

}  // namespace epochwall::api
