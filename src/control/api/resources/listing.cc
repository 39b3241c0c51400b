#include "control/api/resources/listing.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/api/request/api_error.h"
#include "control/api/resources/list_filter.h"
#include "control/api/resources/rendering.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxPageSize = 5'000;
constexpr size_t kMaxPageBytes = 8 << 20;

struct Page {
  std::vector<std::string> items;
  std::string first_marker;
  std::string last_marker;
  bool is_full = false;
};

// Null sorts first, as in SQL.
std::strong_ordering CompareValues(const json::value& left, const json::value& right) {
  if (left.is_null() || right.is_null()) return right.is_null() <=> left.is_null();
  if (left.is_string()) return std::string_view(left.get_string()) <=> std::string_view(right.get_string());
  if (left.is_bool()) return left.get_bool() <=> right.get_bool();
  return left.to_number<int64_t>() <=> right.to_number<int64_t>();
}

void CheckSortParameters(const json::object& fields, const std::vector<std::string>& keys,
                         const std::vector<std::string>& directions) {
  if (keys.size() != directions.size())
    ThrowBadRequest("The number of sort_key and sort_dir parameters must be equal.");
  if (keys.size() > fields.size()) ThrowBadRequest("There are more sort_key parameters than fields.");
  for (const std::string& key : keys) {
    const json::value* example = fields.if_contains(key);
    if (example == nullptr || example->is_structured() || HoldsObjects(key))
      ThrowInvalidInput("sort_key", key, "is not a sortable field");
  }
  for (const std::string& direction : directions) {
    if (direction != "asc" && direction != "desc") ThrowInvalidInput("sort_dir", direction, "is neither asc nor desc");
  }
}

void SortCandidates(const View& view, const ResourceType& type, const Call& call, std::vector<uint64_t>& numbers) {
  const std::vector<std::string> keys = call.ListParameters("sort_key");
  const std::vector<std::string> directions = call.ListParameters("sort_dir");
  if (keys.empty() && directions.empty()) return;
  CheckSortParameters(RenderEmptyResource(view, type), keys, directions);
  std::vector<std::pair<json::object, uint64_t>> entries;
  entries.reserve(numbers.size());
  for (const uint64_t number : numbers) {
    entries.emplace_back(RenderResource(type, &view.GetStore(), view.GetStore().GetResource(number), keys), number);
  }
  std::ranges::stable_sort(entries, [&](const auto& left, const auto& right) {
    for (size_t index = 0; index < keys.size(); ++index) {
      const auto order = CompareValues(left.first.at(keys[index]), right.first.at(keys[index]));
      if (std::is_neq(order)) return std::is_lt(order) == (directions[index] == "asc");
    }
    return false;
  });
  std::ranges::transform(entries, numbers.begin(), [](const auto& entry) { return entry.second; });
}

// The ID alone could later be that of a new resource, whose position in the list is another.
std::string FormatMarker(const Resource& resource) { return fmt::format("{}.{}", resource.id(), resource.number()); }

// Accepts a link's marker or an ID.
std::optional<uint64_t> FindMarker(const View& view, const ResourceType& type, const Call& call) {
  const std::string marker = call.FindParameter("marker").value_or("");
  if (marker.empty()) return std::nullopt;
  const std::optional<Resource> linked = view.Find(type.names.kind, marker.substr(0, marker.find('.')));
  if (linked && FormatMarker(*linked) == marker) return linked->number();
  return view.Get(type.names.kind, marker, "marker").number();
}

Page CollectPage(const View& view, const ResourceType& type, const ListFilter& filter, const Call& call,
                 std::span<const uint64_t> numbers) {
  const size_t limit = call.FindIntegerParameter("limit").value_or(0);
  const size_t page_size = limit == 0 ? kMaxPageSize : std::min(limit, kMaxPageSize);
  const std::vector<std::string> selection = call.ListParameters("fields");
  Page page;
  size_t byte_count = 0;
  for (const uint64_t number : numbers) {
    const Resource resource = view.GetStore().GetResource(number);
    if (!filter.Matches(resource)) continue;
    page.last_marker = FormatMarker(resource);
    if (page.items.empty()) page.first_marker = page.last_marker;
    AppendResource(type, view.GetStore(), resource, selection, view.GetCaller().client, page.items.emplace_back());
    byte_count += page.items.back().size();
    page.is_full = page.items.size() == page_size || byte_count >= kMaxPageBytes;
    if (page.is_full) break;
  }
  return page;
}

json::object MakeLink(const Call& call, const std::string& marker, bool is_previous) {
  std::string url = call.base_url + call.path + "?";
  for (const auto& [name, value] : call.parameters) {
    if (name != "marker" && name != "page_reverse")
      url += fmt::format("{}={}&", EncodeUrlComponent(name), EncodeUrlComponent(value));
  }
  url += fmt::format("marker={}{}", EncodeUrlComponent(marker), is_previous ? "&page_reverse=True" : "");
  return {{"rel", is_previous ? "previous" : "next"}, {"href", url}};
}

// As in Neutron, a full page links to the following one even if that is empty. The empty page links back with no
// marker.
json::array MakeLinks(const Call& call, const Page& page, bool is_reversed) {
  json::array links;
  const bool is_paginated = page.is_full || call.FindParameter("limit") || call.FindParameter("marker");
  if (!is_paginated) return links;
  if (is_reversed || page.is_full) links.push_back(MakeLink(call, page.last_marker, false));
  if (!is_reversed || page.is_full) links.push_back(MakeLink(call, page.first_marker, true));
  return links;
}

}  // namespace

std::string ShowResource(const View& view, const ResourceType& type, const Call& call) {
  std::string body = fmt::format(R"({{"{}":)", type.names.singular);
  AppendResource(type, view.GetStore(), view.Get(type.names.kind, call.segments[2]), call.ListParameters("fields"),
                 view.GetCaller().client, body);
  body += '}';
  return body;
}

std::string ListResources(const View& view, const ResourceType& type, const Call& call) {
  const ListFilter filter(view, type, call);
  const std::optional<uint64_t> marker = FindMarker(view, type, call);
  std::vector<uint64_t> numbers = filter.ListCandidates(marker);
  SortCandidates(view, type, call, numbers);
  const bool is_reversed =
      ReadBoolean("page_reverse", json::value(call.FindParameter("page_reverse").value_or("false")));
  if (is_reversed) std::ranges::reverse(numbers);
  const auto first = marker ? std::ranges::find(numbers, *marker) + 1 : numbers.begin();
  Page page = CollectPage(view, type, filter, call, {first, numbers.end()});
  if (is_reversed) {
    std::ranges::reverse(page.items);
    std::swap(page.first_marker, page.last_marker);
  }
  std::string body = fmt::format(R"({{"{}":[{}])", type.names.plural, fmt::join(page.items, ","));
  if (const json::array links = MakeLinks(call, page, is_reversed); !links.empty()) {
    body += fmt::format(R"(,"{}_links":{})", type.names.plural, json::serialize(links));
  }
  body += '}';
  return body;
}

}  // namespace epochwall::api
