#include "switch/pipeline/host_inbox.h"

#include <algorithm>
#include <tuple>

namespace epochwall::datapath {
namespace {

constexpr size_t kMaxUnmergedCount = 65536;

// For items that their source repeats if they are lost.
template <typename Item>
void AppendRequests(const std::vector<Item>& added, std::vector<Item>& items) {
  if (items.size() < kMaxUnmergedCount) items.insert(items.end(), added.begin(), added.end());
}

// Sums the items with equal keys, instead of letting a large vector grow.
template <typename Item, typename KeyFunction>
void AppendCounts(const std::vector<Item>& added, std::vector<Item>& items, KeyFunction get_key) {
  if (items.size() >= kMaxUnmergedCount && items.size() + added.size() > items.capacity()) {
    std::ranges::sort(items, {}, get_key);
    size_t last = 0;
    for (const Item& item : std::span(items).subspan(1)) {
      if (get_key(item) == get_key(items[last])) {
        items[last].packet_count += item.packet_count;
      } else {
        items[++last] = item;
      }
    }
    items.resize(last + 1);
    items.reserve(2 * items.size());
  }
  items.insert(items.end(), added.begin(), added.end());
}

}  // namespace

void HostInbox::Clear() {
  messages.clear();
  received_counts.clear();
  sent_counts.clear();
  drops.clear();
  lease_senders.clear();
  watched_peers.clear();
  needs_plan = needs_update = false;
}

void HostInbox::AppendInbox(const HostInbox& other) {
  time = other.time;
  AppendRequests(other.messages, messages);
  AppendRequests(other.lease_senders, lease_senders);
  AppendRequests(other.watched_peers, watched_peers);
  AppendCounts(other.received_counts, received_counts,
               [](const ReceivedPackets& item) { return std::tuple(item.peer, item.send_time); });
  AppendCounts(other.sent_counts, sent_counts,
               [](const SentPackets& item) { return std::tuple(item.peer, item.tenant); });
  AppendCounts(other.drops, drops, [](const IoDropSample& item) {
    return std::tuple(item.reason, item.tenant, item.source_port, item.destination_port, item.is_tunnel);
  });
  needs_plan |= other.needs_plan;
  needs_update |= other.needs_update;
}

}  // namespace epochwall::datapath
