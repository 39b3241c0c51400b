// Applies the transitions of protocol/policy/placement.h to the catalog's rows.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "control/api/store/edit.h"
#include "protocol/policy/placement.h"

namespace epochwall::api {

struct Migration {
  PortId port{};
  HostNumber destination{};
};

// The input of one epoch that the controller writes without an API request.
struct PlacementBatch {
  struct Request {
    std::string host_id;
    policy::PlacementRequest request;
  };

  std::vector<Request> requests;
  std::vector<HostNumber> silent_hosts;  // To be delisted everywhere.
  // No switch has a lease from before this epoch. Under a later binding the previous host may still be writing, so an
  // exception stays until the new host has read it.
  Epoch fenced_epoch = 0;
  std::vector<Migration> migrations;  // Their destinations become holders.
};

// An empty value deletes the row.
void PutHostPlacement(Edit& edit, HostNumber host, const policy::HostPlacement& host_placement);
void PutPlacementRecord(Edit& edit, PortId port, const std::optional<policy::PlacementRecord>& record);
// The stored record or, for a bound port that the upgrade has yet to reach, the one that it implies.
std::optional<policy::PlacementRecord> FindPlacementRecord(const RowStore& store, const Resource& port);

// Whether `change`, made by `edit`, binds or deletes a port that needs a placement, or deletes a host.
bool AffectsPlacement(const Edit& edit, const proto::ResourceChange& change);
// Those among such changes whose new host would have to await their commit, although an earlier epoch could spare it
// that. See PlacementRecord::prepared_epoch.
std::vector<Migration> ListUnpreparedMigrations(const RowStore& store,
                                                const std::vector<proto::ResourceChange>& changes,
                                                Epoch committed_epoch);
// The last reboot of a port that such changes bind to a host, or 0. They must wait until it is fenced: the reboot left
// the previous host's table unlisted, and until its lease ends, that table would record the returning VM's connections.
Epoch FindLastRebootEpoch(const std::vector<proto::ResourceChange>& changes);
// Follows such changes in a settled edit, on the foreground thread.
void UpdatePlacements(Edit& edit, const std::vector<proto::ResourceChange>& changes);
// Later batches remove the listings of `holder`, each as soon as PlacementBatch::fenced_epoch allows.
void ScheduleDelisting(Edit& edit, HostNumber holder);
void ApplyPlacementBatch(Edit& edit, const PlacementBatch& batch);

// `undo_log` names each row once.
void AppendPlacementDeltas(const RowStore& store, std::span<const UndoEntry> undo_log,
                           std::vector<proto::ScopeDelta>& deltas);
// One SNAPSHOT for each placement scope.
void AppendPlacementSnapshots(const RowStore& store, std::vector<proto::ScopeDelta>& snapshots);

}  // namespace epochwall::api
