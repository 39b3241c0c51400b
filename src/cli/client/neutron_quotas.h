// Counts what each project will have after an import, so that no quota of the destination refuses a part of it.
#pragma once

#include <map>
#include <string>

#include "cli/client/json_fields.h"

namespace epochwall::client {

class ImportedUsage {
 public:
  // For each resource that the destination has or gets. `kind` is its singular.
  void AddResource(const std::string& kind, const json::value& resource);
  // Returns those of `limits` that are too low for `project`, with the values that it needs.
  json::object RaiseLimits(const std::string& project, const json::value& limits) const;

 private:
  std::map<std::string, std::map<std::string, int64_t>> usage_;  // By project and quota.
  std::map<std::string, int64_t> rule_counts_;                   // By group.
};

}  // namespace epochwall::client
