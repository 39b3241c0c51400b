#include "control/api/router.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "control/api/history/history.h"
#include "control/api/history/rollback.h"
#include "control/api/identity/compute_quotas.h"
#include "control/api/identity/identity.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/address_claims.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/cluster.h"
#include "control/api/resources/discovery.h"
#include "control/api/resources/listing.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/port_bindings.h"
#include "control/api/resources/precondition.h"
#include "control/api/resources/qos_rules.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/resource_writes.h"
#include "control/api/resources/tags.h"
#include "control/api/resources/type_table.h"
#include "control/api/store/removed_hosts.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxWriteResponseBytes = 32 << 20;

bool IsWriteMethod(std::string_view method) { return method == "POST" || method == "PUT" || method == "DELETE"; }

HttpResponse ReadNeutron(const View& view, const Call& call) {
  const std::vector<std::string>& segments = call.segments;
  if (segments.size() == 1) return MakeJsonResponse(200, ListCollections(call));
  if (segments[1] == "extensions") return MakeJsonResponse(200, ReadExtensions(call));
  if (segments[1] == "quotas") return MakeJsonResponse(200, ReadQuotas(view, call));
  if (segments[1] == "qos/rule-types") return MakeJsonResponse(200, ReadQosRuleTypes(call));
  if (IsLoggableResourcesPath(call)) return MakeJsonResponse(200, ReadLoggableResources(call));
  if (IsQosRulePath(call)) return MakeJsonResponse(200, ReadQosRules(view, call));
  const ResourceType* type = FindNeutronType(segments[1]);
  if (type == nullptr) call.ThrowUnknownPath();
  if (segments.size() == 2) return MakeJsonResponse(200, ListResources(view, *type, call));
  if (segments.size() == 3) return MakeJsonResponse(200, ShowResource(view, *type, call));
  if (call.HasPath({"v2.0", "ports", "*", "shared_addresses"})) {
    return MakeJsonResponse(200, ListSharedAddresses(view, call));
  }
  if (IsBindingPath(call)) return MakeJsonResponse(200, ReadBindings(view, call));
  if (segments[3] != "tags" || segments.size() > 5) call.ThrowUnknownPath();
  return ReadTags(call, view.Get(type->names.kind, segments[2]));
}

proto::OperationResult WriteNeutron(Edit& edit, const Call& call) {
  const std::vector<std::string>& segments = call.segments;
  if (segments.size() < 2 || segments[0] != "v2.0") call.ThrowUnknownPath();
  if (segments[1] == "quotas") return WriteQuotas(edit, call);
  if (segments[1] == "extensions" || segments[1] == "qos/rule-types" || IsLoggableResourcesPath(call))
    call.ThrowUnsupportedMethod();
  const ResourceType* type = FindNeutronType(segments[1]);
  if (type == nullptr) call.ThrowUnknownPath();
  proto::OperationResult result = WriteResources(edit, *type, call);
  result.set_client(edit.GetCaller().client);
  for (Resource& resource : *result.mutable_resources()) {
    if (resource.has_port()) resource.mutable_port()->set_status(edit.GetStore().GetPortStatuses().GetStatus(resource));
  }
  return result;
}

void AddOperationResult(proto::OperationResult operation, const Call& call, proto::WriteResult& result) {
  for (std::string& field : call.ListParameters("fields")) operation.add_fields(std::move(field));
  *result.add_operations() = std::move(operation);
}

void ExecuteOperation(Edit& edit, const json::value& operation, proto::WriteResult& result) {
  static const json::value kEmptyBody = json::object();
  FieldReader fields("the operation", operation);
  const std::string method = absl::AsciiStrToUpper(std::string(ReadText("method", fields.TakeRequired("method"))));
  if (!IsWriteMethod(method)) ThrowInvalidInput("method", method, "is not POST, PUT or DELETE");
  const json::value& path = fields.TakeRequired("path");
  if (!path.is_string() || !path.get_string().starts_with("/v2.0/"))
    ThrowInvalidValue("path", path, "does not start with /v2.0/");
  Call call = Call::Parse(method, path.get_string());
  call.RefuseParametersExcept({"fields"});
  call.body = fields.TakeUnlessNull("body");
  if (call.body == nullptr) call.body = &kEmptyBody;
  call.if_match = fields.TakeNullableText("if_match").value_or("");
  fields.Finish();
  AddOperationResult(WriteNeutron(edit, call), call, result);
}

