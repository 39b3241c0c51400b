// GET /v1/usage: the packets and bytes of one project and a page of its ports or, for the operator, of a page of
// projects.
#include "control/api/store/resource_ids.h"
#include "control/inspection/counter_hosts.h"
#include "control/inspection/handlers.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kMaxLimit = 1000;

// A project or a port, with its sums over all hosts.
struct Item {
  std::string id;
  std::string name;
  uint64_t fingerprint = 0;
  proto::TrafficCounts egress;
  proto::TrafficCounts ingress;
};
using Items = std::map<uint64_t, Item>;  // By number.

void AddCounts(const proto::TrafficCounts& counts, proto::TrafficCounts& sum) {
  sum.set_packets(sum.packets() + counts.packets());
  sum.set_bytes(sum.bytes() + counts.bytes());
  sum.set_limited_packets(sum.limited_packets() + counts.limited_packets());
  sum.set_limited_bytes(sum.limited_bytes() + counts.limited_bytes());
}

void AddRecords(const google::protobuf::RepeatedPtrField<proto::UsageRecord>& records, Items& items) {
  for (const proto::UsageRecord& record : records) {
    const auto found = items.find(record.number());
    // Before a restore, the number may have been another's.
    if (found == items.end() || (record.fingerprint() != 0 && record.fingerprint() != found->second.fingerprint))
      continue;
    AddCounts(record.egress(), found->second.egress);
    AddCounts(record.ingress(), found->second.ingress);
  }
}

json::object RenderCounts(const proto::TrafficCounts& counts) {
  return {{"packets", counts.packets()},
          {"bytes", counts.bytes()},
          {"limited_packets", counts.limited_packets()},
          {"limited_bytes", counts.limited_bytes()}};
}

std::string RenderItems(const Items& items) {
  json::array rendered;
  for (const auto& [number, item] : items) {
    rendered.push_back(json::object{{"id", item.id},
                                    {"name", item.name},
                                    {"number", number},
                                    {"egress", RenderCounts(item.egress)},
                                    {"ingress", RenderCounts(item.ingress)}});
  }
  return json::serialize(rendered);
}

class UsageReport : public std::enable_shared_from_this<UsageReport> {
 public:
  // `candidates` are sorted numbers, of which up to `limit` form the page.
  UsageReport(Inspection& inspection, TenantId tenant, std::vector<uint64_t> candidates, size_t limit)
      : inspection_(inspection), tenant_(tenant), candidates_(std::move(candidates)), limit_(limit) {
    if (tenant != TenantId{}) AddItem(ToNumber(tenant));
  }

  // Reads the page's resources in slices, and then queries the switches.
  void RunSlice() {
    const Items& page = GetPage();
    for (int step = 0; next_index_ < candidates_.size() && page.size() < limit_; ++step) {
      if (step == kStepsPerSlice) return inspection_.Schedule([self = shared_from_this()] { self->RunSlice(); });
      AddItem(candidates_[next_index_++]);
    }
    proto::SwitchQuery query;
    query.set_tenant(ToNumber(tenant_));
    query.mutable_usage()->set_first_number(page.empty() ? 0 : page.begin()->first);
    query.mutable_usage()->set_last_number(page.empty() ? 0 : page.rbegin()->first);
    QueryCounters(inspection_, query, std::move(shares_),
                  [self = shared_from_this()](Answers answers) { self->HandleAnswers(std::move(answers)); });
  }

 private:
  static constexpr int kStepsPerSlice = 100;
  static constexpr size_t kMaxForegroundItemCount = 32;

  const Items& GetPage() const { return tenant_ == TenantId{} ? projects_ : ports_; }

  void AddItem(uint64_t number) {
    const std::optional<proto::Resource> resource = inspection_.catalog().FindResource(inspection_.caller(), number);
    if (resource && resource->has_project_settings()) {
      projects_[number] = {resource->id(), resource->name(), api::ComputeProjectFingerprint(resource->id())};
      const api::RowStore& store = inspection_.catalog().GetRows();
      api::ReadHostShares(store, number, api::ShareKind::kProjectUsage, shares_);
      if (tenant_ != TenantId{}) api::ReadHostShares(store, number, api::ShareKind::kPortUsage, shares_);
    } else if (resource && resource->has_port()) {
      ports_[number] = {resource->id(), resource->name(),
                        api::ComputePortFingerprint(resource->project().id(), resource->id())};
    }
  }

  void HandleAnswers(Answers answers) {
    answers_ = std::move(answers);
    const auto self = shared_from_this();
    inspection_.RunDetached(
        GetPage().size() + answers_.by_host.size() > kMaxForegroundItemCount, [self] { self->RenderFields(); },
        [self] {
          const bool is_last = self->next_index_ == self->candidates_.size();
          const json::value marker = is_last ? json::value() : json::value(self->candidates_[self->next_index_ - 1]);
          self->inspection_.Respond({{"next_marker", marker}}, self->answers_, self->fields_);
        });
  }

  void RenderFields() {
    json::object start_times;
    for (auto& [host_id, answer] : answers_.by_host) {
      AddRecords(answer.usage().tenants(), projects_);
      AddRecords(answer.usage().ports(), ports_);
      start_times[host_id] = answer.usage().counting_since_unix_ns();
      answer.clear_usage();
    }
    fields_ = fmt::format(R"(,"projects":{},"ports":{},"counting_since_unix_ns":{})", RenderItems(projects_),
                          RenderItems(ports_), json::serialize(start_times));
  }

  Inspection& inspection_;
  const TenantId tenant_;
  const std::vector<uint64_t> candidates_;
  const size_t limit_;
  size_t next_index_ = 0;
  Items projects_;
  Items ports_;
  HostShares shares_;
  Answers answers_;
  std::string fields_;
};

// The numbers after `marker`: of one port more than `limit` or, for tenant 0, of all scopes that may be tenants.
std::vector<uint64_t> ListCandidates(const policy::Store& store, TenantId tenant, uint64_t marker, size_t limit) {
  std::vector<uint64_t> numbers;
  if (tenant == TenantId{}) {
    for (const ScopeId id : store.ListScopes()) {
      if (ToNumber(id) > marker && store.FindScope(id) != nullptr) numbers.push_back(ToNumber(id));
    }
  } else if (const policy::Scope* const scope = store.FindScope(tenant)) {
    scope->ports().VisitFrom(PortId{marker + 1}, [&](const auto& port) {
      numbers.push_back(ToNumber(port.first));
      return numbers.size() <= limit;
    });
  }
  return numbers;
}

}  // namespace

void ListUsage(Inspection& inspection) {
  const api::Call& call = inspection.call();
  call.RefuseParametersExcept({"project_id", "host_id", "port", "limit", "marker"});
  const size_t limit = call.FindIntegerParameter("limit", kMaxLimit).value_or(kMaxLimit);
  if (limit == 0) api::ThrowInvalidInput("limit", "0", "is below 1");
  const uint64_t marker = call.FindIntegerParameter("marker", INT64_MAX).value_or(0);
  const std::optional<proto::Resource> port = inspection.FindResource("port", proto::Resource::kPort);
  const TenantId tenant = port ? TenantId{port->project().number()} : inspection.SelectTenant();
  std::vector<uint64_t> candidates =
      port ? std::vector{port->number()} : ListCandidates(inspection.replicator().store(), tenant, marker, limit);
  std::make_shared<UsageReport>(inspection, tenant, std::move(candidates), limit)->RunSlice();
}

}  // namespace epochwall::inspection
