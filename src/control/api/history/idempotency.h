// Idempotency-Key. A write's result is a row of the write's own epoch, so it survives exactly when the write does.
// A response without a change, such as a refusal, is stored too, under an epoch of its own: a delayed copy of the
// request could otherwise succeed after its client has acted on that response.
#pragma once

#include <optional>
#include <string>

#include "common/http_message.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// Keys are per project.
class IdempotencyKey {
 public:
  // Returns nothing if the request has no such header.
  static std::optional<IdempotencyKey> FromRequest(const HttpRequest& request);
  // Lets the controller store the result of an interrupted request that it finishes. Returns nothing if `serialized` is
  // empty, or the key has a result.
  static std::optional<IdempotencyKey> ParseIfUnused(const View& view, std::string_view serialized);
  std::string Serialize(const Caller& caller) const;

  // Returns the result of the first request with this key. Throws a 409 if that was a different request, or if
  // it issued a secret to another token.
  std::optional<proto::WriteResult> FindResult(const View& view) const;
  std::string EncodeEntry(const Caller& caller, proto::WriteResult result, const HttpResponse& response,
                          const EpochPlaceholder& placeholder) const;
  void StoreEntry(Edit& edit, std::string entry) const;
  // For a request that changed no resource.
  void StoreResponse(Edit& edit, const HttpResponse& response) const;
  // For a request in steps, whose result only the last step stores.
  void MarkStarted(Edit& edit) const;
  bool HasStarted(const View& view) const;

 private:
  proto::IdempotencyEntry MakeEntry(proto::WriteResult result) const;

  std::string key_;
  std::string key_digest_;
  std::string request_digest_;
  bool is_generated_ = false;
  std::optional<uint64_t> project_;  // If it is not the caller's.
  uint64_t refusal_tag_ = 0;  // Also depends on the request, so a refusal leaves the key free for a corrected one.
};

}  // namespace epochwall::api
