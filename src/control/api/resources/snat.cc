#include "control/api/resources/snat.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "control/api/request/api_error.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/snat_addresses.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::api {
namespace {

using FixedIp = proto::PortResource::FixedIp;

std::string FormatAddress(const std::string& bytes) { return IpAddress::Decode(bytes).value().ToString(); }

// A new interface's port names its router only after its creation. On a VM's port, device_owner is only a label.
bool IsInterface(const proto::PortResource& port) {
  return port.device_owner() == kInterfaceOwner && !HasBinding(port);
}

void ReleaseBlock(Edit& edit, const proto::PortResource::SnatBlock& block) {
  StartQuarantine(edit, MakeBlockKey(block.assignment()), 0);
}

}  // namespace

uint32_t GetSnatPortCount(const proto::PortResource& port) {
  return (1 + port.extra_snat_block_count()) * kSnatBlockSize;
}

void ReadSnatPortCount(FieldReader& fields, proto::PortResource& port) {
  const auto count = fields.TakeInteger("snat_port_count", kSnatBlockSize, kSnatBlocksPerAddress * kSnatBlockSize);
  if (!count) return;
  if (*count % kSnatBlockSize != 0)
    ThrowInvalidInput("snat_port_count", std::to_string(*count), fmt::format("is no multiple of {}", kSnatBlockSize));
  port.set_extra_snat_block_count(*count / kSnatBlockSize - 1);
}

ServingRouter SnatBlockUpdater::SelectRouter(const proto::PortResource& port, const FixedIp& fixed_ip) {
  if (IsInterface(port) || IpAddress::Decode(fixed_ip.address()).value().family != IpFamily::kV4) return {};
  const auto find_interface = [&](const Resource& router) { return FindSnatInterface(router, fixed_ip.subnet().id()); };
  if (!CanSuspendAssignments(edit_)) {
    // No block can drain, so another router would end its connections.
    const ServingRouter current = SelectServingRouter(edit_, routers_, [&](const Resource& router) {
      const bool has_block = std::ranges::any_of(port.snat_blocks(), [&](const Block& block) {
        return block.router() == router.number() && block.assignment().private_address() == fixed_ip.address();
      });
      return has_block ? find_interface(router) : nullptr;
    });
    if (current.router != nullptr) return current;
  }
  return SelectServingRouter(edit_, routers_, find_interface);
}

bool SnatBlockUpdater::CanKeepBlock(const Block& block, const Resource* router) const {
  const auto owner = std::ranges::find(routers_, block.router(), &Resource::number);
  return owner != routers_.end() && (&*owner == router || CanSuspendAssignments(edit_)) &&
         std::ranges::count(owner->router().snat_addresses(), block.assignment().public_address(), &FixedIp::address) !=
             0;
}

void SnatBlockUpdater::ReleaseBlocksIf(proto::PortResource& port, absl::FunctionRef<bool(const Block&)> predicate) {
  google::protobuf::RepeatedPtrField<Block> old_blocks;
  old_blocks.Swap(port.mutable_snat_blocks());
  for (Block& block : old_blocks) {
    if (predicate(block)) {
      ReleaseBlock(edit_, block);
      may_have_unused_addresses_ = true;
    } else {
      *port.add_snat_blocks() = std::move(block);
    }
  }
}

bool SnatBlockUpdater::TryAddAddress(Resource& router) {
  if (std::ranges::count(exhausted_routers_, router.number()) != 0) return false;
  try {
    if (AddSnatAddress(edit_, router)) return may_have_unused_addresses_ = true;
  } catch (const ApiError& error) {
    if (on_exhaustion_ == OnExhaustion::kRefuse || error.status != 409) throw;
    RetryAssignmentsLater(edit_, project_);
  }
  exhausted_routers_.push_back(router.number());
  return false;
}

bool SnatBlockUpdater::TryAddBlocks(const Resource& router, const std::string& private_address,
                                    const std::string& public_address, size_t count, Resource& port) {
  IpAddress first_key = MakeBlockKey(public_address, kSnatBlockSize, kSnatBlockSize);
  const IpAddress last_key = MakeBlockKey(public_address, kSnatBlocksPerAddress * kSnatBlockSize, kSnatBlockSize);
  std::vector<uint32_t> first_l4_ports;
  while (first_l4_ports.size() < count) {
    const std::optional<IpAddress> key =
        FindUnquarantinedAddress(edit_, router.number(), first_key, last_key, project_);
    if (!key) return false;
    first_l4_ports.push_back(key->low * kSnatBlockSize);
    first_key = OffsetAddress(*key, 1);
  }
  for (const uint32_t first_l4_port : first_l4_ports) {
    Block& block = *port.mutable_port()->add_snat_blocks();
    block.set_router(router.number());
    proto::Assignment& assignment = *block.mutable_assignment();
    assignment.set_network(port.port().network().number());
    assignment.set_private_address(private_address);
    assignment.set_public_address(public_address);
    assignment.set_first_l4_port(first_l4_port);
    assignment.set_l4_port_count(kSnatBlockSize);
  }
  edit_.Put(port);  // The index must have the blocks before the next ones are chosen.
  return true;
}

