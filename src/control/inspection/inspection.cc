#include "control/inspection/inspection.h"

#include <fmt/format.h>

#include <random>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "common/cpu_time.h"
#include "common/crypto.h"
#include "control/api/protocols.h"
#include "control/api/store/resource_ids.h"
#include "control/api/store/resource_names.h"
#include "control/inspection/missed_ports.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kQueryFormatVersion = 1;
constexpr size_t kMaxForegroundAnswerBytes = 32 << 10;
// An estimate of what routing a query and receiving its answer costs, which happens outside RunCharged.
constexpr uint64_t kTransportMicrosecondsPerHost = 5;

// A query's kind and its answer's have the same field name.
bool IsAnswerTo(const proto::SwitchAnswer& answer, proto::SwitchQuery::KindCase kind) {
  const auto* const field = proto::SwitchAnswer::descriptor()->FindFieldByNumber(answer.kind_case());
  return field && field->name() == proto::SwitchQuery::descriptor()->FindFieldByNumber(kind)->name();
}

Answers DecodeAnswers(const replication::QueryResult& result, proto::SwitchQuery::KindCase kind) {
  Answers answers;
  for (const std::string& host_id : result.unanswered_hosts) answers.failures[host_id] = "no answer";
  for (const auto& [host_id, bytes] : result.answers) {
    proto::SwitchAnswer answer;
    if (answer.ParseFromString(bytes) && IsAnswerTo(answer, kind)) {
      if (answer.was_restoring() || answer.deletion().was_restoring())
        answers.failures[host_id] = "it is restoring connections";
      answers.by_host[host_id] = std::move(answer);
    } else {
      answers.failures[host_id] = answer.has_error() ? answer.error() : "malformed answer";
    }
  }
  for (const auto& [host_id, answer] : answers.by_host) {
    for (const std::string& peer_id : answer.unverified_hosts())
      answers.failures.try_emplace(peer_id, fmt::format("it has not told {} which connections it lists", host_id));
  }
  return answers;
}

}  // namespace

size_t Answers::CountHosts() const {
  return by_host.size() +
         std::ranges::count_if(failures, [&](const auto& item) { return !by_host.contains(item.first); });
}

std::optional<uint8_t> Inspection::FindProtocol() const {
  const std::optional<std::string> text = call_.FindParameter("protocol");
  if (!text) return std::nullopt;
  if (const std::optional<uint8_t> protocol = api::ParseProtocol(*text)) return protocol;
  api::ThrowInvalidInput("protocol", *text, "is not a protocol name or a number from 0 to 255");
}

std::optional<proto::Resource> Inspection::FindResource(std::string_view parameter, api::ResourceKind kind) const {
  std::optional<proto::Resource> resource = FindExistingResource(parameter, kind);
  const std::optional<std::string> text = call_.FindParameter(parameter);
  if (resource || !text) return resource;
  const api::ResourceNames& names = api::GetNames(kind);
  throw api::ApiError(404, fmt::format("{}NotFound", names.class_name),
                      fmt::format("No {} has the ID or name {}.", names.singular, api::Quote(*text)));
}

std::optional<proto::Resource> Inspection::FindExistingResource(std::string_view parameter,
                                                                api::ResourceKind kind) const {
  const std::optional<std::string> text = call_.FindParameter(parameter);
  if (!text) return std::nullopt;
  const TenantId tenant = kind == proto::Resource::kProjectSettings ? TenantId{} : SelectTenant();
  std::vector<proto::Resource> matches;
  if (std::optional<proto::Resource> resource = catalog().FindResource(caller_, kind, *text)) {
    matches.push_back(std::move(*resource));
  } else if (!text->empty() &&
             !(kind == proto::Resource::kProjectSettings ? api::IsProjectId(*text) : api::IsUuid(*text))) {
    // This runs on the sequencer's thread, and all of a project's ports may have one name.
    matches = catalog().FindResourcesByName(caller_, kind, *text, tenant, /*max_count=*/2);
  }
  std::erase_if(matches, [&](const proto::Resource& match) {
    return tenant != TenantId{} && TenantId{match.project().number()} != tenant;
  });
  if (matches.empty()) return std::nullopt;
  if (matches.size() > 1) {
    api::ThrowInvalidInput(parameter, *text, fmt::format("names several {}; use an ID", api::GetNames(kind).plural));
  }
  return std::move(matches.front());
}

