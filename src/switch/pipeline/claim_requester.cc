#include "switch/pipeline/claim_requester.h"

#include "protocol/policy/cluster_version.h"
#include "protocol/policy/store.h"

namespace epochwall::datapath {
namespace {

// These messages share the relay's rate limit with placement requests.
constexpr Duration kMessageInterval = 50ms;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kMaxAdvertisementLifetime = 3s;
// For the master's advertisement to arrive, and for the switch to read the standby's queued ones.
constexpr Duration kVrrpRecoveryMargin = 500ms;
// It only ends the probing: a later answer still counts.
constexpr int kMaxUnansweredProbeCount = 15;
// For a restarted switch to load a port's tenant, and for the port's device to return.
constexpr Duration kMaxStartDuration = 30s;
constexpr Duration kCleanupInterval = 10s;
constexpr size_t kMaxPortRequestsPerMessage = 64;
constexpr Epoch kAnyBinding = 0;

bool HasClaimAfter(const policy::Port& port, const IpAddress& address, Epoch epoch) {
  return std::ranges::any_of(
      port.claims, [&](const policy::AddressClaim& claim) { return claim.address == address && claim.epoch > epoch; });
}

uint32_t GetProbeNonce(Epoch claim_epoch) { return static_cast<uint32_t>(claim_epoch); }

}  // namespace

bool CanClaim(const policy::Scope& tenant, const policy::Port& port, const IpAddress& address) {
  return policy::IsActive(port) && tenant.HasLongestPrefix(port, address) && !tenant.IsSoleOwner(port, address);
}

void ClaimRequester::HandleAnnouncement(Instant now, const policy::Scope& tenant, const policy::Port& port,
                                        const packet::AddressAnnouncement& announcement) {
  if (announcement.is_denial) return;
  for (const IpAddress& address : announcement.addresses) {
    if (!CanClaim(tenant, port, address)) continue;
    const auto latest = tenant.FindLatestClaim(port.network, address);
    const std::lock_guard lock(mutex_);
    if (announcement.vrrp_interval) {
      const bool needs_claim = latest.port != port.id && !announcement.is_withdrawal;
      HandleVrrp(now, port, address, latest.epoch, needs_claim, *announcement.vrrp_interval);
    } else {
      HandleNeighborMessage(now, port, address, latest.epoch, announcement.probe_nonce);
    }
    if (!ports_.empty() && GetNextDeadline() == Instant::max()) deadline_ = now;
  }
}

void ClaimRequester::HandleVrrp(Instant now, const policy::Port& port, const IpAddress& address, Epoch claim_epoch,
                                bool needs_claim, Duration interval) {
  auto& expiries = vrrp_expiries_[port.id];
  if (expiries.size() < policy::kMaxClaimsPerPort || expiries.contains(address))
    expiries[address] = now + packet::kVrrpExpiryIntervalCount * interval;
  if (!needs_claim) {
    if (const auto state = ports_.find(port.id); state != ports_.end()) state->second.claims.erase(address);
  } else if (PendingClaim* const claim = AddClaim(port, address, claim_epoch)) {
    claim->replaced_epoch = claim_epoch;
    claim->advertisement = {now + std::clamp(interval, kRetryInterval, kMaxAdvertisementLifetime),
                            now - interval - kVrrpRecoveryMargin};
  }
}

void ClaimRequester::HandleNeighborMessage(Instant now, const policy::Port& port, const IpAddress& address,
                                           Epoch claim_epoch, std::optional<uint32_t> probe_nonce) {
  if (const auto expiries = vrrp_expiries_.find(port.id); expiries != vrrp_expiries_.end()) {
    const auto expiry = expiries->second.find(address);
    if (expiry != expiries->second.end() && expiry->second > now) return;
  }
  if (probe_nonce && *probe_nonce != GetProbeNonce(claim_epoch)) return;
  PendingClaim* const claim = AddClaim(port, address, claim_epoch);
  if (claim == nullptr) return;
  claim->advertisement.reset();
  claim->unanswered_probe_count = 0;
  if (probe_nonce) {
    claim->has_answer = claim->replaced_epoch == claim_epoch;
  } else {
    claim->needs_renewal = claim->is_requested;
  }
  SaveAnnouncement(port.id, address, *claim);
}

void ClaimRequester::SaveAnnouncement(PortId port, const IpAddress& address, const PendingClaim& claim) {
  const bool may_be_granted = claim.is_requested && !claim.needs_renewal;
  saved_.PutRow({port, claim.binding, may_be_granted ? claim.replaced_epoch : UINT64_MAX, address});
}

void ClaimRequester::AddMissedAnnouncement(PortId port, const IpAddress& address, std::optional<Instant> vrrp_expiry) {
  const std::lock_guard lock(mutex_);
  if (vrrp_expiry) {
    if (vrrp_expiries_[port].size() < policy::kMaxClaimsPerPort) vrrp_expiries_[port][address] = *vrrp_expiry;
    return;
  }
  saved_.PutRow(inherited_rows_.emplace_back(SavedAnnouncements::Row{port, kAnyBinding, UINT64_MAX, address}));
}

void ClaimRequester::ResumeInheritedAnnouncements(Instant now, const policy::Store& store) {
  const std::lock_guard lock(mutex_);
  std::erase_if(inherited_rows_, [&](const SavedAnnouncements::Row& row) {
    const policy::Port* const port = store.FindPort(row.port);
    if (port == nullptr || port->binding < row.binding) return now >= lease_start_time_ + kMaxStartDuration;
    if (row.binding != kAnyBinding && port->binding != row.binding) return true;
    if (HasClaimAfter(*port, row.address, row.max_pending_epoch)) return true;
    PendingClaim* const claim =
        AddClaim(*port, row.address, port->tenant->FindLatestClaim(port->network, row.address).epoch);
    if (claim != nullptr) claim->unanswered_probe_count = -static_cast<int>(kMaxStartDuration / kRetryInterval);
    return true;
  });
  if (inherited_rows_.empty() || !ports_.empty()) deadline_ = std::min(GetNextDeadline(), now + kMessageInterval);
}

void ClaimRequester::EraseFinishedAnnouncements() {
  if (!inherited_rows_.empty()) return;
  saved_.EraseRowsIf([&](const SavedAnnouncements::Row& row) {
    const auto state = ports_.find(row.port);
    if (state == ports_.end()) return true;
    const auto claim = state->second.claims.find(row.address);
    return claim == state->second.claims.end() || claim->second.advertisement;
  });
}

ClaimRequester::PendingClaim* ClaimRequester::AddClaim(const policy::Port& port, const IpAddress& address,
                                                       Epoch claim_epoch) {
  auto& claims = ports_[port.id].claims;
  if (claims.size() >= policy::kMaxClaimsPerPort && !claims.contains(address)) return nullptr;
  PendingClaim& claim = claims[address];
  if (claim.binding != port.binding) claim = {port.binding, claim_epoch};
  return &claim;
}

void ClaimRequester::HandleArrival(Instant now, const policy::Port& port) {
  const std::lock_guard lock(mutex_);
  // The VM is without a network meanwhile, so its first request does not wait for kMessageInterval.
  if (port_requests_.try_emplace(port.id, port.binding).second) deadline_ = now;
}

void ClaimRequester::RequestSnatPorts(Instant now, const policy::Port& port, uint32_t snat_port_count) {
  const std::lock_guard lock(mutex_);
  port_requests_.try_emplace(port.id, port.binding, snat_port_count);
  if (GetNextDeadline() == Instant::max()) deadline_ = now;
}

std::vector<policy::ClaimRequest> ClaimRequester::TakePortRequests(Instant now) {
  std::erase_if(port_requests_,
                [&](const auto& entry) { return entry.second.request_time.value_or(now) + kRetryInterval <= now; });
  std::vector<policy::ClaimRequest> requests;
  for (auto& [id, request] : port_requests_) {
    if (request.request_time || requests.size() == kMaxPortRequestsPerMessage) continue;
    request.request_time = now;
    requests.push_back({id, request.binding, {}, request.snat_port_count});
  }
  return requests;
}

bool ClaimRequester::RefreshClaim(Instant now, const policy::Port& port, const IpAddress& address,
                                  PendingClaim& claim) const {
  if (port.binding != claim.binding || !CanClaim(*port.tenant, port, address)) return false;
  const Epoch claim_epoch = port.tenant->FindLatestClaim(port.network, address).epoch;
  if (claim.advertisement) {
    return claim_epoch == claim.replaced_epoch && now < claim.advertisement->expiry &&
           lease_start_time_ <= claim.advertisement->max_lease_start_time;
  }
  if (claim_epoch == claim.replaced_epoch) return claim.unanswered_probe_count < kMaxUnansweredProbeCount;
  if (claim.is_requested && !claim.needs_renewal && HasClaimAfter(port, address, claim.replaced_epoch)) return false;
  claim = {port.binding, claim_epoch};
  return true;
}

size_t ClaimRequester::AddDueMessages(Instant now, const policy::Port& port, PortState& state, Messages& messages) {
  const size_t old_probe_count = messages.probes.size();
  policy::ClaimRequest request{port.id, port.binding};
  for (auto& [address, claim] : state.claims) {
    const bool is_due = claim.next_send_time <= now;
    if (is_due) claim.next_send_time = now + kRetryInterval;
    if (claim.advertisement ? is_due : std::exchange(claim.has_answer, false)) {
      claim.is_requested = true;
      request.replaced_claims.push_back({address, claim.replaced_epoch});
    } else if (is_due) {
      ++claim.unanswered_probe_count;
      messages.probes.push_back({port.id, address, GetProbeNonce(claim.replaced_epoch)});
    }
    if (!claim.advertisement) SaveAnnouncement(port.id, address, claim);
  }
  const size_t address_count = request.replaced_claims.size() + messages.probes.size() - old_probe_count;
  if (address_count != 0) state.last_send_time = now;
  if (!request.replaced_claims.empty()) messages.requests.push_back(std::move(request));
  return address_count;
}

void ClaimRequester::EraseExpiredVrrpAddresses(Instant now) {
  next_cleanup_time_ = now + kCleanupInterval;
  const std::lock_guard lock(mutex_);
  for (auto& [id, expiries] : vrrp_expiries_)
    std::erase_if(expiries, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(vrrp_expiries_, [](const auto& entry) { return entry.second.empty(); });
}

ClaimRequester::Messages ClaimRequester::Poll(Instant now, const policy::Store& store, bool has_relay_lease) {
  lease_start_time_ = has_relay_lease ? std::min(lease_start_time_, now) : Instant::max();
  if (now >= next_cleanup_time_) EraseExpiredVrrpAddresses(now);
  if (has_relay_lease && !inherited_rows_.empty()) ResumeInheritedAnnouncements(now, store);
  if (now < GetNextDeadline()) return {};
  const std::lock_guard lock(mutex_);
  if (store.GetClusterVersion() < policy::kClusterVersion4) ports_.clear();
  std::vector<std::pair<Instant, PortId>> port_order;
  port_order.reserve(ports_.size());
  for (const auto& [id, state] : ports_) port_order.emplace_back(state.last_send_time, id);
  std::ranges::sort(port_order);
  Messages messages{TakePortRequests(now)};
  size_t address_count = messages.requests.size();
  for (const auto& [last_send_time, id] : port_order) {
    auto& claims = ports_.at(id).claims;
    if (address_count + claims.size() > policy::kMaxClaimsPerMessage) break;
    const policy::Port* const port = store.FindPort(id);
    for (auto entry = claims.begin(); entry != claims.end();) {
      const bool is_pending = port != nullptr && RefreshClaim(now, *port, entry->first, entry->second);
      entry = is_pending ? std::next(entry) : claims.erase(entry);
    }
    if (claims.empty()) {
      ports_.erase(id);
    } else {
      address_count += AddDueMessages(now, *port, ports_.at(id), messages);
    }
  }
  EraseFinishedAnnouncements();
  deadline_ = ports_.empty() && port_requests_.empty() ? Instant::max() : now + kMessageInterval;
  return messages;
}

}  // namespace epochwall::datapath
