#include "protocol/policy/placement.h"

#include <algorithm>

namespace epochwall::policy {
namespace {

const Listing* FindListing(const std::vector<Listing>& listings, HostNumber host) {
  const auto found = std::ranges::find(listings, host, &Listing::host);
  return found == listings.end() ? nullptr : &*found;
}

void InsertIfAbsent(std::vector<Listing>& listings, const Listing& listing) {
  const auto position = std::ranges::lower_bound(listings, listing.host, {}, &Listing::host);
  if (position == listings.end() || position->host != listing.host) listings.insert(position, listing);
}

bool EraseListing(std::vector<Listing>& listings, HostNumber host) {
  return std::erase_if(listings, [&](const Listing& listing) { return listing.host == host; }) > 0;
}

// The oldest listing whose replica `listing` keeps whole.
Epoch GetKeptSince(const Listing& listing) { return listing.kept_since != 0 ? listing.kept_since : listing.since; }

// Lists the port's host as a holder of its table.
void ListPreviousHost(PlacementRecord& record) {
  const auto own_listing = std::ranges::find(record.exceptions, record.host, &Listing::host);
  if (own_listing == record.exceptions.end()) return InsertIfAbsent(record.exceptions, {record.host, record.binding});
  if (own_listing->deferred_by == 0) return;
  // The table has no deferred entry. But a host that has missed its binding still has the deferred replica.
  const Epoch since =
      own_listing->non_tcp_kept_since != 0 ? own_listing->non_tcp_kept_since : GetKeptSince(*own_listing);
  *own_listing = {.host = record.host, .since = record.binding, .non_tcp_kept_since = since};
}

}  // namespace

Placement ResolvePlacement(const PlacementRecord& record, const HostPlacement& host_placement) {
  Placement placement{record.tenant, {}, record.binding, record.epoch, record.exceptions, record.first_binding};
  if (!record.is_bound) return placement;
  placement.host = record.host;
  placement.prepared_epoch = record.prepared_epoch;
  placement.epoch = std::max(record.epoch, host_placement.epoch);
  for (const Listing& holder : host_placement.holders) {
    InsertIfAbsent(placement.holders, {holder.host, std::max(holder.since, record.binding)});
  }
  return placement;
}

PlacementRecord MakeFirstRecord(TenantId tenant, HostNumber host, Epoch epoch) {
  return {.tenant = tenant, .host = host, .binding = epoch, .epoch = epoch};
}

void ChangeHost(PlacementRecord& record, const HostPlacement& host_placement, HostNumber new_host, Epoch epoch) {
  Placement previous = ResolvePlacement(record, host_placement);
  const Listing* const destination = FindListing(previous.holders, new_host);
  const bool is_prepared =
      (record.is_bound && new_host == record.host) || (destination != nullptr && destination->deferred_by == 0);
  record.prepared_epoch = is_prepared ? previous.epoch : 0;
  record.exceptions = std::move(previous.holders);
  if (record.is_bound) ListPreviousHost(record);
  for (Listing& listing : record.exceptions) listing.is_exception = true;
  if (!record.is_bound || new_host != record.host) {
    record.first_binding = 0;
  } else if (record.first_binding == 0) {
    record.first_binding = record.binding;
  }
  record.is_bound = new_host != HostNumber{};
  if (record.is_bound) record.host = new_host;
  record.binding = record.epoch = epoch;
}

bool SetHolders(HostPlacement& host_placement, HostNumber requester, const PlacementRequest& request, Epoch epoch) {
  if (!request.holders || request.holders_epoch != host_placement.epoch) return false;
  if (request.holders->size() > kMaxHolderCount) return false;
  std::vector<Listing> holders;
  for (const HostNumber host : *request.holders) {
    if (host == requester || host == HostNumber{}) return false;
    const Listing* const kept = FindListing(host_placement.holders, host);
    InsertIfAbsent(holders, kept ? *kept : Listing{host, epoch});
  }
  if (holders == host_placement.holders && host_placement.epoch != 0) return false;
  host_placement = {epoch, std::move(holders)};
  return true;
}

bool KeepRemovedHolders(PlacementRecord& record, HostNumber requester, const HostPlacement& old_holders,
                        const HostPlacement& new_holders) {
  if (record.host != requester) return false;
  const size_t old_count = record.exceptions.size();
  for (const Listing& listing : ResolvePlacement(record, old_holders).holders) {
    if (FindListing(new_holders.holders, listing.host)) continue;
    InsertIfAbsent(record.exceptions, {listing.host, listing.since, true});
  }
  if (record.exceptions.size() == old_count) return false;
  record.epoch = new_holders.epoch;
  return true;
}

bool ApplyDelisting(PlacementRecord& record, const HostPlacement& host_placement, HostNumber requester,
                    const PlacementRequest::Delisting& delisting, Epoch epoch) {
  if (!record.is_bound || record.host != requester || record.binding != delisting.binding) return false;
  const Placement placement = ResolvePlacement(record, host_placement);
  const Listing* const listing = FindListing(placement.holders, delisting.listing.host);
  if (!listing || listing->since != delisting.listing.since) return false;
  const bool keeps_replica = delisting.is_renewal || delisting.deferring_writer != 0;
  if (keeps_replica ? listing->deferred_by != 0 : !listing->is_exception) return false;
  EraseListing(record.exceptions, listing->host);
  const Listing* const host_listing = FindListing(host_placement.holders, listing->host);
  if (delisting.deferring_writer != 0) {
    InsertIfAbsent(record.exceptions, {listing->host, listing->since, true, listing->kept_since,
                                       delisting.deferring_writer, listing->non_tcp_kept_since, epoch});
  } else if (delisting.is_renewal) {
    InsertIfAbsent(record.exceptions, {listing->host, epoch, true, GetKeptSince(*listing), /*deferred_by=*/0,
                                       listing->non_tcp_kept_since});
  } else if (host_listing && (std::max(host_listing->since, record.binding) < listing->since ||
                              std::ranges::any_of(placement.holders, &Listing::deferred_by))) {
    // The listing from before a renewal or a deferral must not return, because its replica would count again. Nor may
    // an empty replica seem to have witnessed another holder's deferral.
    InsertIfAbsent(record.exceptions, {listing->host, epoch, true});
  }
  record.epoch = epoch;
  return true;
}

bool DelistHost(HostPlacement& host_placement, HostNumber holder, Epoch epoch) {
  if (!EraseListing(host_placement.holders, holder)) return false;
  host_placement.epoch = epoch;
  return true;
}

bool DelistHost(PlacementRecord& record, HostNumber holder, Epoch epoch) {
  if (!EraseListing(record.exceptions, holder)) return false;
  record.epoch = epoch;
  return true;
}

bool AddException(PlacementRecord& record, HostNumber holder, Epoch epoch) {
  if (FindListing(record.exceptions, holder)) return false;
  InsertIfAbsent(record.exceptions, {holder, epoch, true});
  record.epoch = epoch;
  return true;
}

}  // namespace epochwall::policy
