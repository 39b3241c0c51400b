#include "protocol/policy/placement_encoding.h"

#include <fmt/format.h>

#include "protocol/policy/model.h"

namespace epochwall::policy {
namespace {

using ListingMessages = google::protobuf::RepeatedPtrField<proto::Listing>;

void EncodeListing(const Listing& listing, proto::Listing& message) {
  message.set_host(ToNumber(listing.host));
  message.set_since(listing.since);
  message.set_kept_since(listing.kept_since);
  message.set_deferred_by(listing.deferred_by);
  message.set_non_tcp_kept_since(listing.non_tcp_kept_since);
  message.set_deferred_since(listing.deferred_since);
}

std::vector<Listing> DecodeListings(std::string_view field, const ListingMessages& messages, bool is_exception) {
  std::vector<Listing> listings;
  uint64_t previous_host = 0;
  for (const proto::Listing& message : messages) {
    if (message.host() <= previous_host) {
      throw InvalidDelta(fmt::format("{} has host {}, expected one above {}", field, message.host(), previous_host));
    }
    previous_host = message.host();
    listings.push_back({HostNumber{message.host()}, message.since(), is_exception, message.kept_since(),
                        message.deferred_by(), message.non_tcp_kept_since(), message.deferred_since()});
  }
  return listings;
}

}  // namespace

proto::HostPlacement EncodeHostPlacement(const HostPlacement& host_placement) {
  proto::HostPlacement message;
  message.set_epoch(host_placement.epoch);
  message.set_known_listing(kInitialBinding);
  for (const Listing& holder : host_placement.holders) EncodeListing(holder, *message.add_holders());
  return message;
}

HostPlacement DecodeHostPlacement(const proto::HostPlacement& message) {
  if (message.epoch() == 0) throw InvalidDelta("host_placement.epoch is 0");
  return {message.epoch(), DecodeListings("host_placement.holders", message.holders(), false)};
}

proto::PlacementRecord EncodePlacementRecord(PortId port, const PlacementRecord& record) {
  proto::PlacementRecord message;
  message.set_port(ToNumber(port));
  message.set_tenant(ToNumber(record.tenant));
  message.set_host(ToNumber(record.host));
  message.set_is_unbound(!record.is_bound);
  message.set_binding(record.binding);
  message.set_first_binding(record.first_binding);
  message.set_prepared_epoch(record.prepared_epoch);
  message.set_epoch(record.epoch);
  for (const Listing& listing : record.exceptions) EncodeListing(listing, *message.add_exceptions());
  return message;
}

PlacementRecord DecodePlacementRecord(const proto::PlacementRecord& message) {
  if (message.port() == 0 || message.tenant() == 0 || message.binding() == 0) {
    throw InvalidDelta(fmt::format("placement has port {}, tenant {} and binding {}, none of which may be 0",
                                   message.port(), message.tenant(), message.binding()));
  }
  return {.tenant = TenantId{message.tenant()},
          .host = HostNumber{message.host()},
          .is_bound = !message.is_unbound(),
          .binding = message.binding(),
          .epoch = message.epoch(),
          .exceptions = DecodeListings("placement.exceptions", message.exceptions(), true),
          .first_binding = message.first_binding(),
          .prepared_epoch = message.prepared_epoch()};
}

proto::PlacementRequest EncodePlacementRequest(const PlacementRequest& request) {
  proto::PlacementRequest message;
  if (request.holders) {
    message.set_holders_epoch(request.holders_epoch);
    message.set_known_listing(kInitialBinding);
    for (const HostNumber host : *request.holders) message.add_holders(ToNumber(host));
    for (const PortId port : request.exempt_ports) message.add_exempt_ports(ToNumber(port));
  }
  for (const PlacementRequest::Delisting& delisting : request.delistings) {
    proto::PlacementRequest::Delisting& encoded = *message.add_delistings();
    encoded.set_port(ToNumber(delisting.port));
    encoded.set_binding(delisting.binding);
    EncodeListing(delisting.listing, *encoded.mutable_listing());
    encoded.set_is_restored(delisting.is_restored);
    encoded.set_is_renewal(delisting.is_renewal);
    encoded.set_deferring_writer(delisting.deferring_writer);
  }
  return message;
}

PlacementRequest DecodePlacementRequest(const proto::PlacementRequest& message) {
  PlacementRequest request{.holders_epoch = message.holders_epoch()};
  if (message.has_holders_epoch()) {
    request.holders.emplace();
    for (const uint64_t host : message.holders()) request.holders->push_back(HostNumber{host});
    for (const uint64_t port : message.exempt_ports()) request.exempt_ports.push_back(PortId{port});
  }
  for (const proto::PlacementRequest::Delisting& delisting : message.delistings()) {
    request.delistings.push_back(
        {.port = PortId{delisting.port()},
         .binding = delisting.binding(),
         .listing = {HostNumber{delisting.listing().host()}, delisting.listing().since(), true},
         .is_restored = delisting.is_restored(),
         .is_renewal = delisting.is_renewal(),
         .deferring_writer = delisting.deferring_writer()});
  }
  return request;
}

void PlacementDeltaBuilder::AddHolders(HostNumber host, const HostPlacement& host_placement) {
  proto::Change& change = *deltas_[host].add_changes();
  if (host_placement.epoch == 0) return change.set_delete_holders(true);
  *change.mutable_put_holders() = EncodeHostPlacement(host_placement);
}

void PlacementDeltaBuilder::AddRecord(PortId port, const std::optional<PlacementRecord>& before,
                                      const std::optional<PlacementRecord>& after) {
  if (before && (!after || after->host != before->host)) {
    deltas_[before->host].add_changes()->set_delete_placement(ToNumber(port));
  }
  if (after) *deltas_[after->host].add_changes()->mutable_put_placement() = EncodePlacementRecord(port, *after);
}

std::vector<proto::ScopeDelta> PlacementDeltaBuilder::TakeDeltas() {
  std::vector<proto::ScopeDelta> deltas;
  for (auto& [host, delta] : deltas_) {
    delta.set_scope(ToNumber(GetPlacementScope(host)));
    delta.set_is_placement(true);
    deltas.push_back(std::move(delta));
  }
  deltas_.clear();
  return deltas;
}

}  // namespace epochwall::policy
