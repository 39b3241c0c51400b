// The groups and rules that the API has for one project.
#pragma once

#include <functional>

#include "cli/client/api_client.h"
#include "cli/client/policy_document.h"

namespace epochwall::client {

struct ProjectPolicy {
  // Fetches rules and addresses only for the groups whose name or ID `needs_contents` accepts.
  static ProjectPolicy Fetch(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents);
  // As Fetch, but the groups that `needs_contents` accepts are all as of `epoch`. Throws CommandError if they keep
  // changing until `deadline`.
  static ProjectPolicy FetchSnapshot(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents,
                                     Instant deadline);
  // The names of every group that the project can reference.
  static GroupNames FetchNames(ApiClient& client);

  GroupNames ListNames() const;

  std::string project_id;
  Epoch epoch = 0;                              // Of the last change to a group whose contents were fetched.
  PolicyDocument document;                      // Rules name their remote groups by ID.
  std::vector<AddressGroupSpec> shared_groups;  // The operator's, without their addresses.
};

[[noreturn]] void ThrowGroupsKeptChanging();

}  // namespace epochwall::client
