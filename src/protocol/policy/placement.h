// Where the replicas of each port's connection entries are, and the transitions that change it.
//
// A port's binding is the epoch that last changed its host. Holders are listed per host, so that replacing a failed
// one costs one change for each host that used it, not one for each port. A change of host turns the port's effective
// holders and its previous host into exceptions of that port, which stay until they are delisted.
//
// A listing's `since` says how old a copy may be: one that the holder last kept under an earlier listing is invalid.
#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"

namespace epochwall::policy {

// The binding of ports that were stored before bindings existed.
inline constexpr Epoch kInitialBinding = 1;
// Of one host. Three are usual, and more are listed while a replacement fills.
inline constexpr size_t kMaxHolderCount = 8;

struct Listing {
  bool operator==(const Listing&) const = default;

  HostNumber host{};
  Epoch since = 0;
  bool is_exception = false;
  // If nonzero, this listing renews those since that epoch: the holder keeps their replica, but as an incomplete one.
  Epoch kept_since = 0;
  // If nonzero, the listing is deferred at the request of the table with this PartitionHeader::writer: TCP handshakes
  // complete without this holder, so some of its TCP entries may be outdated. See switch/replica/deferral.h.
  uint64_t deferred_by = 0;
  // If nonzero, the holder keeps a replica since that epoch that is otherwise invalid, without its TCP entries.
  Epoch non_tcp_kept_since = 0;
  // The epoch of the deferral. If it is 0, as before cluster version 5, only the table `deferred_by` uses TCP entries.
  Epoch deferred_since = 0;
};

struct HostPlacement {
  bool operator==(const HostPlacement&) const = default;

  Epoch epoch = 0;               // Of the last change; 0 if never written.
  std::vector<Listing> holders;  // Sorted by host.
};

// What the log stores for a port that has ever been bound.
struct PlacementRecord {
  bool operator==(const PlacementRecord&) const = default;

  TenantId tenant{};
  HostNumber host{};  // The last one if unbound. The record is in this host's placement scope.
  bool is_bound = true;
  Epoch binding = 0;
  Epoch epoch = 0;                  // Of the last change.
  std::vector<Listing> exceptions;  // Sorted by host.
  Epoch first_binding = 0;  // If nonzero, `host` has had the port without interruption since this earlier binding.
  // If nonzero, the epoch of the placement before `binding`, which had `host` as its host or a holder. Once that is
  // committed, no restore under it can miss the table of `host`, which therefore need not await the commit of
  // `binding`.
  Epoch prepared_epoch = 0;
};

// A record combined with its host's holders.
struct Placement {
  bool operator==(const Placement&) const = default;

  TenantId tenant{};
  HostNumber host{};  // 0 while unbound.
  Epoch binding = 0;
  Epoch epoch = 0;               // Of the last change to the record or, if bound, to its host's holders.
  std::vector<Listing> holders;  // Effective, sorted by host.
  Epoch first_binding = 0;
  Epoch prepared_epoch = 0;
};

// What a switch asks the controller to change.
struct PlacementRequest {
  struct Delisting {
    PortId port{};
    Epoch binding = 0;
    Listing listing;
    bool is_restored = false;  // Otherwise the delisting waits until no lease from before the binding is left.
    bool is_renewal = false;   // Replaces the listing, which need not be an exception, with one that keeps its replica.
    uint64_t deferring_writer = 0;  // If nonzero, the listing, which need not be an exception, is deferred instead.
  };

  std::optional<std::vector<HostNumber>> holders;
  Epoch holders_epoch = 0;  // The HostPlacement::epoch that `holders` replaces.
  std::vector<Delisting> delistings;
  std::vector<PortId> exempt_ports;  // These keep the holders that `holders` removes, as exceptions.
};

constexpr ScopeId GetPlacementScope(HostNumber host) { return ScopeId{ToNumber(host)}; }

// `host_placement` is that of `record.host`, here and below.
Placement ResolvePlacement(const PlacementRecord& record, const HostPlacement& host_placement);

PlacementRecord MakeFirstRecord(TenantId tenant, HostNumber host, Epoch epoch);
// Migrates or binds the port again, or unbinds it if `new_host` is 0.
void ChangeHost(PlacementRecord& record, const HostPlacement& host_placement, HostNumber new_host, Epoch epoch);

// The rest return whether they changed anything. A request that is outdated or not `requester`'s to make does not.
bool SetHolders(HostPlacement& host_placement, HostNumber requester, const PlacementRequest& request, Epoch epoch);
// For an exempt port, once SetHolders has replaced `old_holders`.
bool KeepRemovedHolders(PlacementRecord& record, HostNumber requester, const HostPlacement& old_holders,
                        const HostPlacement& new_holders);
bool ApplyDelisting(PlacementRecord& record, const HostPlacement& host_placement, HostNumber requester,
                    const PlacementRequest::Delisting& delisting, Epoch epoch);
bool DelistHost(HostPlacement& host_placement, HostNumber holder, Epoch epoch);
bool DelistHost(PlacementRecord& record, HostNumber holder, Epoch epoch);
// For a migration's destination, or for an unbound port, which has no host that would replace a delisted holder.
bool AddException(PlacementRecord& record, HostNumber holder, Epoch epoch);

}  // namespace epochwall::policy
