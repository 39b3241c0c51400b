#include "control/api/resources/tags.h"

#include <fmt/format.h>

#include <set>

#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/rendering.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxTagCount = 50;

[[noreturn]] void ThrowTagNotFound(std::string_view tag) {
  throw ApiError(404, "TagNotFound", fmt::format("Tag {} could not be found.", Quote(tag)));
}

}  // namespace

void SetTags(const json::value& values, Resource& resource) {
  std::set<std::string_view> tags;
  for (const json::value& value : ReadArray("tags", values, kMaxTagCount)) tags.insert(ReadText("tags", value));
  resource.clear_tags();
  for (const std::string_view tag : tags) resource.add_tags(std::string(tag));
}

HttpResponse ReadTags(const Call& call, const Resource& resource) {
  if (call.segments.size() == 4) {
    return MakeJsonResponse(200, serialize(json::object{{"tags", RenderStrings(resource.tags())}}));
  }
  if (std::ranges::binary_search(resource.tags(), call.segments[4])) return MakeJsonResponse(204, "");
  ThrowTagNotFound(call.segments[4]);
}

proto::OperationResult WriteTags(Edit& edit, const Call& call, Resource resource) {
  const bool names_tag = call.segments.size() == 5;
  if (names_tag && call.method == "POST") call.ThrowUnsupportedMethod();
  std::set<std::string> tags(resource.tags().begin(), resource.tags().end());
  if (!names_tag && call.method != "POST") tags.clear();
  if (call.method == "DELETE") {
    if (names_tag && tags.erase(call.segments[4]) == 0) ThrowTagNotFound(call.segments[4]);
  } else if (names_tag) {
    tags.insert(call.segments[4]);
  } else {
    for (const json::value& tag : ReadArray("tags", call.GetBodyField("tags"), kMaxTagCount)) {
      tags.emplace(ReadText("tags", tag));
    }
  }
  SetTags(RenderStrings(tags), resource);
  edit.Put(resource);
  if (call.method == "DELETE") return MakeResult(204);
  return names_tag ? MakeResult(201) : MakeResult(200, json::object{{"tags", RenderStrings(tags)}});
}

}  // namespace epochwall::api
