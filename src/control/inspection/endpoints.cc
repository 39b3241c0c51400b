#include "control/inspection/endpoints.h"

#include <fmt/format.h>

#include <array>

#include "control/inspection/handlers.h"
#include "control/inspection/removed_hosts.h"

namespace epochwall::inspection {
namespace {

constexpr long kMaxInspectionsPerProject = 8;
constexpr int64_t kCpuMicrosecondsPerSecond = 50000;  // For each project.

struct Route {
  std::string_view method;
  std::string_view path;
  void (*handle)(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
};

template <void (*kHandle)(Inspection&)>
void HandleCall(Inspection& inspection, const HttpRequest&, const api::RequestTime&) {
  kHandle(inspection);
}

constexpr std::array kRoutes = {
    Route{"GET", "/v1/trace", HandleCall<TracePacket>},
    Route{"GET", "/v1/connections", HandleCall<ListConnections>},
    Route{"DELETE", "/v1/connections", DeleteConnections},
    Route{"GET", "/v1/drops", ListDrops},
    Route{"POST", "/v1/drops", ListDrops},
    Route{"GET", "/v1/flows", ListFlows},
    Route{"POST", "/v1/flows", ListFlows},
    Route{"GET", "/v1/rule-hits", HandleCall<CountRuleHits>},
    Route{"GET", "/v1/usage", HandleCall<ListUsage>},
    Route{"GET", "/v1/peers", HandleCall<ListPeers>},
    Route{"GET", "/v1/status", HandleCall<DescribeStatus>},
    Route{"POST", "/v1/transactions", RunDryRun},
};

// Any value but "false" is taken here, so that a misspelled one is refused and never commits.
bool IsDryRun(const api::Call& call) {
  return std::ranges::any_of(call.ListParameters("dry_run"), [](const std::string& value) { return value != "false"; });
}

class Dispatcher {
 public:
  Dispatcher(sequencer::Sequencer& sequencer, Scheduler schedule)
      : environment_(std::make_shared<Environment>(Environment{sequencer, std::move(schedule)})) {}

  bool operator()(const HttpRequest& request, const api::Caller& caller, const api::RequestTime& time,
                  const sequencer::Sequencer::Responder& respond) {
    if (NeedsHostShares(environment_->sequencer.log().replica().catalog(), caller, request)) {
      const auto inspection =
          std::make_shared<Inspection>(environment_, caller, api::Call::Parse(request.method, request.target), respond);
      inspection->RunCharged([&] { RemoveHost(*inspection, request, time); });
      return true;
    }
    const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
    const auto* const route = std::ranges::find_if(
        kRoutes, [&](const Route& candidate) { return candidate.method == request.method && candidate.path == path; });
    // A transaction without a query is an ordinary write, and is not parsed twice.
    if (route == kRoutes.end() || (route->handle == RunDryRun && path == request.target)) return false;
    const api::Call call = api::Call::Parse(request.method, request.target);
    if (route->handle == RunDryRun && !IsDryRun(call)) return false;
    const auto start = [this, route, caller, call](const HttpRequest& started_request,
                                                   const api::RequestTime& start_time,
                                                   const sequencer::Sequencer::Responder& finish) {
      CheckLimits(caller, start_time.monotonic);
      const auto inspection = std::make_shared<Inspection>(environment_, caller, call, finish);
      inspections_[caller.tenant].push_back(inspection);
      inspection->RunCharged([&] { route->handle(*inspection, started_request, start_time); });
    };
    if (request.method == "DELETE") {
      environment_->sequencer.RunOnce(request, caller, time, std::bind_front(start, request), respond);
    } else {
      start(request, time, respond);
    }
    return true;
  }

 private:
  void CheckLimits(const api::Caller& caller, Instant now) {
    std::vector<std::weak_ptr<Inspection>>& running = inspections_[caller.tenant];
    std::erase_if(running, [](const std::weak_ptr<Inspection>& inspection) { return inspection.expired(); });
    if (std::ssize(running) >= kMaxInspectionsPerProject) {
      throw api::ApiError(429, "TooManyRequests",
                          fmt::format("The project already has {} queries waiting for switches.", running.size()));
    }
    if (!caller.IsOperator() && !environment_->cpu_limiter.Admit(caller.tenant, kCpuMicrosecondsPerSecond, now)) {
      throw api::ApiError(429, "TooManyRequests",
                          fmt::format("The project's queries have used more than {} ms of controller time per second.",
                                      kCpuMicrosecondsPerSecond / 1000));
    }
  }

  std::shared_ptr<Environment> environment_;
  std::map<TenantId, std::vector<std::weak_ptr<Inspection>>> inspections_;
};

}  // namespace

sequencer::Sequencer::Extension MakeEndpoints(sequencer::Sequencer& sequencer, Scheduler schedule) {
  return Dispatcher(sequencer, std::move(schedule));
}

}  // namespace epochwall::inspection
