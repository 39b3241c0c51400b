// Files that people write. Every failure is a CommandError with ExitCode::kUsage that starts with "FILE:LINE: ".
#pragma once

#include <yaml-cpp/yaml.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/ip_address.h"

namespace epochwall::client {

// One address or prefix on each line; `#` starts a comment. Sorted, without duplicates. "-" is standard input.
std::vector<IpPrefix> ReadPrefixList(const std::string& path);

// A value in a YAML or JSON file that knows where it is.
class InputNode {
 public:
  // The file's one document. "-" is standard input.
  static InputNode Load(const std::string& path, size_t* byte_count = nullptr);

  // Such as "policy.yaml:7: security_groups.web.rules[0]".
  std::string GetLocation() const;
  [[noreturn]] void Fail(std::string_view problem) const;

  std::string ReadText() const;
  // As in JSON, 8443.0 is 8443.
  int32_t ReadInteger() const;
  bool ReadBoolean() const;
  std::vector<InputNode> ReadList() const;
  std::vector<std::pair<std::string, InputNode>> ReadMap() const;

  void RefuseFieldsExcept(std::span<const std::string_view> names) const;
  std::optional<InputNode> FindField(std::string_view name) const;
  InputNode GetField(std::string_view name) const;
  // An absent or null field reads as empty.
  std::string ReadOptionalText(std::string_view name) const;
  std::vector<InputNode> ReadOptionalList(std::string_view name) const;

 private:
  InputNode(const YAML::Node& node, std::string file, std::string path, int line)
      : node_(node), file_(std::move(file)), path_(std::move(path)), line_(line) {}

  YAML::Node node_;
  std::string file_;
  std::string path_;
  int line_;
};

}  // namespace epochwall::client
