#include "control/api/history/idempotency.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/parsed_request.h"
#include "control/api/request/api_error.h"
#include "control/api/request/field_reader.h"

namespace epochwall::api {
namespace {

constexpr size_t kDigestBytes = 16;

bool HasSecret(const proto::WriteResult& result) {
  return !result.is_transaction() && !result.operations(0).token_nonces().empty();
}

proto::WriteResult MakeRenderedResult(Epoch epoch, const HttpResponse& response) {
  proto::WriteResult result;
  result.set_epoch(epoch);
  proto::OperationResult& rendered = *result.add_operations();
  rendered.set_status(response.status);
  rendered.set_json(response.body);
  return result;
}

// Before 0.3.0 only the history named the issuer. Returns an empty string if that has expired.
std::string FindIssuerTokenId(const RowStore& store, uint64_t project, const proto::IdempotencyEntry& entry) {
  if (!entry.issuer_token_id().empty()) return entry.issuer_token_id();
  const Epoch epoch = entry.result().epoch();
  const auto row = store.FindHistoryRow(project, epoch, epoch + 1, /*is_newest=*/true);
  return row ? ParseRow<proto::HistoryEntry>(row->value).actor() : "";
}

// A client that has sent no key does not expect a 4xx for a request that may have had an effect.
[[noreturn]] void ThrowRestoreIntervened(bool is_key_generated) {
  throw ApiError(is_key_generated ? 503 : 409, is_key_generated ? kNewRequestNeededType : "RestoreIntervened",
                 "A backup was restored after this request was executed, and may have undone it. Read the current "
                 "state, and repeat the request with a new Idempotency-Key if it is still needed.");
}

}  // namespace

std::optional<IdempotencyKey> IdempotencyKey::FromRequest(const HttpRequest& request) {
  const auto header = request.headers.find("idempotency-key");
  if (header == request.headers.end()) return std::nullopt;
  if (header->second.empty() || header->second.size() > kMaxTextLength) {
    ThrowInvalidInput("Idempotency-Key", header->second, fmt::format("is not 1 to {} bytes long", kMaxTextLength));
  }
  IdempotencyKey key;
  key.key_ = header->second;
  key.is_generated_ = HasGeneratedKey(request);
  key.key_digest_ = ComputeSha256(key.key_).substr(0, kDigestBytes);
  key.request_digest_ =
      ComputeSha256(fmt::format("{} {}\n{}", request.method, request.target, request.body)).substr(0, kDigestBytes);
  const auto if_match = request.headers.find("if-match");
  key.refusal_tag_ = ReadNumber(ComputeSha256(key.key_digest_ + key.request_digest_ +
                                              (if_match == request.headers.end() ? "" : if_match->second)));
  return key;
}

std::optional<IdempotencyKey> IdempotencyKey::ParseIfUnused(const View& view, std::string_view serialized) {
  if (serialized.empty()) return std::nullopt;
  IdempotencyKey key;
  key.key_digest_ = serialized.substr(0, kDigestBytes);
  key.request_digest_ = serialized.substr(kDigestBytes, kDigestBytes);
  const std::vector<uint64_t> numbers = ReadNumbers(serialized.substr(2 * kDigestBytes));
  key.project_ = numbers.at(0);
  key.is_generated_ = numbers.at(1) != 0;
  if (view.GetStore().FindIdempotencyEntry(numbers.at(0), ReadNumber(key.key_digest_))) return std::nullopt;
  return key;
}

std::string IdempotencyKey::Serialize(const Caller& caller) const {
  std::string serialized = key_digest_ + request_digest_;
  AppendNumber(serialized, ToNumber(caller.tenant));
  AppendNumber(serialized, uint64_t{is_generated_});
  return serialized;
}

std::optional<proto::WriteResult> IdempotencyKey::FindResult(const View& view) const {
  const uint64_t project = ToNumber(view.GetCaller().tenant);
  RowValue value = view.GetStore().FindIdempotencyEntry(project, refusal_tag_);
  if (!value) value = view.GetStore().FindIdempotencyEntry(project, ReadNumber(key_digest_));
  if (!value) return std::nullopt;
  auto entry = ParseRow<proto::IdempotencyEntry>(*value);
  // Two of a project's keys whose digests share the 64 bits of the tag count as one key.
  if (entry.key_digest() != key_digest_ || entry.request_digest() != request_digest_) {
    throw ApiError(409, "IdempotencyKeyReused",
                   fmt::format("Idempotency-Key {} was used for a different request.", Quote(key_)));
  }
  if (entry.precedes_restore()) ThrowRestoreIntervened(is_generated_);
  if (HasSecret(entry.result()) && !view.GetCaller().IsOperator() &&
      FindIssuerTokenId(view.GetStore(), project, entry) != view.GetCaller().token_id) {
    throw ApiError(403, "PolicyNotAuthorized",
                   fmt::format("Idempotency-Key {} issued a secret to another token.", Quote(key_)));
  }
  const EpochPlaceholder placeholder(entry.epoch_placeholder());
  for (proto::OperationResult& operation : *entry.mutable_result()->mutable_operations()) {
    operation.set_json(placeholder.MakeJsonTemplate(operation.json()).FillJson(entry.result().epoch()));
  }
  return std::move(*entry.mutable_result());
}

proto::IdempotencyEntry IdempotencyKey::MakeEntry(proto::WriteResult result) const {
  proto::IdempotencyEntry entry;
  entry.set_key_digest(key_digest_);
  entry.set_request_digest(request_digest_);
  *entry.mutable_result() = std::move(result);
  return entry;
}

std::string IdempotencyKey::EncodeEntry(const Caller& caller, proto::WriteResult result, const HttpResponse& response,
                                        const EpochPlaceholder& placeholder) const {
  // With `fields`, the body is usually smaller than the resources that it was rendered from. A secret is never stored.
  const bool has_secret = HasSecret(result);
  if (!has_secret && response.body.size() < result.ByteSizeLong())
    result = MakeRenderedResult(result.epoch(), response);
  proto::IdempotencyEntry entry = MakeEntry(std::move(result));
  entry.set_epoch_placeholder(placeholder.value());
  if (has_secret) entry.set_issuer_token_id(caller.token_id);
  return entry.SerializeAsString();
}

void IdempotencyKey::StoreEntry(Edit& edit, std::string entry) const {
  edit.AddRetainedRow(RowType::kIdempotency, project_.value_or(ToNumber(edit.GetCaller().tenant)),
                      ReadNumber(key_digest_), std::move(entry), is_generated_);
}

void IdempotencyKey::StoreResponse(Edit& edit, const HttpResponse& response) const {
  const auto header = response.headers.find("X-Epochwall-Epoch");
  const Epoch epoch = header == response.headers.end() ? 0 : std::stoull(header->second);
  edit.AddRetainedRow(RowType::kIdempotency, ToNumber(edit.GetCaller().tenant),
                      response.status >= 400 ? refusal_tag_ : ReadNumber(key_digest_),
                      MakeEntry(MakeRenderedResult(epoch, response)).SerializeAsString(), is_generated_);
}

void IdempotencyKey::MarkStarted(Edit& edit) const {
  edit.AddRetainedRow(RowType::kIdempotency, ToNumber(edit.GetCaller().tenant), ~refusal_tag_,
                      MakeEntry({}).SerializeAsString(), is_generated_);
}

bool IdempotencyKey::HasStarted(const View& view) const {
  const RowValue value = view.GetStore().FindIdempotencyEntry(ToNumber(view.GetCaller().tenant), ~refusal_tag_);
  if (value && ParseRow<proto::IdempotencyEntry>(*value).precedes_restore()) ThrowRestoreIntervened(is_generated_);
  return value.has_value();
}

}  // namespace epochwall::api
