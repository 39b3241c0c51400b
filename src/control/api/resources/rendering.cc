#include "control/api/resources/rendering.h"

#include <fmt/format.h>

#include "absl/time/civil_time.h"

namespace epochwall::api {

std::string FormatTime(int64_t seconds) {
  const absl::CivilSecond time = absl::CivilSecond(1970) + seconds;
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}Z", time.year(), time.month(), time.day(), time.hour(),
                     time.minute(), time.second());
}

json::object RenderResource(const ResourceType& type, const RowStore* store, const Resource& resource,
                            FieldSelection selection, json::storage_ptr storage, proto::ClientLibrary client) {
  FieldWriter fields(store, selection, std::move(storage), client);
  if (!type.names.path.empty()) {
    fields.Set("id", resource.id());
    if (HasName(type.names.kind)) fields.Set("name", resource.name());
    fields.Set("description", resource.description());
    fields.Set("project_id", resource.project().id());
    fields.Set("tenant_id", resource.project().id());
    fields.Set("tags", RenderStrings(resource.tags()));
    if (fields.IsSelected("created_at")) fields.Set("created_at", FormatTime(resource.created_at()));
    if (fields.IsSelected("updated_at")) fields.Set("updated_at", FormatTime(resource.updated_at()));
    fields.Set("revision_number", resource.revision_number());
  }
  fields.Set("epoch", resource.epoch());
  type.render(resource, fields);
  return fields.TakeObject();
}

void AppendResource(const ResourceType& type, const RowStore& store, const Resource& resource, FieldSelection selection,
                    proto::ClientLibrary client, std::string& output) {
  unsigned char buffer[8192];  // Holds a usual resource, which otherwise takes some 60 allocations.
  json::monotonic_resource arena(buffer);
  const json::object object = RenderResource(type, &store, resource, selection, &arena, client);
  output += json::serialize(object);
  if (!resource.has_address_group() || !FieldWriter(&store, selection).IsSelected("addresses")) return;
  output.pop_back();
  output += object.empty() ? R"("addresses":[)" : R"(,"addresses":[)";
  store.AppendMembersJson(resource.number(), output);
  output += "]}";
}

}  // namespace epochwall::api
