// Converts the output of `aws ec2 describe-security-groups` (JSON or YAML).
#pragma once

#include "cli/client/policy_document.h"

namespace epochwall::client {

struct AwsImport {
  PolicyDocument document;
  // What could not be expressed, each with its location. AWS rules only allow, so an omission never allows more.
  std::vector<std::string> omissions;
};

// With `vpc_id`, takes only that VPC's groups. Throws CommandError.
AwsImport ImportAwsSecurityGroups(const std::string& path, const std::string& vpc_id);

}  // namespace epochwall::client
