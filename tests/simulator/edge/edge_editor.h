// The tenants of a run with gateways: creates them through the API, submits their edits, and records each version.
//
// Each tenant has one router with a gateway, and its VMs have a private IPv4 address and a routed IPv6 one. Like
// history.h, the evaluator here shares no code with src/protocol/policy.
#pragma once

#include <boost/json/array.hpp>

#include "../api_client.h"

namespace epochwall::simulator {

inline constexpr size_t kEdgeSlotCount = 3;
inline constexpr size_t kFloatingIpCount = 2;  // Of each tenant.
// Rules name each peer outside the cluster, and then the cluster's own public prefix.
inline constexpr size_t kOutsidePeerCount = 2;
inline constexpr size_t kHairpinPeer = kOutsidePeerCount;

enum class AssignmentKind { kFloatingIp, kSnat, kRouted };

struct EdgePolicy {
  struct Slot {
    size_t host = 0;
    std::bitset<kOutsidePeerCount + 1> denied_egress;
    std::bitset<kOutsidePeerCount + 1> denied_ingress;
    std::optional<size_t> floating_ip;  // An index of `floating_addresses`.
    size_t association_count = 0;
  };

  // Changes whenever the slot's assignment of that kind ends. Nothing while it has none. A disabled router ends none.
  std::optional<size_t> FindGeneration(size_t slot, AssignmentKind kind) const {
    if (kind == AssignmentKind::kRouted) return 0;
    if (kind == AssignmentKind::kSnat) return has_snat ? std::optional(snat_start_count) : std::nullopt;
    return slots[slot].floating_ip ? std::optional(slots[slot].association_count) : std::nullopt;
  }
  // A disabled router blocks as a deny rule does.
  bool AllowsRules(size_t slot, size_t peer, bool is_vm_opener) const {
    return is_router_up && !(is_vm_opener ? slots[slot].denied_egress : slots[slot].denied_ingress)[peer];
  }
  bool HasFloatingAddress(size_t slot, const IpAddress& address) const {
    return is_router_up && slots[slot].floating_ip && floating_addresses[*slots[slot].floating_ip] == address;
  }

  std::array<Slot, kEdgeSlotCount> slots;
  std::array<std::optional<IpAddress>, kFloatingIpCount> floating_addresses;  // Nothing while it is not allocated.
  bool is_router_up = true;
  bool has_snat = true;
  size_t snat_start_count = 0;
};

// The time for which a tenant had an IPv4 public address.
struct AddressTenure {
  size_t tenant = 0;
  bool is_snat = false;
  RealTime start;
  RealTime end = RealTime::max();  // When its release was acknowledged.
};

struct EdgeVm {
  PortId port{};
  IpAddress private_address;
  IpAddress routed_address;
  size_t host = 0;                         // As last acknowledged.
  RealTime migrated_at = RealTime::min();  // RealTime::max() during a migration.
};

class EdgeEditor {
 public:
  explicit EdgeEditor(Fleet& fleet) : fleet_(fleet), world_(fleet.network.world()), client_(fleet) {}

  static IpAddress GetPeerAddress(size_t peer, IpFamily family);

  // Returns false if the API does not answer.
  bool CreateTenants();
  // Does nothing while an edit of the tenant is outstanding.
  void SubmitRandomEdit(size_t tenant);
  // These three require that none is.
  void ReleaseFloatingIp(size_t tenant, size_t index);
  void AllocateFloatingIp(size_t tenant, size_t index, std::optional<IpAddress> requested_address = {});
  void AllowEverything(size_t tenant);

  const Timeline<EdgePolicy>& GetTimeline(size_t tenant) const { return tenants_[tenant].timeline; }
  const EdgeVm& GetVm(size_t tenant, size_t slot) const { return tenants_[tenant].vms[slot]; }
  const std::multimap<IpAddress, AddressTenure>& tenures() const { return tenures_; }
  const ApiClient& client() const { return client_; }

 private:
  struct Tenant {
    std::string project_id;
    Timeline<EdgePolicy> timeline;
    std::array<EdgeVm, kEdgeSlotCount> vms;
    std::array<size_t, kFloatingIpCount> allocation_counts{};
    bool is_editing = false;
  };

  void CreateTenant(size_t tenant);
  // Sends the operations that lead from the tenant's latest version to `next`.
  void SubmitPolicy(size_t tenant, EdgePolicy next);
  void AppendRuleOperations(size_t tenant, size_t slot, const EdgePolicy::Slot& next,
                            boost::json::array& operations) const;
  void SendOperations(size_t tenant, const EdgePolicy& next, const boost::json::array& operations);
  void ReadResult(size_t tenant, const boost::json::value& result, RealTime submitted_at);
  void EndTenures(size_t tenant, const std::function<bool(const IpAddress&, const AddressTenure&)>& has_ended);
  std::string GetFloatingIpId(size_t tenant, size_t index) const;

  Fleet& fleet_;
  World& world_;
  ApiClient client_;
  std::array<Tenant, kTenantCount> tenants_;
  std::multimap<IpAddress, AddressTenure> tenures_;
};

}  // namespace epochwall::simulator
