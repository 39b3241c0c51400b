// Maps calls to their handlers, and results to responses.
#pragma once

#include "common/http_message.h"
#include "control/api/request/call.h"
#include "control/api/resources/projects.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

class Router {
 public:
  Router(const OperatorTokens& admin_token, proto::RelaySet initial_relays)
      : authority_(admin_token), initial_relays_(std::move(initial_relays)) {}

  const TokenAuthority& GetAuthority() const { return authority_; }
  proto::RelaySet GetRelays(const RowStore& store) const;

  HttpResponse ExecuteRead(const View& view, const Call& call, Epoch head) const;
  proto::WriteResult ExecuteWrite(Edit& edit, const Call& call) const;
  // A resource appears as the write left it, with the subnets, rules or addresses that it has in `store`, if any.
  HttpResponse RenderWriteResult(const RowStore* store, const proto::WriteResult& result) const;
  // The same for a retry of that write. It always has the first status, and omits what can no longer be shown.
  HttpResponse RenderReplay(const RowStore& store, const proto::WriteResult& result) const;

 private:
  std::string ReadVersion1(const View& view, const Call& call, Epoch head) const;
  proto::OperationResult WriteVersion1(Edit& edit, const Call& call) const;
  void AppendOperationResult(const RowStore* store, const proto::OperationResult& result, std::string& body) const;
  // Null once the operator's token that the secret was derived from has been rotated.
  json::value RenderSecret(std::string_view nonce) const;

  TokenAuthority authority_;
  proto::RelaySet initial_relays_;
};

}  // namespace epochwall::api
