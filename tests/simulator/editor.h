// Creates the tenants through the API and submits their edits, recording each version in the History.
//
// Each port has a security group. An egress half is denied by a deny rule on the peer's prefix, and an ingress half is
// allowed by the peer's membership of an address group.
#pragma once

#include <boost/json/array.hpp>

#include "api_client.h"
#include "history.h"

namespace epochwall::simulator {

// A slot's VM and port, as of the last acknowledged edit.
struct Attachment {
  size_t GetVmHost(RealTime time) const { return time < arrival_time ? previous_vm_host : settings.host; }

  VmId vm;
  PortId port{};
  TenantPolicy::Port settings;
  RealTime acknowledged_at{};
  size_t previous_vm_host = 0;
  RealTime arrival_time{};   // Of the VM at `settings.host`.
  bool is_changing = false;  // An edit of the port has been submitted.
};

class Editor {
 public:
  using Edit = std::function<void(TenantPolicy&)>;

  explicit Editor(Fleet& fleet);

  // Returns false if the API does not answer.
  bool CreateTenants();
  // Calls `edit` and submits its changes once the tenant's earlier edits have been acknowledged.
  void EditTenant(size_t tenant, Edit edit, Action on_acknowledged = [] {});
  void Migrate(size_t tenant, size_t slot, size_t host);
  // The next two require that no edit of the shared group is outstanding.
  void ToggleSharedGroup(Action on_acknowledged);
  // Denies the connections that `is_denied` selects, by opener address and responder slot, and allows all others.
  void SetDenials(const std::function<bool(size_t opener, size_t responder)>& is_denied);
  // Packets can reach a new port before its edit is acknowledged. Reports a violation if `id` has another VM.
  void RegisterPort(PortId id, const VmId& vm);
  // Reports a violation unless the API shows what the acknowledged edits left.
  void CheckStoredPolicy();

  const Attachment& GetAttachment(size_t tenant, size_t slot) const { return attachments_[tenant][slot]; }
  // The port that receives new connections to `address` if routers are disregarded, or null.
  const Attachment* ResolveOwner(size_t tenant, size_t address) const;
  // 0 if the port is not registered yet.
  PortId FindPort(const VmId& vm) const;
  const std::map<PortId, VmId>& ports() const { return ports_; }
  const std::string& GetProjectId(size_t tenant) const { return project_ids_[tenant]; }
  bool has_zone_labels() const { return has_zone_labels_; }
  const History& history() const { return history_; }
  const ApiClient& client() const { return client_; }

 private:
  void CreateTenant(size_t tenant, const std::string& project_id);
  void SubmitNextEdit(size_t tenant);
  void AppendOperations(size_t tenant, size_t slot, const TenantPolicy::Slot& next, boost::json::array& operations);
  void AppendRouterOperations(size_t tenant, const Routing& current, const Routing& next,
                              boost::json::array& operations) const;
  void SubmitTenantPolicy(size_t tenant, const TenantPolicy& policy, const boost::json::array& operations, Action next);
  void UpdateAttachment(const VmId& vm, PortId id, const TenantPolicy::Port& settings);

  boost::json::object GetPortFields(const TenantPolicy::Port& port) const;
  boost::json::value CreatePort(size_t tenant, size_t slot, const TenantPolicy::Port& port) const;
  boost::json::value CreateRule(const std::string& id, size_t tenant, size_t slot, boost::json::object fields) const;
  boost::json::value CreateSharedGroupRule(size_t tenant, size_t slot, size_t version) const;
  boost::json::value CreateIngressRule(size_t tenant, size_t slot) const;
  std::string GetPrefix(size_t address_index) const;

  Fleet& fleet_;
  World& world_;
  ApiClient client_;
  History history_;
  bool has_zone_labels_ = false;
  std::array<std::deque<std::pair<Edit, Action>>, kTenantCount> queues_;  // The first has been submitted.
  std::array<std::array<Attachment, kSlotCount>, kTenantCount> attachments_;
  std::map<PortId, VmId> ports_;
  std::array<std::string, kTenantCount> project_ids_;
};

}  // namespace epochwall::simulator
