#include "control/api/history/idempotency.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/api/request/field_reader.h"

namespace epochwall::api {
namespace {

constexpr size_t kDigestBytes = 16;

}  // namespace

std::optional<IdempotencyKey> IdempotencyKey::FromRequest(const HttpRequest& request) {
  const auto header = request.headers.find("idempotency-key");
  if (header == request.headers.end()) return std::nullopt;
  if (header->second.empty() || header->second.size() > kMaxTextLength) {
    ThrowInvalidInput("Idempotency-Key", header->second, fmt::format("is not 1 to {} bytes long", kMaxTextLength));
  }
  IdempotencyKey key;
  key.key_ = header->second;
  key.key_digest_ = ComputeSha256(key.key_).substr(0, kDigestBytes);
  key.request_digest_ =
      ComputeSha256(fmt::format("{} {}\n{}", request.method, request.target, request.body)).substr(0, kDigestBytes);
  return key;
}

std::optional<proto::WriteResult> IdempotencyKey::FindResult(const View& view) const {
  const uint64_t project = ToNumber(view.GetCaller().tenant);
  const RowValue value = view.GetStore().FindIdempotencyEntry(project, ReadNumber(key_digest_));
  if (!value) return std::nullopt;
  auto entry = ParseRow<proto::IdempotencyEntry>(*value);
  // Two of a project's keys whose digests share the 64 bits of the tag count as one key.
  if (entry.key_digest() != key_digest_ || entry.request_digest() != request_digest_) {
    throw ApiError(409, "IdempotencyKeyReused",
                   fmt::format("Idempotency-Key {} was used for a different request.", Quote(key_)));
  }
  const EpochPlaceholder placeholder(entry.epoch_placeholder());
  for (proto::OperationResult& operation : *entry.mutable_result()->mutable_operations()) {
    operation.set_json(placeholder.MakeJsonTemplate(operation.json()).FillJson(entry.result().epoch()));
  }
  return std::move(*entry.mutable_result());
}

std::string IdempotencyKey::EncodeEntry(proto::WriteResult result, const HttpResponse& response,
                                        const EpochPlaceholder& placeholder) const {
  // With `fields`, the body is usually smaller than the resources that it was rendered from. A secret is never stored.
  const bool has_secret = !result.is_transaction() && !result.operations(0).token_nonces().empty();
  if (!has_secret && response.body.size() < result.ByteSizeLong()) {
    result.clear_is_transaction();
    result.clear_operations();
    proto::OperationResult& rendered = *result.add_operations();
    rendered.set_status(response.status);
    rendered.set_json(response.body);
  }
  proto::IdempotencyEntry entry;
  entry.set_epoch_placeholder(placeholder.value());
  entry.set_key_digest(key_digest_);
  entry.set_request_digest(request_digest_);
  *entry.mutable_result() = std::move(result);
  return entry.SerializeAsString();
}

void IdempotencyKey::StoreEntry(Edit& edit, std::string entry) const {
  edit.AddRetainedRow(RowType::kIdempotency, ToNumber(edit.GetCaller().tenant), ReadNumber(key_digest_),
                      std::move(entry));
}

}  // namespace epochwall::api
