#include "control/api/resources/snat_addresses.h"

#include <ranges>

#include "control/api/request/api_error.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::api {
namespace {

using FixedIp = proto::PortResource::FixedIp;
using ReleasedAddress = proto::RouterResource::ReleasedAddress;

int GetFirstAddedIndex(const proto::RouterResource& router) {
  const int count = router.snat_addresses_size();
  return std::max(count - static_cast<int>(router.added_snat_address_count()), std::min(count, 1));
}

// How many of its addresses `external_fixed_ips` shows.
int CountListedAddresses(const proto::RouterResource& router) {
  return router.has_requested_snat_addresses() ? GetFirstAddedIndex(router) : router.snat_addresses_size();
}

json::array RenderAddresses(const proto::RouterResource& router, int first_index, int end_index) {
  json::array addresses;
  for (int index = first_index; index < end_index; ++index) {
    const FixedIp& each = router.snat_addresses(index);
    addresses.push_back(json::object{{"subnet_id", each.subnet().id()},
                                     {"ip_address", IpAddress::Decode(each.address()).value().ToString()}});
  }
  return addresses;
}

bool MatchesRequest(const FixedIp& fixed_ip, const AddressRequest& request) {
  return (!request.subnet_id || fixed_ip.subnet().id() == request.subnet_id) &&
         (!request.address || fixed_ip.address() == request.address->Encode());
}

// Calls `visit` with the port of each block of `address`, until it returns false. Returns whether it never did.
bool VisitBlockOwners(const View& view, const Resource& router, const FixedIp& address,
                      absl::FunctionRef<bool(uint64_t)> visit) {
  for (uint32_t index = 1; index <= kSnatBlocksPerAddress; ++index) {
    const uint64_t port = view.GetIndex().FindAddressOwner(
        router.number(), MakeBlockKey(address.address(), index * kSnatBlockSize, kSnatBlockSize));
    if (port != 0 && !visit(port)) return false;
  }
  return true;
}

void ReleaseAddress(uint64_t network, const FixedIp& address, proto::RouterResource& router) {
  ReleasedAddress& released = *router.add_released_snat_addresses();
  released.set_network(network);
  *released.mutable_fixed_ip() = address;
}

// Appends to `router`, which must be stored, and stores it again. Returns false if no subnet matches `request`.
bool AllocateAddress(Edit& edit, const AddressRequest& request, Resource& router) {
  const uint64_t project = router.project().number();
  std::optional<FixedIp> address =
      FindFreePublicAddress(edit, project, router.router().external_network().number(), request);
  if (!address) return false;
  CheckQuota(edit, project, kPublicAddressQuota, edit.GetIndex().CountPublicAddresses(project) + 1);
  *router.mutable_router()->add_snat_addresses() = *std::move(address);
  edit.Put(router);
  return true;
}

// As AllocateAddress, but `router` need not be stored, and it takes back an address whose release has yet to end.
bool AddRequestedAddress(Edit& edit, const AddressRequest& request, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  edit.Put(router);
  auto& released = *settings.mutable_released_snat_addresses();
  const auto found = std::ranges::find_if(released, [&](const ReleasedAddress& each) {
    return each.network() == settings.external_network().number() && MatchesRequest(each.fixed_ip(), request);
  });
  if (found == released.end()) return AllocateAddress(edit, request, router);
  const uint64_t project = router.project().number();
  CheckQuota(edit, project, kPublicAddressQuota, edit.GetIndex().CountPublicAddresses(project) + 1);
  *settings.add_snat_addresses() = found->fixed_ip();
  released.erase(found);
  edit.Put(router);
  return true;
}

// Makes `external_fixed_ips` what a client has written. Repeating a list changes nothing.
class AddressListWriter {
 public:
  AddressListWriter(Edit& edit, const json::array& values, Resource& router)
      : edit_(edit),
        values_(values),
        router_(router),
        settings_(*router.mutable_router()),
        old_addresses_(settings_.snat_addresses().begin(), settings_.snat_addresses().end()),
        is_matched_(old_addresses_.size()),
        // Release 0.4.0 has not recorded which addresses were added.
        first_added_index_(settings_.has_requested_snat_addresses() ? GetFirstAddedIndex(settings_)
                                                                    : std::min(settings_.snat_addresses_size(), 1)),
        addresses_(values.size()) {}

