// GET /v1/attachment?port=NAME|ID: what `epochwall port attach` needs to know about a port.
//
// The caller is the operator, or a switch's certificate, which sees only the ports of its own host. The answer is
// composed of the operator's ordinary reads, so that no other handler has to know a third kind of caller.
#pragma once

#include <map>

#include "control/api/resources/operator_tokens.h"
#include "control/controller/forwarding.h"

namespace epochwall::controller {

bool IsAttachmentRequest(const HttpRequest& request);

class AttachmentEndpoint {
 public:
  // `route` takes a request to the active controller.
  AttachmentEndpoint(EventLoop& loop, api::OperatorTokens tokens, ForwardingServer::Handler route)
      : loop_(loop), tokens_(std::move(tokens)), route_(std::move(route)) {}

  void Serve(api::ParsedRequest& request, HttpServer::Responder respond);

 private:
  class Lookup;

  EventLoop& loop_;
  api::OperatorTokens tokens_;
  ForwardingServer::Handler route_;
  std::map<std::string, int> lookup_counts_;  // By host_id.
};

}  // namespace epochwall::controller
