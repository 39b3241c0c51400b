#include "cli/backup/restored_snat_blocks.h"

#include "cli/backup/catalog_rows.h"
#include "control/api/store/edit.h"

namespace epochwall::backup {
namespace {

using proto::Assignment;
using proto::Resource;
using Block = proto::PortResource::SnatBlock;

class BlockMerger {
 public:
  BlockMerger(const FleetState& fleet, const api::Catalog& catalog) : fleet_(fleet) {
    for (const auto& [number, live] : fleet.assignments) {
      auto assignment = api::ParseRow<Assignment>(live.encoded);
      if (assignment.l4_port_count() != 0)
        live_blocks_[{assignment.network(), assignment.private_address()}].push_back(std::move(assignment));
    }
    VisitRows(catalog, api::RowType::kResource, [&](std::string_view, std::string_view value) {
      auto resource = api::ParseRow<Resource>(value);
      for (const auto& address : resource.router().snat_addresses()) routers_[address.address()] = resource.number();
      for (const Block& block : resource.port().snat_blocks()) saved_ranges_.insert(GetRange(block.assignment()));
      if (!resource.port().snat_blocks().empty()) ports_.push_back(std::move(resource));
    });
  }

  void MergePorts(Epoch epoch, api::Catalog& catalog, Notes& notes) {
    std::vector<std::string> reduced_ids;
    for (Resource& resource : ports_) {
      proto::PortResource& port = *resource.mutable_port();
      std::map<std::string, Block> continued_blocks;  // By private address.
      for (const Block& block : port.snat_blocks()) {
        if (IsLive(block.assignment(), resource)) continued_blocks[block.assignment().private_address()] = block;
      }
      const std::string saved_port = port.SerializeAsString();
      bool keeps_all_blocks = true;
      for (const auto& [address, block] : continued_blocks) keeps_all_blocks &= TryAddLiveBlocks(block, port);
      if (!keeps_all_blocks) reduced_ids.push_back(resource.id());
      if (port.SerializeAsString() == saved_port) continue;
      resource.set_revision_number(api::GetFirstRevision(GetGeneration(epoch)));
      catalog.LoadRow(api::MakeKey(api::RowType::kResource, resource.number()), resource.SerializeAsString());
    }
    AddListNote(notes, "Ports that lose SNAT blocks, which the backup gives to another port or not to their router",
                reduced_ids);
  }

 private:
  using Range = std::pair<std::string, uint32_t>;

  static Range GetRange(const Assignment& block) { return {block.public_address(), block.first_l4_port()}; }

  // A release ends a number for good, so the port has had the private address ever since the backup.
  bool IsLive(const Assignment& saved, const Resource& port) const {
    const auto live = fleet_.assignments.find(saved.number());
    if (live == fleet_.assignments.end() || live->second.tenant != port.project().number()) return false;
    const auto assignment = api::ParseRow<Assignment>(live->second.encoded);
    return GetRange(assignment) == GetRange(saved) && assignment.network() == saved.network() &&
           assignment.private_address() == saved.private_address();
  }

  // Adds the other live blocks of the private address of `continued`: all or none.
  bool TryAddLiveBlocks(const Block& continued, proto::PortResource& port) const {
    const std::vector<Assignment>& live_blocks =
        live_blocks_.at({continued.assignment().network(), continued.assignment().private_address()});
    proto::PortResource merged = port;
    uint32_t active_count = 0;
    bool has_added_block = false;
    for (const Assignment& live : live_blocks) {
      active_count += live.is_draining() ? 0 : 1;
      auto& blocks = *merged.mutable_snat_blocks();
      const auto saved =
          std::ranges::find(blocks, GetRange(live), [](const Block& block) { return GetRange(block.assignment()); });
      if (saved != blocks.end() && saved->assignment().number() == live.number()) {
        saved->mutable_assignment()->set_is_draining(live.is_draining());
        continue;
      }
      const auto router = routers_.find(live.public_address());
      const bool reuses_own_range =
          saved != blocks.end() && saved->assignment().private_address() == live.private_address();
      if (router == routers_.end() || router->second != continued.router() ||
          (!reuses_own_range && saved_ranges_.contains(GetRange(live)))) {
        return false;
      }
      Block& block = reuses_own_range ? *saved : *merged.add_snat_blocks();
      block = continued;
      *block.mutable_assignment() = live;
      block.mutable_assignment()->set_is_suspended(continued.assignment().is_suspended());
      has_added_block = true;
    }
    if (!has_added_block) return true;
    merged.set_extra_snat_block_count(std::max(port.extra_snat_block_count() + 1, active_count) - 1);
    RemoveReleasedBlocks(continued, merged.extra_snat_block_count() + 1 - active_count, merged);
    port = std::move(merged);
    return true;
  }

  // Keeps `kept_count` of those for the private address of `continued`. The port's next update would otherwise
  // release its last blocks, which are the live ones.
  void RemoveReleasedBlocks(const Block& continued, uint32_t kept_count, proto::PortResource& port) const {
    auto& blocks = *port.mutable_snat_blocks();
    uint32_t released_count = 0;
    const auto is_excess = [&](const Block& block) {
      const Assignment& assignment = block.assignment();
      return assignment.private_address() == continued.assignment().private_address() &&
             !fleet_.assignments.contains(assignment.number()) &&
             (assignment.is_draining() || ++released_count > kept_count);
    };
    blocks.erase(std::remove_if(blocks.begin(), blocks.end(), is_excess), blocks.end());
  }

  const FleetState& fleet_;
  std::map<std::pair<uint64_t, std::string>, std::vector<Assignment>> live_blocks_;  // By network and private address.
  std::map<std::string, uint64_t> routers_;                                          // By SNAT address.
  std::set<Range> saved_ranges_;
  std::vector<Resource> ports_;
};

}  // namespace

void KeepAddedSnatBlocks(const FleetState& fleet, Epoch epoch, api::Catalog& catalog, Notes& notes) {
  if (!fleet.assignments.empty()) BlockMerger(fleet, catalog).MergePorts(epoch, catalog, notes);
}

}  // namespace epochwall::backup
