// GET and POST /v1/flows. The POST form changes nothing: its body carries the cursors of the previous response.
#include <fmt/format.h>

#include <set>

#include "control/api/protocols.h"
#include "control/api/resources/rendering.h"
#include "control/inspection/edit_finder.h"
#include "control/inspection/filters.h"
#include "control/inspection/handlers.h"
#include "switch/pipeline/flow_log_queue.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultLimit = 100;
constexpr uint32_t kMaxLimit = 1000;
constexpr size_t kRecordsPerSlice = 25;
constexpr size_t kSecondTimeLength = 19;  // Of a time without its fraction and its zone.
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;

proto::SwitchQuery ReadQuery(const Inspection& inspection) {
  const api::Call& call = inspection.call();
  call.RefuseParametersExcept({"project_id", "host_id", "port", "address", "protocol", "l4_port", "rule", "event",
                               "epoch", "since", "until", "limit"});
  proto::SwitchQuery query;
  proto::FlowQuery& flows = *query.mutable_flows();
  *flows.mutable_filter() = ReadConnectionFilter(inspection, query);
  if (query.tenant() != 0)
    flows.set_project_id(inspection.catalog().FindResource(inspection.caller(), query.tenant()).value().id());
  for (const std::string& event : call.ListParameters("event")) {
    if (std::ranges::count(datapath::kFlowEventNames, event) == 0)
      api::ThrowInvalidInput("event", event,
                             fmt::format("is not one of {}", fmt::join(datapath::kFlowEventNames, ", ")));
    if (std::ranges::count(flows.events(), event) == 0) flows.add_events(event);
  }
  const auto read_positive = [&](std::string_view name, int64_t maximum) -> int64_t {
    const std::optional<std::string> text = call.FindParameter(name);
    return text ? api::ReadInteger(name, json::value(*text), 1, maximum) : 0;
  };
  flows.set_epoch(read_positive("epoch", INT64_MAX));
  const int64_t limit = read_positive("limit", kMaxLimit);
  flows.set_limit(limit != 0 ? limit : kDefaultLimit);
  const auto read_time = [&](std::string_view name, int64_t offset) -> int64_t {
    constexpr int64_t kMaxSeconds = 253'402'300'799;  // The end of the year 9999.
    const std::optional<std::string> text = call.FindParameter(name);
    return text ? std::min(api::ReadTime(name, json::value(*text)), kMaxSeconds) * kMicrosecondsPerSecond + offset : 0;
  };
  flows.set_since_unix_microseconds(read_time("since", 0));
  flows.set_until_unix_microseconds(read_time("until", kMicrosecondsPerSecond - 1));
  flows.set_reads_forward(call.method == "POST");
  return query;
}

// Records outlive a project's ports on their host.
HostIds SelectLogHosts(const Inspection& inspection, TenantId tenant) {
  const HostIds current_hosts = inspection.ListHosts(tenant);
  std::set<std::string> hosts(current_hosts.begin(), current_hosts.end());
  for (const uint64_t number :
       tenant != TenantId{} ? inspection.catalog().ListFormerHosts(tenant) : std::vector<uint64_t>()) {
    if (const policy::Host* const host = inspection.replicator().store().FindHost(HostNumber{number}))
      hosts.insert(host->host_id);
  }
  const std::optional<std::string> selected = inspection.call().FindParameter("host_id");
  if (!selected) return inspection.RemoveGateways({hosts.begin(), hosts.end()});
  return hosts.contains(*selected) ? HostIds{*selected} : inspection.SelectHosts(tenant);
}

// A line's field, which may be absent.
json::value GetField(const json::object& line, std::string_view name) {
  const json::value* const value = line.if_contains(name);
  return value != nullptr ? *value : json::value();
}

uint64_t GetNumber(const json::object& line, std::string_view name) {
  const json::value* const value = line.if_contains(name);
  return value != nullptr && value->is_int64() ? value->get_int64() : 0;
}

std::string_view GetText(const json::object& line, std::string_view name) {
  const json::value* const value = line.if_contains(name);
  return value != nullptr && value->is_string() ? value->get_string().subview() : "";
}

// Turns a line of a switch's files into a record with IDs and names.
class FlowRenderer {
 public:
  explicit FlowRenderer(const Inspection& inspection) : inspection_(inspection), edit_finder_(inspection) {}

