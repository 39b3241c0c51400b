// A login at Keystone, and the calls that use it. Thread-safe. Every call blocks, and may throw ServiceError.
#pragma once

#include <mutex>

#include "control/openstack/token_info.h"
#include "control/openstack/web_client.h"
#include "proto/keystone.pb.h"

namespace epochwall::openstack {

class Session {
 public:
  struct Login {
    const std::string& GetEndpoint(const std::string& service_type) const;

    std::string token;
    std::map<std::string, std::string> endpoints;  // URLs by service type, without a final slash.
    Instant renewal_time;
  };

  explicit Session(proto::KeystoneCredentials credentials);

  // Logs in unless the last login is recent.
  std::shared_ptr<const Login> GetLogin();
  // For a login whose token was refused.
  void DiscardLogin(const std::shared_ptr<const Login>& login);
  // Returns nothing if Keystone rejects `token`.
  std::optional<TokenInfo> ValidateToken(const std::string& token, bool allows_expired = false);
  // `request.target` is relative to the endpoint that the service catalog has for `service_type`.
  HttpResponse Call(const std::string& service_type, HttpRequest request, Duration timeout);
  void Cancel() { client_.Cancel(); }

 private:
  Login LogIn() const;

  const proto::KeystoneCredentials credentials_;
  const std::string tokens_url_;
  WebClient client_;
  std::mutex mutex_;
  std::shared_ptr<const Login> login_;
  std::string login_error_;
  Instant next_login_time_ = Instant::min();
};

}  // namespace epochwall::openstack
