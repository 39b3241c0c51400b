#include "protocol/policy/public_addresses.h"

#include "absl/container/flat_hash_set.h"
#include "protocol/policy/scope.h"
#include "protocol/policy/set_edit.h"

namespace epochwall::policy {
namespace {

using Node = PersistentMap<uint64_t, Assignment>::Node;
using Nodes = std::vector<const Node*>;

Nodes ListRoot(const Scope* version) {
  return version != nullptr && version->HasAssignments() ? Nodes{&version->assignment_table().assignments().root()}
                                                         : Nodes();
}

void EraseSharedNodes(Nodes& left, Nodes& right) {
  absl::flat_hash_set<const void*> left_elements, shared_elements;
  for (const Node* const node : left) left_elements.insert(node->elements.get());
  for (const Node* const node : right) {
    if (left_elements.contains(node->elements.get())) shared_elements.insert(node->elements.get());
  }
  for (Nodes* const nodes : {&left, &right})
    std::erase_if(*nodes, [&](const Node* node) { return shared_elements.contains(node->elements.get()); });
}

// Replaces the nodes of that height by their children.
void ExpandNodes(int height, Nodes& nodes) {
  for (const Node* const node : std::exchange(nodes, {})) {
    if (node->height != height) {
      nodes.push_back(node);
      continue;
    }
    for (const Node& child : node->children()) nodes.push_back(&child);
  }
}

void AppendEntries(TenantId tenant, const Nodes& leaves, std::vector<PublicAddresses::Entry>& entries) {
  for (const Node* const leaf : leaves) {
    for (const auto& [number, assignment] : leaf->items())
      entries.push_back(
          {assignment.public_address, assignment.first_l4_port, number, assignment.l4_port_count, tenant});
  }
}

}  // namespace

const PublicAddresses::Entry* PublicAddresses::FindFloor(const IpAddress& address, uint16_t l4_port) const {
  const IpAddress key{address.family, address.high, address.family == IpFamily::kV6 ? 0 : address.low};
  const Entry* const entry = entries_.FindNearest(Entry{key, l4_port, UINT64_MAX});
  return entry != nullptr && entry->address == key && entry->first_l4_port <= l4_port ? entry : nullptr;
}

const PublicAddresses::Entry* PublicAddresses::Find(const IpAddress& address, uint16_t l4_port) const {
  const Entry* const entry = FindFloor(address, l4_port);
  if (entry == nullptr) return nullptr;
  // Blocks are aligned, so the order decides between two of them, but not between a block and the whole address.
  const bool is_block = entry->l4_port_count != 0;
  const Entry* const other = FindFloor(address, is_block ? 0 : UINT16_MAX);
  if (other != nullptr && other->assignment > entry->assignment && is_block == (other->l4_port_count == 0))
    return is_block ? other : nullptr;
  return !is_block || l4_port - entry->first_l4_port < entry->l4_port_count ? entry : nullptr;
}

bool PublicAddresses::Contains(const IpAddress& address) const { return FindFloor(address, UINT16_MAX) != nullptr; }

void PublicAddresses::UpdateTenant(TenantId tenant, const Scope* old_version, const Scope* new_version) {
  Nodes old_nodes = ListRoot(old_version), new_nodes = ListRoot(new_version);
  if (old_nodes.empty() && new_nodes.empty()) return;
  const auto get_height = [](const Nodes& root) -> int { return root.empty() ? 0 : root.front()->height; };
  for (int height = std::max(get_height(old_nodes), get_height(new_nodes)); height > 0; --height) {
    EraseSharedNodes(old_nodes, new_nodes);
    ExpandNodes(height, old_nodes);
    ExpandNodes(height, new_nodes);
  }
  EraseSharedNodes(old_nodes, new_nodes);
  SetEdit<Entry> edit;
  AppendEntries(tenant, old_nodes, edit.removed);
  AppendEntries(tenant, new_nodes, edit.added);
  edit.ApplyTo(entries_);
}

}  // namespace epochwall::policy
