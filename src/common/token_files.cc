#include "common/token_files.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "common/crypto.h"
#include "common/files.h"

namespace epochwall {

std::string ReadOperatorToken(const std::filesystem::path& token_file) {
  std::string token = ReadTextFile(token_file);
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) throw std::invalid_argument(fmt::format("admin_token_file {} is empty", token_file.string()));
  return token;
}

std::filesystem::path GetAcceptedTokensFile(const std::filesystem::path& token_file) {
  return token_file.string() + ".accepted";
}

std::vector<std::string> ReadAcceptedTokens(const std::filesystem::path& token_file) {
  const std::filesystem::path path = GetAcceptedTokensFile(token_file);
  if (!std::filesystem::exists(path)) return {};
  return absl::StrSplit(ReadTextFile(path), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
}

uint64_t ComputeTokenFingerprint(const std::string& current_token, const std::vector<std::string>& accepted_tokens) {
  return ComputeFingerprint(fmt::format("{} {}", current_token, fmt::join(accepted_tokens, " ")));
}

}  // namespace epochwall
