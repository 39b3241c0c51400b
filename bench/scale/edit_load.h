// Offers edits open-loop, and times each new rule from its due time until the last of its hosts has it.
#pragma once

#include <atomic>
#include <deque>
#include <random>

#include "bench/scale/fleet_policy.h"
#include "proto/control.pb.h"

namespace epochwall::scale {

struct Phase {
  double seconds = 0;
  // Half of the rule edits create a rule, and the others delete the oldest of those.
  double rule_edit_rate = 0;
  double urgent_share = 0;  // Of the rules, those that can change a verdict.
  // Of the tenant that is on every host.
  double large_tenant_rule_rate = 0;
  double port_creation_rate = 0;
  double port_deletion_rate = 0;
  bool times_first_zone = true;
};

class EditLoad {
 public:
  EditLoad(EventLoop& loop, bench::ApiClient& api, std::string admin_token, const std::vector<Tenant>& tenants);

  // Returns once every edit has been answered.
  boost::json::object RunPhase(const Phase& phase);
  // Any thread may call this.
  void ObserveUpdate(const proto::PolicyUpdate& update, bool is_in_first_zone);

 private:
  enum class Kind { kCreateRule, kDeleteRule, kCreatePort, kDeletePort };
  struct Edit {
    Kind kind{};
    const Tenant* tenant = nullptr;
    bool is_urgent = false;
    bool is_awaited = false;
    size_t host_count = 0;  // Of those that are timed.
    Duration start_offset{};
    Instant acknowledged_at;
    Instant wait_ended_at;
    std::atomic<size_t> receiver_count = 0;
    std::atomic<Instant> last_received_at{};
  };
  struct Run {
    size_t first_index = 0;
    bool times_first_zone = true;
    std::deque<Edit> edits;
    Instant start_time;
    size_t open_count = 0;
    size_t failure_count = 0;
  };

  void PlanEdits(const Phase& phase, Run& run);
  void SendEdit(Run& run, size_t index);
  void SendRequest(Run& run, const bench::ApiRequest& request, const std::string& token,
                   std::function<void(const HttpResponse&)> handle_success);
  static boost::json::object SummarizeRun(const Run& run, const Tenant& large_tenant);

  EventLoop& loop_;
  bench::ApiClient& api_;
  std::string admin_token_;
  const std::vector<Tenant>& tenants_;
  std::vector<const Tenant*> port_owners_;
  std::mt19937_64 random_{2};
  std::deque<std::pair<const Tenant*, std::string>> created_rules_;
  std::deque<std::string> created_ports_;
  std::deque<Run> runs_;  // Kept, because another thread may still read an earlier one.
  std::atomic<Run*> current_run_ = nullptr;
};

}  // namespace epochwall::scale
