// The controller's calls to Keystone and Nova. They block, so they run on threads of their own.
#pragma once

#include "common/daemon.h"
#include "control/api/parsed_request.h"
#include "control/openstack/session.h"
#include "control/openstack/token_validator.h"
#include "control/sequencer/port_notifier.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace epochwall::controller {

class OpenStackServices {
 public:
  OpenStackServices(Daemon& daemon, EventLoop& http_loop, api::OperatorTokens operator_tokens);
  ~OpenStackServices();

  // On `http_loop`. If `request` has a Keystone token, adds its caller. Calls `finish` once, with the refusal if any.
  void Authenticate(api::ParsedRequest& request, std::function<void(std::optional<HttpResponse>)> finish);
  // On the daemon's loop.
  void SendPortEvents(std::vector<sequencer::PortEvent> events, std::function<void(bool is_delivered)> finish);

 private:
  void ValidateUserToken(api::ParsedRequest& request, bool allows_expired,
                         std::function<void(std::optional<HttpResponse>)> finish);
  void LookUpToken(const std::string& token, std::function<void(Instant, openstack::Validation)> finish);
  void PollValidator();

  EventLoop& daemon_loop_;
  EventLoop& http_loop_;
  api::OperatorTokens operator_tokens_;
  openstack::Session session_;
  openstack::TokenValidator validator_{std::bind_front(&OpenStackServices::LookUpToken, this)};
  Timer validator_timer_{http_loop_};
  std::string keystone_error_;  // Of the last call.
  std::string nova_error_;
  std::array<std::atomic<uint64_t>, 3> lookup_counts_{};  // By Validation::Outcome.
  std::unique_ptr<boost::asio::thread_pool> threads_;
};

}  // namespace epochwall::controller
