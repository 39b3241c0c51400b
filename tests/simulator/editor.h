// Creates the tenants through the API and keeps editing them, recording each version in the History.
//
// Each port has a security group. An egress half is denied by a deny rule on the peer's prefix, and an ingress half is
// allowed by the peer's membership of an address group. Tenant 0 always allows connections from a lower to a higher
// slot; tenant 1 also has its VMs replaced. Any VM may migrate.
#pragma once

#include <boost/json/array.hpp>

#include "api_client.h"
#include "history.h"

namespace epochwall::simulator {

// Where a VM runs and which port it uses, as of the last acknowledged edit.
struct Placement {
  VmId vm;
  size_t host = 0;
  PortId port{};
  Epoch epoch = 0;
  RealTime acknowledged_at{};
  std::vector<size_t> previous_hosts;  // The latest first, without repeats or `host`.
  bool is_changing = false;            // An edit that moves or replaces the VM has been submitted.
};

class Editor {
 public:
  explicit Editor(Fleet& fleet);

  // Returns false if the API does not answer.
  bool CreateTenants();
  void StartEditing();
  // Called when an edit that moves or replaces a VM is submitted, and when it is acknowledged.
  void SetPlacementObserver(Action observe) { observe_placements_ = std::move(observe); }
  void StopEditing() { ++editing_period_; }
  // Denies the connections that `is_denied` selects and allows all others. Requires that no edit is outstanding.
  void SetDenials(const std::function<bool(size_t initiator, size_t responder)>& is_denied);
  // Reports a violation unless the API shows what the acknowledged edits left.
  void CheckStoredPolicy();

  const Placement& GetPlacement(size_t tenant, size_t slot) const { return placements_[tenant][slot]; }
  const std::map<PortId, VmId>& ports() const { return ports_; }
  const History& history() const { return history_; }
  ApiClient& client() { return client_; }

 private:
  enum class Denial { kEgress, kIngress, kNone };

  void CreateTenant(size_t tenant, const std::string& project_id);
  void ScheduleEdit(Duration max_delay, void (Editor::*edit)(size_t), size_t tenant);
  void EditTenant(size_t tenant);
  void EditSharedGroup(size_t);
  void AddRuleEdit(size_t tenant, TenantPolicy& policy, boost::json::array& operations);
  void AddPairEdit(size_t tenant, size_t initiator, size_t responder, Denial denial, TenantPolicy& policy,
                   boost::json::array& operations) const;
  void AddPortEdit(size_t tenant, TenantPolicy& policy, boost::json::array& operations);
  void SubmitTenantPolicy(size_t tenant, const TenantPolicy& policy, const boost::json::array& operations, Action next);

  boost::json::value CreatePort(size_t tenant, size_t slot, const TenantPolicy& policy) const;
  boost::json::value CreateRule(const std::string& id, size_t tenant, size_t slot, boost::json::object fields) const;
  boost::json::value CreateIngressRule(size_t tenant, size_t slot) const;
  std::string GetPrefix(size_t slot) const;

  Fleet& fleet_;
  World& world_;
  ApiClient client_;
  History history_;
  Action observe_placements_ = [] {};
  bool moves_vms_;
  uint64_t editing_period_ = 0;
  std::array<std::array<Placement, kSlotCount>, kTenantCount> placements_;
  std::map<PortId, VmId> ports_;
};

}  // namespace epochwall::simulator
