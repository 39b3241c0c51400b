#include "control/api/history/router_rollback.h"

#include <fmt/format.h>

#include <set>

#include "control/api/history/changes.h"
#include "control/api/history/rollback.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/floating_ips.h"
#include "control/api/resources/ports.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/snat.h"

namespace epochwall::api {
namespace {

class RouterReverter {
 public:
  RouterReverter(Edit& edit, const NetChanges& changes) : edit_(edit), store_(edit.GetStore()), changes_(changes) {}

  std::vector<const proto::ResourceChange*> RevertChanges() && {
    const std::vector<const proto::ResourceChange*> floating_ip_changes = DisassociateChangedFloatingIps();
    // All ports give up their addresses first, because an interface may have replaced another.
    std::vector<Resource> restored_ports;
    for (const auto& [key, net] : changes_) {
      const proto::ResourceChange& change = net.change;
      if (change.before().has_router() && change.after().has_router()) router_numbers_.insert(change.after().number());
      if (!IsRevertedPortChange(change)) continue;
      Resource port = MakeRestoredPort(net);
      const bool is_kept = !port.port().fixed_ips().empty();
      if (is_kept) restored_ports.push_back(std::move(port));
      if (change.has_after()) {
        ReleaseSnatBlocks(edit_, store_.GetResource(change.after().number()));
        edit_.Delete(change.after().number());
      }
      // The response would otherwise claim a deletion that has not happened, or hide one. It lists the router anyway.
      if (is_kept == change.has_before()) reverted_.push_back(&change);
    }
    for (Resource& port : restored_ports) {
      CheckAddresses(port);
      CheckFloatingIpsOfPort(edit_, port);
      edit_.Put(port);
    }
    for (const uint64_t number : router_numbers_) RestoreRouter(changes_.at({number, ""}).change);
    for (const Resource& restored_port : restored_ports) {
      Resource port = store_.GetResource(restored_port.number());
      UpdateSnatBlocks(edit_, port, OnExhaustion::kRetryLater);
    }
    for (const proto::ResourceChange* change : floating_ip_changes) RestoreAssociation(*change);
    return std::move(reverted_);
  }

 private:
  bool ExistsThenAndNow(uint64_t number) const {
    const auto found = changes_.find({number, ""});
    return found == changes_.end() || (found->second.change.has_before() && found->second.change.has_after());
  }

  bool IsLastingPort(const std::string& id) const {
    const std::optional<Resource> port = store_.FindResource(Resource::kPort, id);
    return port && ExistsThenAndNow(port->number());
  }

  // Returns the changes of the floating IPs that are now free for their former ports. No address is allocated or
  // released.
  std::vector<const proto::ResourceChange*> DisassociateChangedFloatingIps() {
    std::set<std::string> former_port_ids;
    for (const auto& [key, net] : changes_) {
      if (net.change.after().has_floating_ip())
        former_port_ids.insert(net.change.before().floating_ip().association().port_id());
    }
    std::vector<const proto::ResourceChange*> result;
    for (const auto& [key, net] : changes_) {
      if (!net.change.before().has_floating_ip() || !net.change.after().has_floating_ip()) continue;
      const auto& before = net.change.before().floating_ip().association();
      const auto& after = net.change.after().floating_ip().association();
      if (before.port_id() == after.port_id() &&
          before.assignment().private_address() == after.assignment().private_address())
        continue;
      // One whose port has been deleted stays where it is, unless that is another's.
      const bool must_leave =
          IsLastingPort(after.port_id()) && (before.port_id().empty() || former_port_ids.contains(after.port_id()));
      if (!IsLastingPort(before.port_id()) && !must_leave) continue;
      Resource floating_ip = store_.GetResource(net.change.after().number());
      floating_ip.mutable_floating_ip()->clear_association();
      edit_.Put(floating_ip);
      result.push_back(&net.change);
    }
    return result;
  }

  void RestoreAssociation(const proto::ResourceChange& change) {
    reverted_.push_back(&change);
    const auto& association = change.before().floating_ip().association();
    if (!IsLastingPort(association.port_id())) return;
    Resource floating_ip = store_.GetResource(change.after().number());
    try {
      AssociatePort(edit_, association.port_id(), IpAddress::Decode(association.assignment().private_address()),
                    floating_ip);
    } catch (const ApiError& error) {
      ThrowRollbackConflict(floating_ip, fmt::format("cannot get its port back: {}", error.what()));
    }
    edit_.Put(floating_ip);
  }

  bool IsInLastingSubnet(const proto::PortResource::FixedIp& fixed_ip) const {
    return ExistsThenAndNow(fixed_ip.subnet().number());
  }

  // By router and address, those that join a router and a subnet that existed then and still do.
  std::set<std::pair<uint64_t, std::string>> ListLastingInterfaces(const proto::PortResource& port) const {
    std::set<std::pair<uint64_t, std::string>> interfaces;
    if (!port.has_router() || !ExistsThenAndNow(port.router().number())) return interfaces;
    for (const auto& fixed_ip : port.fixed_ips()) {
      if (IsInLastingSubnet(fixed_ip)) interfaces.emplace(port.router().number(), fixed_ip.address());
    }
    return interfaces;
  }

