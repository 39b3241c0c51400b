// The operator's token, and those that are accepted beside it during a rotation.
//
// A project token's secret is derived from a random nonce and the operator's token. Rows hold its digest, and the nonce
// for as long as the request that issued it can be retried, so neither the log nor a backup reveals a secret.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace epochwall::api {

// Thread-safe. Copies share their tokens, so Replace reaches every catalog of a controller.
class OperatorTokens {
 public:
  // With an empty `token` there is no operator.
  OperatorTokens(const char* token = "");  // NOLINT(google-explicit-constructor)

  void Replace(const std::string& current_token, const std::vector<std::string>& accepted_tokens);
  std::string GetCurrentToken() const;
  // `digest` is the SHA-256 of a secret.
  bool IsAccepted(const std::string& digest) const;

  // Appends a tag that selects the current token, so that the nonce never yields another secret after a rotation.
  std::string MakeNonce(const std::string& random_bytes) const;
  // Throws ApiError if the token that `nonce` selects is no longer accepted.
  std::string DeriveSecret(std::string_view nonce) const;
  // The same, but returns nothing instead of throwing.
  std::optional<std::string> FindSecret(std::string_view nonce) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochwall::api
