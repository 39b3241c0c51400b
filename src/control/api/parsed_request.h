// A request, with the work on it that needs no catalog. Each part is computed at its first use, so errors come in the
// order in which the catalog asks. Preparse does that work ahead, on another thread than the sequencer's.
#pragma once

#include <optional>
#include <string>

#include "common/http_message.h"
#include "control/api/history/idempotency.h"
#include "control/api/request/call.h"
#include "control/api/store/caller.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

inline constexpr size_t kMaxRequestBodyBytes = 8 << 20;

// Marks an Idempotency-Key that a controller has added, and of which only that controller makes copies.
inline constexpr const char* kGeneratedKeyHeader = "x-epochwall-generated-key";
// Marks the second attempt of a write whose first one has passed the rate limit. No HTTP client can send this name.
inline constexpr const char* kAdmittedHeader = ":admitted";
// KeystoneCaller::name_version, in the request that registers a project. No HTTP client can send this name.
inline constexpr const char* kNameVersionHeader = ":name-version";

// True if `request` cannot change anything. That includes a login.
bool IsReadRequest(const HttpRequest& request);
bool IsKeyedWrite(const HttpRequest& request);
inline bool HasGeneratedKey(const HttpRequest& request) { return request.headers.contains(kGeneratedKeyHeader); }
// True for a write with its client's Idempotency-Key. No controller knows whether an earlier copy was executed.
bool MayBeClientRetry(const HttpRequest& request);
proto::ClientLibrary IdentifyClientLibrary(const HttpRequest& request);

// A DELETE is first tried under one epoch. If what depends on its resource is too large for that, the sequencer
// executes it repeatedly, and each step deletes a part of the dependent resources. A network's update does the same
// with the ports that a change of admin_state_up rewrites.
enum class DeletionPhase { kAtomic, kInSteps, kAfterFirstStep };

// The type of a 503 for a request that has had an effect, and that no repetition can finish.
inline constexpr char kNewRequestNeededType[] = "NewRequestNeeded";
inline bool NeedsNewRequest(const HttpResponse& response) {
  return response.status == 503 && response.body.find(kNewRequestNeededType) != std::string::npos;
}

// Answers ParsedRequest::is_key_lookup if no response is stored. Clients never see this status.
inline constexpr int kUnusedKeyStatus = 100;

class ParsedRequest : public HttpRequest {
 public:
  explicit ParsedRequest(HttpRequest request);

  // Does nothing for a large request: its sender is not authenticated yet, and its JSON would inflate the queue.
  void Preparse();

  // The SHA-256 of X-Auth-Token, or of the secret of a login.
  const std::string& token_digest() const { return token_digest_; }
  // These throw ApiError.
  Call& GetCall();
  const std::optional<IdempotencyKey>& GetIdempotencyKey();
  // A body that was not preparsed goes into `storage`, so that it is freed before the response is due.
  const json::value& GetJsonBody(json::value& storage) const;
  // Whether an execution that ended with `status` is not the request's answer, but the start of its steps.
  bool StartsDeletionInSteps(int status) const {
    const bool allows_steps = method == "DELETE" || (method == "PUT" && target.starts_with("/v2.0/networks/"));
    return allows_steps && status == 413 && deletion_phase == DeletionPhase::kAtomic;
  }

  // The token's project, or 0, as the controller that received it knows. Only for sharing links fairly.
  TenantId sender{};
  // Replaces the token in a request that the controller makes itself. The caller's edit rate neither limits nor counts
  // it.
  std::optional<Caller> internal_caller;
  DeletionPhase deletion_phase = DeletionPhase::kAtomic;
  bool is_resumed = false;  // See Edit::MarkResumed().
  std::string resumed_key;  // Of the interrupted request. See IdempotencyKey::ParseIfUnused().
  // For a keyed request that is decided outside the catalog. With either, the catalog replays the key's response if it
  // has one, and executes nothing.
  bool is_key_lookup = false;
  std::optional<HttpResponse> response_to_store;

 private:
  std::string token_digest_;
  std::optional<Call> call_;
  std::optional<IdempotencyKey> idempotency_key_;
  std::optional<json::value> json_body_;
};

}  // namespace epochwall::api
