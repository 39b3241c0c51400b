#include "cli/cluster/yaml_document.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"

namespace epochwall::cluster {
namespace {

// The parser's message does not name a character that an editor shows as a space, and its line may be a later one.
std::string FindSyntaxHint(const std::string& text, int error_line_index) {
  std::string hint;
  int line_index = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const auto set_hint = [&](std::string_view cause) { hint = fmt::format("; line {} {}", line_index + 1, cause); };
    if (absl::StrContains(line.substr(0, line.find_first_not_of(" \t")), '\t')) set_hint("is indented with a tab");
    if (absl::StrContains(line, "\u00a0")) set_hint("has a no-break space");
    if (absl::StartsWith(line, "```")) set_hint("is a Markdown code fence");
    if (++line_index > error_line_index) break;
  }
  return hint;
}

}  // namespace

// A NUL indicates UTF-16, where the byte of a CR may be part of a letter.
void NormalizeLineEnds(std::string& text) {
  if (text.find_first_of(std::string_view("\n\0", 2)) == std::string::npos) std::ranges::replace(text, '\r', '\n');
}

YAML::Node ParseYamlDocument(std::string text) {
  NormalizeLineEnds(text);
  // Assigning to a YAML::Node changes what it refers to, so the vector is only appended to.
  std::vector<YAML::Node> documents;
  try {
    std::ranges::copy_if(YAML::LoadAll(text), std::back_inserter(documents),
                         [](const YAML::Node& document) { return !document.IsNull(); });
  } catch (const YAML::Exception& error) {
    throw YAML::Exception(error.mark, error.msg + FindSyntaxHint(text, error.mark.line));
  }
  if (documents.size() == 1) return documents.front();
  throw YAML::Exception(documents.empty() ? YAML::Mark() : documents[1].Mark(),
                        fmt::format("the file has {} documents; expected 1", documents.size()));
}

}  // namespace epochwall::cluster
