#include "control/controller/request_router.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/sequencer/sequencer.h"

namespace epochwall::controller {
namespace {

constexpr size_t kGeneratedKeyBytes = 16;
constexpr Duration kRetryInterval = 10ms;
// A demoted controller that is alive answers within this time, and often knows that a request had no effect.
constexpr Duration kDemotedPeerTimeout = 50ms;
constexpr Duration kWaitRoutingTimeout = 4s;
// With the deadline, this makes the 5 s after which the sequencer ends a first attempt.
constexpr Duration kRepeatedAttemptGracePeriod = 1s;

bool IsRepeatable(const HttpRequest& request) { return api::IsReadRequest(request) || api::IsKeyedWrite(request); }

// Such a response speaks only for its own attempt, and would deny the effect of an earlier one.
bool CanPrecedeKeyLookup(int status) {
  return (status / 100 == 4 && !api::IsFinalRefusal(status)) || status == sequencer::kUnavailableStatus;
}

SharedRequest CopyWithoutKey(HttpRequest request, bool is_admitted) {
  if (is_admitted) request.headers[api::kAdmittedHeader] = "true";
  request.headers.erase("idempotency-key");
  request.headers.erase(api::kGeneratedKeyHeader);
  return std::make_shared<api::ParsedRequest>(std::move(request));
}

// `wait` is the response to GET /v1/epochs/N. If that has failed, the write has still succeeded.
void AddEnforcementHeaders(const HttpResponse& wait, HttpResponse& response) {
  if (wait.status != 200) return;
  const boost::json::value body = boost::json::parse(wait.body);
  response.headers["X-Epochwall-Host-Count"] = std::to_string(body.at("host_count").to_number<size_t>());
  response.headers["X-Epochwall-Fenced-Host-Count"] = std::to_string(body.at("fenced_hosts").as_array().size());
}

}  // namespace

RequestRouter::RequestRouter(EventLoop& loop, const sequencer::ReplicatedLog& log, ForwardingServer::Handler submit)
    : loop_(loop), log_(log), submit_(std::move(submit)), retry_timer_(loop) {}

void RequestRouter::AddPeer(const std::string& name, std::unique_ptr<ForwardingClient> client, std::string api_url) {
  peers_[name] = {std::move(client), std::move(api_url)};
}

void RequestRouter::Route(SharedRequest request, HttpServer::Responder respond, Instant deadline) {
  request->headers.erase(api::kGeneratedKeyHeader);
  if (const auto wait = request->headers.find(sequencer::kWaitHeader); wait != request->headers.end()) {
    if (wait->second != "enforced")
      return respond(api::MakeErrorResponse(400, "InvalidInput", "The header X-Epochwall-Wait must be 'enforced'."));
    respond = AddEnforcementWait(*request, std::move(respond));
  }
  if (!IsRepeatable(*request)) {
    request->headers["idempotency-key"] = absl::BytesToHexString(GenerateRandomBytes(kGeneratedKeyBytes));
    request->headers[api::kGeneratedKeyHeader] = "true";
  }
  Dispatch({std::move(request), std::move(respond), deadline});
}

HttpServer::Responder RequestRouter::AddEnforcementWait(const api::ParsedRequest& write,
                                                        HttpServer::Responder respond) {
  HttpHeaders headers = write.headers;
  for (const char* name : {sequencer::kWaitHeader, "idempotency-key", "if-match", "content-length"})
    headers.erase(name);
  return
      [this, headers = std::move(headers), sender = write.sender, respond = std::move(respond)](HttpResponse response) {
        const auto epoch = response.headers.find("X-Epochwall-Epoch");
        if (response.status / 100 != 2 || epoch == response.headers.end()) return respond(std::move(response));
        const auto wait = std::make_shared<api::ParsedRequest>(
            HttpRequest{"GET", fmt::format("/v1/epochs/{}?wait=enforced", epoch->second), headers});
        wait->sender = sender;
        const auto finish = [response = std::move(response), respond](const HttpResponse& result) mutable {
          AddEnforcementHeaders(result, response);
          respond(std::move(response));
        };
        // The sequencer's responder must not submit a request.
        loop_.Post([this, wait, finish] { Route(wait, finish, BootClock::now() + kWaitRoutingTimeout); });
      };
}

bool RequestRouter::IsControllerSilent(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer == peers_.end() || peer->second.client->IsSilent();
}

std::vector<std::string> RequestRouter::ListSilentControllers() const {
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_) {
    if (peer.client->IsSilent()) names.push_back(name);
  }
  return names;
}

bool RequestRouter::IsSilentForMajority(const std::string& name) const {
  const auto agreeing_count = std::ranges::count_if(peers_, [&](const auto& peer) {
    return !peer.second.client->IsSilent() && peer.second.client->ReportsSilence(name);
  });
  return IsControllerSilent(name) && 2 * (agreeing_count + 1) > std::ssize(peers_) + 1;
}

bool RequestRouter::MayBeSilentForMajority(const std::string& own_name) const {
  const auto unreached_count = std::ranges::count_if(peers_, [&](const auto& peer) {
    return peer.second.client->IsSilent() || peer.second.client->ReportsSilence(own_name);
  });
  return 2 * unreached_count > std::ssize(peers_) + 1;
}

