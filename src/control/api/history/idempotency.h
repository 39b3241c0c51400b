// Idempotency-Key. A write's result is a row of the write's own epoch, so it survives exactly when the write does.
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

  // Returns the result of the first request with this key. Throws a 409 if that was a different request.
  std::optional<proto::WriteResult> FindResult(const View& view) const;
  std::string EncodeEntry(proto::WriteResult result, const HttpResponse& response,
                          const EpochPlaceholder& placeholder) const;
  void StoreEntry(Edit& edit, std::string entry) const;

 private:
  std::string key_;
  std::string key_digest_;
  std::string request_digest_;
};

}  // namespace epochwall::api