  void WriteList() && {
    for (const json::value& value : values_) {
      FieldReader fields("external_fixed_ips", value);
      AddressRequest& request = requests_.emplace_back();
      request.subnet_id = fields.TakeNonEmptyText("subnet_id");
      if (const std::optional<std::string> text = fields.TakeNonEmptyText("ip_address"))
        request.address = ReadAddress("ip_address", json::string(*text));
      fields.Finish();
    }
    // A request for any address must not take the one that another names.
    for (const bool is_named : {true, false}) MatchOldAddresses(is_named);
    const bool is_unchanged =
        std::ranges::none_of(addresses_, [](const FixedIp& each) { return each.address().empty(); }) &&
        std::ranges::all_of(std::views::take(is_matched_, static_cast<int>(first_added_index_)),
                            [](bool is_matched) { return is_matched; });
    // Released first, so that a replacement fits into the quota.
    std::vector<FixedIp> added_addresses = ReleaseUnlistedAddresses(is_unchanged);
    for (const bool is_named : {true, false}) AllocateMissingAddresses(is_named);
    settings_.mutable_snat_addresses()->Assign(addresses_.begin(), addresses_.end());
    settings_.mutable_snat_addresses()->Add(added_addresses.begin(), added_addresses.end());
    if (!CanSuspendAssignments(edit_)) return;
    settings_.set_added_snat_address_count(added_addresses.size());
    settings_.set_has_requested_snat_addresses(true);
  }

 private:
  void MatchOldAddresses(bool is_named) {
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (requests_[index].address.has_value() != is_named) continue;
      for (size_t old_index = 0; old_index < old_addresses_.size(); ++old_index) {
        if (is_matched_[old_index] || !MatchesRequest(old_addresses_[old_index], requests_[index])) continue;
        is_matched_[old_index] = true;
        addresses_[index] = old_addresses_[old_index];
        break;
      }
    }
  }

  // Returns the added addresses that stay. They go only if a new list leaves their subnet.
  std::vector<FixedIp> ReleaseUnlistedAddresses(bool is_unchanged) {
    const auto is_subnet_listed = [&](const FixedIp& address) {
      const IpPrefix cidr = GetCidr(edit_.GetStore().GetResource(address.subnet().number()));
      return std::ranges::any_of(requests_, [&](const AddressRequest& request) {
        return request.address ? cidr.Contains(*request.address) : MatchesRequest(address, request);
      });
    };
    std::vector<FixedIp> added_addresses;
    settings_.clear_snat_addresses();
    for (size_t index = 0; index < old_addresses_.size(); ++index) {
      const FixedIp& address = old_addresses_[index];
      const bool stays_added =
          !is_matched_[index] && index >= first_added_index_ && (is_unchanged || is_subnet_listed(address));
      if (stays_added) added_addresses.push_back(address);
      if (stays_added || is_matched_[index]) {
        *settings_.add_snat_addresses() = address;
      } else {
        ReleaseAddress(settings_.external_network().number(), address, settings_);
      }
    }
    return added_addresses;
  }

  void AllocateMissingAddresses(bool is_named) {
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (requests_[index].address.has_value() != is_named || !addresses_[index].address().empty()) continue;
      FieldReader fields("external_fixed_ips", values_[index]);
      if (!AddRequestedAddress(edit_, ReadAddressRequest(edit_, fields, "ip_address"), router_))
        ThrowInvalidValue("external_fixed_ips", values_[index], "matches no IPv4 subnet of the external network");
      addresses_[index] = *settings_.snat_addresses().rbegin();
    }
  }

  Edit& edit_;
  const json::array& values_;
  Resource& router_;
  proto::RouterResource& settings_;
  std::vector<FixedIp> old_addresses_;
  std::vector<bool> is_matched_;  // Indexed like `old_addresses_`.
  size_t first_added_index_;
  std::vector<AddressRequest> requests_;
  std::vector<FixedIp> addresses_;  // Indexed like `requests_`. Empty until one is found.
};

}  // namespace