bool RequestRouter::HasOutdatedController() const {
  return std::ranges::any_of(peers_, [](const auto& peer) {
    return peer.second.client->store_format_version() < sequencer::kStoreFormatVersion;
  });
}

void RequestRouter::Dispatch(RoutedRequest routed) {
  const SharedRequest request = routed.request;
  const auto peer = peers_.find(log_.GetActiveController());
  if (IsExpired(*request) || (!log_.IsActive() && (peer == peers_.end() || !peer->second.client->IsOpen()))) {
    return HandleResponse(std::move(routed), {.status = sequencer::kNotActiveStatus});
  }
  const auto attempt = std::make_shared<Attempt>(std::move(routed));
  if ((*attempt)->is_repeated) {
    repeated_attempts_.push_back(attempt);
    ScheduleRetry();
  }
  auto callback = [this, attempt](HttpResponse response) {
    if (Attempt finished = std::exchange(*attempt, std::nullopt))
      HandleResponse(*std::move(finished), std::move(response));
  };
  if (log_.IsActive()) return submit_(request, std::move(callback));
  peer->second.client->Send(request, std::move(callback));
  peer->second.last_active_time = BootClock::now();
  ScheduleRetry();
}

void RequestRouter::HandleResponse(RoutedRequest routed, HttpResponse response) {
  const Instant now = BootClock::now();
  // The stored response counts toward limits that must not apply to a client that sent no key.
  if (api::HasGeneratedKey(*routed.request) &&
      (response.status == 413 || (response.status == 429 && !routed.may_have_effect))) {
    // The cost of the attempt that got the 413 may have exhausted edits_per_second.
    return Dispatch({CopyWithoutKey(*routed.request, /*is_admitted=*/response.status == 413), std::move(routed.respond),
                     routed.deadline});
  }
  const bool had_no_effect = response.status == sequencer::kNotActiveStatus;
  const bool is_final = api::NeedsNewRequest(response);
  const bool is_unknown = response.status == 0 || (response.status == sequencer::kUnavailableStatus && !is_final);
  const bool hides_effect = routed.may_have_effect && !is_final && CanPrecedeKeyLookup(response.status);
  routed.may_have_effect |= is_unknown && !api::IsReadRequest(*routed.request);
  if (now < routed.deadline && (had_no_effect || (is_unknown && IsRepeatable(*routed.request)))) {
    routed.is_repeated = true;
    waiting_requests_.push_back(std::move(routed));
    return ScheduleRetry();
  }
  if (had_no_effect || response.status == 0 || hides_effect) {
    // Before the deadline the cause is the loss of another controller, and this one may only just have taken over.
    response = sequencer::MakeUnavailableResponse(now < routed.deadline ? "" : log_.DescribeProblem(now),
                                                  routed.may_have_effect || api::MayBeClientRetry(*routed.request));
  }
  if (api::HasGeneratedKey(*routed.request)) response.headers.erase("Idempotent-Replayed");
  // A client that follows this saves a round trip.
  if (const auto peer = peers_.find(log_.GetActiveController()); peer != peers_.end() && response.status < 500) {
    response.headers.emplace("X-Epochwall-Active-Url", peer->second.api_url);
  }
  routed.respond(std::move(response));
}

void RequestRouter::ScheduleRetry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  retry_timer_.StartAfter(kRetryInterval, [this] { RetryRequests(); });
}

// The sequencer gives each attempt its full timeouts. But a request that is slow in a working log may take longer.
void RequestRouter::EndOverdueAttempts(Instant now) {
  const uint64_t sequence = log_.GetHeadSequence();
  if (std::exchange(head_sequence_, sequence) != sequence) head_change_time_ = now;
  for (const std::shared_ptr<Attempt>& attempt : std::exchange(repeated_attempts_, {})) {
    if (!*attempt) continue;
    if (now >= (*attempt)->deadline + kRepeatedAttemptGracePeriod &&
        (now >= head_change_time_ + kRepeatedAttemptGracePeriod || !log_.DescribeProblem(now).empty())) {
      HandleResponse(*std::exchange(*attempt, std::nullopt), {.status = 0});
    } else {
      repeated_attempts_.push_back(attempt);
      ScheduleRetry();
    }
  }
}

void RequestRouter::RetryRequests() {
  is_retry_scheduled_ = false;
  const Instant now = BootClock::now();
  EndOverdueAttempts(now);
  for (auto& [name, peer] : peers_) {
    if (!peer.client->HasOutstandingRequests()) continue;
    ScheduleRetry();
    if (name == log_.GetActiveController()) {
      peer.last_active_time = now;
    } else if (now >= peer.last_active_time + kDemotedPeerTimeout ||
               (peer.client->IsOpen() && peer.client->IsSilent())) {
      peer.client->Close();
    }
  }
  for (RoutedRequest& routed : std::exchange(waiting_requests_, {})) {
    // After a long pause of this process, the request's key may have expired.
    now < routed.deadline ? Dispatch(std::move(routed))
                          : HandleResponse(std::move(routed), sequencer::MakeNotActiveResponse());
  }
}

}  // namespace epochwall::controller
