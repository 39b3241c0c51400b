#include "control/inspection/removed_hosts.h"

#include <fmt/format.h>

#include "control/api/store/former_hosts.h"
#include "control/inspection/handlers.h"

namespace epochwall::inspection {
namespace {

using api::ShareKind;

// Marks the request that carries the shares. No HTTP client can send this name.
constexpr const char* kHasSharesHeader = ":has-host-shares";
constexpr std::string_view kHostPathPrefix = "/v1/hosts/";
constexpr size_t kConcurrentProjectCount = 32;
constexpr size_t kMaxRowBytes = 32 << 10;
// Of ports and rules. The rest of a record is for the projects' own rows.
constexpr size_t kMaxDetailBytes = api::kMaxChangeBytes / 2;

std::optional<proto::Resource> FindDeletedHost(const api::Catalog& catalog, const api::Caller& caller,
                                               const api::Call& call) {
  if (!caller.IsOperator() || !call.HasPath({"v1", "hosts", "*"})) return std::nullopt;
  return catalog.FindResource(caller, proto::Resource::kHost, call.segments[2]);
}

// 0 from a switch of 0.4.0, for rule hits.
int64_t GetCountingStart(const proto::SwitchAnswer& answer) {
  return answer.has_usage() ? answer.usage().counting_since_unix_ns() : answer.rule_hits().counting_since_unix_ns();
}

class HostRemoval : public std::enable_shared_from_this<HostRemoval> {
 public:
  HostRemoval(Inspection& inspection, HttpRequest request, const api::RequestTime& time, const proto::Resource& host)
      : inspection_(inspection),
        request_(std::move(request)),
        time_(time),
        host_id_(host.id()),
        projects_(api::ListFormerProjects(inspection.catalog().GetRows(), host.number())) {}

  // Queries the next projects or, after the last, submits the deletion.
  void RunBatch() {
    if (projects_.empty()) return SubmitDeletion();
    const size_t count = std::min(projects_.size(), kConcurrentProjectCount);
    const std::vector<uint64_t> batch(projects_.end() - static_cast<ptrdiff_t>(count), projects_.end());
    projects_.resize(projects_.size() - count);
    ++pending_count_;
    for (const uint64_t project : batch) QueryProject(project);
    FinishQuery();
  }

 private:
  using Store = void (HostRemoval::*)(uint64_t project, const proto::SwitchAnswer* answer);

  void QueryProject(uint64_t project) {
    const std::optional<proto::Resource> resource = inspection_.catalog().FindResource(inspection_.caller(), project);
    if (!resource) return;
    proto::SwitchQuery query;
    query.set_tenant(project);
    query.mutable_usage()->set_last_number(UINT64_MAX);
    SendQuery(query, &HostRemoval::StoreUsage);
    if (inspection_.catalog().GetClusterVersion() < policy::kClusterVersion4) return;  // No log exists.
    query.mutable_flows()->set_project_id(resource->id());
    query.mutable_flows()->set_limit(1);
    SendQuery(query, &HostRemoval::StoreFlowMarker);
  }

  void SendQuery(const proto::SwitchQuery& query, Store store) {
    ++pending_count_;
    auto handle = [self = shared_from_this(), project = query.tenant(), store](const Answers& answers) {
      const auto found = answers.by_host.find(self->host_id_);
      self->has_answer_ |= found != answers.by_host.end();
      (*self.*store)(project, found != answers.by_host.end() ? &found->second : nullptr);
      self->FinishQuery();
    };
    inspection_.SendQuery(is_silent_ ? HostIds() : HostIds{host_id_}, query, std::move(handle));
  }

  void FinishQuery() {
    if (--pending_count_ > 0) return;
    // Otherwise each batch would wait for the timeout.
    is_silent_ = !std::exchange(has_answer_, false);
    inspection_.Schedule([self = shared_from_this()] { self->RunBatch(); });
  }

  bool Exists(uint64_t number) const {
    return inspection_.catalog().GetRows().Contains(api::MakeKey(api::RowType::kResource, number));
  }