  // Returns nothing if the history shows that the edit with `epoch`, unless 0, is not the record's cause.
  std::optional<json::object> RenderFlow(const json::object& line, Epoch epoch) {
    line_ = &line;
    project_ = FindProject(std::string(GetText(line, "project_id")));
    edits_ = line.contains("first_epoch")
                 ? &edit_finder_.FindEdits(project_, GetText(line, "event") == "resume", GetNumber(line, "first_epoch"),
                                           GetNumber(line, "epoch"))
                 : nullptr;
    if (epoch != 0 && (edits_ == nullptr || epoch < edits_->first_epoch || epoch > edits_->last_epoch))
      return std::nullopt;
    json::object flow;
    for (const char* const name : {"time", "event", "reason", "project_id", "host_id"})
      flow[name] = GetField(line, name);
    flow["protocol"] = api::FormatProtocol(GetNumber(line, "protocol"));
    if (line.contains("icmp_type")) {
      flow["icmp"] = {{"type", GetNumber(line, "icmp_type")},
                      {"code", GetNumber(line, "icmp_code")},
                      {"id", GetNumber(line, "icmp_id")}};
    }
    flow["source"] = RenderEnd("source");
    flow["destination"] = RenderEnd("destination");
    flow["public"] = line.contains("public_address") ? json::value(RenderAddress("public")) : json::value();
    for (const char* const name :
         {"start_time", "last_packet_time", "packets", "bytes", "reply_packets", "reply_bytes"}) {
      flow[name] = GetField(line, name);
    }
    json::object verdict = RenderVerdict("", GetField(line, "allowed"));
    if (edits_ != nullptr) verdict["epoch"] = edits_->last_epoch;
    flow["epoch"] = verdict["epoch"];
    flow["first_epoch"] = edits_ != nullptr ? json::value(edits_->first_epoch) : verdict["epoch"];
    flow["edit"] = edits_ != nullptr ? edits_->edit : json::value();
    flow["verdict"] = std::move(verdict);
    flow["admission"] =
        line.contains("admission_epoch") ? json::value(RenderVerdict("admission_", true)) : json::value();
    return flow;
  }

 private:
  // 0 if it has been deleted.
  uint64_t FindProject(const std::string& id) {
    const auto [position, is_new] = projects_.try_emplace(id);
    if (!is_new) return position->second;
    const auto project =
        inspection_.catalog().FindResource(inspection_.caller(), proto::Resource::kProjectSettings, id);
    return position->second = project ? project->number() : 0;
  }

  const proto::Resource* FindResource(uint64_t number, api::ResourceKind kind) {
    const auto [position, is_new] = resources_.try_emplace(number);
    if (is_new) position->second = inspection_.catalog().FindResource(inspection_.caller(), number);
    const proto::Resource* resource = position->second ? &*position->second : nullptr;
    if (resource == nullptr && edits_ != nullptr && edits_->deleted_resources.contains(number))
      resource = &edits_->deleted_resources.at(number);
    if (resource == nullptr || resource->kind_case() != kind || resource->project().number() != project_)
      return nullptr;
    // After a restore from a backup, a later resource may have the number.
    const bool is_later =
        GetGeneration(GetNumber(*line_, "epoch")) != GetGeneration(inspection_.catalog().GetHeadEpoch()) &&
        api::FormatTime(resource->created_at()).substr(0, kSecondTimeLength) > GetText(*line_, "time");
    return is_later ? nullptr : resource;
  }

  // Null for 0, as in the other endpoints.
  json::value RenderId(uint64_t number, api::ResourceKind kind) {
    if (number == 0) return nullptr;
    const proto::Resource* const resource = FindResource(number, kind);
    return json::string(resource != nullptr ? resource->id() : "deleted");
  }

  json::object RenderAddress(const std::string& name) const {
    json::object end{{"address", GetText(*line_, name + "_address")}};
    if (const json::value* const l4_port = line_->if_contains(name + "_l4_port")) end["l4_port"] = *l4_port;
    return end;
  }

  json::object RenderEnd(const std::string& name) {
    json::object end = RenderAddress(name);
    const uint64_t number = GetNumber(*line_, name + "_port_number");
    end["port_id"] = RenderId(number, proto::Resource::kPort);
    end["port_number"] = GetField(*line_, name + "_port_number");
    const proto::Resource* const port = FindResource(number, proto::Resource::kPort);
    end["port_name"] = port != nullptr ? json::value(port->name()) : json::value();
    return end;
  }

  json::object RenderVerdict(const std::string& prefix, const json::value& is_allowed) {
    return {{"allowed", is_allowed},
            {"epoch", GetNumber(*line_, prefix + "epoch")},
            {"egress_rule_id", RenderId(GetNumber(*line_, prefix + "egress_rule_number"), proto::Resource::kRule)},
            {"ingress_rule_id", RenderId(GetNumber(*line_, prefix + "ingress_rule_number"), proto::Resource::kRule)},
            {"egress_rule_number", GetField(*line_, prefix + "egress_rule_number")},
            {"ingress_rule_number", GetField(*line_, prefix + "ingress_rule_number")}};
  }

