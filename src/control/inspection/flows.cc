// GET and POST /v1/flows. The POST form changes nothing: its body carries the cursors of the previous response.
#include <fmt/format.h>

#include "control/api/protocols.h"
#include "control/api/resources/rendering.h"
#include "control/inspection/edit_finder.h"
#include "control/inspection/flow_search.h"
#include "control/inspection/handlers.h"
#include "switch/pipeline/flow_log_queue.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultLimit = 100;
constexpr uint32_t kMaxLimit = 1000;
constexpr size_t kRecordsPerSlice = 25;
constexpr size_t kSecondTimeLength = 19;  // Of a time without its fraction and its zone.
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;

proto::SwitchQuery ReadQuery(const Inspection& inspection, const DeletedResources& deleted) {
  const api::Call& call = inspection.call();
  call.RefuseParametersExcept({"project_id", "host_id", "port", "address", "protocol", "l4_port", "rule", "event",
                               "epoch", "since", "until", "limit"});
  proto::SwitchQuery query;
  proto::FlowQuery& flows = *query.mutable_flows();
  *flows.mutable_filter() = ReadConnectionFilter(inspection, query, deleted);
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

class FlowListing : public std::enable_shared_from_this<FlowListing> {
 public:
  FlowListing(Inspection& inspection, proto::FlowQuery query, FlowSearchResult result)
      : inspection_(inspection), query_(std::move(query)), result_(std::move(result)) {}

  void Start() {
    const auto self = shared_from_this();
    inspection_.RunDetached(
        result_.lines.size() > kRecordsPerSlice, [self] { self->ParseLines(); }, [self] { self->RenderSlice(0); });
  }

 private:
  // Oldest first.
  void ParseLines() {
    for (const std::string& text : std::exchange(result_.lines, {})) {
      boost::system::error_code error;
      json::value line = json::parse(text, error);
      // A line of release 0.4.0 has no checksum, so its switch cannot tell that it is damaged.
      if (line.is_object() &&
          (query_.project_id().empty() || GetText(line.get_object(), "project_id") == query_.project_id())) {
        lines_.push_back(std::move(line.get_object()));
      } else {
        ++omitted_count_;
      }
    }
    std::ranges::stable_sort(lines_, {}, [](const json::object& line) { return GetText(line, "time"); });
  }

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
    uint64_t pending_omitted_count = 0;
    bool has_evicted_records = false;
    for (const auto& [host_id, answer] : result_.answers.by_host) {
      omitted_count_ += answer.flows().omitted_count();
      pending_omitted_count += answer.flows().pending_omitted_count();
      has_evicted_records |= answer.flows().has_evicted_records();
    }
    inspection_.Respond({{"has_more", result_.has_more},
                         {"omitted_count", omitted_count_},
                         {"pending_omitted_count", pending_omitted_count},
                         {"has_evicted_records", has_evicted_records},
                         {"cursors", RenderCursors(result_.cursors)}},
                        result_.answers, text_ + "]");
  }

  Inspection& inspection_;
  const proto::FlowQuery query_;
  FlowSearchResult result_;
  std::vector<json::object> lines_;
  uint64_t omitted_count_ = 0;
  FlowRenderer renderer_{inspection_};
  std::string text_ = R"(,"flows":[)";
};

}  // namespace

void ListFlows(Inspection& inspection, const HttpRequest& request, const api::RequestTime&) {
  ResolveDeletedIds(inspection, {{"port", proto::Resource::kPort}, {"rule", proto::Resource::kRule}},
                    [&inspection, body = request.body](const DeletedResources& deleted) {
                      const proto::SwitchQuery query = ReadQuery(inspection, deleted);
                      SearchFlows(inspection, query, body, [&inspection, query](FlowSearchResult result) {
                        std::make_shared<FlowListing>(inspection, query.flows(), std::move(result))->Start();
                      });
                    });
}

}  // namespace epochwall::inspection