  void AddRow(uint64_t project, ShareKind kind, proto::SwitchAnswer share, size_t index = 0) {
    share.set_host_id(host_id_);
    rows_.emplace_back(api::MakeShareKey(project, kind, host_id_, GetCountingStart(share), index),
                       share.SerializeAsString());
  }

  void AddLoss(uint64_t project, ShareKind kind, std::string_view cause = "while it did not answer") {
    proto::SwitchAnswer share;
    share.set_error(fmt::format("it was removed {}, and its counts are lost", cause));
    share.set_removal_unix_ns(Duration(time_.wall.time_since_epoch()).count());
    AddRow(project, kind, std::move(share));
  }

  // Stores the records that `add_record` adds to copies of `empty_share`. It returns false once there are no more.
  void AddDetailRows(uint64_t project, ShareKind kind, const proto::SwitchAnswer& empty_share,
                     absl::FunctionRef<bool(proto::SwitchAnswer&)> add_record) {
    constexpr size_t kMaxRecordBytes = 128;
    for (size_t index = 0;; ++index) {
      proto::SwitchAnswer share = empty_share;
      size_t record_count = 0;
      while (record_count < kMaxRowBytes / kMaxRecordBytes && add_record(share)) ++record_count;
      if (record_count == 0) return;
      detail_byte_count_ += share.ByteSizeLong();
      if (detail_byte_count_ > kMaxDetailBytes) return AddLoss(project, kind, "with too many ports and rules");
      AddRow(project, kind, std::move(share), index);
    }
  }

  void StoreUsage(uint64_t project, const proto::SwitchAnswer* answer) {
    if (answer == nullptr) {
      AddLoss(project, ShareKind::kProjectUsage);
      return AddLoss(project, ShareKind::kRuleHits);
    }
    // A switch of 0.4.0 gives this time only with its usage, so the rule hits come second.
    counting_starts_[project] = answer->usage().counting_since_unix_ns();
    proto::SwitchQuery query;
    query.set_tenant(project);
    query.mutable_rule_hits();
    SendQuery(query, &HostRemoval::StoreRuleHits);
    if (answer->usage().tenants().empty()) return;
    proto::SwitchAnswer share;
    share.mutable_usage()->set_counting_since_unix_ns(answer->usage().counting_since_unix_ns());
    const auto& ports = answer->usage().ports();
    auto port = ports.begin();
    AddDetailRows(project, ShareKind::kPortUsage, share, [&](proto::SwitchAnswer& row) {
      port = std::find_if(port, ports.end(), [&](const proto::UsageRecord& each) { return Exists(each.number()); });
      if (port == ports.end()) return false;
      *row.mutable_usage()->add_ports() = *port++;
      return true;
    });
    *share.mutable_usage()->mutable_tenants() = answer->usage().tenants();
    AddRow(project, ShareKind::kProjectUsage, std::move(share));
  }

  void StoreRuleHits(uint64_t project, const proto::SwitchAnswer* answer) {
    if (answer == nullptr) return AddLoss(project, ShareKind::kRuleHits);
    proto::SwitchAnswer share;
    const int64_t start = answer->rule_hits().counting_since_unix_ns();
    share.mutable_rule_hits()->set_counting_since_unix_ns(start != 0 ? start : counting_starts_[project]);
    const auto& counts = answer->rule_hits().hit_counts();
    auto count = counts.begin();
    AddDetailRows(project, ShareKind::kRuleHits, share, [&](proto::SwitchAnswer& row) {
      count = std::find_if(count, counts.end(), [&](const auto& each) { return Exists(each.first); });
      if (count == counts.end()) return false;
      row.mutable_rule_hits()->mutable_hit_counts()->insert(*count++);
      return true;
    });
  }

