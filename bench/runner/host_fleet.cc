#include "bench/runner/host_fleet.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "bench/runner/interrupt.h"
#include "bench/workload/run_time.h"

namespace epochwall::bench {
namespace {

constexpr int kDriftDivisor = 20'000;  // 50 parts per million.
constexpr uint32_t kMinClockSampleCount = 20;
constexpr Duration kReconnectInterval = 500ms;
constexpr Duration kPollTick = 5ms;
// Each tick polls 1 / kPollTickCount of the hosts, but at most kMaxPollsPerTick.
constexpr size_t kPollTickCount = 40;
constexpr size_t kMaxPollsPerTick = 8;
constexpr Duration kReleaseTimeout = 2s;
// Thousands of handshakes and plans at once would outlast the hosts' timeouts, and all be repeated.
constexpr size_t kMaxAwaitedCount = 256;
constexpr Duration kWindowTimeout = 10s;

}  // namespace

void ClockEstimate::AddSample(Instant send_time, Instant remote_time, Instant receive_time) {
  const Duration drift = (receive_time - sample_time_) / kDriftDivisor;
  lower_bound_ = std::max(lower_bound_ - drift, remote_time - receive_time);
  upper_bound_ = std::min(upper_bound_ + drift, remote_time - send_time);
  // Bounds that contradict each other show a faster drift or a reboot.
  if (sample_count_++ == 0 || lower_bound_ > upper_bound_) {
    lower_bound_ = remote_time - receive_time;
    upper_bound_ = remote_time - send_time;
  }
  sample_time_ = receive_time;
}

Duration ClockEstimate::GetError(Instant now) const {
  return (upper_bound_ - lower_bound_) / 2 + (now - sample_time_) / kDriftDivisor;
}

HostFleet::HostFleet(EventLoop& loop, const cluster::ClusterDirectory& directory, const cluster::NodeList& nodes,
                     uint32_t run_id)
    : loop_(loop),
      tls_(directory.GetOperatorTlsFiles()),
      run_id_(run_id),
      links_(nodes.size()),
      poll_timer_(loop),
      reconnect_timer_(loop) {
  for (size_t host = 0; host < nodes.size(); ++host) {
    links_[host].address = Endpoint::ParseField("control_address", nodes[host]->control_address());
    const uint32_t address = links_[host].address.address;
    if (address >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET) links_[host].clock = &clocks_by_address_[address];
  }
  reconnect_timer_.StartPeriodic(kReconnectInterval, [this] { ReconnectLinks(); });
}

void HostFleet::Connect(size_t host) {
  Link& link = links_[host];
  link.connection =
      MessageLink::Connect(loop_, tls_, 0, link.address,
                           {.on_message = [this, host](std::string_view text) { HandleMessage(host, text); },
                            .on_close =
                                [&link](std::string_view reason) {
                                  link.close_reason = reason;
                                  link.connection.reset();
                                }});
  for (const PendingRequest& request : link.pending) link.connection->Send(request.message);
}

void HostFleet::ReconnectLinks() {
  for (size_t host = 0; host < links_.size(); ++host) {
    if (!links_[host].connection && !links_[host].pending.empty()) Connect(host);
  }
}

void HostFleet::Send(size_t host, proto::HostRequest request, ResponseHandler handle) {
  Link& link = links_[host];
  request.set_protocol_version(workload::kHostProtocolVersion);
  request.set_run_id(run_id_);
  if (origin_) {
    request.set_origin_ns((*origin_ + (link.clock ? link.clock->GetOffset() : 0s)).time_since_epoch().count());
  }
  awaited_count_ += handle != nullptr;
  if (!link.connection) Connect(host);
  link.pending.push_back({request.SerializeAsString(), BootClock::now(), std::move(handle)});
  link.connection->Send(link.pending.back().message);
}

void HostFleet::HandleMessage(size_t host, std::string_view message) {
  const Instant now = BootClock::now();
  Link& link = links_[host];
  proto::HostResponse response;
  if (link.pending.empty() || !response.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return Fail(host, "it sent an invalid response");
  }
  if (!response.error().empty()) return Fail(host, response.error());
  const PendingRequest request = std::move(link.pending.front());
  link.pending.pop_front();
  link.progress = {response.established_count(), response.sent_count(), response.received_count()};
  if (link.clock) {
    if (origin_) link.max_clock_error = std::max(link.max_clock_error, link.clock->GetError(now));
    link.clock->AddSample(request.send_time, Instant(Duration(response.clock_ns())), now);
  }
  if (!request.handle) return;
  --awaited_count_;
  request.handle(host, response);
}

void HostFleet::Fail(size_t host, std::string reason) {
  Link& link = links_[host];
  for (const PendingRequest& request : link.pending) awaited_count_ -= request.handle != nullptr;
  link.pending.clear();
  link.failure = std::move(reason);
  link.connection.reset();
}

void HostFleet::CallAll(const std::function<void(size_t, proto::HostRequest&)>& fill_request,
                        const ResponseHandler& handle, Duration timeout) {
  // `handle` must not be called after an interrupt has unwound its captures.
  const absl::Cleanup forget_handlers = [this] {
    for (Link& link : links_) {
      for (PendingRequest& request : link.pending) request.handle = nullptr;
    }
    awaited_count_ = 0;
  };
  bool is_paced = true;  // Until hosts that do not answer have filled the window.
  for (size_t host = 0; host < links_.size(); ++host) {
    if (!links_[host].failure.empty()) continue;
    if (is_paced && awaited_count_ >= kMaxAwaitedCount)
      is_paced = WaitUntil(loop_, [this] { return awaited_count_ < kMaxAwaitedCount; }, kWindowTimeout);
    proto::HostRequest request;
    fill_request(host, request);
    Send(host, std::move(request), handle);
  }
  if (WaitUntil(loop_, [this] { return AreRequestsAnswered(); }, timeout)) return;
  for (size_t host = 0; host < links_.size(); ++host) {
    const Link& link = links_[host];
    if (std::ranges::none_of(link.pending, [](const PendingRequest& request) { return request.handle != nullptr; }))
      continue;
    Fail(host, fmt::format("no response from {} within {} s{}{}", link.address.ToString(), ToSeconds(timeout),
                           link.close_reason.empty() ? "" : ": ", link.close_reason));
  }
}

// The polls are spread out, because a burst would queue here and lengthen the round trips that bound the clock error.
void HostFleet::StartPolling() {
  const size_t tick_count = std::max(kPollTickCount, (links_.size() + kMaxPollsPerTick - 1) / kMaxPollsPerTick);
  poll_timer_.StartPeriodic(kPollTick, [this, tick_count] {
    for (size_t host = poll_tick_index_++ % tick_count; host < links_.size(); host += tick_count) {
      if (links_[host].failure.empty() && links_[host].pending.empty()) Send(host, {}, nullptr);
    }
  });
}

void HostFleet::Release() {
  poll_timer_.Cancel();
  for (size_t host = 0; host < links_.size(); ++host) {
    if (!links_[host].connection) continue;
    proto::HostRequest request;
    request.set_release_plan(true);
    Send(host, std::move(request), [](size_t, proto::HostResponse&) {});
  }
  loop_.RunUntil([this] { return AreRequestsAnswered(); }, kReleaseTimeout);
}

HostFleet::Progress HostFleet::GetProgress() const {
  Progress total;
  for (const Link& link : links_) {
    total.established_count += link.progress.established_count;
    total.sent_count += link.progress.sent_count;
    total.received_count += link.progress.received_count;
  }
  return total;
}

bool HostFleet::AreClocksEstimated() const {
  return std::ranges::all_of(clocks_by_address_,
                             [](const auto& entry) { return entry.second.sample_count() >= kMinClockSampleCount; });
}

std::vector<Duration> HostFleet::GetClockErrors() const {
  std::vector<Duration> errors;
  errors.reserve(links_.size());
  for (const Link& link : links_) errors.push_back(link.max_clock_error);
  return errors;
}

}  // namespace epochwall::bench
