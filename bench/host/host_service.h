// epochwall-host: connects a plan's VMs to the socket and the clock, and serves the benchmark's control link.
// It holds one plan at a time, keeps it across reconnections, and sleeps while it has none.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "bench/host/floor_receiver.h"
#include "bench/host/traffic_scheduler.h"
#include "bench/host/tunnel_capture.h"
#include "bench/host/vm_link_socket.h"
#include "bench/workload/machine_counters.h"
#include "common/daemon.h"
#include "common/message_link.h"

namespace epochwall::host {

class HostService : private PacketSink {
 public:
  explicit HostService(Daemon& daemon);

 private:
  struct Run {
    Run(proto::HostPlan loaded_plan, PacketSink& sink)
        : plan(std::move(loaded_plan)), stack(plan, sink), scheduler(plan, stack) {}

    proto::HostPlan plan;
    GuestStack stack;
    TrafficScheduler scheduler;
    Instant origin = BootClock::now();  // Until the run has started, the time of loading.
    bool is_started = false;
    bool is_stopped = false;
    workload::CounterMap initial_counters;
    workload::CounterMap initial_machine_counters;
    std::optional<FloorReceiver> floor_receiver;
    std::optional<TunnelCapture> capture;
  };

  void Send(uint64_t port_number, const VmPacket& packet) override;
  RunTime GetSendTime() override { return send_time_; }

  void AcceptLink(std::unique_ptr<MessageLink> link);
  proto::HostResponse HandleMessage(std::string_view message);
  void HandleRequest(proto::HostRequest& request, proto::HostResponse& response);
  void LoadPlan(proto::HostPlan plan);
  void SetOrigin(Instant origin);
  workload::CounterMap ReadCounters() const;
  proto::HostReceipts StopRun();
  proto::HostFindings JudgeRun(const proto::HostExpectations& expectations) const;

  void HandleTimer();
  void ReceivePackets();
  void WatchSocket(bool is_watched);
  RunTime UpdateSendTime();

  Daemon& daemon_;
  VmLinkSocket socket_;
  MessageListener listener_;
  std::list<std::unique_ptr<MessageLink>> links_;
  Timer timer_;
  std::unique_ptr<ReadWatcher> watcher_;
  std::unique_ptr<Run> run_;
  RunTime send_time_ = 0;
  bool is_buffer_large_;
};

}  // namespace epochwall::host