  const Inspection& inspection_;
  EditFinder edit_finder_;
  std::map<std::string, uint64_t> projects_;
  std::map<uint64_t, std::optional<proto::Resource>> resources_;
  // Of the record in progress.
  const json::object* line_ = nullptr;
  uint64_t project_ = 0;
  const EditRange* edits_ = nullptr;
};

// Oldest first.
std::vector<json::object> ParseLines(const Answers& answers, const std::string& project_id) {
  std::vector<json::object> lines;
  for (const auto& [host_id, answer] : answers.by_host) {
    for (const std::string& text : answer.flows().lines()) {
      boost::system::error_code error;
      json::value line = json::parse(text, error);
      if (line.is_object() && (project_id.empty() || GetText(line.get_object(), "project_id") == project_id))
        lines.push_back(std::move(line.get_object()));
    }
  }
  std::ranges::stable_sort(lines, {}, [](const json::object& line) { return GetText(line, "time"); });
  return lines;
}

class FlowListing : public std::enable_shared_from_this<FlowListing> {
 public:
  FlowListing(Inspection& inspection, proto::FlowQuery query, uint32_t limit, Answers answers)
      : inspection_(inspection), query_(std::move(query)), limit_(limit), answers_(std::move(answers)) {}

  void Start() {
    size_t line_count = 0;
    for (const auto& [host_id, answer] : answers_.by_host) line_count += answer.flows().lines_size();
    inspection_.RunDetached(
        line_count > kRecordsPerSlice,
        [self = shared_from_this()] {
          std::vector<json::object>& lines = self->lines_ = ParseLines(self->answers_, self->query_.project_id());
          // The cursors are past every line of a forward search, so only a backward one may lose some.
          self->has_more_ = !self->query_.reads_forward() && lines.size() > self->limit_;
          if (self->has_more_) lines.erase(lines.begin(), lines.end() - self->limit_);
        },
        [self = shared_from_this()] { self->RenderSlice(0); });
  }

 private:
  void RenderSlice(size_t first) {
    const size_t end = std::min(first + kRecordsPerSlice, lines_.size());
    for (size_t index = first; index < end; ++index) {
      const std::optional<json::object> flow = renderer_.RenderFlow(std::exchange(lines_[index], {}), query_.epoch());
      if (!flow) continue;
      if (text_.back() != '[') text_ += ',';
      text_ += json::serialize(*flow);
    }
    if (end == lines_.size()) return Respond();
    inspection_.Schedule([self = shared_from_this(), end] { self->RenderSlice(end); });
  }

  void Respond() {
    uint64_t omitted_count = 0;
    uint64_t pending_omitted_count = 0;
    for (const auto& [host_id, answer] : answers_.by_host) {
      const proto::FlowAnswer& flows = answer.flows();
      omitted_count += flows.omitted_count();
      pending_omitted_count += flows.pending_omitted_count();
      has_more_ |= flows.has_more();
      if (flows.error().empty()) {
        (*query_.mutable_cursors())[host_id] = flows.next_cursor();
      } else {
        answers_.failures[host_id] = flows.error();
      }
    }
    inspection_.Respond({{"has_more", has_more_},
                         {"omitted_count", omitted_count},
                         {"pending_omitted_count", pending_omitted_count},
                         {"cursors", RenderCursors(query_.cursors())}},
                        answers_, text_ + "]");
  }

  Inspection& inspection_;
  proto::FlowQuery query_;
  const uint32_t limit_;
  Answers answers_;
  std::vector<json::object> lines_;
  bool has_more_ = false;
  FlowRenderer renderer_{inspection_};
  std::string text_ = R"(,"flows":[)";
};

}  // namespace

void ListFlows(Inspection& inspection, const HttpRequest& request, const api::RequestTime&) {
  proto::SwitchQuery query = ReadQuery(inspection);
  // No log exists before the upgrade has finished, and a switch of the previous release would not know the query.
  const HostIds hosts = inspection.catalog().GetClusterVersion() >= policy::kClusterVersion4
                            ? SelectLogHosts(inspection, TenantId{query.tenant()})
                            : HostIds();
  proto::FlowQuery& flows = *query.mutable_flows();
  const uint32_t limit = flows.limit();
  const auto host_count = static_cast<uint32_t>(std::max<size_t>(hosts.size(), 1));
  flows.set_limit(flows.reads_forward() ? std::max(limit / host_count, 1U) : GetLimitPerHost(limit, host_count));
  AddCursors(inspection, request.body, hosts, query, [&inspection, hosts, limit](const proto::SwitchQuery& query) {
    inspection.SendQuery(hosts, query, [&inspection, query, limit](Answers answers) {
      std::make_shared<FlowListing>(inspection, query.flows(), limit, std::move(answers))->Start();
    });
  });
}

}  // namespace epochwall::inspection
