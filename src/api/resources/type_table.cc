#include "api/resources/type_table.h"

#include "api/resources/address_groups.h"
#include "api/resources/cluster.h"
#include "api/resources/networks.h"
#include "api/resources/ports.h"
#include "api/resources/projects.h"
#include "api/resources/rules.h"
#include "api/resources/security_groups.h"
#include "api/resources/subnets.h"

namespace epochwall::api {
namespace {

// In the order of kResourceNames.
constexpr std::array<const ResourceType*, kResourceNames.size()> kTypes = {
    &kProjectType, &kHostType,          &kNetworkType, &kSubnetType,
    &kPortType,    &kSecurityGroupType, &kRuleType,    &kAddressGroupType};

}  // namespace

const ResourceType& GetResourceType(ResourceKind kind) { return *kTypes[&GetNames(kind) - kResourceNames.data()]; }

const ResourceType* FindNeutronType(std::string_view path) {
  for (const ResourceNames& names : kNeutronNames) {
    // Neutron also routes the spelling with underscores.
    if (names.path == path || names.plural == path) return &GetResourceType(names.kind);
  }
  return nullptr;
}

}  // namespace epochwall::api