  bool IsRevertedPortChange(const proto::ResourceChange& change) const {
    return ListLastingInterfaces(change.before().port()) != ListLastingInterfaces(change.after().port());
  }

  // It keeps its interfaces on newer subnets. Without a fixed IP, it is to be deleted.
  Resource MakeRestoredPort(const NetChange& net) const {
    const proto::PortResource& after = net.change.after().port();
    google::protobuf::RepeatedPtrField<proto::PortResource::FixedIp> newer_fixed_ips;
    for (const auto& fixed_ip : after.fixed_ips()) {
      if (after.has_router() && !(ExistsThenAndNow(after.router().number()) && IsInLastingSubnet(fixed_ip)))
        *newer_fixed_ips.Add() = fixed_ip;
    }
    if (!net.change.has_before()) {
      Resource restored = store_.GetResource(net.change.after().number());
      *restored.mutable_port()->mutable_fixed_ips() = std::move(newer_fixed_ips);
      return restored;
    }
    const Resource& before = net.change.before();
    if (!newer_fixed_ips.empty() && after.router().number() != before.port().router().number())
      ThrowRollbackConflict(before, "is an interface of a newer router or subnet now; remove that first");
    const std::optional<Resource> current = store_.FindResource(before.number());
    if (current && current->id() != before.id())
      ThrowRollbackConflict(before, "cannot be restored, because a restore gave its number to another resource");
    Resource restored = current.value_or(before);
    if (!current) restored.set_revision_number(net.highest_revision);
    proto::PortResource& port = *restored.mutable_port();
    if (HasBinding(port))
      ThrowRollbackConflict(before, "was a router's interface then, and has been bound to a host since");
    port.set_device_id(before.port().device_id());
    port.set_device_owner(before.port().device_owner());
    port.clear_router();
    port.clear_snat_blocks();
    if (before.port().has_router() && !ExistsThenAndNow(before.port().router().number())) {
      port.clear_device_id();
      port.clear_device_owner();
    } else if (before.port().has_router()) {
      *port.mutable_router() = before.port().router();
      port.clear_fixed_ips();
      for (const auto& fixed_ip : before.port().fixed_ips()) {
        if (IsInLastingSubnet(fixed_ip)) *port.add_fixed_ips() = fixed_ip;
      }
      port.mutable_fixed_ips()->MergeFrom(newer_fixed_ips);
    }
    const proto::NetworkResource network = store_.GetResource(port.network().number()).network();
    if (network.is_external() && !port.fixed_ips().empty())
      ThrowRollbackConflict(before, "cannot be restored, because its network is external now");
    port.set_network_mtu(network.mtu());
    port.set_network_admin_state_down(network.admin_state_down());
    return restored;
  }

  void CheckAddresses(const Resource& port) const {
    if (IsMacAddressTaken(edit_, port, port.port().mac_address()))
      ThrowRollbackConflict(port, "had mac_address " + port.port().mac_address() + ", which another port has now");
    for (const auto& fixed_ip : port.port().fixed_ips()) {
      const IpAddress address = IpAddress::Decode(fixed_ip.address()).value();
      if (const uint64_t owner = edit_.GetIndex().FindAddressOwner(port.port().network().number(), address)) {
        ThrowRollbackConflict(port, fmt::format("had address {}, which port {} has now", address.ToString(),
                                                Quote(store_.GetResource(owner).id())));
      }
    }
  }

  void RestoreRouter(const proto::ResourceChange& change) {
    Resource router = store_.GetResource(change.after().number());
    try {
      const Resource old_router = router;
      RebuildInterfaces(edit_, router);
      UpdateAssignmentsOfRouter(edit_, old_router, router);
    } catch (const ApiError& error) {
      ThrowRollbackConflict(router, fmt::format("cannot get its interfaces back: {}", error.what()));
    }
    router.mutable_router()->clear_routes();
    for (const proto::Router::Route& route : change.before().router().routes()) {
      if (IsValidNextHop(router.router(), IpAddress::Decode(route.next_hop()).value()))
        *router.mutable_router()->add_routes() = route;
    }
    if (router.router().SerializeAsString() == change.after().router().SerializeAsString()) return;
    edit_.Put(router);
    reverted_.push_back(&change);
  }

  Edit& edit_;
  const RowStore& store_;
  const NetChanges& changes_;
  std::set<uint64_t> router_numbers_;
  std::vector<const proto::ResourceChange*> reverted_;
};

}  // namespace

std::vector<const proto::ResourceChange*> RevertRouterChanges(Edit& edit, const NetChanges& changes) {
  return RouterReverter(edit, changes).RevertChanges();
}

}  // namespace epochwall::api
