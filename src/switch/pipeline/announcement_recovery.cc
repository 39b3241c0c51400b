#include "switch/pipeline/announcement_recovery.h"

#include "protocol/policy/cluster_version.h"
#include "protocol/policy/store.h"

namespace epochwall::datapath {
namespace {

// Together they keep a VM's answers below its limit of requests to the switch.
constexpr Duration kMinPollInterval = 50ms;
constexpr size_t kMaxInquiriesPerPoll = 32;
constexpr size_t kMaxOwnerChecksPerPoll = 32;
// Each port with a shared prefix visits this many others for the claimed addresses in it.
constexpr size_t kMaxVisitedPortCount = 2048;
constexpr size_t kMaxStartedPortsPerPoll = 64;
// The interval doubles with each unanswered probe, as that is the normal state of a standby.
constexpr Duration kProbeInterval = 200ms;
constexpr int kMaxProbeIntervalDoublings = 20;
// While the active owner keeps the address or is silent, the queries go on at a lower rate.
constexpr int kFastQueryCount = 25;
constexpr Duration kSlowQueryInterval = 1s;
constexpr Duration kMinRoundInterval = kProbeInterval / 2;
constexpr Duration kOwnerCheckLifetime = 5 * kSlowQueryInterval;
// A proxy denies the address too, so its answer to the probe gets this many rounds to arrive.
constexpr int kMinDeniedRoundCount = 3;

// Null unless `port` could take `address` from it.
const policy::Port* FindRivalOwner(const policy::Port& port, const IpAddress& address) {
  if (!CanClaim(*port.tenant, port, address)) return nullptr;
  const policy::Port* const owner = port.tenant->FindPortByAddress(port.network, address);
  return owner != nullptr && owner->id != port.id ? owner : nullptr;
}

Epoch GetClaimEpoch(const policy::Port& port, const IpAddress& address) {
  return port.tenant->FindLatestClaim(port.network, address).epoch;
}

}  // namespace

void AnnouncementRecovery::HandleAnnouncement(Instant now, PortId port,
                                              const packet::AddressAnnouncement& announcement) {
  if (announcement.addresses.empty() || (!announcement.probe_nonce && !announcement.is_denial)) return;
  const Key key{port, announcement.addresses.front()};
  const auto is_current = [&](Epoch claim_epoch) {
    return announcement.probe_nonce.value_or(GetProbeNonce(claim_epoch)) == GetProbeNonce(claim_epoch);
  };
  const std::lock_guard lock(mutex_);
  if (const auto found = owner_checks_.find(key); found != owner_checks_.end()) {
    OwnerCheck& check = found->second;
    if (!announcement.is_denial) {
      check.has_answer = true;
      check.denied_round_count = 0;
    } else if (is_current(check.claim_epoch)) {
      check.has_denial = true;
    }
  }
  const auto found = inquiries_.find(key);
  if (found == inquiries_.end() || announcement.is_denial || !is_current(found->second.claim_epoch)) return;
  found->second.has_answer = true;
  ScheduleInquiry(key, found->second, now);
  deadline_ = std::min(GetNextDeadline(), now);
}

void AnnouncementRecovery::HandleBinding(const policy::Port& port) {
  if (is_starting_ || port.previous_host != HostNumber{}) unchecked_ports_.insert(port.id);
}

bool AnnouncementRecovery::HandleQuery(Instant now, const policy::Port& owner, const Query& query) {
  if (!CanClaim(*owner.tenant, owner, query.address) || GetClaimEpoch(owner, query.address) != query.claim_epoch)
    return false;
  const std::lock_guard lock(mutex_);
  OwnerCheck& check = owner_checks_[{owner.id, query.address}];
  if (check.binding != owner.binding || check.claim_epoch != query.claim_epoch)
    check = {owner.binding, query.claim_epoch};
  check.expiry = now + kOwnerCheckLifetime;
  if (now >= check.round_time + kMinRoundInterval) {
    check.is_round_due = true;
    deadline_ = std::min(GetNextDeadline(), now);
  }
  return check.denied_round_count >= kMinDeniedRoundCount;
}

void AnnouncementRecovery::HandleDenialReport(Instant now, const Query& query) {
  const std::lock_guard lock(mutex_);
  const auto found = inquiries_.find({query.candidate, query.address});
  if (found == inquiries_.end() || found->second.claim_epoch != query.claim_epoch) return;
  found->second.denying_owner = query.owner;
  ScheduleInquiry(found->first, found->second, std::min(found->second.due_time, now + kProbeInterval));
  deadline_ = std::min(GetNextDeadline(), now);
}

void AnnouncementRecovery::ScheduleInquiry(const Key& key, Inquiry& inquiry, Instant time) {
  due_inquiries_.erase({std::exchange(inquiry.due_time, time), key});
  due_inquiries_.emplace(time, key);
}

void AnnouncementRecovery::StartPortInquiries(Instant now, const policy::Port& port) {
  std::vector<IpAddress> addresses;
  for (const IpPrefix& prefix : port.addresses) {
    if (prefix.length == GetBitCount(prefix.address.family)) addresses.push_back(prefix.address);
  }
  if (addresses.size() < port.addresses.size()) {
    std::ranges::copy(port.tenant->link_table().ListClaimedAddresses(port.network, kMaxVisitedPortCount),
                      std::back_inserter(addresses));
  }
  std::erase_if(addresses, [&](const IpAddress& address) { return FindRivalOwner(port, address) == nullptr; });
  addresses.resize(std::min(addresses.size(), policy::kMaxClaimsPerPort));
  for (const IpAddress& address : addresses) {
    Inquiry& inquiry = inquiries_[{port.id, address}];
    inquiry = {port.binding, GetClaimEpoch(port, address), inquiry.due_time};
    ScheduleInquiry({port.id, address}, inquiry, now);
  }
}

void AnnouncementRecovery::StartInquiries(Instant now, const policy::Store& store) {
  for (size_t count = 0; count < kMaxStartedPortsPerPoll && !unchecked_ports_.empty();) {
    const policy::Port* const port = store.FindPort(unchecked_ports_.extract(unchecked_ports_.begin()).value());
    if (port == nullptr || !port->tenant->HasSharedAddresses()) continue;
    StartPortInquiries(now, *port);
    ++count;
  }
}

bool AnnouncementRecovery::AdvanceInquiry(Instant now, const policy::Store& store, const Key& key, Messages& messages) {
  const auto& [id, address] = key;
  Inquiry& inquiry = inquiries_.at(key);
  const policy::Port* const port = store.FindPort(id);
  if (port == nullptr || port->binding != inquiry.binding || GetClaimEpoch(*port, address) != inquiry.claim_epoch)
    return false;
  const policy::Port* const owner = FindRivalOwner(*port, address);
  if (owner == nullptr) return false;

  Duration delay = kProbeInterval;
  if (std::exchange(inquiry.has_answer, false)) {
    inquiry.unanswered_probe_count = 0;
    // Each request needs a new denial and a new answer.
    if (std::exchange(inquiry.denying_owner, {}) == owner->id)
      messages.requests.push_back({id, port->binding, {{address, inquiry.claim_epoch}}});
    messages.queries.push_back({id, owner->id, inquiry.claim_epoch, address});
    inquiry.query_count = std::min(inquiry.query_count + 1, kFastQueryCount);
    if (inquiry.query_count == kFastQueryCount) delay = kSlowQueryInterval;
  } else {
    messages.probes.push_back({id, address, GetProbeNonce(inquiry.claim_epoch)});
    delay *= 1 << inquiry.unanswered_probe_count;
    inquiry.unanswered_probe_count = std::min(inquiry.unanswered_probe_count + 1, kMaxProbeIntervalDoublings);
  }
  ScheduleInquiry(key, inquiry, now + delay);
  return true;
}

void AnnouncementRecovery::AdvanceOwnerChecks(Instant now, Messages& messages) {
  std::erase_if(owner_checks_, [&](const auto& entry) { return entry.second.expiry <= now; });
  size_t count = 0;
  for (auto& [key, check] : owner_checks_) {
    if (!check.is_round_due) continue;
    if (++count > kMaxOwnerChecksPerPoll) {
      deadline_ = now;
      return;
    }
    const ClaimRequester::Probe probe{key.first, key.second, GetProbeNonce(check.claim_epoch)};
    messages.probes.push_back(probe);
    if (!check.has_answer) {
      messages.echo_requests.push_back(probe);
      if (check.has_denial) check.denied_round_count = std::min(check.denied_round_count + 1, kMinDeniedRoundCount);
    }
    check.round_time = now;
    check.is_round_due = check.has_answer = check.has_denial = false;
  }
}

AnnouncementRecovery::Messages AnnouncementRecovery::Poll(Instant now, const policy::Store& store, bool is_current) {
  if (is_current && !has_pending_tenants_) is_starting_ = false;
  // A switch of release 0.3.0 neither makes claims nor knows the query.
  const bool can_start = is_current && store.GetClusterVersion() >= policy::kClusterVersion4;
  if (now < GetNextDeadline() && (unchecked_ports_.empty() || !can_start)) return {};
  const std::lock_guard lock(mutex_);
  if (now < next_poll_time_) {
    deadline_ = next_poll_time_;
    return {};
  }
  next_poll_time_ = now + kMinPollInterval;
  if (can_start) StartInquiries(now, store);
  Messages messages;
  for (size_t count = 0; count < kMaxInquiriesPerPoll && !due_inquiries_.empty(); ++count) {
    const auto [due_time, key] = *due_inquiries_.begin();
    if (due_time > now) break;
    if (AdvanceInquiry(now, store, key, messages)) continue;
    due_inquiries_.erase(due_inquiries_.begin());
    inquiries_.erase(key);
  }
  deadline_ = due_inquiries_.empty() ? Instant::max() : due_inquiries_.begin()->first;
  if (can_start && !unchecked_ports_.empty()) deadline_ = now;
  AdvanceOwnerChecks(now, messages);
  deadline_ = std::max(GetNextDeadline(), next_poll_time_);
  return messages;
}

}  // namespace epochwall::datapath