void ExecuteTransaction(Edit& edit, const Call& call, proto::WriteResult& result) {
  if (call.method != "POST") call.ThrowUnsupportedMethod();
  if (!call.if_match.empty()) ThrowInvalidInput("If-Match", call.if_match, "belongs in an operation, as if_match");
  FieldReader body("the request body", *call.body);
  const json::array& operations = ReadArray("operations", body.TakeRequired("operations"), SIZE_MAX);
  const json::value* const precondition = body.TakeUnlessNull("if_unchanged");
  body.Finish();
  if (operations.size() > kMaxResourcesPerEdit) {
    ThrowTooLarge(fmt::format("operations has {} items; the limit is {}.", operations.size(), kMaxResourcesPerEdit));
  }
  if (precondition != nullptr) CheckPrecondition(edit, *precondition);
  result.set_is_transaction(true);
  for (size_t index = 0; index < operations.size(); ++index) {
    try {
      ExecuteOperation(edit, operations[index], result);
    } catch (const ApiError& error) {
      throw ApiError(error.status, error.type, fmt::format("operations[{}]: {}", index, error.what()));
    }
  }
}

}  // namespace

proto::RelaySet Router::GetRelays(const RowStore& store) const { return FindRelays(store).value_or(initial_relays_); }

HttpResponse Router::ExecuteRead(const View& view, const Call& call, Epoch head) const {
  if (call.segments[0] == "v2.0") return ReadNeutron(view, call);
  if (call.segments[0] == "v3") return ReadIdentity(view, authority_, call);
  if (call.segments[0] == "compute") return MakeJsonResponse(200, ReadComputeQuotas(view, call));
  if (call.segments[0] != "v1" || call.segments.size() < 2) call.ThrowUnknownPath();
  return MakeJsonResponse(200, ReadVersion1(view, call, head));
}

std::string Router::ReadVersion1(const View& view, const Call& call, Epoch head) const {
  if (call.segments[1] == "projects") return ReadProjects(view, call);
  if (call.HasPath({"v1", "history"})) return ReadHistory(view, call, head);
  if (call.HasPath({"v1", "diff"})) return ReadDiff(view, call, head);
  if (call.HasPath({"v1", "generation"})) {
    call.RefuseParametersExcept({});
    return json::serialize(json::object{{"generation", GetGeneration(head)}});
  }
  if (call.HasPath({"v1", "hosts", "*"})) {
    view.RequireOperator("read hosts");
    return ShowResource(view, kHostType, call);
  }
  if (call.HasPath({"v1", "relays"})) {
    view.RequireOperator("read relays");
    return json::serialize(RenderRelays(GetRelays(view.GetStore())));
  }
  if (call.HasPath({"v1", "removed-nodes"})) {
    view.RequireOperator("list removed nodes");
    return json::serialize(RenderRemovedNodes(GetRelays(view.GetStore())));
  }
  if (call.HasPath({"v1", "transactions"}) || call.HasPath({"v1", "rollback"})) call.ThrowUnsupportedMethod();
  call.ThrowUnknownPath();
}

proto::WriteResult Router::ExecuteWrite(Edit& edit, const Call& call) const {
  if (!IsWriteMethod(call.method)) call.ThrowUnsupportedMethod();
  call.RefuseParametersExcept({"fields", "dry_run"});
  EnsureOperatorProject(edit);
  proto::WriteResult result;
  result.set_epoch(edit.GetEpoch());
  if (call.HasPath({"v1", "transactions"})) {
    ExecuteTransaction(edit, call, result);
  } else if (call.segments.size() >= 2 && call.segments[0] == "v1") {
    AddOperationResult(WriteVersion1(edit, call), call, result);
  } else if (!call.segments.empty() && call.segments[0] == "v3") {
    AddOperationResult(WriteIdentity(edit, authority_, call), call, result);
  } else if (!call.segments.empty() && call.segments[0] == "compute") {
    AddOperationResult(ResetComputeQuotas(edit, call), call, result);
  } else {
    AddOperationResult(WriteNeutron(edit, call), call, result);
  }
  return result;
}

