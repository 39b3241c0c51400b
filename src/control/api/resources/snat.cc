#include "control/api/resources/snat.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::api {
namespace {

using Block = proto::PortResource::SnatBlock;
using FixedIp = proto::PortResource::FixedIp;

// The first block of an address, with the well-known ports, is never used.
constexpr uint32_t kBlockSize = 1024;
constexpr uint32_t kBlocksPerAddress = (UINT16_MAX + 1) / kBlockSize - 1;
constexpr size_t kMaxRequestedAddressCount = 64;

std::string FormatAddress(const std::string& bytes) { return IpAddress::Decode(bytes).value().ToString(); }

// Stores `router`, which makes the address its own. Returns false if no subnet matches `request`.
bool AddSnatAddress(Edit& edit, const AddressRequest& request, Resource& router) {
  const uint64_t project = router.project().number();
  std::optional<FixedIp> address =
      FindFreePublicAddress(edit, project, router.router().external_network().number(), request);
  if (!address) return false;
  *router.mutable_router()->add_snat_addresses() = *std::move(address);
  edit.Put(router);
  CheckQuota(edit, project, kPublicAddressQuota, edit.GetIndex().CountPublicAddresses(project));
  return true;
}

// Clients send back the list that they have read.
bool IsRequestSatisfied(const json::value& request, const proto::RouterResource& router) {
  FieldReader fields("external_fixed_ips", request);
  const std::optional<std::string> subnet_id = fields.TakeNonEmptyText("subnet_id");
  const std::optional<std::string> address = fields.TakeNonEmptyText("ip_address");
  fields.Finish();
  return std::ranges::any_of(router.snat_addresses(), [&](const FixedIp& each) {
    return (!subnet_id || each.subnet().id() == subnet_id) && (!address || FormatAddress(each.address()) == address);
  });
}

void AddBlock(Edit& edit, const std::string& private_address, Resource& router, Resource& port) {
  const auto find_block = [&](const FixedIp& address) {
    return FindUnquarantinedAddress(edit, router.number(), MakeBlockKey(address.address(), kBlockSize, kBlockSize),
                                    MakeBlockKey(address.address(), kBlocksPerAddress * kBlockSize, kBlockSize),
                                    router.project().number());
  };
  for (int index = 0;; ++index) {
    if (index == router.router().snat_addresses_size()) AddSnatAddress(edit, {}, router);
    const FixedIp& address = router.router().snat_addresses().at(index);
    const std::optional<IpAddress> key = find_block(address);
    if (!key) continue;
    Block& block = *port.mutable_port()->add_snat_blocks();
    block.set_router(router.number());
    proto::Assignment& assignment = *block.mutable_assignment();
    assignment.set_network(port.port().network().number());
    assignment.set_private_address(private_address);
    assignment.set_public_address(address.address());
    assignment.set_first_l4_port(key->low * kBlockSize);
    assignment.set_l4_port_count(kBlockSize);
    return edit.Put(port);  // The index must have the block before the next one is chosen.
  }
}

void ReleaseBlock(Edit& edit, const Block& block) { StartQuarantine(edit, MakeBlockKey(block.assignment()), 0); }

bool ServesSubnet(const Resource& router, const proto::Reference& subnet) {
  return !router.router().snat_addresses().empty() && FindSubnetInterface(router, subnet.id()) != nullptr;
}

// The router that has given the address its blocks, so that its connections continue, or else the oldest.
Resource* SelectRouter(std::vector<Resource>& routers, const proto::PortResource& port, const FixedIp& fixed_ip) {
  // A new interface's port names its router only after its creation.
  if (port.device_owner() == kInterfaceOwner || IpAddress::Decode(fixed_ip.address()).value().family != IpFamily::kV4)
    return nullptr;
  Resource* selected = nullptr;
  for (Resource& router : routers) {
    const auto is_from_router = [&](const Block& block) {
      return block.router() == router.number() && block.assignment().private_address() == fixed_ip.address();
    };
    if (ServesSubnet(router, fixed_ip.subnet()) &&
        (selected == nullptr || std::ranges::any_of(port.snat_blocks(), is_from_router)))
      selected = &router;
  }
  return selected;
}

}  // namespace

void ReadSnatSettings(Edit& edit, FieldReader& gateway, uint64_t old_network, Resource& router) {
  proto::RouterResource& settings = *router.mutable_router();
  const bool keeps_network = settings.external_network().number() == old_network;
  settings.set_enable_snat(gateway.TakeBoolean("enable_snat").value_or(!keeps_network || settings.enable_snat()));
  if (!keeps_network || !settings.enable_snat()) ReleaseSnatAddresses(edit, old_network, router);
  const json::array* const requests = gateway.TakeNullableArray("external_fixed_ips", kMaxRequestedAddressCount);
  if (requests != nullptr && !requests->empty() && !settings.enable_snat())
    ThrowBadRequest("external_fixed_ips requires enable_snat, because only SNAT uses a router's own address");
  if (!settings.enable_snat()) return;
  const bool has_addresses = !settings.snat_addresses().empty();
  for (const json::value& request : requests != nullptr ? *requests : json::array()) {
    if (has_addresses && IsRequestSatisfied(request, settings)) continue;
    FieldReader fields("external_fixed_ips", request);
    const AddressRequest address_request = ReadAddressRequest(edit, fields, "ip_address");
    fields.Finish();
    if (!AddSnatAddress(edit, address_request, router))
      ThrowInvalidValue("external_fixed_ips", request, "matches no IPv4 subnet of the external network");
  }
  if (settings.snat_addresses().empty()) AddSnatAddress(edit, {}, router);
}

