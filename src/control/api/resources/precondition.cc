#include "control/api/resources/precondition.h"

#include <fmt/format.h>

#include <set>

#include "control/api/request/api_error.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {
namespace {

[[noreturn]] void ThrowChanged(ResourceKind kind, std::string_view id, Epoch epoch) {
  throw ApiError(412, "PreconditionFailed",
                 fmt::format("{} {} has changed since epoch {}.", GetNames(kind).class_name, Quote(id), epoch));
}

// Without repeats, so that a request reads no group more than twice.
std::set<std::string_view> ReadTexts(std::string_view field, const json::value& list) {
  std::set<std::string_view> texts;
  for (const json::value& value : ReadArray(field, list, SIZE_MAX)) texts.insert(ReadText(field, value));
  return texts;
}

void CheckGroups(const Edit& edit, ResourceKind kind, uint64_t project, Epoch epoch, const json::value& selection) {
  FieldReader fields(GetNames(kind).plural, selection);
  const std::set<std::string_view> ids = ReadTexts("ids", fields.TakeRequired("ids"));
  const json::value* const names = fields.TakeUnlessNull("names");
  fields.Finish();
  const auto check = [&](const Resource& group) {
    if (group.epoch() == edit.GetEpoch()) return;  // The operator's first write has just created the default group.
    if (group.epoch() > epoch) ThrowChanged(kind, group.id(), epoch);
  };
  for (const std::string_view id : ids) {
    const std::optional<Resource> group = edit.Find(kind, id);
    if (!group) ThrowChanged(kind, id, epoch);
    check(*group);
  }
  if (names == nullptr) {
    for (const uint64_t number : edit.GetIndex().List(Index::kProject, kind, project))
      check(edit.GetStore().GetResource(number));
    return;
  }
  for (const std::string_view name : ReadTexts("names", *names)) {
    for (const uint64_t number : edit.GetIndex().List(Index::kName, HashText(name, kind), project)) {
      const Resource group = edit.GetStore().GetResource(number);
      if (group.kind_case() == kind && group.name() == name) check(group);
    }
  }
}

}  // namespace

void CheckPrecondition(const Edit& edit, const json::value& precondition) {
  FieldReader fields("if_unchanged", precondition);
  const Epoch epoch = ReadInteger("epoch", fields.TakeRequired("epoch"), 0, INT64_MAX);
  const json::value* const given = fields.TakeUnlessNull("generation");
  const uint64_t generation = given != nullptr ? ReadInteger("generation", *given, 0, INT64_MAX) : GetGeneration(epoch);
  // A restore brings groups back with older epochs, or with those of another cluster.
  if (generation != GetGeneration(edit.GetHeadEpoch())) {
    throw ApiError(412, "PreconditionFailed",
                   fmt::format("if_unchanged is of generation {}; the current generation is {}.", generation,
                               GetGeneration(edit.GetHeadEpoch())));
  }
  const std::string_view project_id = ReadText("project_id", fields.TakeRequired("project_id"));
  const uint64_t project = edit.Get(Resource::kProjectSettings, project_id, "project_id").number();
  for (const ResourceKind kind : {Resource::kSecurityGroup, Resource::kAddressGroup}) {
    if (const json::value* selection = fields.TakeUnlessNull(GetNames(kind).plural))
      CheckGroups(edit, kind, project, epoch, *selection);
  }
  fields.Finish();
}

}  // namespace epochwall::api
