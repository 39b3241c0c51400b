// HTTP requests and responses as plain values, so that handlers and their tests need no sockets.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/clock.h"

namespace epochwall {

// Names are lower case in received messages, and are sent as given.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method;
  std::string target;  // Path and query, as on the wire.
  HttpHeaders headers;
  std::string body;
  // Of a client certificate from the cluster's authority. Set only by the HttpServer that accepted the connection.
  std::string peer_name;
  std::string peer_role;
  std::optional<Instant> arrival_time;  // At the HttpServer that read it from its client.
  uint32_t client_address = 0;          // IPv4, as that server saw it.
  std::string peer_instance_id;         // With `peer_name`.
};

struct HttpResponse {
  int status = 0;  // 0 from HttpClient: no response arrived, and `body` holds the reason.
  HttpHeaders headers;
  std::string body;
};

}  // namespace epochwall
