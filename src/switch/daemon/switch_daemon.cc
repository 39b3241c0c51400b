#include "switch/daemon/switch_daemon.h"

#include <malloc.h>

#include <csignal>

#include "absl/strings/str_join.h"
#include "common/core_count.h"
#include "common/crypto.h"
#include "common/file_lock.h"
#include "common/files.h"
#include "common/logging.h"
#include "common/process.h"
#include "common/segment_path.h"
#include "switch/daemon/huge_pages.h"
#include "switch/daemon/switch_metrics.h"
#include "switch/io/flow_class.h"
#include "switch/io/tun_backlog.h"

namespace epochwall::vswitch {
namespace {

std::vector<packet::TunnelKey> ReadTunnelKeys(const proto::SwitchConfig& config) {
  return packet::ParseTunnelKeys(ReadTextFile(config.tunnel_key_file()), config.tunnel_key_file());
}

// Waking the storage thread for every edit would double the wake-ups that an edit causes across the fleet. It is woken
// by the first poll after this delay instead, at the latest by a lease renewal.
constexpr Duration kStorageDelay = 100ms;
// Likewise checked by a poll, so that five renewal intervals end it.
constexpr Duration kSegmentCheckInterval = 900ms;
// The heap grows and is trimmed, mostly at the start. Each collapse disturbs all cores, so they become rarer.
constexpr Duration kMinCollapseInterval = 3s;
constexpr Duration kMaxCollapseInterval = 10min;
// Longer than a compaction.
constexpr Duration kMaxCacheStallTime = 10s;
// Well below the timeouts of the messages between switches, which wait too.
constexpr uint32_t kMaxCoalescingMicroseconds = 5000;
constexpr size_t kMaxDefaultWorkerCount = 8;
// With more on one machine, a source socket for each flow class would cost more than their peers could gain.
constexpr uint32_t kMaxSwitchCountWithFlowClasses = 16;
static_assert(kMaxSwitchWorkerCount <= datapath::kMaxWorkerCount);

size_t ChooseWorkerCount(const proto::SwitchConfig& config) {
  if (config.workers() > kMaxSwitchWorkerCount) {
    throw std::invalid_argument(
        fmt::format("switch.workers is {}; expected at most {}", config.workers(), kMaxSwitchWorkerCount));
  }
  if (config.workers() != 0) return config.workers();
  return std::clamp<size_t>(GetAvailableCoreCount() / std::max(config.switches_on_machine(), 1U), 1,
                            kMaxDefaultWorkerCount);
}

std::shared_ptr<datapath::FlowLogQueue> MakeFlowLogQueue(const proto::FlowLogConfig& config) {
  const uint32_t rate = config.records_per_second();
  return std::make_shared<datapath::FlowLogQueue>(rate != 0 ? rate : datapath::FlowLogQueue::kDefaultRecordsPerSecond);
}

SwitchCore::Options MakeCoreOptions(const proto::NodeConfig& node) {
  if (!node.has_switch_()) throw std::invalid_argument("the configuration has no \"switch\" section");
  const proto::SwitchConfig& config = node.switch_();
  if (config.host_id().empty()) throw std::invalid_argument("switch.host_id is empty");
  SwitchCore::Options options{
      .datapath = {.cluster_id = node.cluster_id(),
                   .host_id = config.host_id(),
                   .tunnel_address = Endpoint::ParseField("switch.tunnel_address", config.tunnel_address()),
                   .keys = ReadTunnelKeys(config),
                   .seed = GenerateRandomNumber(),
                   .min_deferring_port_count = replication::kMinDeferringPortCount,
                   .worker_count = ChooseWorkerCount(config),
                   .tunnel_protection =
                       packet::ParseTunnelProtection("switch.tunnel_protection", config.tunnel_protection()),
                   .is_gateway = config.is_gateway(),
                   .flow_log_queue = MakeFlowLogQueue(config.flow_log())},
      .relays = {node.relays().begin(), node.relays().end()},
      .leaves = {config.leaves().begin(), config.leaves().end()},
      .near_relays = {node.near_relays().begin(), node.near_relays().end()}};
  if (options.datapath.tunnel_address.address == INADDR_ANY)
    throw std::invalid_argument("switch.tunnel_address is 0.0.0.0; expected the address to which other switches send");
  const bool has_flow_classes =
      options.datapath.worker_count > 1 || config.switches_on_machine() <= kMaxSwitchCountWithFlowClasses;
  options.datapath.flow_hash_mask = has_flow_classes ? kFlowClassMask : 0;
  if (config.max_connections() != 0) options.datapath.max_entries = config.max_connections();
  return options;
}

PacketIo::Options MakeIoOptions(const proto::SwitchConfig& config, Endpoint tunnel_address) {
  PacketIo::Options options{.vm_link_address = Endpoint::ParseField("switch.vm_link_address", config.vm_link_address()),
                            .tunnel_address = tunnel_address,
                            .is_gateway = config.is_gateway()};
  if (config.has_busy_poll_microseconds())
    options.busy_poll_time = std::chrono::microseconds(config.busy_poll_microseconds());
  if (config.coalescing_microseconds() > kMaxCoalescingMicroseconds) {
    throw std::invalid_argument(fmt::format("switch.coalescing_microseconds is {}; expected at most {}",
                                            config.coalescing_microseconds(), kMaxCoalescingMicroseconds));
  }
  if (config.has_coalescing_microseconds()) {
    options.coalescing_interval = std::chrono::microseconds(config.coalescing_microseconds());
  }
  return options;
}

std::filesystem::path GetStatePath(const Daemon& daemon, const char* name) {
  return std::filesystem::path(daemon.config().state_dir()) / name;
}

flow_log::LogWriter::Options MakeFlowLogOptions(const Daemon& daemon) {
  const proto::SwitchConfig& config = daemon.config().switch_();
  flow_log::LogWriter::Options options{GetStatePath(daemon, "flows"), config.host_id()};
  if (const std::string& directory = config.flow_log().directory(); !directory.empty()) {
    options.directory = directory;
    if (!options.directory.is_absolute())
      throw std::invalid_argument(fmt::format("switch.flow_log.directory is {}; expected an absolute path", directory));
  }
  if (const uint64_t size = config.flow_log().max_mebibytes()) options.max_byte_count = size << 20;
  return options;
}

// The version covers proto/handover.proto and the layout of the segment.
std::string FormatIdentity(const proto::NodeConfig& node) {
  return fmt::format("version 1, cluster {}, host {}, state_dir {}, VM link {}, monitoring {}", node.cluster_id(),
                     node.switch_().host_id(), node.state_dir(), node.switch_().vm_link_address(),
                     node.monitoring_address());
}

}  // namespace

SwitchDaemon::SwitchDaemon(Daemon& daemon, const Arguments& arguments)
    : daemon_(daemon),
      config_file_(arguments.config_file),
      options_(MakeCoreOptions(daemon.config())),
      io_options_(MakeIoOptions(daemon.config().switch_(), options_.datapath.tunnel_address)),
      identity_(FormatIdentity(daemon.config())),
      policy_thread_(std::in_place, "policy"),
      storage_thread_(std::in_place, "storage"),
      logging_(std::in_place, *storage_thread_),
      flow_log_(std::in_place, MakeFlowLogOptions(daemon), options_.datapath.flow_log_queue),
      keeper_(daemon.loop(), MakeKeeperOptions()),
      cache_file_(GetStatePath(daemon, "policy")),
      links_(daemon.loop(), daemon.tls(), daemon.local_address()),
      poll_timer_(daemon.loop()) {
  if (arguments.make_extension) extension_ = arguments.make_extension(daemon, options_.datapath);
  links_.EnableDatagrams(/*is_switch_or_leaf=*/true);
  arguments.takes_over ? TakeOver() : StartAlone();
  if (extension_) {
    extension_->Start(core_->datapath(), *io_, arguments.takes_over);
    io_->SetBarrierParticipant(*extension_);
    for (WorkerProcessor& processor : processors_) processor.SetExtension(*extension_);
  }
  keeper_.Start();
  const datapath::Status status = core_->datapath().GetStatus();
  if (status.discarded_state_file) spdlog::warn("discarded a damaged connection table");
  spdlog::info("loaded epoch {} and {} connections", core_->store().applied_epoch(), status.attached_entry_count);

  keys_fingerprint_ = packet::ComputeKeysFingerprint(options_.datapath.keys);
  daemon.AddReloadReader([this] { reloaded_keys_ = ReadTunnelKeys(daemon_.config().switch_()); });
  daemon.AddReloadHandler([this] {
    core_->SetKeys(reloaded_keys_);
    if (extension_) extension_->SetKeys(reloaded_keys_);
    keys_fingerprint_ = packet::ComputeKeysFingerprint(reloaded_keys_);
  });
  daemon.AddMetricsSource([this](MetricsWriter& writer) {
    writer.AddGauge("tunnel_keys_fingerprint", "Identifies the loaded tunnel keys.", keys_fingerprint_);
    links_.WriteMetrics(writer);
    flow_log_->WriteMetrics(writer);
    if (heartbeat_) heartbeat_->WriteMetrics(writer);
  });
  if (options_.datapath.is_gateway) heartbeat_.emplace(daemon.loop(), *core_, *attach_server_, *io_);
  RegisterMonitoring();
  links_.Start(*this);
  MaintainSegment();
  ScheduleCollapse(kMinCollapseInterval);
  if (arguments.takes_over) FinishTakeover(arguments.pid_file);
}

void SwitchDaemon::Run() {
  const int signal_number = daemon_.Run();
  io_->Drain();
  RecreateSegmentIfLost();
  if (signal_number != SIGINT) return keeper_.StopKeeper();
  proto::KeptSockets kept;
  core_->datapath().ExportPendingPackets(*kept.mutable_packets());
  kept.set_tun_backlog(ExportTunBacklog(io_->tun_ports().slow_writers(), processors_.front(), kMaxBlockingBacklogSize));
  keeper_.StoreBeforeExit(std::move(kept));
}

void SwitchDaemon::ExitAfterHandover(const FileDescriptor& successor) {
  spdlog::info("stopping, because a successor has taken over");
  StopThreads();
  // A service manager signals only the process that it knew before the handover.
  if (const int stop_signal = GetReceivedStopSignal()) SignalProcess(successor, stop_signal);
  std::_Exit(0);  // Returning to the loop would run its queued handlers.
}

// The queued jobs use the core, and the last of them complete the policy cache.
void SwitchDaemon::StopThreads() {
  io_->StopThreads();
  flow_log_.reset();
  logging_.reset();
  policy_thread_.reset();
  other_threads_.clear();
  storage_thread_.reset();
}

void SwitchDaemon::StartAlone() {
  // Initializing OpenSSL overlaps with loading the files. The first connection attempt reports a failure.
  policy_thread_->Post([&daemon = daemon_] {
    try {
      daemon.tls().GetAsioContext();
    } catch (const std::exception& error) {
      spdlog::error("cannot initialize TLS: {}", error.what());
    }
  });
  lock_ = LockStateDirectory(daemon_.config().state_dir());
  proto::KeptSockets kept;
  std::optional<LocalMessage> message = keeper_.FetchSockets(kept);
  OpenPacketIo(kept.sockets(), message ? &*message : nullptr);
  if (message) ImportTunBacklog(kept.tun_backlog(), io_->tun_ports().slow_writers());
  const Endpoint tunnel_address = options_.datapath.tunnel_address;
  FileDescriptor attach_listener =
      message ? message->TakeDescriptor(kept.attach_listener_descriptor()) : ListenForAttachments(tunnel_address);

  OpenSegment();
  cache_file_.RemoveTemporaryFiles();
  core_.emplace(BootClock::now(), options_, GetCoreDependencies());
  malloc_trim(0);  // Loading frees about a third as much as the policy takes, which glibc would keep.
  StartAttachServer(std::move(attach_listener));
  StartHandoverServer(HandoverServer::Listen(tunnel_address));
  if (!message || !kept.has_packets()) return;
  core_->ImportPendingPackets(BootClock::now(), kept.packets());
  io_->Flush();
}

KeeperLink::Options SwitchDaemon::MakeKeeperOptions() {
  return {options_.datapath.tunnel_address.ToString(), daemon_.config().state_dir(), identity_,
          [this](proto::KeptSockets& kept, DescriptorList& descriptors) {
            io_->ExportSockets(*kept.mutable_sockets(), descriptors);
            kept.set_attach_listener_descriptor(descriptors.Add(attach_server_->listener()));
          }};
}

void SwitchDaemon::OpenSegment(FileDescriptor shared_file, size_t min_mapping_size) {
  const datapath::Config& config = options_.datapath;
  segment_.emplace(GetSegmentPath(config.cluster_id, config.host_id), GetStatePath(daemon_, kTokenFileName),
                   std::max(min_mapping_size, datapath::Datapath::GetMaxStorageSize(config.max_entries)),
                   std::move(shared_file));
}

void SwitchDaemon::RecreateSegmentIfLost() {
  if (segment_->IsLinked()) return;
  const datapath::Datapath::ExclusiveAccess access(core_->datapath());
  const conntrack::PageStore& pages = core_->datapath().GetTable().pages();
  // A predecessor may have prepared pages beyond the table's last.
  segment_->Recreate([&](size_t page) { return page >= pages.page_count() || pages.IsAllocated(page); });
  is_offered_segment_current_ = false;
}

void SwitchDaemon::MaintainSegment() {
  segment_check_time_ = BootClock::now() + kSegmentCheckInterval;
  // A stalled shard postpones it to the next check.
  if (!segment_->IsLinked()) {
    if (const datapath::Datapath::ExclusiveAccess access(core_->datapath(), std::try_to_lock); access)
      RecreateSegmentIfLost();
  }
  segment_->RefillReserve(std::max(daemon_.config().switch_().switches_on_machine(), 1U));
}

void SwitchDaemon::ScheduleCollapse(Duration delay) {
  collapse_timer_.StartAfter(delay, [this, delay] {
    storage_thread_->Post(CollapseHugePages);
    ScheduleCollapse(std::min(4 * delay, kMaxCollapseInterval));
  });
}

void SwitchDaemon::StartAttachServer(FileDescriptor listener) {
  attach_server_.emplace(
      daemon_.loop(), std::move(listener), options_.datapath.cluster_id, options_.datapath.tunnel_address,
      core_->store(), io_->tun_ports(), *io_,
      [this](PortId port, bool is_attached) { core_->datapath().SetEthernetDevice(port, is_attached); },
      [this](PortId port, const IpAddress& address, std::optional<Instant> vrrp_expiry) {
        core_->datapath().AddMissedAnnouncement(port, address, vrrp_expiry);
      });
}

void SwitchDaemon::StartHandoverServer(FileDescriptor listener) {
  if (!listener.is_open()) return spdlog::warn("cannot listen for a successor, so a restart will lose packets");
  handover_server_.emplace(daemon_.loop(), std::move(listener), static_cast<HandoverServer::Owner&>(*this));
}

WorkerThread& SwitchDaemon::GetThread(BackgroundQueue queue) {
  if (queue == BackgroundQueue::kPolicy) return *policy_thread_;
  if (queue == BackgroundQueue::kStorage) return *storage_thread_;
  return other_threads_.try_emplace(queue, queue == BackgroundQueue::kQuery ? "query" : "preload").first->second;
}

void SwitchDaemon::RunInParallel(size_t count, const std::function<void(size_t)>& task) {
  RunOnTemporaryThreads(count, task);
}

void SwitchDaemon::RunInBackground(BackgroundQueue queue, std::function<void()> work,
                                   std::function<void(Instant)> finish) {
  WorkerThread& thread = GetThread(queue);
  if (!finish && queue == BackgroundQueue::kStorage) {
    storage_wake_time_ = std::min(storage_wake_time_, BootClock::now() + kStorageDelay);
    return thread.PostWithoutWaking(std::move(work));
  }
  if (!finish) return thread.Post(std::move(work));
  thread.Post([this, work = std::move(work), finish = std::move(finish)] {
    work();
    daemon_.loop().Post([this, finish] {
      finish(BootClock::now());
      Poll(BootClock::now());
    });
  });
}

bool SwitchDaemon::StartFlowSearch(const proto::FlowQuery& query,
                                   const std::function<void(proto::FlowAnswer&)>& finish) {
  flow_log_->StartSearch(query, [this, finish](proto::FlowAnswer answer) {
    daemon_.loop().Post([this, finish, answer = std::move(answer)]() mutable {
      finish(answer);
      Poll(BootClock::now());
    });
  });
  return true;
}

// A lagging cache is safe, but a switch that restarts while cut off can serve only the ports that it finds there.
void SwitchDaemon::HandlePortChanges(bool includes_local_port) {
  if (includes_local_port) storage_thread_->Wake();
  attach_server_->RedirectMovedPorts();
}

void SwitchDaemon::OpenPacketIo(const proto::SwitchSockets& sockets, LocalMessage* message) {
  const auto wake_control_thread = [this] { io_->WakeControlThread(); };
  std::vector<PacketProcessor*> processors{
      &processors_.emplace_back(core_, 0, [this] { FinishPass(); }, wake_control_thread)};
  for (size_t index = 1; index < options_.datapath.GetThreadCount(); ++index)
    processors.push_back(
        &processors_.emplace_back(core_, index, [this, index] { FinishWorkerPass(index); }, wake_control_thread));
  io_.emplace(daemon_.loop(), io_options_, processors, sockets, message);
}

void SwitchDaemon::FinishPass() {
  SchedulePoll(core_->GetNextDeadline());
  if (io_->TakeExportChange()) keeper_.StoreSockets();
}

// On that worker's thread.
void SwitchDaemon::FinishWorkerPass(size_t worker_index) {
  if (core_->TakeWorkerDeadline(worker_index) < poll_deadline_.load()) io_->WakeControlThread();
}

void SwitchDaemon::HandleMessage(Instant now, replication::LinkId link, std::string_view message) {
  core_->HandleMessage(now, link, message);
}

void SwitchDaemon::HandleClose(Instant now, replication::LinkId link) { core_->HandleClose(now, link); }

// Packets move the core's deadline too, so the timer is kept here instead of in the link driver.
Instant SwitchDaemon::Poll(Instant now) {
  const Instant deadline = core_->Poll(now);
  io_->Flush();
  if (io_->TakeExportChange()) keeper_.StoreSockets();
  SchedulePoll(deadline);
  if (now >= storage_wake_time_) {
    storage_wake_time_ = Instant::max();
    storage_thread_->Wake();
  }
  if (now >= segment_check_time_) MaintainSegment();
  return Instant::max();
}

// Postponing the timer saves a wake-up, such as the retransmission of a push that has been acknowledged. With worker
// threads it stays early: one of them may have compared its deadline with `poll_deadline_` since `deadline` was read.
void SwitchDaemon::SchedulePoll(Instant deadline) {
  const Instant old_deadline = poll_deadline_.load();
  if (deadline == old_deadline || (deadline > old_deadline && options_.datapath.GetThreadCount() > 1)) return;
  poll_deadline_ = deadline;
  poll_timer_.StartAt(std::max(deadline, Instant()), [this] {
    poll_deadline_ = Instant::max();
    Poll(BootClock::now());
  });
}

void SwitchDaemon::RegisterMonitoring() {
  daemon_.AddMetricsSource(
      [this](MetricsWriter& writer) { WriteSwitchMetrics(BootClock::now(), *core_, *io_, writer); });
  daemon_.SetHealthCheck([this] {
    std::vector<std::string> problems = core_->ListProblems(BootClock::now());
    std::ranges::move(ListOwnProblems(), std::back_inserter(problems));
    return absl::StrJoin(problems, "; ");
  });
  core_->SetStatusSource([this](proto::StatusAnswer& status) {
    status.set_certificate_expiry_unix_seconds(WallClock::to_time_t(daemon_.tls().GetCertificateExpiry()));
    std::vector<std::string> problems = ListOwnProblems();
    // Not in the health check, for which `epochwall up` waits before a device can be attached.
    if (heartbeat_) heartbeat_->AppendProblems(problems);
    if (heartbeat_) heartbeat_->AddUplinkStatus(status);
    // Nor this one: the switch forwards as before.
    if (std::string problem = flow_log_->DescribeProblem(); !problem.empty()) problems.push_back(std::move(problem));
    for (std::string& problem : problems) status.add_problems(std::move(problem));
  });
}

std::vector<std::string> SwitchDaemon::ListOwnProblems() const {
  std::vector<std::string> problems;
  if (!segment_->IsLinked()) problems.emplace_back(kPrivateTableProblem);
  if (core_->cache_writer().lag() >= kMaxCacheStallTime) {
    problems.push_back(
        fmt::format("a write to the policy cache in state_dir has taken over {} s", kMaxCacheStallTime / 1s));
  }
  return problems;
}

}  // namespace epochwall::vswitch
