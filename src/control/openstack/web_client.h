// Blocking HTTP requests to services outside the cluster, which have host names and another certificate authority.
#pragma once

#include <memory>
#include <stdexcept>

#include "common/http_message.h"

namespace epochwall::openstack {

// A service has not answered, or not as expected. The message has no secret.
class ServiceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Thread-safe.
class WebClient {
 public:
  // Trusts `ca_certificates`, in PEM, or the system's authorities if that is empty. Throws ServiceError.
  explicit WebClient(const std::string& ca_certificates);

  // `request.target` is an http or https URL. Follows no redirect, and uses no proxy. Throws ServiceError.
  HttpResponse Send(const HttpRequest& request, Duration timeout) const;
  // Fails the requests in progress, and all later ones.
  void Cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochwall::openstack
