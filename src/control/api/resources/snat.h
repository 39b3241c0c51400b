// Source NAT. Each fixed IPv4 address behind a router with `enable_snat` has blocks of ports of one of that router's
// addresses (snat_addresses.h). Only an edit releases a block, and the block then stays unused for the quarantine.
//
// A port keeps a block and its number while it has the fixed IP and the router has the address. Switches learn from the
// router whether the block passes packets, so disabling a router or removing its interface writes no port. If another
// router or address takes over, the block drains: it keeps its connections, and gets no new ones.
#pragma once

#include "control/api/resources/public_addresses.h"

namespace epochwall::api {

// For each fixed IPv4 address.
uint32_t GetSnatPortCount(const proto::PortResource& port);
// Takes `snat_port_count`.
void ReadSnatPortCount(FieldReader& fields, proto::PortResource& port);
void RenderSnatBlocks(const proto::PortResource& port, FieldWriter& fields);

// What a write does if no public address is available for a block.
enum class OnExhaustion { kRefuse, kRetryLater };

// Gives ports of one project the blocks that they should have. It stores the routers whose addresses that changes.
class SnatBlockUpdater {
 public:
  SnatBlockUpdater(Edit& edit, uint64_t project, OnExhaustion on_exhaustion)
      : edit_(edit), project_(project), on_exhaustion_(on_exhaustion), routers_(ListGatewayRouters(edit, project)) {}

  // Stores `port` if that changes it.
  void UpdatePort(Resource& port);
  // Gives an address to each router that lacks one, because its external network had no IPv4 subnet.
  void AddFirstAddresses();
  // Call this last.
  void FreeUnusedAddresses();
  // Whether an address may have lost its last block, or have been added in vain.
  bool MayHaveUnusedAddresses() const { return may_have_unused_addresses_; }

 private:
  using Block = proto::PortResource::SnatBlock;

  ServingRouter SelectRouter(const proto::PortResource& port, const proto::PortResource::FixedIp& fixed_ip);
  // `router` is the selected one of the block's fixed IP, or null.
  bool CanKeepBlock(const Block& block, const Resource* router) const;
  void ReleaseBlocksIf(proto::PortResource& port, absl::FunctionRef<bool(const Block&)> predicate);
  // Afterwards `private_address` has as many blocks as the port asks for that are not draining, unless it returns
  // false.
  bool AdjustBlocks(Resource& router, const std::string& private_address, Resource& port);
  // Adds `count` blocks of one address, and returns that. It is empty if none is available.
  std::string AddBlocks(Resource& router, const std::string& private_address, size_t count, Resource& port);
  bool TryAddBlocks(const Resource& router, const std::string& private_address, const std::string& public_address,
                    size_t count, Resource& port);
  bool TryAddAddress(Resource& router);

  Edit& edit_;
  uint64_t project_;
  OnExhaustion on_exhaustion_;
  std::vector<Resource> routers_;
  std::vector<uint64_t> exhausted_routers_;
  bool may_have_unused_addresses_ = false;
};

// These two store `port` if they change it, and may store any router of its project.
void UpdateSnatBlocks(Edit& edit, Resource& port, OnExhaustion on_exhaustion);
void ReleaseSnatBlocks(Edit& edit, Resource port);

}  // namespace epochwall::api
