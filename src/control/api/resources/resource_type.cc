#include "control/api/resources/resource_type.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::api {

bool DeleteWithDependents(Edit& edit, const ResourceType& type, const Resource& resource) {
  if (type.prepare_delete != nullptr) type.prepare_delete(edit, resource);
  if (edit.NeedsAnotherStep()) {
    MarkPartlyDeleted(edit, resource.number());
    return false;
  }
  edit.Delete(resource.number());
  return true;
}

void MarkPartlyDeleted(Edit& edit, uint64_t number) {
  Resource remainder = edit.GetStore().GetResource(number);
  if (remainder.deletion_revision() == 0) {
    remainder.set_deletion_revision(remainder.revision_number() - (remainder.epoch() == edit.GetEpoch() ? 1 : 0));
  }
  edit.Put(remainder);
}

void RefuseIfUsed(const View& view, const Resource& resource, uint64_t user) {
  if (user == 0) return;
  const std::string_view name = GetNames(resource.kind_case()).class_name;
  const Resource dependent = view.GetStore().GetResource(user);
  throw ApiError(409, fmt::format("{}InUse", name),
                 fmt::format("{} {} is in use by {} {}.", name, Quote(resource.id()),
                             GetNames(dependent.kind_case()).singular, Quote(dependent.id())));
}

}  // namespace epochwall::api
