// SwitchDaemon's two roles in a handover. See handover.h.
#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "common/crypto.h"
#include "common/logging.h"
#include "common/process.h"
#include "common/segment_path.h"
#include "switch/conntrack/prepared_index.h"
#include "switch/daemon/switch_daemon.h"
#include "switch/io/tun_backlog.h"

namespace epochwall::vswitch {
namespace {

// How long the loop waits for the cache writes that were queued during a flush.
constexpr Duration kMaxFlushWait = 500us;
// What a successor opens after it has taken the token: event loops, listeners, source sockets and links to the relays.
constexpr size_t kSpareDescriptorCount = 32;
constexpr size_t kSpareDescriptorCountPerWorker = 8;

void RequireSpareDescriptors(size_t worker_count) {
  std::vector<FileDescriptor> descriptors(kSpareDescriptorCount + kSpareDescriptorCountPerWorker * worker_count);
  for (FileDescriptor& descriptor : descriptors) {
    descriptor = FileDescriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
    if (!descriptor.is_open())
      ThrowSystemError(fmt::format("a takeover needs {} free descriptors", descriptors.size()));
  }
}

std::vector<proto::Relay> ListLinkPeers(const SwitchCore::Options& options, const policy::Store& store) {
  std::vector<proto::Relay> peers = options.ListRelays(store);
  peers.insert(peers.end(), options.leaves.begin(), options.leaves.end());
  return peers;
}

void WriteOwnPidFile(const std::filesystem::path& pid_file) try {
  if (!pid_file.empty()) WritePidFile(pid_file, getpid());
} catch (const std::system_error& error) {
  spdlog::error("cannot write the pid file: {}", error.what());
}

}  // namespace

void SwitchDaemon::MakeOffer(proto::HandoverOffer& offer, DescriptorList& descriptors) {
  offer.set_identity(FormatOfferIdentity(identity_));
  if (segment_->IsPersistent()) offer.set_segment_descriptor(descriptors.Add(segment_->file()));
  is_offered_segment_current_ = true;
  offer.set_max_segment_size(segment_->GetMapping().size());
  offer.set_link_round_trip_nanoseconds(links_.GetMaxRoundTripTime().count());
  // With a stalled shard, more pages count as changed.
  if (const datapath::Datapath::ExclusiveAccess access(core_->datapath(), std::try_to_lock); access)
    core_->TrackPageChanges();
  core_->VerifyCacheFile();
}

void SwitchDaemon::FlushCache(std::function<void()> on_flushed) {
  if (core_->cache_writer().HasQueuedWrites()) {
    const auto barrier = std::make_shared<std::promise<void>>();
    storage_thread_->Post([barrier] { barrier->set_value(); });
    barrier->get_future().wait_for(kMaxFlushWait);
  }
  if (!core_->cache_writer().HasQueuedWrites()) {
    if (io_->AreWorkersSuspended()) return on_flushed();
    return io_->SuspendWorkers([this, on_flushed = std::move(on_flushed)] { FlushCache(on_flushed); });
  }
  RunInBackground(
      BackgroundQueue::kStorage, [] {},
      [this, on_flushed = std::move(on_flushed)](Instant) { FlushCache(on_flushed); });
}

bool SwitchDaemon::ExportState(proto::HandoverState& state, DescriptorList& descriptors) {
  io_->Drain();
  if (extension_) extension_->PrepareHandover();
  FinishPass();
  state.set_lock_descriptor(descriptors.Add(lock_));
  if (keeper_.connection().is_open()) state.set_keeper_descriptor(descriptors.Add(keeper_.connection()));
  io_->ExportSockets(*state.mutable_sockets(), descriptors);
  attach_server_->ExportState(*state.mutable_attachments(), descriptors);
  core_->ExportState(BootClock::now(), *state.mutable_core());
  // Last, because the core has just delivered its shards' backlogs.
  for (const TenantId tenant : io_->tun_ports().slow_writers().ListBackloggedTenants())
    state.add_backlog_tenants(ToNumber(tenant));
  return segment_->IsPersistent() && is_offered_segment_current_;
}

std::string SwitchDaemon::ExportBacklog() {
  return ExportTunBacklog(io_->tun_ports().slow_writers(), processors_.front(), kMaxBackgroundBacklogSize);
}

// The keeper holds the sockets meanwhile, as after a kill.
void SwitchDaemon::RestartAfterHandover(const std::string& pid_file) {
  spdlog::warn("starting again, because a successor failed after it had taken over");
  StopThreads();
  WriteOwnPidFile(pid_file);
  if (const int stop_signal = GetReceivedStopSignal()) {
    if (stop_signal != SIGINT) keeper_.StopKeeper();
    std::_Exit(0);
  }
  ExecuteOwnProgram({"--config", config_file_});
}

void SwitchDaemon::TakeOver() {
  daemon_.tls().GetAsioContext();  // Invalid files must fail this process while the predecessor still runs.
  RequireSpareDescriptors(options_.datapath.worker_count);
  if (!std::filesystem::exists(std::filesystem::path(daemon_.config().state_dir()) / kTokenFileName)) {
    throw HandoverUnavailable("state_dir has no token for the running switch's table");
  }
  HandoverClient& client = handover_client_.emplace(options_.datapath.tunnel_address, identity_);
  OpenSegment(client.TakeSegment(), client.max_segment_size());

  std::unique_ptr<CachedPolicy> policy;
  const auto load_policy = [&] {
    if (policy && policy->LoadAppended()) return;
    policy.reset();
    policy = std::make_unique<CachedPolicy>(cache_file_, options_.datapath.cluster_id, options_.datapath.host_id,
                                            static_cast<Environment&>(*this));
  };
  auto index = std::make_shared<conntrack::PreparedIndex>(GenerateRandomNumber(), options_.datapath.GetShardCount());
  const auto update_index = [&](std::string_view unchanged_pages) {
    index->Update(segment_->GetMapping(), options_.datapath.GetStorageIdentity(), unchanged_pages);
  };
  load_policy();
  update_index({});
  malloc_trim(0);
  if (const Duration round_trip = client.link_round_trip(); round_trip >= lease::kSlowRoundTrip) {
    links_.OpenSpareLinks(options_.datapath.cluster_id, ListLinkPeers(options_, policy->store),
                          lease::kFirstAnswerTimeout + lease::kHandshakeRoundTripCount * round_trip);
  }
  load_policy();

  auto [state, message, request_time] = client.ClaimState([&](const proto::HandoverState& offered) {
    RequireSpareDescriptors(options_.datapath.worker_count);
    if (!offered.core().has_cache_checksum()) {
      throw std::runtime_error("the running switch cannot write its policy cache; check the file system of state_dir");
    }
    load_policy();
    update_index(offered.core().unchanged_pages());
    // The leases would otherwise let an older policy undo an edit that has been reported as enforced.
    return SwitchCore::AdoptPosition(offered.core(), *policy);
  });
  lock_ = message.TakeDescriptor(state.lock_descriptor());
  segment_->RefreshSize();
  if (state.has_keeper_descriptor()) keeper_.AdoptConnection(message.TakeDescriptor(state.keeper_descriptor()));
  OpenPacketIo(state.sockets(), &message);
  ImportTunBacklog(state.tun_backlog(), io_->tun_ports().slow_writers());
  for (const uint64_t tenant : state.backlog_tenants())
    io_->tun_ports().slow_writers().AwaitInheritedMessages(TenantId{tenant});
  SwitchCore::Options options = options_;
  options.datapath.prepared_index = index.get();
  core_.emplace(BootClock::now(), options, GetCoreDependencies(), std::move(policy));
  StartAttachServer(message.TakeDescriptor(state.attachments().listener_descriptor()));
  attach_server_->ImportHolders(state.attachments(), message);
  StartHandoverServer(message.TakeDescriptor(state.listener_descriptor()));
  core_->ImportState(BootClock::now(), request_time, state.core());
  io_->Flush();
  RunInBackground(BackgroundQueue::kStorage, [index = std::move(index)] {}, {});
  spdlog::info("took over {:.1f} ms after the request", ToMilliseconds(BootClock::now() - request_time));
}

void SwitchDaemon::ReceiveBacklog(std::function<void()> on_received) {
  if (!handover_client_->awaits_backlog()) return on_received();
  RunInBackground(
      BackgroundQueue::kQuery,
      [this] { ImportTunBacklog(handover_client_->ReceiveBacklog(), io_->tun_ports().slow_writers()); },
      [this, on_received = std::move(on_received)](Instant) {
        const TunPorts& ports = io_->tun_ports();
        ports.slow_writers().FinishInheritance([&](PortId port) { return ports.ShareDevice(port); });
        on_received();
      });
}

// Packets are forwarded meanwhile.
void SwitchDaemon::FinishTakeover(const std::filesystem::path& pid_file) try {
  const auto write_pid_file = [pid_file] { WriteOwnPidFile(pid_file); };
  // The predecessor would take an exit for a failure and start again, so a stop is deferred until it has exited.
  // Daemon::Run replaces these handlers before it runs the loop, and receives the signal that is raised again.
  const auto raise_stop_signal = [] { kill(getpid(), GetReceivedStopSignal()); };
  for (const int signal_number : kStopSignals) {
    daemon_.loop().HandleSignal(signal_number, [this, raise_stop_signal] {
      if (!handover_client_) raise_stop_signal();
    });
  }
  const auto is_written = std::make_shared<bool>(false);
  handover_client_->ReportProgress(pid_file);
  const auto has_backlog = std::make_shared<bool>(false);
  ReceiveBacklog([=, this] {
    *has_backlog = true;
    RunInBackground(BackgroundQueue::kStorage, write_pid_file, [is_written](Instant) { *is_written = true; });
  });
  const auto is_done = [&] { return *is_written || (*has_backlog && GetReceivedStopSignal() != 0); };
  while (!is_done()) {
    daemon_.loop().RunUntil(is_done, HandoverClient::kProgressInterval);
    handover_client_->ReportProgress(pid_file);
  }
  handover_client_->DismissPredecessor(daemon_.loop());
  handover_client_.reset();
  if (GetReceivedStopSignal() != 0) daemon_.loop().Post(raise_stop_signal);
} catch (...) {
  StopThreads();  // The destructor will not run.
  throw;
}

}  // namespace epochwall::vswitch