std::string SnatBlockUpdater::AddBlocks(Resource& router, const std::string& private_address, size_t count,
                                        Resource& port) {
  for (int index = 0; index < router.router().snat_addresses_size() || TryAddAddress(router); ++index) {
    const std::string& public_address = router.router().snat_addresses(index).address();
    if (TryAddBlocks(router, private_address, public_address, count, port)) return public_address;
  }
  return {};
}

bool SnatBlockUpdater::AdjustBlocks(Resource& router, const std::string& private_address, Resource& port) {
  proto::PortResource& settings = *port.mutable_port();
  const size_t required_count = 1 + settings.extra_snat_block_count();
  const auto is_own = [&](const Block& block) {
    return block.router() == router.number() && block.assignment().private_address() == private_address;
  };
  size_t active_count = 0;
  std::map<std::string, size_t> block_counts;  // By public address.
  for (const Block& block : settings.snat_blocks()) {
    if (!is_own(block)) continue;
    active_count += block.assignment().is_draining() ? 0 : 1;
    ++block_counts[block.assignment().public_address()];
  }
  size_t kept_count = 0;
  if (active_count > required_count) {
    ReleaseBlocksIf(settings, [&](const Block& block) {
      return is_own(block) && (block.assignment().is_draining() || ++kept_count > required_count);
    });
  }
  if (active_count >= required_count) return true;
  if (!CanSuspendAssignments(edit_)) {
    while (active_count < required_count && !AddBlocks(router, private_address, 1, port).empty()) ++active_count;
    return true;
  }
  // Servers tie a session to the client's address, so all new connections use one (RFC 4787, REQ-2).
  const auto fullest = std::ranges::max_element(block_counts, {}, [](const auto& entry) { return entry.second; });
  const bool keeps_address = fullest != block_counts.end() && (fullest->second >= required_count ||
                                                               TryAddBlocks(router, private_address, fullest->first,
                                                                            required_count - fullest->second, port));
  const std::string public_address =
      keeps_address ? fullest->first : AddBlocks(router, private_address, required_count, port);
  if (public_address.empty()) return false;
  for (Block& block : *settings.mutable_snat_blocks()) {
    if (!is_own(block)) continue;
    block.mutable_assignment()->set_is_draining(block.assignment().public_address() != public_address ||
                                                ++kept_count > required_count);
  }
  return true;
}

void SnatBlockUpdater::UpdatePort(Resource& port) {
  proto::PortResource& settings = *port.mutable_port();
  if (routers_.empty() && settings.snat_blocks().empty()) return;
  const std::string old_settings = settings.SerializeAsString();
  std::map<std::string, ServingRouter> routers;  // By private address.
  for (const FixedIp& fixed_ip : settings.fixed_ips()) routers[fixed_ip.address()] = SelectRouter(settings, fixed_ip);
  ReleaseBlocksIf(settings, [&](const Block& block) {
    const auto found = routers.find(block.assignment().private_address());
    return found == routers.end() || IsInterface(settings) || !CanKeepBlock(block, found->second.router);
  });
  for (const FixedIp& fixed_ip : settings.fixed_ips()) {
    const auto [router, is_up] = routers.at(fixed_ip.address());
    if (router == nullptr || !AdjustBlocks(*router, fixed_ip.address(), port)) continue;
    for (Block& block : *settings.mutable_snat_blocks()) {
      proto::Assignment& assignment = *block.mutable_assignment();
      if (assignment.private_address() != fixed_ip.address()) continue;
      if (block.router() != router->number()) {
        assignment.set_is_draining(true);
      } else if (is_up || !CanSuspendAssignments(edit_)) {
        // A number waits for an enabled router, because switches may have this one without its SNAT addresses.
        SetAssignmentActive(edit_, project_, is_up, assignment);
      }
    }
  }
  if (settings.SerializeAsString() != old_settings) edit_.Put(port);
}

void SnatBlockUpdater::AddFirstAddresses() {
  for (Resource& router : routers_) {
    if (router.router().enable_snat() && router.router().snat_addresses().empty()) TryAddAddress(router);
  }
}

void SnatBlockUpdater::FreeUnusedAddresses() {
  for (Resource& router : routers_) FreeUnusedSnatAddresses(edit_, router);
}

void UpdateSnatBlocks(Edit& edit, Resource& port, OnExhaustion on_exhaustion) {
  SnatBlockUpdater updater(edit, port.project().number(), on_exhaustion);
  updater.UpdatePort(port);
  if (updater.MayHaveUnusedAddresses()) updater.FreeUnusedAddresses();
}

void ReleaseSnatBlocks(Edit& edit, Resource port) {
  if (port.port().snat_blocks().empty()) return;
  std::set<uint64_t> router_numbers;
  for (const auto& block : port.port().snat_blocks()) {
    ReleaseBlock(edit, block);
    router_numbers.insert(block.router());
  }
  port.mutable_port()->clear_snat_blocks();
  edit.Put(port);
  for (const uint64_t number : router_numbers) {
    Resource router = edit.GetStore().GetResource(number);
    FreeUnusedSnatAddresses(edit, router);
  }
}

void RenderSnatBlocks(const proto::PortResource& port, FieldWriter& fields) {
  json::array blocks;
  for (const auto& block : port.snat_blocks()) {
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