TenantId Inspection::SelectTenant() const {
  if (const auto project = FindResource("project_id", proto::Resource::kProjectSettings)) {
    return TenantId{project->number()};
  }
  return caller_.IsOperator() ? TenantId{} : caller_.tenant;
}

HostIds Inspection::ListHosts(TenantId tenant) const {
  const policy::Store& store = replicator().store();
  HostIds hosts;
  if (tenant == TenantId{}) {
    for (const policy::Host* const host : store.ListHosts()) hosts.push_back(host->host_id);
  } else {
    for (const HostNumber number : store.ListHostsOfScope(tenant)) {
      if (const policy::Host* const host = store.FindHost(number)) hosts.push_back(host->host_id);
    }
  }
  return hosts;
}

HostIds Inspection::SelectHosts(TenantId tenant) const {
  HostIds hosts = ListHosts(tenant);
  const std::optional<std::string> selected = call_.FindParameter("host_id");
  if (!selected) return hosts;
  if (std::ranges::find(hosts, *selected) != hosts.end()) return {*selected};
  api::ThrowInvalidInput("host_id", *selected,
                         tenant == TenantId{} ? "is not a registered host" : "does not hold the project");
}

HostIds Inspection::RemoveGateways(HostIds hosts) const {
  for (const policy::Host* const gateway : replicator().store().ListGateways()) std::erase(hosts, gateway->host_id);
  return hosts;
}

void Inspection::SendQuery(const HostIds& hosts, proto::SwitchQuery query, std::function<void(Answers)> handle,
                           Duration timeout, replication::QueryOptions options) {
  if (hosts.empty()) return handle({});  // To the relays, no host would mean every host.
  environment_->cpu_limiter.Charge(caller_.tenant, hosts.size() * kTransportMicrosecondsPerHost);
  query.set_format_version(kQueryFormatVersion);
  query.set_min_epoch(std::max(query.min_epoch(), replicator().store().applied_epoch()));
  if (query.nonce() == 0) query.set_nonce(GenerateNonce());
  if (query.has_drops() || query.has_rule_hits() || query.has_usage()) {
    if (const std::optional<proto::Resource> project = catalog().FindResource(caller_, query.tenant()))
      query.set_project_fingerprint(api::ComputeProjectFingerprint(project->id()));
  }
  if (query.has_connections() || query.has_deletion() || query.has_dry_run()) {
    handle = [this, tenant = TenantId{query.tenant()}, next = std::move(handle)](Answers answers) {
      ReportMigrations(replicator().store(), tenant, start_epoch_, answers);
      next(std::move(answers));
    };
  }
  const auto payload = std::make_shared<std::string>();
  auto receive = [self = shared_from_this(), kind = query.kind_case(),
                  handle = std::move(handle)](std::optional<replication::QueryResult> result) {
    if (!result) return self->Respond(sequencer::MakeNotActiveResponse());
    self->HandleResult(std::move(*result), kind, handle);
  };
  const bool is_large = query.has_dry_run();
  RunDetached(
      is_large, [payload, query = std::move(query)] { *payload = query.SerializeAsString(); },
      [this, hosts, payload, timeout, options, receive = std::move(receive)] {
        replicator().hosts().SendQuery(ReadTime(), {.host_ids = hosts}, std::move(*payload), timeout, receive, options);
      });
}

void Inspection::HandleResult(replication::QueryResult result, proto::SwitchQuery::KindCase kind,
                              const std::function<void(Answers)>& handle) {
  size_t byte_count = 0;
  for (const auto& [host_id, bytes] : result.answers) byte_count += bytes.size();
  const auto answers = std::make_shared<Answers>();
  RunDetached(
      byte_count > kMaxForegroundAnswerBytes,
      [answers, kind, result = std::move(result)] { *answers = DecodeAnswers(result, kind); },
      [answers, handle] { handle(std::move(*answers)); });
}

