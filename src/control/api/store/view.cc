#include "control/api/store/view.h"

#include <fmt/format.h>

#include <set>

#include "control/api/request/api_error.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {
namespace {

[[noreturn]] void ThrowNotFound(ResourceKind kind, std::string_view id, std::string_view field) {
  const std::string_view name = GetNames(kind).class_name;
  const std::string origin = field.empty() ? "" : fmt::format(" ({})", field);
  throw ApiError(404, fmt::format("{}NotFound", name),
                 fmt::format("{} {}{} could not be found.", name, Quote(id), origin));
}

// The external networks or the shared QoS policies, which may belong to any project.
std::vector<uint64_t> ListPublicResources(const View& view, ResourceKind kind) {
  if (kind == Resource::kQosPolicy) return view.GetIndex().List(Index::kReference, kSharedQosPoliciesOwner, kind);
  return kind == Resource::kNetwork ? view.ListExternalNetworks() : std::vector<uint64_t>();
}

}  // namespace

proto::Reference MakeReference(const Resource& resource) {
  proto::Reference reference;
  reference.set_number(resource.number());
  reference.set_id(resource.id());
  return reference;
}

void RefuseIfPartlyDeleted(const Resource& resource) {
  if (resource.deletion_revision() == 0) return;
  throw ApiError(409, "DeletionInProgress",
                 fmt::format("{} {} is partly deleted; if its DELETE was interrupted, repeat it.",
                             GetNames(resource.kind_case()).class_name, Quote(resource.id())));
}

bool View::IsVisible(const Resource& resource) const {
  return caller_.IsOperator() || resource.project().number() == ToNumber(caller_.tenant) ||
         resource.address_group().shared() || resource.network().is_external() || resource.has_subnet_pool() ||
         resource.qos_policy().shared();
}

std::optional<Resource> View::Find(ResourceKind kind, std::string_view id) const {
  std::optional<Resource> resource = store_.FindResource(kind, id);
  if (resource && !IsVisible(*resource)) resource.reset();
  return resource;
}

Resource View::Get(ResourceKind kind, std::string_view id, std::string_view field) const {
  std::optional<Resource> resource = Find(kind, id);
  if (!resource) ThrowNotFound(kind, id, field);
  return std::move(*resource);
}

Resource View::GetReferenced(uint64_t project, ResourceKind kind, std::string_view id, std::string_view field) const {
  Resource resource = Get(kind, id, field);
  if (resource.project().number() != project && !resource.address_group().shared()) ThrowNotFound(kind, id, field);
  RefuseIfPartlyDeleted(resource);
  return resource;
}

proto::Reference View::SelectProject(const std::optional<std::string>& project_id) const {
  if (project_id && *project_id != caller_.project_id) {
    RequireOperator(fmt::format("specify another project_id than its own ({})", Quote(*project_id)));
    return MakeReference(Get(Resource::kProjectSettings, *project_id, "project_id"));
  }
  proto::Reference project;
  project.set_number(ToNumber(caller_.keystone_project != TenantId{} ? caller_.keystone_project : caller_.tenant));
  project.set_id(caller_.project_id);
  return project;
}

std::vector<uint64_t> View::List(ResourceKind kind) const {
  if (caller_.IsOperator() || kind == Resource::kSubnetPool)
    return GetIndex().List(Index::kProject, kind, std::nullopt);
  std::vector<uint64_t> numbers = GetIndex().List(Index::kProject, kind, ToNumber(caller_.tenant));
  const auto own_count = std::ssize(numbers);
  for (const uint64_t number : ListPublicResources(*this, kind)) {
    if (!std::binary_search(numbers.begin(), numbers.begin() + own_count, number)) numbers.push_back(number);
  }
  if (kind == Resource::kAddressGroup) {
    for (const uint64_t number : GetIndex().List(Index::kProject, kind, ToNumber(kOperatorTenant))) {
      if (IsVisible(store_.GetResource(number))) numbers.push_back(number);
    }
  }
  return numbers;
}

std::vector<uint64_t> View::ListByName(ResourceKind kind, std::string_view name, std::optional<uint64_t> project,
                                       size_t max_count) const {
  std::vector<uint64_t> numbers;
  const auto add_matches = [&](std::optional<uint64_t> owner) {
    for (const uint64_t number : GetIndex().List(Index::kName, HashText(name, kind), owner)) {
      if (numbers.size() == max_count) return;
      const Resource resource = store_.GetResource(number);
      if (resource.kind_case() == kind && resource.name() == name && IsVisible(resource)) numbers.push_back(number);
    }
  };
  if (project || caller_.IsOperator()) {
    add_matches(project);
  } else {
    add_matches(ToNumber(caller_.tenant));
    if (kind == Resource::kAddressGroup || kind == Resource::kSubnetPool) add_matches(ToNumber(kOperatorTenant));
    std::set<uint64_t> owners;
    for (const uint64_t number : ListPublicResources(*this, kind))
      owners.insert(store_.GetResource(number).project().number());
    owners.erase(ToNumber(caller_.tenant));
    for (const uint64_t owner : owners) add_matches(owner);
  }
  return numbers;
}

std::vector<uint64_t> View::ListExternalNetworks() const {
  return GetIndex().List(Index::kReference, kExternalNetworksOwner, Resource::kNetwork);
}

void View::RequireOperator(std::string_view action) const {
  if (!caller_.IsOperator()) ThrowForbidden(action);
}

}  // namespace epochwall::api
