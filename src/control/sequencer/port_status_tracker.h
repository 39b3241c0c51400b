// Keeps the catalog's PortStatuses equal to the switches' latest reports, on the active controller.
#pragma once

#include <set>

#include "control/api/store/port_statuses.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

class PortStatusTracker {
 public:
  // `handle_change` gets each host whose entry has changed, and each silent host once that is known after a takeover.
  PortStatusTracker(ReplicatedLog& log, std::function<void(const std::string& host_id)> handle_change)
      : log_(log), handle_change_(std::move(handle_change)) {}

  // Must precede the first request that is executed after a takeover.
  Instant Poll(Instant now);

 private:
  // Of one active period.
  struct State {
    uint64_t activation_count = 0;
    Instant start_time;
    Instant observation_start;  // Since then, the reports of every live switch could have arrived.
    Instant next_check_time;
    api::PortStatuses statuses;
    std::set<std::string> live_hosts;
    bool is_published = false;
  };

  void ReadReport(State& state, const std::string& host_id);
  void RemoveSilentHosts(Instant now, State& state);
  void AdvancePhase(Instant now, State& state);

  ReplicatedLog& log_;
  std::function<void(const std::string&)> handle_change_;
  std::optional<State> state_;
};

}  // namespace epochwall::sequencer
