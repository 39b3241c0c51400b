#include "control/api/identity/entities.h"

#include <fmt/format.h>

#include <boost/url/url.hpp>

#include "absl/time/time.h"
#include "control/api/request/api_error.h"
#include "control/api/store/caller.h"

namespace epochwall::api {
namespace {

constexpr std::string_view kRegion = "RegionOne";

json::object RenderService(std::string_view type, std::string_view name, const std::string& url) {
  json::array endpoints;
  for (const std::string_view interface : {"public", "internal", "admin"}) {
    endpoints.push_back({{"id", fmt::format("{}-{}", type, interface)},
                         {"interface", interface},
                         {"region", kRegion},
                         {"region_id", kRegion},
                         {"url", url}});
  }
  return {{"id", type}, {"type", type}, {"name", name}, {"endpoints", std::move(endpoints)}};
}

bool MatchesFilters(const Call& call, const json::object& entity) {
  return std::ranges::all_of(call.parameters, [&](const auto& parameter) {
    const auto& [name, text] = parameter;
    if (name == "limit" || name == "marker") return true;
    const json::value* value = entity.if_contains(name);
    return value &&
           (value->is_bool() ? value->get_bool() == ReadBoolean(name, json::value(text)) : *value == json::value(text));
  });
}

std::string FormatNextLink(const Call& call, std::string_view marker) {
  boost::urls::url url;
  for (const auto& [name, value] : call.parameters) {
    if (name != "marker") url.params().append({name, value});
  }
  url.params().append({"marker", marker});
  return call.base_url + call.path + url.c_str();
}

}  // namespace

json::object GetConstantProjectFields() {
  return {{"domain_id", kDomainId}, {"parent_id", kDomainId}, {"enabled", true},
          {"is_domain", false},     {"tags", json::array()},  {"options", json::object()}};
}

json::object RenderIdentityProject(const Call& call, const proto::Resource& project) {
  json::object entity = GetConstantProjectFields();
  entity.insert({{"id", project.id()},
                 {"name", project.name()},
                 {"description", project.description()},
                 {"links", RenderLinks(call, "projects/" + project.id())}});
  return entity;
}

json::object RenderUser(const Call& call, const proto::Resource& project) {
  return {{"id", project.id()},
          {"name", project.name()},
          {"domain_id", kDomainId},
          {"default_project_id", project.id()},
          {"enabled", true},
          {"password_expires_at", nullptr},
          {"links", RenderLinks(call, "users/" + project.id())}};
}

json::object RenderDomain(const Call& call) {
  return {{"id", kDomainId},
          {"name", kDomainName},
          {"description", ""},
          {"enabled", true},
          {"links", RenderLinks(call, fmt::format("domains/{}", kDomainId))}};
}

json::object RenderRole(const proto::Resource& project) {
  const std::string_view name = project.number() == ToNumber(kOperatorTenant) ? "admin" : "member";
  return {{"id", name}, {"name", name}};
}

json::array RenderServiceCatalog(const Call& call) {
  return {RenderService("network", "neutron", call.base_url),
          RenderService("identity", "keystone", call.base_url + "/v3"),
          RenderService("compute", "nova", call.base_url + "/compute/v2.1")};
}

json::object RenderLinks(const Call& call, std::string_view path) {
  return {{"self", fmt::format("{}/v3/{}", call.base_url, path)}};
}

std::string FormatIdentityTime(int64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6S", absl::FromUnixSeconds(seconds), absl::UTCTimeZone());
}

std::string RenderEntity(std::string_view name, json::object entity) {
  return json::serialize(json::object{{name, std::move(entity)}});
}

std::string RenderCollection(const Call& call, std::string_view name, json::array entities) {
  call.RefuseParametersExcept({"name", "domain_id", "parent_id", "enabled", "is_domain", "limit", "marker"});
  auto* entity = entities.begin();
  if (const auto marker = call.FindParameter("marker")) {
    entity = std::ranges::find_if(entities,
                                  [&](const json::value& other) { return other.at("id").get_string() == *marker; });
    if (entity == entities.end()) ThrowInvalidInput("marker", *marker, "is not in the list");
    ++entity;
  }
  const size_t limit = call.FindIntegerParameter("limit").value_or(0);
  json::object links{{"self", call.base_url + call.path}, {"previous", nullptr}, {"next", nullptr}};
  json::array page;
  for (; entity != entities.end(); ++entity) {
    if (!MatchesFilters(call, entity->get_object())) continue;
    if (limit != 0 && page.size() == limit) {
      links["next"] = FormatNextLink(call, page.back().at("id").get_string());
      break;
    }
    page.push_back(std::move(*entity));
  }
  return json::serialize(json::object{{name, std::move(page)}, {"links", std::move(links)}});
}

}  // namespace epochwall::api
