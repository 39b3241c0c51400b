// Tells switches that may lack a port's new binding where the port is, and remembers what others have told this one.
//
// A location only chooses a packet's next hop. It has no part in a verdict, so it needs no lease.
#pragma once

#include <map>
#include <optional>

#include "absl/container/btree_set.h"
#include "switch/pipeline/learned_locations.h"
#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

class PortLocations {
 public:
  PortLocations(Context& context, PortTable& ports) : context_(context), ports_(ports), learned_(context.pages) {}

  // `known`, or an announced location that is newer.
  PortLocation Resolve(PortId port, PortLocation known) const { return learned_.ResolveLocation(port, known); }
  bool HasUnsavedLocation(PortId port, Epoch known_binding) const {
    return learned_.HasUnsavedLocation(port, known_binding);
  }
  bool HasLearnedLocations() const { return !learned_.IsEmpty(); }
  void EraseAppliedLocations();

  // Announces to the port's previous hosts, every entry's peer and the gateways, until each has applied the binding.
  void StartAnnouncement(const LocalPort& port);
  void StopAnnouncement(PortId port);
  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const { return due_ports_.empty() ? Instant::max() : due_ports_.begin()->first; }

 private:
  struct Target {
    Instant next_attempt = Instant::min();  // Instant::max() once it has applied the binding.
    int attempt_count = 0;
  };
  struct Announcement {
    std::map<HostNumber, Target> targets;
    // The entries are scanned for peers repeatedly, until one scan has begun after the restore.
    uint32_t cursor = 0;
    bool is_last_scan = false;
    std::optional<uint64_t> inherited_entry_count;  // The partition's, when the last scan began.
    Instant next_scan = Instant::min();
    Instant due_time = Instant::max();  // Its key in `due_ports_`.
  };

  void ScheduleAnnouncement(PortId port, Announcement& announcement, Instant time);
  uint32_t ScanPages(const LocalPort& port, Announcement& announcement) const;
  void ScanEntries(const LocalPort& port, Announcement& announcement) const;
  Instant SendAnnouncements(const LocalPort& port, Announcement& announcement);

  Context& context_;
  PortTable& ports_;
  LearnedLocations learned_;
  std::map<PortId, Announcement> announcements_;
  absl::btree_set<std::pair<Instant, PortId>> due_ports_;
};

}  // namespace epochwall::datapath
