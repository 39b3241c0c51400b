#include "control/controller/keystone_roles.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::controller {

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

  proto::KeystoneCaller caller;
  caller.set_user_id(token.user_id);
  caller.set_project_id(token.project_id);
  caller.set_project_name(token.project_name);
  caller.set_is_operator(token.is_admin || (token.is_service && is_service_call) ||
                         (token.has_system_scope && may_read && is_read));
  require(!token.project_id.empty() || (token.has_system_scope && caller.is_operator()), "project scope");
  if (caller.is_operator()) return caller;
  // A built-in token would outlive its creator's role.
  require(is_read || !has_segment(1, "projects"), "the role admin");
  require(is_read ? may_read : token.is_member, is_read ? "the role reader or member" : "the role member");
  return caller;
}

}  // namespace epochwall::controller
