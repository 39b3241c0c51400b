#include "bench/runner/heavy/heavy_driver.h"

#include "bench/runner/interrupt.h"

namespace epochwall::bench {

HeavyDriver::HeavyDriver(std::list<HeavyLoad>& loads, const cluster::ClusterDirectory& directory, Instant origin)
    : outcomes_(loads.size()) {
  const std::stop_token stop_token = stop_source_.get_token();
  for (size_t index = 0; HeavyLoad & load : loads) {
    HeavyLoadOutcome& outcome = outcomes_[index++];
    const Instant begin = origin + FromSeconds(load.spec->at_s());
    const Instant end = begin + FromSeconds(load.spec->duration_s());
    if (load.requests) {
      StartTask(begin,
                [&, end, stop_token] { outcome.requests = SendRequests(*load.requests, directory, end, stop_token); });
    }
    for (PacketStream& stream : load.packet_streams) {
      PacketStreamOutcome& result = outcome.packet_streams.emplace_back();
      StartTask(begin, [&, end, stop_token] { result = stream.SendUntil(end, stop_token); });
    }
  }
}

void HeavyDriver::StartTask(Instant begin, std::function<void()> task) {
  tasks_.push_back(std::async(std::launch::async, [this, begin, task = std::move(task)] {
    if (SleepUntil(begin, stop_source_.get_token())) task();
  }));
}

bool HeavyDriver::IsFinished() const {
  return std::ranges::all_of(tasks_, [](const auto& task) { return task.wait_for(0s) == std::future_status::ready; });
}

std::vector<HeavyLoadOutcome> HeavyDriver::TakeOutcomes() {
  stop_source_.request_stop();
  for (std::future<void>& task : std::exchange(tasks_, {})) task.get();
  return std::move(outcomes_);
}

}  // namespace epochwall::bench
