#include "control/controller/keystone_roles.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/keystone_projects.h"

namespace epochwall::controller {
namespace {

// No HTTP client can send these names. The request has no other caller, so a controller of release 0.4.0 answers 401.
constexpr char kReaderHeader[] = ":keystone-reader";
constexpr char kRefusalHeader[] = ":keystone-refusal";

proto::KeystoneCaller MakeCaller(const openstack::TokenInfo& token) {
  proto::KeystoneCaller caller;
  caller.set_user_id(token.user_id);
  caller.set_project_id(token.project_id);
  caller.set_project_name(token.project_name);
  caller.set_name_version(token.name_version);
  return caller;
}

proto::KeystoneCaller AuthorizeCall(const openstack::TokenInfo& token, const api::Call& call) {
  const auto has_segment = [&](size_t index, std::string_view segment) {
    return index < call.segments.size() && call.segments[index] == segment;
  };
  const auto require = [&](bool condition, std::string_view requirement) {
    if (condition) return;
    throw api::ApiError(403, "PolicyNotAuthorized",
                        fmt::format("{} {} needs a token with {}.", call.method, api::Quote(call.path), requirement));
  };
  const bool is_read = call.method == "GET" || call.method == "HEAD" ||
                       (call.method == "POST" && (call.path == "/v1/drops" || call.path == "/v1/flows"));
  const bool is_service_call = has_segment(0, "v2.0") && (is_read || has_segment(1, "ports"));
  const bool may_read = token.is_reader || token.is_member;

  proto::KeystoneCaller caller = MakeCaller(token);
  caller.set_is_operator(token.is_admin || (token.is_service && is_service_call) ||
                         (token.has_system_scope && may_read && is_read));
  require(!token.project_id.empty() || (token.has_system_scope && caller.is_operator()), "project scope");
  if (caller.is_operator()) return caller;
  // A built-in token would outlive its creator's role.
  require(is_read || !has_segment(1, "projects"), "the role admin");
  require(is_read ? may_read : token.is_member, is_read ? "the role reader or member" : "the role member");
  return caller;
}

}  // namespace

void AuthorizeRequest(const openstack::TokenInfo& token, api::ParsedRequest& request) {
  const api::Call& call = request.GetCall();
  try {
    api::SetKeystoneCaller(request, AuthorizeCall(token, call));
  } catch (const api::ApiError& error) {
    if (!api::MayBeClientRetry(request) || token.project_id.empty() || !token.is_reader) throw;
    request.headers[kReaderHeader] = MakeCaller(token).SerializeAsString();
    request.headers[kRefusalHeader] = error.MakeResponse().body;
  }
}

std::optional<RefusedRetry> FindRefusedRetry(const HttpRequest& request) {
  const auto reader = request.headers.find(kReaderHeader);
  proto::KeystoneCaller caller;
  if (reader == request.headers.end() || !caller.ParseFromString(reader->second)) return std::nullopt;
  const auto key_lookup = std::make_shared<api::ParsedRequest>(request);
  api::SetKeystoneCaller(*key_lookup, caller);
  key_lookup->is_key_lookup = true;
  return RefusedRetry{key_lookup, api::MakeJsonResponse(403, request.headers.at(kRefusalHeader))};
}

}  // namespace epochwall::controller
