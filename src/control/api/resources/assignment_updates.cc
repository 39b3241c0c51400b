#include "control/api/resources/assignment_updates.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "control/api/request/operation_result.h"
#include "control/api/resources/floating_ips.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/snat.h"
#include "control/api/resources/snat_addresses.h"
#include "control/api/resources/subnet_pools.h"
#include "control/api/resources/subnets.h"
#include "protocol/policy/set_edit.h"

namespace epochwall::api {
namespace {

// Of rows read and written. The record, with its history and deltas, is under twice as large, so below kMaxChangeBytes.
constexpr uint64_t kMaxAccessedBytesPerStep = 3 << 20;

bool IsStepFull(const Edit& edit) { return edit.GetStore().GetAccessedBytes() > kMaxAccessedBytesPerStep; }

// The IDs of the subnets for which anything has changed that an assignment depends on.
std::set<std::string> ListChangedSubnets(const Resource& old_router, const Resource& router) {
  const auto list_states = [](const Resource& each) {
    std::set<std::tuple<std::string, std::string, uint64_t, bool, bool>> states;
    const proto::RouterResource& settings = each.router();
    if (!settings.has_external_network()) return states;
    for (const RouterInterface& interface : settings.interfaces()) {
      states.emplace(interface.subnet_id(), interface.policy().address(), settings.external_network().number(),
                     settings.snat_addresses().empty(), IsInterfaceUp(each, interface));
    }
    return states;
  };
  decltype(list_states(router)) changed_states;
  std::ranges::set_symmetric_difference(list_states(old_router), list_states(router),
                                        std::inserter(changed_states, changed_states.end()));
  std::set<std::string> subnet_ids;
  for (const auto& state : changed_states) subnet_ids.insert(std::get<0>(state));
  return subnet_ids;
}

// False if switches can tell from the router alone what the change means for the subnet's blocks.
bool MayChangeBlocks(const View& view, const std::vector<Resource>& routers, const Resource& old_router,
                     const Resource& router, const std::string& subnet_id) {
  if (!CanSuspendAssignments(view)) return true;
  return std::ranges::any_of(routers, [&](const Resource& each) {
    const RouterInterface* const interface = FindSnatInterface(each, subnet_id);
    return interface != nullptr && (each.number() != router.number() || IsInterfaceUp(each, *interface) ||
                                    FindSnatInterface(old_router, subnet_id) == nullptr);
  });
}

// Only then does the write get a 409 for the lack of an address. Disabling or detaching a router never does.
bool RequestsBlocks(const Resource& old_router, const Resource& router, const std::set<std::string>& subnet_ids) {
  return (router.router().enable_snat() &&
          router.router().released_snat_addresses_size() > old_router.router().released_snat_addresses_size()) ||
         std::ranges::any_of(subnet_ids, [&](const std::string& id) {
           return FindSnatInterface(router, id) != nullptr && FindSnatInterface(old_router, id) == nullptr;
         });
}

// Switches suspend a floating IP by themselves if all interfaces of its subnet are disabled. That does not suffice if
// one is enabled, but leads to another external network or to none.
bool DoRoutersShowSuspensions(const View& view, uint64_t project) {
  std::map<std::string, std::set<uint64_t>> enabled_networks;  // External ones, or 0, by subnet.
  std::vector<std::pair<std::string, uint64_t>> disabled_networks;
  for (const uint64_t number : view.GetIndex().List(Index::kProject, Resource::kRouter, project)) {
    const Resource router = view.GetStore().GetResource(number);
    const uint64_t network = router.router().external_network().number();
    for (const RouterInterface& interface : router.router().interfaces()) {
      if (IsInterfaceUp(router, interface)) {
        enabled_networks[interface.subnet_id()].insert(network);
      } else if (network != 0) {
        disabled_networks.emplace_back(interface.subnet_id(), network);
      }
    }
  }
  return std::ranges::all_of(disabled_networks, [&](const auto& entry) {
    const std::set<uint64_t>& networks = enabled_networks[entry.first];
    return networks.empty() || networks.contains(entry.second);
  });
}

void UpdateFloatingIps(Edit& edit, uint64_t project, std::vector<Resource>& routers) {
  std::optional<bool> can_defer;
  for (const uint64_t number : edit.GetIndex().List(Index::kProject, Resource::kFloatingIp, project)) {
    if (!can_defer && IsStepFull(edit))
      can_defer = CanSuspendAssignments(edit) && DoRoutersShowSuspensions(edit, project);
    if (can_defer == true) return SetPendingAssignments(edit, {project});
    if (Resource floating_ip = edit.GetStore().GetResource(number); UpdateFloatingIpRouter(edit, routers, floating_ip))
      edit.Put(floating_ip);
  }
}

void UpdatePorts(Edit& edit, uint64_t project, const std::vector<uint64_t>& numbers, OnExhaustion on_exhaustion) {
  SnatBlockUpdater updater(edit, project, on_exhaustion);
  for (const uint64_t number : numbers) {
    if (IsStepFull(edit) && CanSuspendAssignments(edit)) {
      if (on_exhaustion == OnExhaustion::kRefuse)
        CheckQuota(edit, project, kPublicAddressQuota, static_cast<int64_t>(numbers.size() / kSnatBlocksPerAddress));
      SetPendingAssignments(edit, {project});
      break;
    }
    Resource port = edit.GetStore().GetResource(number);
    updater.UpdatePort(port);
  }
  updater.FreeUnusedAddresses();
}

}  // namespace

void UpdateAssignmentsOfRouter(Edit& edit, const Resource& old_router, Resource& router) {
  const std::set<std::string> subnet_ids = ListChangedSubnets(old_router, router);
  const uint64_t project = router.project().number();
  // While steps are pending, an interface of any router may reveal a floating IP that they have yet to suspend.
  const bool has_pending_steps =
      router.router().interfaces_size() > 0 && FindPendingAssignments(edit.GetStore(), project);
  if (subnet_ids.empty() && !has_pending_steps && router.router().released_snat_addresses().empty() &&
      router.router().added_snat_address_count() == old_router.router().added_snat_address_count())
    return;
  CheckFloatingIpsOfRouter(edit, router);
  edit.Put(router);
  std::vector<Resource> routers = ListGatewayRouters(edit, project);
  UpdateFloatingIps(edit, project, routers);
  std::vector<uint64_t> ports = ListPortsOfReleasedAddresses(edit, router);
  for (const std::string& id : subnet_ids) {
    Resource subnet = edit.Get(Resource::kSubnet, id);
    if (UpdateRoutedPrefix(edit, routers, subnet)) edit.Put(subnet);
    if (GetCidr(subnet).address.family == IpFamily::kV4 && MayChangeBlocks(edit, routers, old_router, router, id)) {
      std::ranges::copy(edit.GetIndex().List(Index::kReference, subnet.number(), Resource::kPort),
                        std::back_inserter(ports));
    }
  }
  policy::SortAndDeduplicate(ports);
  UpdatePorts(edit, project, ports,
              RequestsBlocks(old_router, router, subnet_ids) ? OnExhaustion::kRefuse : OnExhaustion::kRetryLater);
  router = edit.GetStore().GetResource(router.number());
}

void ReleaseAssignmentsOfRouter(Edit& edit, Resource router) {
  ReleaseSnatAddresses(router.router().external_network().number(), router);
  if (router.router().released_snat_addresses().empty()) return;
  router.mutable_router()->clear_external_network();
  router.mutable_router()->clear_enable_snat();
  edit.Put(router);
  SnatBlockUpdater updater(edit, router.project().number(), OnExhaustion::kRetryLater);
  for (const uint64_t number : ListPortsOfReleasedAddresses(edit, router)) {
    Resource port = edit.GetStore().GetResource(number);
    if (!edit.ReserveDeletion(2 * port.ByteSizeLong())) break;  // The record has both versions.
    updater.UpdatePort(port);
  }
  updater.FreeUnusedAddresses();
}

void ScheduleRoutersWithoutAddress(Edit& edit, uint64_t network) {
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, network, Resource::kRouter)) {
    const Resource router = edit.GetStore().GetResource(number);
    if (router.router().enable_snat() && router.router().snat_addresses().empty())
      SetPendingAssignments(edit, {router.project().number()});
  }
}

