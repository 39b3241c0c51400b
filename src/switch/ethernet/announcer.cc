#include "switch/ethernet/announcer.h"

#include "switch/ethernet/arp.h"
#include "switch/ethernet/neighbor_discovery.h"

namespace epochwall::ethernet {
namespace {

// Bounds the time of one poll, in a network with many ports that have address pairs.
constexpr size_t kMaxVisitedPortCount = 2048;

void AddAnnouncement(const Link& link, const IpAddress& address, const Neighbor& neighbor, std::vector<Frame>& frames) {
  if (address.family == IpFamily::kV4) return frames.push_back(BuildGratuitousArp(address, neighbor.mac_address));
  if (!link.tenant.HasLongestPrefix(link.port, address))
    return frames.push_back(BuildUnsolicitedAdvertisement(address, neighbor));
  // The guest may be adding this address, and an advertisement would fail its duplicate address detection (RFC 4862).
  // It ignores a solicitation for an address that it has not configured, so each of its addresses gets one.
  const auto solicit = [&](const IpAddress& target) {
    frames.push_back(BuildSolicitationFrom(address, neighbor, target, GetMacAddress(link.port, target)));
  };
  solicit(MakeEui64Address(kLinkLocalNetwork, link.port.mac_address));
  for (const FixedIp& fixed_ip : link.ListFixedIps(IpFamily::kV6)) solicit(fixed_ip.address);
}

}  // namespace

std::vector<Frame> Announcer::Poll(Instant now, const Link& link) {
  std::vector<Frame> frames = AdvertiseRouter(now, link);
  if (has_backlog_ || checked_epoch_ != link.tenant.last_change()) AnnounceNeighbors(link, frames);
  return frames;
}

std::vector<Frame> Announcer::AdvertiseRouter(Instant now, const Link& link) {
  RouterSettings settings = ListRouterSettings(link);
  if (settings == router_settings_ && now < next_advertisement_time_) return {};
  next_advertisement_time_ = now + kRouterAdvertisementInterval;
  const RouterOptions withdrawn = ListWithdrawnOptions(link, router_settings_.options);
  router_settings_ = std::move(settings);
  return BuildRouterAdvertisements(router_settings_, withdrawn);
}

void Announcer::AnnounceNeighbors(const Link& link, std::vector<Frame>& frames) {
  std::vector<IpAddress> claimed =
      link.tenant.link_table().ListClaimedAddresses(link.port.network, kMaxVisitedPortCount);
  claimed.resize(std::min(claimed.size(), kMaxAddressCount));
  for (const IpAddress& address : claimed) neighbors_.try_emplace(address);
  checked_epoch_ = link.tenant.last_change();
  has_backlog_ = false;
  for (auto entry = neighbors_.begin(); entry != neighbors_.end();) {
    auto& [address, announced] = *entry;
    const Neighbor neighbor = link.FindNeighbor(address).value_or(Neighbor());
    if (neighbor != announced && neighbor != Neighbor()) {
      has_backlog_ = frames.size() >= kMaxAddressesPerPoll;
      if (has_backlog_) return;
      AddAnnouncement(link, address, neighbor, frames);
    }
    announced = neighbor;
    // An address whose claims were deleted, with their port, has just been announced for the last time.
    entry = std::ranges::binary_search(claimed, address) ? std::next(entry) : neighbors_.erase(entry);
  }
}

}  // namespace epochwall::ethernet
