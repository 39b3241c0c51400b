#include "api/resources/resource_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr std::array kTypes = {&kProjectType, &kHostType,          &kNetworkType, &kSubnetType,
                               &kPortType,    &kSecurityGroupType, &kRuleType,    &kAddressGroupType};

}  // namespace

std::span<const ResourceType* const> ListNeutronTypes() { return std::span(kTypes).subspan(2); }

const ResourceType& GetResourceType(ResourceKind kind) {
  const auto type = std::ranges::find(kTypes, kind, &ResourceType::kind);
  if (type == kTypes.end())
    throw std::invalid_argument(fmt::format("unknown resource kind {}", static_cast<int>(kind)));
  return **type;
}

const ResourceType* FindNeutronType(std::string_view path) {
  for (const ResourceType* type : ListNeutronTypes()) {
    // Neutron also routes the spelling with underscores.
    if (type->path == path || type->plural == path) return type;
  }
  return nullptr;
}

void RefuseIfUsed(const View& view, const Resource& resource, uint64_t user) {
  if (user == 0) return;
  const std::string_view name = GetClassName(resource.kind_case());
  const Resource dependent = view.GetStore().GetResource(user);
  throw ApiError(409, fmt::format("{}InUse", name),
                 fmt::format("{} {} is in use by {} {}.", name, Quote(resource.id()),
                             GetResourceType(dependent.kind_case()).singular, Quote(dependent.id())));
}

}  // namespace epochwall::api