void Inspection::RunDetached(bool is_large, std::function<void()> task, std::function<void()> next) {
  if (!is_large) {
    RunCharged(task);
    return RunCharged(next);
  }
  environment_->sequencer.executor().Run(
      std::move(task), [self = shared_from_this(), next = std::move(next)](Instant, Duration cpu_time) {
        self->environment_->cpu_limiter.Charge(self->caller_.tenant, cpu_time / 1us);
        self->RunCharged(next);
      });
}

void Inspection::ResolveOnce(const HttpRequest& request, const api::RequestTime& time,
                             absl::FunctionRef<std::string()> resolve, std::function<void(const std::string&)> handle) {
  if (!api::IsKeyedWrite(request)) return handle(resolve());
  // It is stored as the response under a second key. No client's key has a line feed.
  const auto write = std::make_shared<api::ParsedRequest>(request);
  std::string& key = write->headers.at("idempotency-key");
  key = "\n" + ComputeSha256(key + "\n" + request.target);
  HttpResponse own_result;
  try {
    own_result = api::MakeJsonResponse(200, absl::BytesToHexString(resolve()));
    write->response_to_store = own_result;
  } catch (const api::ApiError& error) {
    own_result = api::MakeErrorResponse(error.status, error.type, error.what());
    write->is_key_lookup = true;
  }
  environment_->sequencer.Submit(
      time, write, [self = shared_from_this(), own_result, handle = std::move(handle)](Instant, HttpResponse result) {
        // A full etcd must not prevent the request.
        if (result.status == api::kUnusedKeyStatus || result.status == sequencer::kOutOfSpaceStatus)
          result = own_result;
        if (result.status != 200) return self->Respond(std::move(result));
        self->RunCharged([&] { handle(absl::HexStringToBytes(result.body)); });
      });
}

api::RequestTime Inspection::AdvanceTime(const api::RequestTime& time) const {
  const Instant now = ReadTime();
  return {now, time.wall + (now - time.monotonic)};
}

void Inspection::SubmitWrite(std::shared_ptr<api::ParsedRequest> write, const api::RequestTime& time) {
  environment_->sequencer.Submit(AdvanceTime(time), std::move(write), respond_);
}

void Inspection::ExecuteDryRun(HttpRequest write, const api::RequestTime& time,
                               std::function<void(api::Deltas, Epoch)> handle) {
  environment_->sequencer.SubmitDryRun(
      AdvanceTime(time), std::make_shared<api::ParsedRequest>(std::move(write)),
      [self = shared_from_this(), handle = std::move(handle)](Instant, api::Execution execution) {
        if (execution.response.status >= 400) return self->Respond(std::move(execution.response));
        self->RunCharged([&] { handle(std::move(execution.deltas), execution.epoch); });
      });
}

void Inspection::RunCharged(absl::FunctionRef<void()> task) {
  if (std::exchange(is_charging_, true)) return task();
  const absl::Cleanup charge = [this, start = GetThreadCpuTime()] {
    environment_->cpu_limiter.Charge(caller_.tenant, (GetThreadCpuTime() - start) / 1us);
    is_charging_ = false;
  };
  sequencer::RunOrFail(ReadTime(), respond_, task);
}

void Inspection::Schedule(std::function<void()> task) {
  environment_->schedule([self = shared_from_this(), task = std::move(task)] { self->RunCharged(task); });
}

void Inspection::Respond(json::object body, const Answers& answers, std::string_view more_fields) const {
  json::array& unanswered = body["unanswered_hosts"].emplace_array();
  for (const auto& [host_id, reason] : answers.failures) {
    unanswered.push_back(json::object{{"host_id", host_id}, {"reason", reason}});
  }
  std::string text = json::serialize(body);
  text.insert(text.size() - 1, more_fields);
  Respond(api::MakeJsonResponse(200, std::move(text)));
}

uint64_t GenerateNonce() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace epochwall::inspection