void ReadSnatSettings(Edit& edit, FieldReader& gateway, uint64_t old_network, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  const bool keeps_network = settings.external_network().number() == old_network;
  settings.set_enable_snat(gateway.TakeBoolean("enable_snat").value_or(!keeps_network || settings.enable_snat()));
  if (!keeps_network || !settings.enable_snat()) ReleaseSnatAddresses(old_network, router);
  const json::array* const values = gateway.TakeNullableArray("external_fixed_ips", kMaxRequestedAddressCount);
  if (values == nullptr || values->empty()) {
    if (settings.enable_snat() && settings.snat_addresses().empty()) AddRequestedAddress(edit, {}, router);
    return;
  }
  if (!settings.enable_snat())
    ThrowBadRequest("external_fixed_ips requires enable_snat, because only SNAT uses a router's own address");
  // Clients send back the list that they have read, and only the operator can choose addresses.
  if (!edit.GetCaller().IsOperator() && *values == RenderAddresses(settings, 0, CountListedAddresses(settings))) return;
  AddressListWriter(edit, *values, router).WriteList();
}

void ReleaseSnatAddresses(uint64_t network, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  for (const FixedIp& address : settings.snat_addresses()) ReleaseAddress(network, address, settings);
  settings.clear_snat_addresses();
  settings.clear_added_snat_address_count();
  settings.clear_has_requested_snat_addresses();
}

void RenderSnatSettings(const proto::RouterResource& router, json::object& gateway) {
  gateway["enable_snat"] = router.enable_snat();
  gateway["external_fixed_ips"] = RenderAddresses(router, 0, CountListedAddresses(router));
}

json::array RenderAdditionalSnatAddresses(const proto::RouterResource& router) {
  return RenderAddresses(router, CountListedAddresses(router), router.snat_addresses_size());
}

bool AddSnatAddress(Edit& edit, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  const auto allocate_in_first_subnet = [&] {
    try {
      return AllocateAddress(edit, {settings.snat_addresses(0).subnet().id()}, router);
    } catch (const ApiError& error) {
      if (error.type != "IpAddressGenerationFailure") throw;
      return false;
    }
  };
  if (!(settings.has_requested_snat_addresses() && allocate_in_first_subnet()) && !AllocateAddress(edit, {}, router))
    return false;
  if (settings.snat_addresses_size() > 1 && CanSuspendAssignments(edit)) {
    settings.set_added_snat_address_count(settings.added_snat_address_count() + 1);
    edit.Put(router);
  }
  return true;
}

void FreeUnusedSnatAddresses(Edit& edit, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  bool has_freed = false;
  const auto free_if_unused = [&](uint64_t network, const FixedIp& address) {
    if (!VisitBlockOwners(edit, router, address, [](uint64_t) { return false; })) return false;
    ReleasePublicAddress(edit, router.project().number(), network, address.address());
    return has_freed = true;
  };
  auto& released = *settings.mutable_released_snat_addresses();
  released.erase(
      std::remove_if(released.begin(), released.end(),
                     [&](const ReleasedAddress& each) { return free_if_unused(each.network(), each.fixed_ip()); }),
      released.end());
  const int first_added_index = GetFirstAddedIndex(settings);
  auto& addresses = *settings.mutable_snat_addresses();
  addresses.erase(
      std::remove_if(addresses.begin() + first_added_index, addresses.end(),
                     [&](const FixedIp& each) { return free_if_unused(settings.external_network().number(), each); }),
      addresses.end());
  if (!has_freed) return;
  settings.set_added_snat_address_count(addresses.size() - first_added_index);
  edit.Put(router);
}

std::vector<uint64_t> ListPortsOfReleasedAddresses(const View& view, const Resource& router) {
  std::vector<uint64_t> ports;
  for (const ReleasedAddress& released : router.router().released_snat_addresses()) {
    VisitBlockOwners(view, router, released.fixed_ip(), [&](uint64_t port) {
      ports.push_back(port);
      return true;
    });
  }
  return ports;
}

}  // namespace epochwall::api
