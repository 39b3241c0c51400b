#include "control/api/resources/operator_tokens.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <mutex>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr size_t kUntaggedNonceBytes = 16;  // As version 0.1.0 stored them.
constexpr size_t kTagBytes = 4;

struct Token {
  explicit Token(const std::string& text)
      : secret(text),
        digest(text.empty() ? "" : ComputeSha256(text)),
        derivation_key(ComputeSha256("epochwall token derivation:" + text)),
        tag(ComputeSha256("epochwall token tag:" + derivation_key).substr(0, kTagBytes)) {}

  std::string secret;
  std::string digest;
  std::string derivation_key;
  std::string tag;
};

}  // namespace

struct OperatorTokens::State {
  std::mutex mutex;
  std::vector<Token> tokens;  // The first is the current one.
};

OperatorTokens::OperatorTokens(const char* token) : state_(std::make_shared<State>()) { Replace(token, {}); }

void OperatorTokens::Replace(const std::string& current_token, const std::vector<std::string>& accepted_tokens) {
  std::vector<Token> tokens = {Token(current_token)};
  for (const std::string& token : accepted_tokens) tokens.emplace_back(token);
  const std::lock_guard lock(state_->mutex);
  state_->tokens = std::move(tokens);
}

std::string OperatorTokens::GetCurrentToken() const {
  const std::lock_guard lock(state_->mutex);
  return state_->tokens.front().secret;
}

bool OperatorTokens::IsAccepted(const std::string& digest) const {
  const std::lock_guard lock(state_->mutex);
  return std::ranges::any_of(state_->tokens, [&](const Token& token) {
    return digest.size() == token.digest.size() &&
           CRYPTO_memcmp(digest.data(), token.digest.data(), digest.size()) == 0;
  });
}

std::string OperatorTokens::MakeNonce(const std::string& random_bytes) const {
  const std::lock_guard lock(state_->mutex);
  return random_bytes + state_->tokens.front().tag;
}

std::optional<std::string> OperatorTokens::FindSecret(std::string_view nonce) const {
  const std::lock_guard lock(state_->mutex);
  for (const Token& token : state_->tokens) {
    if (nonce.size() != kUntaggedNonceBytes && !nonce.ends_with(token.tag)) continue;
    return absl::BytesToHexString(ComputeSha256(token.derivation_key + std::string(nonce)));
  }
  return std::nullopt;
}

std::string OperatorTokens::DeriveSecret(std::string_view nonce) const {
  if (std::optional<std::string> secret = FindSecret(nonce)) return std::move(*secret);
  throw ApiError(503, "OperatorTokenRotated", "The operator's token was rotated during the request; repeat it.");
}

}  // namespace epochwall::api
