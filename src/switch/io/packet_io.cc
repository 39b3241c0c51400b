#include "switch/io/packet_io.h"

#include "common/logging.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

// How long a pass may keep edits waiting, besides its sending.
constexpr Duration kMaxPassTime = 500us;
// Packets are judged this long after their pass was scheduled at most, unless they have been deferred too often
// already.
constexpr Duration kMaxPassDelay = 3ms;
constexpr int kMaxDeferralCount = 2;
// Under a backlog, tunnel datagrams are collected for this many times as long as the last flush took.
constexpr int kCollectionFactor = 4;
constexpr Duration kMaxCollectionTime = 10ms;
constexpr size_t kMinReceiveBufferSize = 4 << 20;

}  // namespace

// The VM link's frames are smaller than the tunnel's datagrams.
PacketIo::Link::Link(Endpoint address, UdpReceiver::Buffers buffers, bool reports_source, DeliveryGuard* guard,
                     ProcessMethod process)
    : socket(OpenUdpSocket(address)),
      receiver(std::move(buffers), reports_source),
      queue(socket, packet::kMaxTunnelDatagramSize, guard),
      process(process) {}

PacketIo::PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor)
    : loop_(loop),
      processor_(processor),
      vm_link_(options.vm_link_address, receive_buffers_, /*reports_source=*/true, &guard_,
               &PacketProcessor::ProcessVmFrames),
      tunnel_(options.tunnel_address, receive_buffers_, /*reports_source=*/false, nullptr,
              &PacketProcessor::ProcessTunnelDatagrams),
      tun_ports_(loop, guard_, [this] { SchedulePass(); }),
      moderator_(options.busy_poll_time == Duration::zero() ? options.coalescing_interval : Duration::zero()),
      poll_timer_(loop),
      busy_poll_time_(options.busy_poll_time) {
  for (Link* link : ListLinks()) UpdateWatcher(*link);
  if (const size_t size = GetReceiveBufferSize(tunnel_.socket); size < kMinReceiveBufferSize) {
    spdlog::warn("net.core.rmem_max is {}, so bursts will lose packets; expected at least {}", size,
                 kMinReceiveBufferSize);
  }
}

uint8_t* PacketIo::ReserveTunnel(TenantId, Endpoint peer, size_t size, uint32_t flow_hash) {
  return tunnel_.queue.Reserve(peer, size, flow_hash);
}

uint8_t* PacketIo::ReserveVm(TenantId, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease) {
  if (udp_address == Endpoint{}) return tun_ports_.Reserve(size, lease.expiry);
  vm_link_.queue.LimitDeadline(lease.expiry);
  return vm_link_.queue.Reserve(udp_address, size, flow_hash);
}

void PacketIo::Flush() {
  vm_link_.queue.Flush();
  tun_ports_.Flush();
  if (!HasReadableSource()) tunnel_.queue.Flush();  // Otherwise the scheduled pass does.
}

bool PacketIo::HasReadableSource() const {
  return deferred_process_ != nullptr || vm_link_.is_readable || tunnel_.is_readable || tun_ports_.HasReadableDevice();
}

void PacketIo::SchedulePass() {
  if (std::exchange(is_pass_scheduled_, true)) return;
  schedule_time_ = BootClock::now();
  // A handler that is posted now would run before those of the descriptors that became ready during this turn.
  loop_.Post([this] { loop_.Post([this] { RunPass(); }); });
}

void PacketIo::RunPass() {
  is_pass_scheduled_ = false;
  for (Link* link : ListLinks()) link->is_readable |= moderator_.is_polling();
  const Instant start_time = BootClock::now();
  do {
    ReadEachSource();
  } while (deferred_process_ == nullptr && HasReadableSource() && BootClock::now() < start_time + kMaxPassTime);
  vm_link_.queue.Flush();
  tun_ports_.Flush();
  if (!HasReadableSource() || BootClock::now() >= tunnel_flush_deadline_) FlushTunnel();
  processor_.FinishPass();
  ScheduleNextPass(start_time);
  for (Link* link : ListLinks()) UpdateWatcher(*link);
  tun_ports_.ResumeWatchers();
}

// A round that was deferred continues where it stopped, so that no source is read twice without a check of the time.
void PacketIo::ReadEachSource() {
  const auto add_datagram = [this](Endpoint source, packet::ByteSpan bytes) { datagrams_.push_back({source, bytes}); };
  if (deferred_process_ != nullptr && !TryProcessDatagrams(std::exchange(deferred_process_, nullptr))) return;
  const auto links = ListLinks();
  while (next_source_index_ < links.size()) {
    Link& link = *links[next_source_index_++];
    if (!link.is_readable) continue;
    link.is_readable = link.receiver.Receive(link.socket, add_datagram);
    message_count_ += link.receiver.message_count();
    if (!TryProcessDatagrams(link.process)) return;
  }
  if (next_source_index_++ == links.size() && tun_ports_.HasReadableDevice()) {
    tun_ports_.Receive(datagrams_);
    if (!TryProcessDatagrams(&PacketProcessor::ProcessVmFrames)) return;
  }
  next_source_index_ = 0;
}

bool PacketIo::TryProcessDatagrams(ProcessMethod process) {
  if (datagrams_.empty()) return true;
  // The clock is read after the packets, so that a pause cannot give them a time at which they had not arrived.
  const Instant now = BootClock::now();
  if (now > schedule_time_ + kMaxPassDelay) {
    if (deferral_count_++ < kMaxDeferralCount) {
      deferred_process_ = process;
      return false;
    }
    schedule_time_ = now;  // The loop's other handlers are slow, and must not starve forwarding.
  }
  deferral_count_ = 0;
  (processor_.*process)(now, datagrams_);
  datagrams_.clear();
  if (vm_link_.queue.IsFull()) vm_link_.queue.Flush();
  if (tun_ports_.IsFull()) tun_ports_.Flush();
  if (tunnel_.queue.IsFull()) FlushTunnel();
  return true;
}

void PacketIo::FlushTunnel() {
  if (tunnel_.queue.IsEmpty()) return;
  const Instant start_time = BootClock::now();
  tunnel_.queue.Flush();
  const Instant end_time = BootClock::now();
  tunnel_flush_deadline_ = end_time + std::min(kCollectionFactor * (end_time - start_time), kMaxCollectionTime);
}

void PacketIo::ScheduleNextPass(Instant start_time) {
  if (HasReadableSource()) return SchedulePass();
  if (message_count_ > 0 || moderator_.is_polling())
    moderator_.RecordWakeup(start_time, std::exchange(message_count_, 0));
  if (moderator_.is_polling()) poll_timer_.StartAt(start_time + moderator_.interval(), [this] { SchedulePass(); });
  if (busy_poll_time_ > Duration::zero() && !std::exchange(busy_poll_end_time_, BootClock::now() + busy_poll_time_))
    KeepLoopBusy();
}

// A suspended watcher would still wake the thread for each datagram.
void PacketIo::UpdateWatcher(Link& link) {
  if (moderator_.is_polling()) return link.watcher.reset();
  if (!link.watcher) {
    link.watcher.emplace(loop_, link.socket.get(), [this, &link] {
      link.watcher->Suspend();
      link.is_readable = true;
      SchedulePass();
    });
  } else if (!link.is_readable) {
    link.watcher->Resume();
  }
}

// While a handler is queued, the loop checks its descriptors without blocking.
void PacketIo::KeepLoopBusy() {
  if (BootClock::now() >= *busy_poll_end_time_) return busy_poll_end_time_.reset();
  loop_.Post([this] { KeepLoopBusy(); });
}

}  // namespace epochwall::vswitch