void ScheduleIfRouterHasGatewayIp(Edit& edit, const Resource& subnet) {
  const uint64_t project = subnet.project().number();
  for (const Resource& router : ListGatewayRouters(edit, project)) {
    const RouterInterface* const interface = FindSubnetInterface(router, subnet.id());
    if (interface != nullptr && interface->policy().address() == subnet.subnet().gateway_ip())
      SetPendingAssignments(edit, {project});
  }
}

std::shared_ptr<ParsedRequest> MakeAssignmentStepRequest(uint64_t project) {
  const auto request = std::make_shared<ParsedRequest>(
      HttpRequest{.method = "POST", .target = fmt::format("/v1/assignments/{}", project), .body = "{}"});
  request->internal_caller =
      Caller{.tenant = kOperatorTenant, .project_id = std::string(kOperatorProjectId), .token_id = "operator"};
  request->is_resumed = true;
  return request;
}

bool IsAssignmentStep(const Edit& edit, const Call& call) {
  return edit.IsResumed() && call.HasPath({"v1", "assignments", "*"});
}

proto::OperationResult ExecuteAssignmentStep(Edit& edit, const Call& call) {
  const uint64_t project = std::stoull(call.segments[2]);
  edit.GetStore().Lock(project);
  const std::optional<PendingAssignments> pending = FindPendingAssignments(edit.GetStore(), project);
  if (!pending) return MakeResult(204);
  std::vector<uint64_t> numbers;
  for (const ResourceKind kind : {Resource::kFloatingIp, Resource::kSubnet, Resource::kPort}) {
    std::ranges::copy_if(edit.GetIndex().List(Index::kProject, kind, project), std::back_inserter(numbers),
                         [&](uint64_t number) { return number >= pending->next_number; });
  }
  std::ranges::sort(numbers);
  std::vector<Resource> routers = ListGatewayRouters(edit, project);
  SnatBlockUpdater updater(edit, project, OnExhaustion::kRetryLater);
  updater.AddFirstAddresses();
  auto next = numbers.begin();
  for (; next != numbers.end() && (next == numbers.begin() || !IsStepFull(edit)); ++next) {
    Resource resource = edit.GetStore().GetResource(*next);
    if (resource.has_port()) {
      updater.UpdatePort(resource);
    } else if (resource.has_subnet() ? UpdateRoutedPrefix(edit, routers, resource)
                                     : UpdateFloatingIpRouter(edit, routers, resource)) {
      edit.Put(resource);
    }
  }
  updater.FreeUnusedAddresses();
  next != numbers.end() ? SetPendingAssignments(edit, {project, *next}) : ClearPendingAssignments(edit, project);
  return MakeResult(204);
}

}  // namespace epochwall::api
