#include "cli/client/input_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstring>
#include <fstream>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "cli/client/output.h"
#include "cli/cluster/yaml_document.h"
#include "common/command_error.h"

namespace epochwall::client {
namespace {

// Above an export of the default quotas with the longest names and descriptions.
constexpr size_t kMaxFileBytes = 512 << 20;
constexpr size_t kMaxQuotedLength = 80;

std::string GetDisplayName(const std::string& path) { return path == "-" ? "standard input" : path; }

[[noreturn]] void FailInput(std::string_view location, std::string_view problem) {
  throw CommandError(ExitCode::kUsage, EscapeText(fmt::format("{}: {}", location, problem)));
}

// Reads no more than the limit, even from a pipe.
std::string ReadInput(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  std::string contents;
  for (char buffer[1 << 16]; file && contents.size() <= kMaxFileBytes;) {
    contents.append(buffer, file.read(buffer, sizeof buffer).gcount());
  }
  if (contents.size() > kMaxFileBytes)
    FailInput(GetDisplayName(path), fmt::format("is larger than {} bytes", kMaxFileBytes));
  if (!file.eof()) FailInput(GetDisplayName(path), std::strerror(errno));
  return contents;
}

}  // namespace

std::vector<IpPrefix> ReadPrefixList(const std::string& path) {
  std::string contents = ReadInput(path);
  cluster::NormalizeLineEnds(contents);
  if (contents.find('\0') != std::string::npos)
    FailInput(GetDisplayName(path), "is UTF-16 or binary; save it as UTF-8");
  std::vector<IpPrefix> prefixes;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::StripPrefix(contents, "\xef\xbb\xbf"), '\n')) {
    ++line_number;
    const size_t comment = line.find('#');
    const std::string text(absl::StripAsciiWhitespace(line.substr(0, comment)));
    if (text.empty()) continue;
    const std::optional<IpPrefix> prefix = IpPrefix::Parse(text);
    if (!prefix) {
      FailInput(fmt::format("{}:{}", GetDisplayName(path), line_number),
                fmt::format("'{}' is not one IP address or prefix", text.substr(0, kMaxQuotedLength)));
    }
    prefixes.push_back(*prefix);
  }
  // More likely a failed download than a wish to empty a group.
  if (prefixes.empty()) FailInput(GetDisplayName(path), "has no addresses");
  std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return prefixes;
}

InputNode InputNode::Load(const std::string& path, size_t* byte_count) {
  const std::string name = GetDisplayName(path);
  std::string contents = ReadInput(path);
  if (byte_count != nullptr) *byte_count = contents.size();
  try {
    const YAML::Node document = cluster::ParseYamlDocument(std::move(contents));
    return {document, name, "", document.Mark().line};
  } catch (const YAML::Exception& error) {
    FailInput(fmt::format("{}:{}", name, error.mark.line + 1), error.msg);
  }
}

std::string InputNode::GetLocation() const {
  return fmt::format("{}:{}{}{}", file_, line_ + 1, path_.empty() ? "" : ": ", path_);
}

void InputNode::Fail(std::string_view problem) const { FailInput(GetLocation(), problem); }

std::string InputNode::ReadText() const {
  if (!node_.IsScalar()) Fail(node_.IsNull() ? "has no value" : "expected one value, not a list or a mapping");
  return node_.Scalar();
}

int32_t InputNode::ReadInteger() const {
  double value = 0;
  if (!absl::SimpleAtod(ReadText(), &value) || std::trunc(value) != value || std::abs(value) > INT32_MAX) {
    Fail(fmt::format("'{}' is not a 32-bit integer", ReadText().substr(0, kMaxQuotedLength)));
  }
  return static_cast<int32_t>(value);
}

bool InputNode::ReadBoolean() const {
  bool value = false;
  if (!YAML::convert<bool>::decode(node_, value)) Fail(fmt::format("'{}' is neither true nor false", ReadText()));
  return value;
}

std::vector<InputNode> InputNode::ReadList() const {
  // A file that was cut short would otherwise empty a group.
  if (!node_.IsSequence()) Fail(node_.IsNull() ? "has no value; write [] for an empty list" : "expected a list");
  std::vector<InputNode> elements;
  elements.reserve(node_.size());
  for (const auto& element : node_) {
    elements.push_back({element, file_, fmt::format("{}[{}]", path_, elements.size()), element.Mark().line});
  }
  return elements;
}

std::vector<std::pair<std::string, InputNode>> InputNode::ReadMap() const {
  // A file that was cut short would otherwise let --prune delete every group.
  if (!node_.IsMap())
    Fail(node_.IsNull() ? "has no value; write {} for an empty mapping" : "expected a mapping (`name: value`)");
  std::vector<std::pair<std::string, InputNode>> fields;
  std::set<std::string> names;
  for (const auto& entry : node_) {
    const int line = entry.first.Mark().line;
    const std::string name = InputNode(entry.first, file_, path_, line).ReadText();
    fields.emplace_back(name, InputNode(entry.second, file_, path_.empty() ? name : path_ + "." + name, line));
    if (!names.insert(name).second) fields.back().second.Fail("appears twice");
  }
  return fields;
}

void InputNode::RefuseFieldsExcept(std::span<const std::string_view> names) const {
  for (const auto& [name, value] : ReadMap()) {
    if (std::ranges::find(names, name) != names.end()) continue;
    value.Fail(fmt::format("unknown field; expected one of {}", fmt::join(names, ", ")));
  }
}

std::optional<InputNode> InputNode::FindField(std::string_view name) const {
  for (auto& [field_name, value] : ReadMap()) {
    if (field_name == name) return std::move(value);
  }
  return std::nullopt;
}

InputNode InputNode::GetField(std::string_view name) const {
  const std::optional<InputNode> field = FindField(name);
  if (!field) Fail(fmt::format("lacks the field '{}'", name));
  return *field;
}

std::string InputNode::ReadOptionalText(std::string_view name) const {
  const std::optional<InputNode> field = FindField(name);
  return field && !field->node_.IsNull() ? field->ReadText() : "";
}

std::vector<InputNode> InputNode::ReadOptionalList(std::string_view name) const {
  const std::optional<InputNode> field = FindField(name);
  return field && !field->node_.IsNull() ? field->ReadList() : std::vector<InputNode>();
}

}  // namespace epochwall::client
