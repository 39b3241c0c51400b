#include "bench/scale/edit_load.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <span>

namespace epochwall::scale {
namespace {

namespace json = boost::json;

// One in this many urgent rules of 100 to 850 hosts is followed by a `?wait=enforced`.
constexpr size_t kWaitInterval = 10;
constexpr size_t kMinWideHostCount = 100;
// An edit's index is its rule's priority times this, plus its port less 1.
constexpr size_t kEditsPerPriority = 60'000;
constexpr Duration kDeliveryTimeout = 1s;

std::string ParseId(const HttpResponse& response, std::string_view type) {
  return std::string(json::parse(response.body).at(type).at("id").as_string());
}

}  // namespace

EditLoad::EditLoad(EventLoop& loop, bench::ApiClient& api, std::string admin_token, const std::vector<Tenant>& tenants)
    : loop_(loop), api_(api), admin_token_(std::move(admin_token)), tenants_(tenants) {
  for (const Tenant& tenant : std::span(tenants).subspan(1))
    port_owners_.insert(port_owners_.end(), tenant.port_hosts.size(), &tenant);
}

json::object EditLoad::RunPhase(const Phase& phase) {
  const size_t first_index = runs_.empty() ? 0 : runs_.back().first_index + runs_.back().edits.size();
  Run& run = runs_.emplace_back();
  run.first_index = first_index;
  run.times_first_zone = phase.times_first_zone;
  PlanEdits(phase, run);
  run.start_time = BootClock::now();
  current_run_ = &run;
  Timer timer(loop_);
  const auto run_until = [&](Instant time) {
    bool is_due = false;
    timer.StartAt(time, [&] { is_due = true; });
    loop_.RunUntil([&] { return is_due; }, 1h);
  };
  for (size_t index = 0; index < run.edits.size(); ++index) {
    run_until(run.start_time + run.edits[index].start_offset);
    SendEdit(run, index);
  }
  run_until(run.start_time + FromSeconds(phase.seconds));
  loop_.RunUntil([&] { return run.open_count == 0; }, 1h);
  const auto is_delivered = [](const Edit& edit) { return edit.receiver_count >= edit.host_count; };
  for (const Instant deadline = BootClock::now() + kDeliveryTimeout;
       BootClock::now() < deadline && !std::ranges::all_of(run.edits, is_delivered);) {
    loop_.RunFor(50ms);
  }
  return SummarizeRun(run, tenants_[0]);
}

void EditLoad::ObserveUpdate(const proto::PolicyUpdate& update, bool is_in_first_zone) {
  Run* const run = current_run_;
  if (run == nullptr || (is_in_first_zone && !run->times_first_zone)) return;
  for (const proto::ScopeDelta& delta : update.deltas()) {
    if (delta.changes_size() != 1) continue;
    const proto::Rule& rule = delta.changes(0).put_rule();
    const size_t index = rule.priority() * kEditsPerPriority + rule.port_range_min() - 1 - run->first_index;
    if (!rule.has_port_range_min() || index >= run->edits.size()) continue;
    Edit& edit = run->edits[index];
    if (++edit.receiver_count == edit.host_count) edit.last_received_at = BootClock::now();
  }
}

// Half of the rules choose their tenant uniformly, and half by its number of ports.
void EditLoad::PlanEdits(const Phase& phase, Run& run) {
  const std::array rates = {phase.rule_edit_rate / 2, phase.rule_edit_rate / 2, phase.port_creation_rate,
                            phase.port_deletion_rate, phase.large_tenant_rule_rate};
  const double total_rate = std::accumulate(rates.begin(), rates.end(), 0.0);
  if (total_rate == 0) return;
  std::discrete_distribution<size_t> draw_kind(rates.begin(), rates.end());
  const auto draw_chance = [&](double chance) { return std::bernoulli_distribution(chance)(random_); };
  size_t wide_count = 0;
  for (double seconds = 0; (seconds += std::exponential_distribution(total_rate)(random_)) < phase.seconds;) {
    Edit& edit = run.edits.emplace_back();
    edit.start_offset = FromSeconds(seconds);
    const size_t rate_index = draw_kind(random_);
    const bool is_large_tenant_rule = rate_index == rates.size() - 1;
    edit.kind = is_large_tenant_rule ? Kind::kCreateRule : static_cast<Kind>(rate_index);
    if (edit.kind != Kind::kCreateRule) continue;
    edit.tenant = draw_chance(0.5) ? port_owners_[random_() % port_owners_.size()]
                                   : &tenants_[1 + random_() % (tenants_.size() - 1)];
    if (is_large_tenant_rule) edit.tenant = tenants_.data();
    edit.host_count = edit.tenant->host_count - (phase.times_first_zone ? 0 : edit.tenant->first_zone_host_count);
    edit.is_urgent = is_large_tenant_rule || draw_chance(phase.urgent_share);
    edit.is_awaited = phase.times_first_zone && edit.is_urgent && !is_large_tenant_rule &&
                      edit.tenant->host_count >= kMinWideHostCount && ++wide_count % kWaitInterval == 0;
  }
}

void EditLoad::SendEdit(Run& run, size_t index) {
  Edit& edit = run.edits[index];
  const auto acknowledge = [&edit](const HttpResponse& /*response*/) { edit.acknowledged_at = BootClock::now(); };
  if (edit.kind == Kind::kDeleteRule && !created_rules_.empty()) {
    const auto& [tenant, id] = created_rules_.front();
    SendRequest(run, {"DELETE", "/v2.0/security-group-rules/" + id}, tenant->token, acknowledge);
    created_rules_.pop_front();
  } else if (edit.kind == Kind::kDeletePort && !created_ports_.empty()) {
    SendRequest(run, {"DELETE", "/v2.0/ports/" + created_ports_.front()}, admin_token_, acknowledge);
    created_ports_.pop_front();
  } else if (edit.kind == Kind::kCreatePort) {
    const json::object port{{"project_id", tenants_[0].project_id},
                            {"network_id", tenants_[0].network_id},
                            {"binding:host_id", FormatHostId(random_() % tenants_[0].host_count)}};
    SendRequest(run, {"POST", "/v2.0/ports?fields=id", {{"port", port}}}, admin_token_,
                [this, acknowledge](const HttpResponse& response) {
                  acknowledge(response);
                  created_ports_.push_back(ParseId(response, "port"));
                });
  } else if (edit.kind == Kind::kCreateRule) {
    const size_t number = run.first_index + index;
    json::object rule{{"security_group_id", edit.tenant->security_group_id},
                      {"direction", "ingress"},
                      {"protocol", "tcp"},
                      {"priority", number / kEditsPerPriority},
                      {"port_range_min", 1 + number % kEditsPerPriority},
                      {"port_range_max", 1 + number % kEditsPerPriority}};
    if (!edit.is_urgent) rule["remote_ip_prefix"] = "192.0.2.0/24";
    if (edit.tenant == tenants_.data()) rule["remote_group_id"] = edit.tenant->security_group_id;
    const auto handle_creation = [this, acknowledge, &run, &edit](const HttpResponse& response) {
      acknowledge(response);
      created_rules_.emplace_back(edit.tenant, ParseId(response, "security_group_rule"));
      if (!edit.is_awaited) return;
      SendRequest(run, {"GET", fmt::format("/v1/epochs/{}?wait=enforced", response.headers.at("x-epochwall-epoch"))},
                  edit.tenant->token, [&edit](const HttpResponse&) { edit.wait_ended_at = BootClock::now(); });
    };
    SendRequest(run, {"POST", "/v2.0/security-group-rules?fields=id", {{"security_group_rule", rule}}},
                edit.tenant->token, handle_creation);
  }
}

void EditLoad::SendRequest(Run& run, const bench::ApiRequest& request, const std::string& token,
                           std::function<void(const HttpResponse&)> handle_success) {
  ++run.open_count;
  api_.Send(request, token, [&run, handle = std::move(handle_success)](const HttpResponse& response, uint32_t) {
    if (bench::IsSuccess(response.status)) {
      handle(response);
    } else if (run.failure_count++ == 0) {
      fmt::print(stderr, "a request failed with status {}: {}\n", response.status, response.body);
    }
    --run.open_count;
  });
}

json::object EditLoad::SummarizeRun(const Run& run, const Tenant& large_tenant) {
  std::map<std::string, std::vector<double>> samples;
  size_t undelivered_count = 0;  // Also those that arrived in a snapshot, or in an update of several fragments.
  Instant first_acknowledged_at = Instant::max();
  for (const Edit& edit : run.edits) {
    if (edit.acknowledged_at == Instant()) continue;
    const Instant due_at = run.start_time + edit.start_offset;
    first_acknowledged_at = std::min(first_acknowledged_at, edit.acknowledged_at);
    samples["acknowledgement"].push_back(ToMilliseconds(edit.acknowledged_at - due_at));
    if (edit.wait_ended_at != Instant()) samples["enforced"].push_back(ToMilliseconds(edit.wait_ended_at - due_at));
    if (edit.receiver_count > edit.host_count) throw std::runtime_error("a rule reached more than its tenant's hosts");
    if (edit.receiver_count < edit.host_count) {
      ++undelivered_count;
    } else if (edit.is_urgent && edit.tenant->host_count >= kMinWideHostCount) {
      samples[edit.tenant == &large_tenant ? "last_of_all_hosts" : "last_of_100_to_850_hosts"].push_back(
          ToMilliseconds(edit.last_received_at.load() - due_at));
    }
  }
  json::object latencies;
  for (auto& [label, values] : samples) {
    std::ranges::sort(values);
    latencies[label] = {{"p50", values[values.size() / 2]},
                        {"p99", values[values.size() * 99 / 100]},
                        {"max", values.back()},
                        {"count", values.size()}};
  }
  return {{"latency_ms", latencies},
          {"failed_requests", run.failure_count},
          {"undelivered_rules", undelivered_count},
          {"first_acknowledgement_s", samples.empty() ? 0 : ToSeconds(first_acknowledged_at - run.start_time)}};
}

}  // namespace epochwall::scale
