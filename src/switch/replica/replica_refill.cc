#include "switch/replica/replica_refill.h"

#include <ranges>

namespace epochwall::replica {

void AllowCopies(conntrack::PartitionHeader& header, Epoch known_listing) {
  header.known_listing = header.is_copyable ? std::max(header.known_listing, known_listing) : known_listing;
  conntrack::OrderStores();
  header.is_copyable = true;
}

void ReplicaRefill::SetPlacement(const policy::Placement& placement) {
  is_bound_ = placement.host != HostNumber{};
  std::erase_if(streams_,
                [&](const auto& item) { return std::ranges::count(placement.holders, item.second.listing) == 0; });
  for (const policy::Listing& listing : placement.holders) {
    if (listing.host == context_.host || listing.host == placement.host) continue;
    streams_.try_emplace(listing.host, context_, window_, partition_, lookups_, placement.binding, listing,
                         /*needs_read=*/true);
  }
  for (auto& [host, stream] : streams_) stream.refills_bound_port = is_bound_;
}

bool ReplicaRefill::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  return std::ranges::all_of(streams_, [&](auto& item) {
    return context_.FindTunnel(item.first) != peer || item.second.HandleMessage(type, body);
  });
}

Instant ReplicaRefill::Run() {
  if (!partition_.IsAttached()) return context_.now;
  Instant deadline = Instant::max();
  for (auto& [host, stream] : streams_) {
    if (stream.IsRead()) continue;
    const bool has_window = stream.Run(/*may_scan=*/false);
    deadline = std::min(deadline, has_window ? stream.deadline() : context_.now);
  }
  // As in a restore, two complete replicas make up for the silent holders.
  const auto streams = streams_ | std::views::values;
  const auto complete_count = std::ranges::count_if(streams, &Stream::HasReadCompleteReplica);
  const bool can_abandon = complete_count >= 2;
  if (is_bound_) {
    for (const Stream& stream : streams) {
      if (stream.IsRead()) AllowCopies(*partition_.header, stream.source_known_listing());
    }
    if (complete_count == 0) return deadline;  // The host may have entries that no holder has.
  }
  if (std::ranges::all_of(
          streams, [&](const Stream& stream) { return stream.IsRead() || (can_abandon && stream.IsSilent()); })) {
    conntrack::OrderStores();
    partition_.header->is_complete = true;
  }
  return deadline;
}

}  // namespace epochwall::replica
