// The history of each port's placement, read from the log's records as the relays receive them.
#pragma once

#include <set>
#include <span>

#include "tests/simulator/fleet.h"

namespace epochwall::simulator {

// By switch index, where policy::Placement has host numbers.
struct PortPlacement {
  // Those that count for a new entry.
  SwitchSet GetOtherHolders() const { return (host ? SwitchSet(holders).reset(*host) : holders) & ~deferred_holders; }

  TenantId tenant{};
  std::optional<size_t> host;
  Epoch binding = 0;
  Epoch epoch = 0;  // Of the last change.
  RealTime changed_at{};
  SwitchSet holders;
  std::array<Epoch, kSwitchCount> listed_since{};
  std::array<Epoch, kSwitchCount> non_tcp_listed_since{};  // The same for copies of other protocols than TCP.
  SwitchSet deferred_holders;
  std::array<uint64_t, kSwitchCount> deferred_by{};  // As policy::Listing.
  std::array<Epoch, kSwitchCount> deferred_since{};  // Likewise.
  bool is_deleted = false;                           // The rest is then the port's last placement.
};

class PlacementLog {
 public:
  using ChangeHandler = std::function<void(PortId port, const PortPlacement& previous)>;

  // A change is reported once any relay holds it, which is before any switch can know of it.
  PlacementLog(Fleet& fleet, ChangeHandler handle_change);

  // Empty if the port has never been bound.
  const PortPlacement& GetPlacement(PortId port) const;
  bool OwnsAddress(PortId port, const IpAddress& address) const { return store_.FindPort(port)->OwnsAddress(address); }
  bool WasBoundTo(PortId port, size_t host) const {
    const auto found = histories_.find(port);
    return found != histories_.end() &&
           std::ranges::count(found->second, std::optional(host), &PortPlacement::host) != 0;
  }
  bool WasBoundBefore(PortId port, RealTime time) const {
    const auto found = histories_.find(port);
    return found != histories_.end() && found->second.front().changed_at <= time;
  }
  // The fewest other holders in the last placement that was committed by `time`, or any later one.
  size_t GetMinHolderCount(PortId port, RealTime time) const;
  // From the last committed placement, if any, to the latest.
  std::span<const PortPlacement> GetPlacementsSinceCommit(PortId port) const;
  Epoch GetBindingAt(PortId port, Epoch epoch) const;
  // When a majority of the relays first held `epoch`, or RealTime::max().
  RealTime GetCommitTime(Epoch epoch) const {
    return epoch < commit_times_.size() ? commit_times_[epoch] : RealTime::max();
  }

 private:
  void CollectRecords(const sequencer::StoreWrite& write);
  void ReadRelayHeads();
  void ApplyThrough(const std::string& hash);
  void UpdatePlacement(PortId port);
  size_t GetSwitchIndex(HostNumber host) const;

  Fleet& fleet_;
  World& world_;
  ChangeHandler handle_change_;
  std::map<std::string, proto::LogRecord> records_;            // By hash: all that a controller has tried to write.
  std::map<uint64_t, std::map<uint32_t, std::string>> parts_;  // By prefix_id and index.
  policy::Store store_{policy::Store::Role::kDistribute};
  std::map<PortId, PortPlacement> placements_;
  std::map<PortId, std::vector<PortPlacement>> histories_;
  std::map<PortId, std::set<Epoch>> bindings_;
  std::vector<RealTime> commit_times_{0s};  // By epoch.
};

}  // namespace epochwall::simulator
