#include "switch/pipeline/claim_requester.h"

#include "protocol/policy/cluster_version.h"
#include "protocol/policy/store.h"

namespace epochwall::datapath {
namespace {

// These messages share the relay's rate limit with placement requests.
constexpr Duration kMessageInterval = 50ms;
constexpr Duration kRetryInterval = 200ms;
// Outlasts a controller's failover and the minimum time between two claims. A VM may have given up the address since an
// older announcement.
constexpr Duration kAnnouncementLifetime = 3s;
constexpr size_t kMaxArrivalsPerMessage = 64;

bool NeedsClaim(const policy::Scope& tenant, const policy::Port& port, const IpAddress& address) {
  return policy::IsActive(port) && tenant.HasLongestPrefix(port, address) && !tenant.IsSoleOwner(port, address) &&
         tenant.FindLatestClaim(port.network, address).port != port.id;
}

}  // namespace

void ClaimRequester::HandleAnnouncement(Instant now, const policy::Scope& tenant, const policy::Port& port,
                                        const packet::AddressAnnouncement& announcement) {
  for (const IpAddress& address : announcement.addresses) {
    if (!NeedsClaim(tenant, port, address)) continue;
    const std::lock_guard lock(mutex_);
    auto& claims = ports_[port.id].claims;
    claims.erase(address);
    if (!announcement.is_withdrawal && claims.size() < policy::kMaxClaimsPerPort) {
      claims[address] = {port.binding, tenant.FindLatestClaim(port.network, address).epoch,
                         now + kAnnouncementLifetime};
    }
    if (GetNextDeadline() == Instant::max()) deadline_ = now;
  }
}

void ClaimRequester::HandleArrival(Instant now, const policy::Port& port) {
  const std::lock_guard lock(mutex_);
  // The VM is without a network meanwhile, so its first request does not wait for kMessageInterval.
  if (arrivals_.try_emplace(port.id, port.binding).second) deadline_ = now;
}

std::vector<policy::ClaimRequest> ClaimRequester::TakeArrivalRequests(Instant now) {
  std::erase_if(arrivals_,
                [&](const auto& entry) { return entry.second.request_time.value_or(now) + kRetryInterval <= now; });
  std::vector<policy::ClaimRequest> requests;
  for (auto& [id, arrival] : arrivals_) {
    if (arrival.request_time || requests.size() == kMaxArrivalsPerMessage) continue;
    arrival.request_time = now;
    requests.push_back({id, arrival.binding});
  }
  return requests;
}

std::vector<policy::ClaimRequest> ClaimRequester::TakeRequests(Instant now, const policy::Store& store) {
  if (now < GetNextDeadline()) return {};
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<Instant, PortId>> due_ports;
  for (const auto& [id, state] : ports_) {
    if (state.next_request_time <= now) due_ports.emplace_back(state.next_request_time, id);
  }
  std::ranges::sort(due_ports);
  std::vector<policy::ClaimRequest> requests = TakeArrivalRequests(now);
  size_t claim_count = requests.size();
  for (const auto& [due_time, id] : due_ports) {
    PortState& state = ports_.at(id);
    const policy::Port* const port = store.FindPort(id);
    std::erase_if(state.claims, [&](const auto& entry) {
      const auto& [address, claim] = entry;
      return claim.expiry <= now || port == nullptr || port->binding != claim.binding ||
             !NeedsClaim(*port->tenant, *port, address) ||
             port->tenant->FindLatestClaim(port->network, address).epoch != claim.replaced_epoch;
    });
    if (state.claims.empty() || store.GetClusterVersion() < policy::kClusterVersion) {
      ports_.erase(id);
      continue;
    }
    claim_count += state.claims.size();
    if (claim_count > policy::kMaxClaimsPerMessage) break;
    state.next_request_time = now + kRetryInterval;
    policy::ClaimRequest& request = requests.emplace_back(policy::ClaimRequest{id, port->binding});
    for (const auto& [address, claim] : state.claims)
      request.replaced_claims.push_back({address, claim.replaced_epoch});
  }
  deadline_ = ports_.empty() && arrivals_.empty() ? Instant::max() : now + kMessageInterval;
  return requests;
}

}  // namespace epochwall::datapath
