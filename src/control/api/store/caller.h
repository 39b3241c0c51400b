// The authenticated sender of a request.
#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/mtu.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

// The operator's own project, which exists from the start and owns the shared address groups.
inline constexpr TenantId kOperatorTenant{1};
inline constexpr std::string_view kOperatorProjectId = "operator";

struct Caller {
  TenantId tenant{};  // The project's number, or kOperatorTenant for a Keystone user with the operator's rights.
  std::string project_id;
  std::string token_id;          // "operator" for the operator, and "user:ID" for a Keystone user.
  int64_t authenticated_at = 0;  // Seconds since 1970.
  proto::ClientLibrary client = proto::OTHER_CLIENT;
  uint32_t max_network_mtu = kDefaultNetworkMtu;  // The most that it may request.
  TenantId keystone_project{};                    // For a Keystone user, the number of `project_id`.

  bool IsOperator() const { return tenant == kOperatorTenant; }
};

}  // namespace epochwall::api
