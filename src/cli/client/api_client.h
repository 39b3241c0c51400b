// The CLI's connection to the API: credentials, failover between controllers, and lookups by name or ID.
//
// Failures are CommandErrors: kFailure for a refusal (4xx), kUnavailable if no controller completes a request in time
// or a write's outcome is unknown.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/credentials.h"
#include "cli/client/json_fields.h"
#include "common/command_error.h"
#include "common/http_client.h"
#include "common/ids.h"

namespace epochwall::client {

using Parameters = std::vector<std::pair<std::string, std::string>>;

struct Collection {
  std::string_view path;
  std::string_view singular;
  std::string_view plural;
};

inline constexpr Collection kProjects{"/v1/projects", "project", "projects"};
inline constexpr Collection kPorts{"/v2.0/ports", "port", "ports"};
inline constexpr Collection kSecurityGroups{"/v2.0/security-groups", "security_group", "security_groups"};
inline constexpr Collection kRules{"/v2.0/security-group-rules", "security_group_rule", "security_group_rules"};
inline constexpr Collection kAddressGroups{"/v2.0/address-groups", "address_group", "address_groups"};
inline constexpr Collection kRouters{"/v2.0/routers", "router", "routers"};

// Both percent-encode their arguments.
std::string MakeTarget(std::string_view path, const Parameters& parameters);
std::string JoinPath(std::string_view path, std::string_view segment);
std::string GenerateUuid();

class RefusedRequest : public CommandError {
 public:
  RefusedRequest(int status, const std::string& message) : CommandError(ExitCode::kFailure, message), status_(status) {}

  int status() const { return status_; }

 private:
  int status_;
};

// The request has had a part of its effect, and only a new one can finish it.
class InterruptedRequest : public CommandError {
 public:
  explicit InterruptedRequest(const std::string& message) : CommandError(ExitCode::kUnavailable, message) {}
};

struct WriteResult {
  json::value body;
  Epoch epoch = 0;
};

class ApiClient {
 public:
  explicit ApiClient(const ConnectionOptions& options) : ApiClient(options, LoadCredentials(options)) {}
  ApiClient(ConnectionOptions options, Credentials credentials);

  json::value Get(const std::string& target) { return Send("GET", target).body; }
  // A write carries an Idempotency-Key, so it takes effect once however often it is retried.
  WriteResult Send(const std::string& method, const std::string& target, const json::value& body = nullptr,
                   HttpHeaders headers = {});
  // One attempt, at one of endpoints().
  json::value GetOnce(size_t endpoint_index, const std::string& target);
  // Asks every controller at once, without retries. The responses are in the order of endpoints().
  std::vector<HttpResponse> GetFromEach(const std::string& target, Duration timeout);
  void UseToken(std::string token) {
    token_ = std::move(token);
    session_.reset();
  }
  void UseProject(const std::string& id) { options_.project = project_id_ = id; }
  const std::vector<Endpoint>& endpoints() const { return endpoints_; }

  // Every page. Limited to the project of --project, if it was given.
  json::array List(const Collection& collection, Parameters parameters = {});
  // Every page, whatever --project says.
  json::array ListUnfiltered(const Collection& collection, const Parameters& parameters);
  // The one resource with this ID or name. `fields` selects its fields; empty selects all.
  json::object Resolve(const Collection& collection, const std::string& name_or_id,
                       const std::vector<std::string>& fields = {});
  // The project of --project, or else the token's own.
  const std::string& GetProjectId();
  std::string FetchOwnProjectId();
  std::string FetchOwnTokenId();
  // Adds project_id if --project was given.
  Parameters AddProject(Parameters parameters);

 private:
  HttpRequest MakeRequest(const std::string& method, const std::string& target) const;
  // Logs in again if token_ is old, or `is_refused`. Returns whether that has changed it.
  bool RenewToken(bool is_refused);
  HttpResponse SendWithFailover(HttpRequest request);
  HttpResponse SendHedged(const HttpRequest& request, Duration timeout, size_t& unknown_outcome_count);
  // Sends to the controller with `index`, and updates min_response_time_.
  HttpClient::ProgressReader SendTimed(size_t index, const HttpRequest& request, Duration timeout,
                                       HttpClient::Callback callback);
  void PreferActiveController(const HttpResponse& response);

  ConnectionOptions options_;
  std::string token_;
  std::shared_ptr<openstack::Session> session_;  // Null without a login at Keystone.
  std::string project_id_;
  std::vector<Endpoint> endpoints_;
  EventLoop loop_;
  std::unique_ptr<TlsContext> tls_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  size_t client_index_ = 0;
  std::optional<Duration> min_response_time_;  // Bounds the round trip, also through a proxy.
};

}  // namespace epochwall::client
