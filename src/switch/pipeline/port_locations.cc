#include "switch/pipeline/port_locations.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kPagesPerSlice = 16;
constexpr size_t kMaxScansPerTick = 8;
constexpr size_t kMaxPortsPerTick = 256;
constexpr Duration kScanInterval = 20ms;
// Each restoring port is scanned repeatedly, and together they must leave time for the restores.
constexpr Duration kScanIntervalPerPort = 20us;
// A peer that lags is told again and again, because it acknowledges only a binding that it has applied.
constexpr Duration kFirstRetryInterval = 20ms;
constexpr int kMaxRetryDoublings = 5;

}  // namespace

void PortLocations::EraseAppliedLocations() { learned_.EraseLocations(context_.store.GetMinAppliedEpoch()); }

void PortLocations::StartAnnouncement(const LocalPort& port) {
  if (port.partition->header->is_announced) return;
  Announcement& announcement = announcements_[port.id];
  if (port.redirect_order) {
    for (const HostNumber* host : port.redirect_order->ListPreviousHosts()) announcement.targets[*host];
  }
  if (port.binding != policy::kInitialBinding && port.scope->HasAssignments()) {
    for (const policy::Host* gateway : context_.store.ListGateways()) announcement.targets[gateway->number];
  }
  ScheduleAnnouncement(port.id, announcement, context_.now);
}

void PortLocations::StopAnnouncement(PortId port) {
  if (const auto stopped = announcements_.extract(port)) due_ports_.erase({stopped.mapped().due_time, port});
}

void PortLocations::ScheduleAnnouncement(PortId port, Announcement& announcement, Instant time) {
  due_ports_.erase({std::exchange(announcement.due_time, time), port});
  due_ports_.emplace(time, port);
}

// Returns the next cursor.
uint32_t PortLocations::ScanPages(const LocalPort& port, Announcement& announcement) const {
  return context_.table.Scan(*port.partition, announcement.cursor, kPagesPerSlice, [&](Slot slot) {
    // The other end of a later connection has the binding from its first packet.
    if (context_.table.GetProvenance(slot).admission_epoch >= port.binding) return true;
    const policy::Port* remote = context_.store.FindPort(context_.table.GetEntry(slot).remote_port);
    if (remote != nullptr) announcement.targets[remote->host_number];
    return true;
  });
}

void PortLocations::ScanEntries(const LocalPort& port, Announcement& announcement) const {
  bool may_find_peers = true;
  if (announcement.cursor == 0) {
    announcement.is_last_scan = port.replicas->IsRestored();
    const uint64_t entry_count = port.partition->inherited_entry_count;
    may_find_peers = std::exchange(announcement.inherited_entry_count, entry_count) != entry_count;
  }
  announcement.cursor = may_find_peers ? ScanPages(port, announcement) : conntrack::Table::kScanEnd;
  if (announcement.cursor != conntrack::Table::kScanEnd) return;
  announcement.cursor = 0;
  const Duration interval = std::max<Duration>(kScanInterval, kScanIntervalPerPort * announcements_.size()) +
                            std::chrono::microseconds(port.partition->usage.entry_count);
  announcement.next_scan = announcement.is_last_scan ? Instant::max() : context_.now + interval;
}

// Returns the time of the next attempt.
Instant PortLocations::SendAnnouncements(const LocalPort& port, Announcement& announcement) {
  Instant deadline = Instant::max();
  for (auto& [host, target] : announcement.targets) {
    if (target.next_attempt <= context_.now) {
      const Endpoint peer = host == context_.host ? Endpoint{} : context_.FindTunnel(host);
      const Duration interval = kFirstRetryInterval * (1 << std::min(target.attempt_count++, kMaxRetryDoublings));
      target.next_attempt = peer == Endpoint{} ? Instant::max() : context_.now + interval;
      context_.outbox.Add(peer,
                          MessageWriter(MessageType::kAnnouncement, {ToNumber(port.id), port.binding, ToNumber(host)}));
    }
    deadline = std::min(deadline, target.next_attempt);
  }
  return deadline;
}

void PortLocations::Tick() {
  size_t scan_count = 0;
  for (size_t count = 0; count < kMaxPortsPerTick && scan_count < kMaxScansPerTick; ++count) {
    if (context_.now < GetNextDeadline()) return;
    LocalPort& port = *ports_.Find(due_ports_.begin()->second);
    Announcement& announcement = announcements_.at(port.id);
    if (announcement.next_scan <= context_.now) {
      if (!port.partition->pages.empty()) ++scan_count;
      ScanEntries(port, announcement);
      port.is_scanned_for_peers = announcement.cursor != 0;
    }
    const Instant deadline = std::min(announcement.next_scan, SendAnnouncements(port, announcement));
    port.partition->header->is_announced = deadline == Instant::max();
    if (deadline == Instant::max()) {
      StopAnnouncement(port.id);
    } else {
      ScheduleAnnouncement(port.id, announcement, std::max(deadline, context_.now));
    }
  }
}

bool PortLocations::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  const auto [port_number, binding, host] = ReadFields<3>(body);
  if (!body.is_valid()) return false;
  const PortId port{port_number};
  if (type == MessageType::kAnnouncementAck) {
    const auto found = announcements_.find(port);
    if (found != announcements_.end() && ports_.Find(port)->binding == binding) {
      found->second.targets[HostNumber{host}].next_attempt = Instant::max();
    }
  } else if (binding <= context_.store.GetMinAppliedEpoch()) {
    context_.outbox.Add(peer, MessageWriter(MessageType::kAnnouncementAck, {port_number, binding, host}));
  } else {
    learned_.PutLocation(port, {binding, peer});
  }
  return true;
}

}  // namespace epochwall::datapath
