// GET /v1/rule-hits.
#include "control/inspection/counter_hosts.h"
#include "control/inspection/handlers.h"

namespace epochwall::inspection {
namespace {

// A project may have 200,000 rules, and each host reports its own counts.
class HitCounter : public std::enable_shared_from_this<HitCounter> {
 public:
  HitCounter(Inspection& inspection, Answers answers) : inspection_(inspection), answers_(std::move(answers)) {}

  // Schedules the next slice, or responds.
  void RunSlice() {
    for (int step = 0; step < kStepsPerSlice; ++step) {
      if (!AddNextCount() && !RenderNextTotal()) {
        return inspection_.Respond({}, answers_, R"(,"hit_counts":{)" + text_ + "}");
      }
    }
    inspection_.Schedule([self = shared_from_this()] { self->RunSlice(); });
  }

 private:
  static constexpr int kStepsPerSlice = 200;

  bool AddNextCount() {
    if (answers_.by_host.empty()) return false;
    auto& counts = *answers_.by_host.begin()->second.mutable_rule_hits()->mutable_hit_counts();
    if (counts.empty()) {
      answers_.by_host.erase(answers_.by_host.begin());
    } else {
      totals_[counts.begin()->first] += counts.begin()->second;
      counts.erase(counts.begin());
    }
    return true;
  }

  bool RenderNextTotal() {
    if (totals_.empty()) return false;
    const auto total = totals_.extract(totals_.begin());
    if (const auto rule = inspection_.catalog().FindResource(inspection_.caller(), total.key())) {
      if (!text_.empty()) text_ += ',';
      text_ += fmt::format("{}:{}", json::serialize(json::string_view(rule->id())), total.mapped());
    }
    return true;
  }

  Inspection& inspection_;
  Answers answers_;
  std::map<uint64_t, uint64_t> totals_;  // By rule.
  std::string text_;
};

}  // namespace

void CountRuleHits(Inspection& inspection) {
  inspection.call().RefuseParametersExcept({"project_id", "host_id"});
  proto::SwitchQuery query;
  query.set_tenant(ToNumber(inspection.SelectTenant()));
  if (query.tenant() == 0) api::ThrowBadRequest("The operator must select a project with project_id.");
  query.mutable_rule_hits();
  HostShares shares;
  api::ReadHostShares(inspection.catalog().GetRows(), query.tenant(), api::ShareKind::kRuleHits, shares);
  QueryCounters(inspection, query, std::move(shares), [&inspection](Answers answers) {
    std::make_shared<HitCounter>(inspection, std::move(answers))->RunSlice();
  });
}

}  // namespace epochwall::inspection
