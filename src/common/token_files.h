// The files that hold the operator's token.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace epochwall {

// Throws if `token_file` is missing or empty.
std::string ReadOperatorToken(const std::filesystem::path& token_file);
// While the token is rotated, this file lists the old and the new one. Otherwise it is empty or missing.
std::filesystem::path GetAcceptedTokensFile(const std::filesystem::path& token_file);
std::vector<std::string> ReadAcceptedTokens(const std::filesystem::path& token_file);
// Identifies a set of tokens. Not for metrics, since a token that someone chose could be guessed from it.
uint64_t ComputeTokenFingerprint(const std::string& current_token, const std::vector<std::string>& accepted_tokens);

}  // namespace epochwall
