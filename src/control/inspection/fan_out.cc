#include "control/inspection/fan_out.h"

#include <set>

namespace epochwall::inspection {
namespace {

constexpr size_t kRecordBudget = 2000;
constexpr size_t kLimitGrowthFactor = 4;
constexpr int kMaxRoundCount = 16;
// No round but the second starts after this, so that the response comes before a client's timeout.
constexpr Duration kMaxPagingTime = 4s;

class FanOut : public std::enable_shared_from_this<FanOut> {
 public:
  FanOut(Inspection& inspection, proto::SwitchQuery query, Paging paging, std::function<void(Answers)> handle)
      : inspection_(inspection), query_(std::move(query)), paging_(std::move(paging)), handle_(std::move(handle)) {}

  void StartRound(const HostIds& hosts) {
    ++round_count_;
    inspection_.SendQuery(hosts, query_, [self = shared_from_this(), hosts](Answers answers) {
      self->FinishRound(hosts, std::move(answers));
    });
  }

 private:
  void FinishRound(const HostIds& asked_hosts, Answers round) {
    for (const std::string& host_id : asked_hosts) {
      if (!round.by_host.contains(host_id)) failed_hosts_.insert(host_id);
    }
    for (auto& [host_id, answer] : round.by_host) {
      const auto [total, is_first] = answers_.by_host.try_emplace(host_id);
      if (is_first) {
        total->second = std::move(answer);
      } else {
        paging_.merge_answer(total->second, std::move(answer), round.failures.empty());
      }
    }
    answers_.failures.merge(round.failures);
    HostIds hosts = paging_.plan_round(answers_, query_);
    std::erase_if(hosts, [&](const std::string& host_id) { return failed_hosts_.contains(host_id); });
    const bool has_time = round_count_ == 1 || inspection_.ReadTime() < start_time_ + kMaxPagingTime;
    if (!hosts.empty() && round_count_ < kMaxRoundCount && has_time) return StartRound(hosts);
    for (const std::string& host_id : paging_.is_resumable ? HostIds() : hosts)
      answers_.failures.try_emplace(host_id, "it has more records than one request could read");
    handle_(std::move(answers_));
  }

  Inspection& inspection_;
  proto::SwitchQuery query_;
  const Paging paging_;
  const std::function<void(Answers)> handle_;
  const Instant start_time_ = inspection_.ReadTime();
  int round_count_ = 0;
  Answers answers_;
  std::set<std::string> failed_hosts_;
};

}  // namespace

void CollectAnswers(Inspection& inspection, const HostIds& hosts, proto::SwitchQuery query, Paging paging,
                    std::function<void(Answers)> handle) {
  std::make_shared<FanOut>(inspection, std::move(query), std::move(paging), std::move(handle))->StartRound(hosts);
}

uint32_t GetLimitPerHost(uint32_t limit, size_t host_count, uint32_t previous_limit) {
  const size_t share = 1 + std::max<size_t>(limit, kRecordBudget) / std::max<size_t>(host_count, 1);
  return std::min<size_t>(limit, std::max(share, kLimitGrowthFactor * previous_limit));
}

std::optional<uint64_t> FindThreshold(std::vector<uint64_t> values, uint32_t limit) {
  if (limit == 0) return UINT64_MAX;
  if (values.size() < limit) return std::nullopt;
  std::ranges::nth_element(values, values.begin() + limit - 1, std::greater<>());
  return values[limit - 1];
}

}  // namespace epochwall::inspection