  // The marker's `next_cursor` is at least the sequence of the project's last record.
  void StoreFlowMarker(uint64_t project, const proto::SwitchAnswer* answer) {
    const bool is_known = answer != nullptr && answer->flows().error().empty();
    if (is_known && answer->flows().next_cursor() == 0) return;
    proto::SwitchAnswer share;
    share.mutable_flows()->set_next_cursor(is_known ? answer->flows().next_cursor()
                                                    : time_.wall.time_since_epoch() / 1us);
    last_sequence_ = std::max(last_sequence_, share.flows().next_cursor());
    AddRow(project, ShareKind::kFlowRecords, std::move(share));
  }

  void SubmitDeletion() {
    if (last_sequence_ != 0) {
      proto::SwitchAnswer share;
      share.mutable_flows()->set_next_cursor(last_sequence_);
      AddRow(0, ShareKind::kFlowRecords, std::move(share));
    }
    request_.headers[kHasSharesHeader] = "1";
    const auto deletion = std::make_shared<api::ParsedRequest>(std::move(request_));
    deletion->GetCall().host_share_rows = std::move(rows_);
    inspection_.SubmitWrite(deletion, time_);
  }

  Inspection& inspection_;
  HttpRequest request_;
  const api::RequestTime time_;
  const std::string host_id_;
  std::vector<uint64_t> projects_;  // Not queried yet.
  size_t pending_count_ = 0;
  std::map<uint64_t, int64_t> counting_starts_;  // By project.
  bool has_answer_ = false;                      // In this batch.
  bool is_silent_ = false;
  std::vector<api::ShareRow> rows_;
  size_t detail_byte_count_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace

bool NeedsHostShares(const api::Catalog& catalog, const api::Caller& caller, const HttpRequest& request) {
  if (request.method != "DELETE" || !request.target.starts_with(kHostPathPrefix) ||
      request.headers.contains(kHasSharesHeader))
    return false;
  const std::optional<proto::Resource> host =
      FindDeletedHost(catalog, caller, api::Call::Parse(request.method, request.target));
  const api::RowStore& store = catalog.GetRows();
  return host && store.GetIndex().FindFirst(api::Index::kReference, host->number(), proto::Resource::kPort) == 0 &&
         !api::ListFormerProjects(store, host->number()).empty();
}

void RemoveHost(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time) {
  const proto::Resource host = FindDeletedHost(inspection.catalog(), inspection.caller(), inspection.call()).value();
  std::make_shared<HostRemoval>(inspection, request, time, host)->RunBatch();
}

std::vector<proto::SwitchAnswer> ParseHostShares(const HostShares& shares, const std::optional<std::string>& host_id) {
  std::vector<proto::SwitchAnswer> answers;
  for (const std::string& value : shares) {
    auto share = api::ParseRow<proto::SwitchAnswer>(value);
    if (!host_id || share.host_id() == *host_id) answers.push_back(std::move(share));
  }
  return answers;
}

void AddCounterShares(std::span<const proto::SwitchAnswer> shares, Answers& answers) {
  // A host that was added again without a wipe reports its share itself.
  std::map<std::string, int64_t> live_starts;
  for (const auto& [host_id, answer] : answers.by_host) live_starts[host_id] = GetCountingStart(answer);
  for (const proto::SwitchAnswer& share : shares) {
    const auto live = live_starts.find(share.host_id());
    if (share.has_error()) {
      if (live == live_starts.end() || live->second > share.removal_unix_ns())
        answers.failures.try_emplace(share.host_id(), share.error());
      continue;
    }
    const int64_t start = GetCountingStart(share);
    if (live != live_starts.end() && (live->second == start || live->second == 0)) continue;
    proto::SwitchAnswer& sum = answers.by_host[share.host_id()];
    if (share.has_usage()) {
      const int64_t newest_start = std::max(start, GetCountingStart(sum));
      sum.mutable_usage()->MergeFrom(share.usage());
      sum.mutable_usage()->set_counting_since_unix_ns(newest_start);
    }
    for (const auto& [rule, count] : share.rule_hits().hit_counts())
      (*sum.mutable_rule_hits()->mutable_hit_counts())[rule] += count;
  }
}

}  // namespace epochwall::inspection
