// The groups and rules that the API has for one project.
#pragma once

#include <functional>

#include "cli/client/api_client.h"
#include "cli/client/policy_document.h"

namespace epochwall::client {

struct ProjectPolicy {
  // Fetches rules and addresses only for the groups whose name or ID `needs_contents` accepts.
  static ProjectPolicy Fetch(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents);
  // The names of every group that the project can reference.
  static GroupNames FetchNames(ApiClient& client);

  GroupNames ListNames() const;

  std::string project_id;
  PolicyDocument document;                      // Rules name their remote groups by ID.
  std::vector<AddressGroupSpec> shared_groups;  // The operator's, without their addresses.
};

}  // namespace epochwall::client
