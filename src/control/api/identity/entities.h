// The Identity API's JSON for projects, users, the domain and the service catalog.
#pragma once

#include "control/api/request/call.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

inline constexpr std::string_view kDomainId = "default";
inline constexpr std::string_view kDomainName = "Default";

// A braced list of one object would be ambiguous.
inline json::array MakeList(json::object item) { return json::array(1, std::move(item)); }

json::object GetConstantProjectFields();
json::object RenderIdentityProject(const Call& call, const proto::Resource& project);
json::object RenderUser(const Call& call, const proto::Resource& project);
json::object RenderDomain(const Call& call);
// The only role of the project's user.
json::object RenderRole(const proto::Resource& project);
json::array RenderServiceCatalog(const Call& call);
// `path` is relative to /v3/.
json::object RenderLinks(const Call& call, std::string_view path);
// "2027-01-07T14:00:00.000000", in UTC.
std::string FormatIdentityTime(int64_t seconds);

// These return a response's body. RenderCollection applies the filters, `marker` and `limit` of `call`.
std::string RenderEntity(std::string_view name, json::object entity);
std::string RenderCollection(const Call& call, std::string_view name, json::array entities);

}  // namespace epochwall::api