proto::OperationResult Router::WriteVersion1(Edit& edit, const Call& call) const {
  if (!call.if_match.empty()) ThrowInvalidInput("If-Match", call.if_match, "is supported only under /v2.0");
  if (call.segments[1] == "projects") return WriteProjects(edit, authority_, call);
  if (call.host_share_rows) StoreHostShares(edit, *call.host_share_rows);  // Undone if the deletion fails.
  if (call.segments[1] == "hosts") return WriteHosts(edit, call);
  if (call.HasPath({"v1", "removed-nodes"})) return AddRemovedNodes(edit, GetRelays(edit.GetStore()), call);
  if (call.HasPath({"v1", "relays"})) return WriteRelays(edit, GetRelays(edit.GetStore()), call);
  if (call.HasPath({"v1", "rollback"})) return ExecuteRollback(edit, call);
  if (IsAssignmentStep(edit, call)) return ExecuteAssignmentStep(edit, call);
  call.ThrowUnknownPath();
}

json::value Router::RenderSecret(std::string_view nonce) const {
  const std::optional<std::string> secret = authority_.GetOperatorTokens().FindSecret(nonce);
  return secret ? json::value(*secret) : json::value();
}

void Router::AppendOperationResult(const RowStore* store, const proto::OperationResult& result,
                                   std::string& body) const {
  if (result.resources().empty()) {
    if (result.token_nonces().empty()) {
      body += result.json();
      return;
    }
    json::value issued = json::parse(result.json());
    auto& entry = *issued.as_object().begin();
    entry.value().as_object()[entry.key() == "token" ? "token" : "secret"] = RenderSecret(result.token_nonces(0));
    body += json::serialize(issued);
    return;
  }
  const ResourceType& type = GetResourceType(result.resources(0).kind_case());
  const std::vector<std::string> selection(result.fields().begin(), result.fields().end());
  body +=
      result.is_list() ? fmt::format(R"({{"{}":[)", type.names.plural) : fmt::format(R"({{"{}":)", type.names.singular);
  for (int index = 0; index < result.resources_size(); ++index) {
    const Resource& resource = result.resources(index);
    if (index > 0) body += ',';
    if (!result.token_nonces().empty()) {
      json::object project = RenderResource(type, store, resource, selection);
      project["token"] = RenderSecret(result.token_nonces(index));
      project["token_id"] = resource.project_settings().tokens(0).id();
      body += json::serialize(project);
    } else if (store != nullptr) {
      AppendResource(type, *store, resource, selection, result.client(), body);
    } else {
      body += json::serialize(RenderResource(type, nullptr, resource, selection, {}, result.client()));
    }
    if (body.size() > kMaxWriteResponseBytes) {
      ThrowTooLarge(
          fmt::format("The response would exceed {} bytes; select less with fields=.", kMaxWriteResponseBytes));
    }
  }
  body += result.is_list() ? "]}" : "}";
}

HttpResponse Router::RenderWriteResult(const RowStore* store, const proto::WriteResult& result) const {
  std::string body;
  if (result.is_transaction()) {
    body = fmt::format(R"({{"epoch":{},"results":[)", result.epoch());
    for (int index = 0; index < result.operations_size(); ++index) {
      if (index > 0) body += ',';
      const size_t start = body.size();
      AppendOperationResult(store, result.operations(index), body);
      if (body.size() == start) body += "null";
    }
    body += "]}";
  } else {
    AppendOperationResult(store, result.operations(0), body);
  }
  HttpResponse response =
      MakeJsonResponse(result.is_transaction() ? 200 : result.operations(0).status(), std::move(body));
  if (result.epoch() != 0) response.headers["X-Epochwall-Epoch"] = std::to_string(result.epoch());
  return response;
}

HttpResponse Router::RenderReplay(const RowStore& store, const proto::WriteResult& result) const {
  HttpResponse response;
  try {
    response = RenderWriteResult(&store, result);
  } catch (const ApiError&) {  // The groups in the response have grown past its limit.
    response = RenderWriteResult(nullptr, result);
  }
  response.headers["Idempotent-Replayed"] = "true";
  return response;
}

}  // namespace epochwall::api
