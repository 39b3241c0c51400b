#include "bench/host/host_service.h"

#include <fmt/format.h>

#include <stdexcept>

#include "bench/host/packet_judge.h"
#include "common/logging.h"
#include "common/roles.h"

namespace epochwall::host {
namespace {

// A buffer of this size holds a tick's worth of packets, so the socket is read on the tick. That saves a wake-up for
// each datagram, and kernel timestamps keep the measurements exact.
constexpr size_t kLargeBufferSize = 8 << 20;
// Bounds the time between two ticks while packets keep arriving.
constexpr int kMaxReceiveBatchCount = 256;

}  // namespace

HostService::HostService(Daemon& daemon)
    : daemon_(daemon),
      socket_(Endpoint::ParseField("host.udp_address", daemon.config().host().udp_address()),
              Endpoint::ParseField("host.vm_link_address", daemon.config().host().vm_link_address())),
      listener_(daemon.loop(), daemon.tls(),
                Endpoint::ParseField("host.control_address", daemon.config().host().control_address()),
                [this](std::unique_ptr<MessageLink> link) { AcceptLink(std::move(link)); }),
      timer_(daemon.loop()),
      is_buffer_large_(socket_.GetReceiveBufferSize() >= kLargeBufferSize) {
  WatchSocket(true);
}

void HostService::AcceptLink(std::unique_ptr<MessageLink> link) {
  if (link->peer().role != kOperatorRole) {
    spdlog::warn("refused a control link from {}, whose role is {}", link->peer().name, link->peer().role);
    return;
  }
  const auto position = links_.insert(links_.end(), std::move(link));
  (*position)->Start({
      .on_message =
          [this, position](std::string_view message) { (*position)->Send(HandleMessage(message).SerializeAsString()); },
      .on_close = [this, position](std::string_view) { links_.erase(position); },
  });
}

proto::HostResponse HostService::HandleMessage(std::string_view message) {
  proto::HostResponse response;
  response.set_clock_ns(BootClock::now().time_since_epoch().count());
  try {
    proto::HostRequest request;
    if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      throw std::invalid_argument("the request is not a HostRequest");
    }
    if (request.protocol_version() != workload::kHostProtocolVersion) {
      throw std::invalid_argument(fmt::format("protocol_version is {}; this host supports {}",
                                              request.protocol_version(), workload::kHostProtocolVersion));
    }
    HandleRequest(request, response);
  } catch (const std::exception& error) {
    response.set_error(error.what());
  }
  return response;
}

void HostService::HandleRequest(proto::HostRequest& request, proto::HostResponse& response) {
  if (request.run_id() == 0) return;  // Only a clock reading.
  if (request.has_load_plan() && (!run_ || run_->plan.run_id() != request.run_id())) {
    LoadPlan(std::move(*request.mutable_load_plan()));
  }
  if (!run_ || run_->plan.run_id() != request.run_id()) {
    throw std::invalid_argument(
        fmt::format("run {} is not loaded: the host restarted or has another run", request.run_id()));
  }
  if (request.has_origin_ns()) SetOrigin(Instant(Duration(request.origin_ns())));
  response.set_established_count(run_->stack.established_count());
  response.set_sent_count(run_->stack.sent_count());
  response.set_received_count(run_->stack.received_count());
  if (request.has_get_receipts()) *response.mutable_receipts() = StopRun();
  if (request.has_judge()) *response.mutable_findings() = JudgeRun(request.judge());
  if (request.has_release_plan()) {
    timer_.Cancel();
    run_.reset();
    WatchSocket(true);
  }
}

void HostService::LoadPlan(proto::HostPlan plan) {
  if (plan.tick_us() <= 0 || plan.series_interval_us() < 1000 || plan.probe_interval_us() <= 0) {
    throw std::invalid_argument("the plan's tick_us, series_interval_us or probe_interval_us is too small");
  }
  run_ = std::make_unique<Run>(std::move(plan), static_cast<PacketSink&>(*this));
  if (run_->plan.floor_probe_count() > 0) {
    const Endpoint address = Endpoint::ParseField("host.control_address", daemon_.config().host().control_address());
    run_->floor_receiver.emplace(daemon_.loop(), address, run_->plan, run_->origin);
  }
  if (!run_->plan.captured_tunnels().empty()) run_->capture.emplace(run_->plan);
  HandleTimer();
}

