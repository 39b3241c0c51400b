// Finds the failovers whose only announcement this switch may have missed: before its start, or before a port's
// migration to it. It claims an address only on two statements of the VMs, and never because one is silent:
//
// - The local VM, which is not the active owner, answers a probe. That starts an *inquiry* of the active owner's
// switch.
// - The active owner *denies* the address. Its switch sends it an echo request from that address, and only a VM that
//   does not have the address tries to reply through the network. One that answers probes, as a proxy does, keeps it.
//
// Any later claim ends the inquiry. journal/bugs/restart-forgets-announcement.md says what stays undecidable.
#pragma once

#include <set>

#include "switch/pipeline/claim_requester.h"

namespace epochwall::datapath {

class AnnouncementRecovery {
 public:
  // The body of both peer messages: the query, and the answer that `owner` has denied `address`.
  struct Query {
    bool operator==(const Query&) const = default;

    PortId candidate{};
    PortId owner{};
    Epoch claim_epoch = 0;
    IpAddress address;
  };
  struct Messages {
    std::vector<policy::ClaimRequest> requests;
    std::vector<ClaimRequester::Probe> probes;
    std::vector<ClaimRequester::Probe> echo_requests;
    std::vector<Query> queries;
  };

  // It differs from the ClaimRequester's, for which an answer alone requests a claim.
  static uint32_t GetProbeNonce(Epoch claim_epoch) { return ~static_cast<uint32_t>(claim_epoch); }

  // For any worker. Reads denials and the answers to probes.
  void HandleAnnouncement(Instant now, PortId port, const packet::AddressAnnouncement& announcement);

  // The others are for the control thread.
  void HandleBinding(const policy::Port& port);
  void SetHasPendingTenants(bool has_pending_tenants) { has_pending_tenants_ = has_pending_tenants; }
  // Returns whether `owner`, the local port that `query` names, has denied the address.
  bool HandleQuery(Instant now, const policy::Port& owner, const Query& query);
  void HandleDenialReport(Instant now, const Query& query);
  // `is_current`: the switch has bound its ports, and `store` satisfies a relay's lease.
  Messages Poll(Instant now, const policy::Store& store, bool is_current);
  Instant GetNextDeadline() const { return deadline_.load(std::memory_order_relaxed); }

 private:
  using Key = std::pair<PortId, IpAddress>;

  struct Inquiry {
    Epoch binding = 0;
    Epoch claim_epoch = 0;
    Instant due_time;  // Its key in `due_inquiries_`.
    int unanswered_probe_count = 0;
    int query_count = 0;
    bool has_answer = false;
    PortId denying_owner{};
  };
  // Each round is a probe and, if the previous one got no answer, an echo request.
  struct OwnerCheck {
    Epoch binding = 0;
    Epoch claim_epoch = 0;
    Instant round_time = Instant::min();
    Instant expiry;
    int denied_round_count = 0;  // Since the last answer.
    bool is_round_due = false;
    bool has_answer = true;  // So the first round has no echo request.
    bool has_denial = false;
  };

  void StartInquiries(Instant now, const policy::Store& store);
  void StartPortInquiries(Instant now, const policy::Port& port);
  void ScheduleInquiry(const Key& key, Inquiry& inquiry, Instant time);
  // Returns false if the inquiry is over.
  bool AdvanceInquiry(Instant now, const policy::Store& store, const Key& key, Messages& messages);
  void AdvanceOwnerChecks(Instant now, Messages& messages);

  bool is_starting_ = true;
  bool has_pending_tenants_ = false;
  std::set<PortId> unchecked_ports_;
  Instant next_poll_time_ = Instant::min();
  std::mutex mutex_;
  std::map<Key, Inquiry> inquiries_;
  std::set<std::pair<Instant, Key>> due_inquiries_;
  std::map<Key, OwnerCheck> owner_checks_;
  std::atomic<Instant> deadline_ = Instant::max();
};

}  // namespace epochwall::datapath
