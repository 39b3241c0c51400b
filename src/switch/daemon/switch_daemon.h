// Connects a SwitchCore to real sockets, files, threads and clocks.
//
// The event loop is the control thread. Several workers, and each BackgroundQueue, have threads of their own. The
// loop never waits for a disk: the table is in shared memory, and the storage thread writes the cache and the log.
#pragma once

#include "common/daemon.h"
#include "protocol/replication/link_driver.h"
#include "switch/core/switch_core.h"
#include "switch/daemon/background_logging.h"
#include "switch/daemon/disk_cache_file.h"
#include "switch/daemon/gateway_heartbeat.h"
#include "switch/daemon/handover.h"
#include "switch/daemon/keeper_link.h"
#include "switch/daemon/shared_segment.h"
#include "switch/daemon/worker_processor.h"
#include "switch/daemon/worker_thread.h"
#include "switch/flow_log/log_writer.h"
#include "switch/io/attach_server.h"
#include "switch/io/packet_io.h"

namespace epochwall::vswitch {

class SwitchDaemon final : private Environment, private replication::LinkEndpoint, private HandoverServer::Owner {
 public:
  struct Arguments {
    std::string config_file;
    bool takes_over = false;
    std::string pid_file;               // Written after taking over, unless empty.
    Extension::Factory make_extension;  // May be empty.
  };

  // Throws if the configuration is invalid, or if state_dir or an address is in use. With `takes_over`, may throw
  // HandoverUnavailable.
  SwitchDaemon(Daemon& daemon, const Arguments& arguments);
  ~SwitchDaemon() override { StopThreads(); }

  // SIGTERM closes the sockets. SIGINT leaves them and the held packets with the keeper, for an immediate start.
  void Run();

 private:
  WallTime GetWallTime() override { return WallClock::now(); }
  void RunInBackground(BackgroundQueue queue, std::function<void()> work, std::function<void(Instant)> finish) override;
  void RunInParallel(size_t count, const std::function<void(size_t)>& task) override;
  bool StartFlowSearch(const proto::FlowQuery& query, const std::function<void(proto::FlowAnswer&)>& finish) override;
  void CheckAttachedDevices() override { attach_server_->RefuseReplacedPorts(); }
  bool HasTranslatedListener(Endpoint udp_address) override {
    return io_->listeners().HasTranslatedListener(udp_address);
  }
  void HandlePortChanges(bool includes_local_port) override;

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override;
  Instant Poll(Instant now) override;

  void MakeOffer(proto::HandoverOffer& offer, DescriptorList& descriptors) override;
  void FlushCache(std::function<void()> on_flushed) override;
  bool ExportState(proto::HandoverState& state, DescriptorList& descriptors) override;
  std::string ExportBacklog() override;
  void ExitAfterHandover(const FileDescriptor& successor) override;
  void RestartAfterHandover(const std::string& pid_file) override;

  // The arguments are as for PacketIo.
  void OpenPacketIo(const proto::SwitchSockets& sockets, LocalMessage* message);
  void FinishPass();
  void FinishWorkerPass(size_t worker_index);
  void StartAlone();
  void TakeOver();
  // Calls `on_received` on the loop.
  void ReceiveBacklog(std::function<void()> on_received);
  void FinishTakeover(const std::filesystem::path& pid_file);
  void StopThreads();
  KeeperLink::Options MakeKeeperOptions();
  // The arguments are a predecessor's.
  void OpenSegment(FileDescriptor shared_file = FileDescriptor(), size_t min_mapping_size = 0);
  SwitchCore::Dependencies GetCoreDependencies() { return {*segment_, cache_file_, *io_, links_, *this}; }
  void RecreateSegmentIfLost();
  void MaintainSegment();
  void ScheduleCollapse(Duration delay);
  void StartAttachServer(FileDescriptor listener);
  void StartHandoverServer(FileDescriptor listener);
  WorkerThread& GetThread(BackgroundQueue queue);
  void SchedulePoll(Instant deadline);
  void RegisterMonitoring();
  std::vector<std::string> ListOwnProblems() const;

  Daemon& daemon_;
  const std::string config_file_;
  const SwitchCore::Options options_;
  const PacketIo::Options io_options_;
  const std::string identity_;  // As in proto::KeptSockets.
  std::optional<WorkerThread> policy_thread_;
  std::optional<WorkerThread> storage_thread_;
  std::map<BackgroundQueue, WorkerThread> other_threads_;  // Started when first needed.
  std::optional<BackgroundLogging> logging_;
  std::optional<flow_log::LogWriter> flow_log_;
  FileDescriptor lock_;
  KeeperLink keeper_;
  std::deque<WorkerProcessor> processors_;
  std::optional<PacketIo> io_;
  std::optional<SharedSegment> segment_;
  DiskCacheFile cache_file_;
  replication::LinkDriver links_;
  std::optional<SwitchCore> core_;
  std::optional<AttachServer> attach_server_;
  std::optional<GatewayHeartbeat> heartbeat_;  // Only on a gateway.
  std::unique_ptr<Extension> extension_;
  std::optional<HandoverServer> handover_server_;
  std::optional<HandoverClient> handover_client_;  // Until the predecessor has exited.
  std::vector<packet::TunnelKey> reloaded_keys_;
  uint64_t keys_fingerprint_ = 0;
  Instant segment_check_time_{};
  bool is_offered_segment_current_ = false;
  Timer collapse_timer_{daemon_.loop()};
  Timer poll_timer_;
  std::atomic<Instant> poll_deadline_ = Instant::max();
  Instant storage_wake_time_ = Instant::max();
};

}  // namespace epochwall::vswitch