void HostService::SetOrigin(Instant origin) {
  run_->origin = origin;
  if (run_->capture) run_->capture->SetOrigin(origin);
  if (std::exchange(run_->is_started, true)) return;
  run_->initial_counters = ReadCounters();
  run_->initial_machine_counters = workload::ReadMachineCounters();
  if (run_->capture) run_->capture->MarkStart();
  HandleTimer();
}

workload::CounterMap HostService::ReadCounters() const {
  return {{"sent", run_->stack.sent_count()},
          {"received", run_->stack.received_count()},
          {"socket_drops", socket_.GetDropCount()},
          {"send_errors", socket_.send_error_count()}};
}

proto::HostReceipts HostService::StopRun() {
  ReceivePackets();
  socket_.Flush();
  run_->is_stopped = true;
  timer_.Cancel();
  WatchSocket(true);
  proto::HostReceipts receipts = ListReceipts(run_->stack);
  const workload::CounterMap counters = workload::SubtractCounters(ReadCounters(), run_->initial_counters);
  receipts.set_sent_count(counters.at("sent"));
  receipts.set_received_count(counters.at("received"));
  receipts.set_socket_drop_count(counters.at("socket_drops"));
  receipts.set_send_error_count(counters.at("send_errors"));
  const workload::CounterMap machine_counters =
      workload::SubtractCounters(workload::ReadMachineCounters(), run_->initial_machine_counters);
  receipts.mutable_machine_counters()->insert(machine_counters.begin(), machine_counters.end());
  if (run_->floor_receiver) {
    const auto& times = run_->floor_receiver->arrival_times();
    receipts.mutable_floor_arrival_us_by_probe()->insert(times.begin(), times.end());
  }
  if (run_->capture) *receipts.mutable_capture() = run_->capture->Finish();
  return receipts;
}

proto::HostFindings HostService::JudgeRun(const proto::HostExpectations& expectations) const {
  proto::HostFindings findings = JudgePackets(run_->stack, expectations);
  run_->scheduler.AddCounters(findings);
  return findings;
}

// Replies and scheduled packets leave in one batch. A wake-up for a probe alone does not read the socket.
void HostService::HandleTimer() {
  if (!run_->is_started || run_->scheduler.IsTickDue(UpdateSendTime())) ReceivePackets();
  const RunTime now = UpdateSendTime();
  const std::optional<RunTime> next =
      run_->is_started ? run_->scheduler.AdvanceRun(now) : run_->scheduler.AdvanceSetup(now);
  socket_.Flush();
  WatchSocket(!next || *next > now + run_->plan.tick_us() || !is_buffer_large_);
  if (next) timer_.StartAt(run_->origin + workload::ToDuration(*next), [this] { HandleTimer(); });
}

void HostService::ReceivePackets() {
  const bool is_running = run_ && !run_->is_stopped;
  bool has_more = true;
  for (int batch = 0; has_more && batch < kMaxReceiveBatchCount; ++batch) {
    if (is_running) UpdateSendTime();
    has_more = socket_.Receive([&](std::span<const uint8_t> datagram, Instant time) {
      if (is_running) run_->stack.Receive(datagram, workload::ToRunTime(time - run_->origin));
    });
  }
}

void HostService::WatchSocket(bool is_watched) {
  if (!is_watched) {
    watcher_.reset();
  } else if (!watcher_) {
    watcher_ = std::make_unique<ReadWatcher>(daemon_.loop(), socket_.descriptor(), [this] {
      ReceivePackets();
      socket_.Flush();
    });
  }
}

void HostService::Send(uint64_t port_number, const VmPacket& packet) {
  if (socket_.Queue(port_number, packet)) UpdateSendTime();
}

RunTime HostService::UpdateSendTime() { return send_time_ = workload::ToRunTime(BootClock::now() - run_->origin); }

}  // namespace epochwall::host