void ReleaseSnatAddresses(Edit& edit, uint64_t network, Resource& router) {
  for (const FixedIp& address : router.router().snat_addresses())
    ReleasePublicAddress(edit, router.project().number(), network, address.address());
  router.mutable_router()->clear_snat_addresses();
}

void RenderSnatSettings(const proto::RouterResource& router, json::object& gateway) {
  json::array addresses;
  for (const FixedIp& each : router.snat_addresses())
    addresses.push_back(json::object{{"subnet_id", each.subnet().id()}, {"ip_address", FormatAddress(each.address())}});
  gateway["enable_snat"] = router.enable_snat();
  gateway["external_fixed_ips"] = std::move(addresses);
}

uint32_t GetSnatPortCount(const proto::PortResource& port) { return (1 + port.extra_snat_block_count()) * kBlockSize; }

void ReadSnatPortCount(FieldReader& fields, proto::PortResource& port) {
  const auto count = fields.TakeInteger("snat_port_count", kBlockSize, kBlocksPerAddress * kBlockSize);
  if (!count) return;
  if (*count % kBlockSize != 0)
    ThrowInvalidInput("snat_port_count", std::to_string(*count), fmt::format("is no multiple of {}", kBlockSize));
  port.set_extra_snat_block_count(*count / kBlockSize - 1);
}

bool UpdateSnatBlocks(Edit& edit, std::vector<Resource>& routers, Resource& port) {
  if (routers.empty() && port.port().snat_blocks().empty()) return false;
  const proto::PortResource old_port = port.port();
  const auto& fixed_ips = old_port.fixed_ips();
  const uint32_t block_count = 1 + old_port.extra_snat_block_count();
  std::vector<Resource*> selected_routers;
  for (const FixedIp& fixed_ip : fixed_ips) selected_routers.push_back(SelectRouter(routers, old_port, fixed_ip));
  const auto find_fixed_ip = [&](const Block& block) {
    return std::ranges::find(fixed_ips, block.assignment().private_address(), &FixedIp::address) - fixed_ips.begin();
  };

  std::vector<uint32_t> kept_counts(fixed_ips.size());
  port.mutable_port()->clear_snat_blocks();
  for (const Block& block : old_port.snat_blocks()) {
    const auto index = find_fixed_ip(block);
    const Resource* const router = index < fixed_ips.size() ? selected_routers[index] : nullptr;
    if (router != nullptr && router->number() == block.router() && kept_counts[index] < block_count &&
        std::ranges::count(router->router().snat_addresses(), block.assignment().public_address(), &FixedIp::address) !=
            0) {
      ++kept_counts[index];
      *port.mutable_port()->add_snat_blocks() = block;
    } else {
      ReleaseBlock(edit, block);
    }
  }
  for (int index = 0; index < fixed_ips.size(); ++index) {
    for (uint32_t count = kept_counts[index]; selected_routers[index] != nullptr && count < block_count; ++count)
      AddBlock(edit, fixed_ips[index].address(), *selected_routers[index], port);
  }
  for (Block& block : *port.mutable_port()->mutable_snat_blocks()) {
    const int index = static_cast<int>(find_fixed_ip(block));
    const Resource& router = *selected_routers[index];
    SetAssignmentActive(edit, port.project().number(),
                        IsInterfaceUp(router, *FindSubnetInterface(router, fixed_ips[index].subnet().id())),
                        *block.mutable_assignment());
  }
  return port.port().SerializeAsString() != old_port.SerializeAsString();
}

void ReleaseSnatBlocks(Edit& edit, const Resource& port) {
  for (const Block& block : port.port().snat_blocks()) ReleaseBlock(edit, block);
}

void RenderSnatBlocks(const proto::PortResource& port, FieldWriter& fields) {
  json::array blocks;
  for (const Block& block : port.snat_blocks()) {
    const proto::Assignment& assignment = block.assignment();
    blocks.push_back(json::object{{"fixed_ip_address", FormatAddress(assignment.private_address())},
                                  {"ip_address", FormatAddress(assignment.public_address())},
                                  {"port_range_min", assignment.first_l4_port()},
                                  {"port_range_max", assignment.first_l4_port() + assignment.l4_port_count() - 1}});
  }
  fields.Set("snat_blocks", std::move(blocks));
  fields.Set("snat_port_count", GetSnatPortCount(port));
}

}  // namespace epochwall::api
