// A sorted set whose copies cost O(1) and share their nodes: a B+ tree with immutable nodes.
//
// An update builds new nodes on the paths to the changed items only, so one thread can derive the next version of a
// policy while another still reads the current one. Each reference to a node carries a summary of the items below it,
// which lets a search skip whole subtrees. See journal/policy-store.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace epochwall::policy {

// Removes and returns the elements at the front of `elements` that satisfy `predicate`.
template <typename Element, typename Predicate>
std::span<const Element> TakeWhile(std::span<const Element>& elements, Predicate predicate) {
  const size_t count = std::ranges::partition_point(elements, predicate) - elements.begin();
  return std::exchange(elements, elements.subspan(count)).first(count);
}

struct NoSummary {
  void Add(const auto& /*item_or_summary*/) {}
};

// `Traits` has Item, Key, GetKey(item), kLeafCapacity, and a Summary with Add(item), Add(summary) and optionally
// AddInnerNode(node).
template <typename Traits>
class PersistentTree {
 public:
  using Item = typename Traits::Item;
  using Key = typename Traits::Key;

  // A search reads every summary of a node, and an update copies them.
  static constexpr size_t kInnerCapacity = 16;

  struct Node {
    bool is_leaf() const { return height == 0; }
    std::span<const Item> items() const { return {static_cast<const Item*>(elements.get()), count}; }
    std::span<const Node> children() const { return {static_cast<const Node*>(elements.get()), count}; }

    std::shared_ptr<const void> elements;
    uint16_t count = 0;
    uint16_t height = 0;
    [[no_unique_address]] typename Traits::Summary summary{};
    Key first_key{};
  };

  const Node& root() const { return root_; }
  size_t size() const { return size_; }
  bool empty() const { return root_.count == 0; }

  const Item* Find(const Key& key) const {
    const Item* const item = FindNearest(key);
    return item == nullptr || GetKey(*item) < key || key < GetKey(*item) ? nullptr : item;
  }

  // The last item whose key is at most `key`, or else the first item. Null if there is none.
  template <typename SearchKey>
  const Item* FindNearest(const SearchKey& key) const {
    if (empty()) return nullptr;
    const Node* node = &root_;
    while (!node->is_leaf()) node = &node->children()[FindFloor(node->children(), key)];
    return &node->items()[FindFloor(node->items(), key)];
  }

  // In ascending order. Visiting ends, and returns false, as soon as `visit` returns false.
  template <typename Function>
  bool VisitFrom(const Key& first, Function visit) const {
    return empty() || VisitNodeFrom(root_, first, visit);
  }
  template <typename Function>
  void VisitAll(Function visit) const {
    VisitFrom(root_.first_key, [&](const Item& item) {
      visit(item);
      return true;
    });
  }

  // Both lists ascend strictly. A put replaces the item that has its key, and overrides an erasure.
  void Update(std::span<const Key> erasures, std::span<const Item> puts) {
    if (erasures.empty() && puts.empty()) return;
    std::vector<Node> level;
    std::vector<Item> buffer;
    UpdateNode(root_, erasures, puts, buffer, level);
    while (level.size() > 1) {
      std::vector<Node> children = std::exchange(level, {});
      PackNodes(std::span(children), children.front().height + 1, level);
    }
    root_ = level.empty() ? Node() : std::move(level.front());
    while (!root_.is_leaf() && root_.count == 1) root_ = Node(root_.children().front());
  }

 private:
  static decltype(auto) GetKey(const Item& item) { return Traits::GetKey(item); }
  static const Key& GetKey(const Node& node) { return node.first_key; }

  // The index of the last element whose key is at most `key`, or 0.
  template <typename Element, typename SearchKey>
  static size_t FindFloor(std::span<const Element> elements, const SearchKey& key) {
    size_t base = 0;
    for (size_t count = elements.size(); count > 1; count -= count / 2) {
      base += count / 2 * size_t{!(key < GetKey(elements[base + count / 2]))};  // A branch would be mispredicted.
    }
    return base;
  }

  template <typename Function>
  static bool VisitNodeFrom(const Node& node, const Key& first, Function& visit) {
    if (node.is_leaf()) {
      return std::ranges::all_of(node.items().subspan(FindFloor(node.items(), first)),
                                 [&](const Item& item) { return GetKey(item) < first || visit(item); });
    }
    return std::ranges::all_of(node.children().subspan(FindFloor(node.children(), first)),
                               [&](const Node& child) { return VisitNodeFrom(child, first, visit); });
  }

  // Appends as few nodes as hold `elements`, of equal sizes.
  template <typename Element>
  static void PackNodes(std::span<Element> elements, int height, std::vector<Node>& output) {
    using Stored = std::remove_const_t<Element>;
    constexpr bool kIsInner = std::is_same_v<Stored, Node>;
    constexpr size_t kCapacity = kIsInner ? kInnerCapacity : Traits::kLeafCapacity;
    for (size_t node_count = (elements.size() + kCapacity - 1) / kCapacity; node_count > 0; --node_count) {
      Node& node = output.emplace_back();
      node.count = elements.size() / node_count;
      node.height = height;
      std::shared_ptr<Stored[]> stored = std::make_shared<Stored[]>(node.count);
      std::move(elements.begin(), elements.begin() + node.count, stored.get());
      for (const Stored& element : std::span(stored.get(), node.count)) {
        if constexpr (kIsInner) {
          node.summary.Add(element.summary);
        } else {
          node.summary.Add(element);
        }
      }
      node.first_key = GetKey(stored[0]);
      node.elements = std::move(stored);
      if constexpr (kIsInner && requires { node.summary.AddInnerNode(node); }) node.summary.AddInnerNode(node);
      elements = elements.subspan(node.count);
    }
  }

  // Keeps erasures from leaving many nearly empty nodes.
  static void MergeLastNodesIfSmall(std::vector<Node>& nodes) {
    if (nodes.size() < 2) return;
    const size_t capacity = nodes.back().is_leaf() ? Traits::kLeafCapacity : kInnerCapacity;
    if (size_t{nodes.back().count} + nodes[nodes.size() - 2].count > capacity * 3 / 4) return;
    const Node right = std::move(nodes.back());
    const Node left = std::move(nodes[nodes.size() - 2]);
    nodes.resize(nodes.size() - 2);
    const auto merge = [&]<typename Element>(std::span<const Element> first, std::span<const Element> second) {
      std::vector<Element> elements(first.begin(), first.end());
      elements.insert(elements.end(), second.begin(), second.end());
      PackNodes(std::span(elements), left.height, nodes);
    };
    left.is_leaf() ? merge(left.items(), right.items()) : merge(left.children(), right.children());
  }

  // Appends the nodes that replace `node`.
  void UpdateNode(const Node& node, std::span<const Key> erasures, std::span<const Item> puts,
                  std::vector<Item>& buffer, std::vector<Node>& output) {
    if (node.is_leaf()) return UpdateLeaf(node, erasures, puts, buffer, output);
    std::vector<Node> children;
    children.reserve(node.count + 1);
    for (const Node& child : node.children()) {
      const Node* const next = &child == &node.children().back() ? nullptr : &child + 1;
      const auto is_in_child = [&](const Key& key) { return !next || key < next->first_key; };
      const auto child_erasures = TakeWhile(erasures, is_in_child);
      const auto child_puts = TakeWhile(puts, [&](const Item& item) { return is_in_child(GetKey(item)); });
      if (child_erasures.empty() && child_puts.empty()) {
        children.push_back(child);
      } else {
        UpdateNode(child, child_erasures, child_puts, buffer, children);
      }
      MergeLastNodesIfSmall(children);
    }
    PackNodes(std::span(children), node.height, output);
  }

  void UpdateLeaf(const Node& leaf, std::span<const Key> erasures, std::span<const Item> puts,
                  std::vector<Item>& buffer, std::vector<Node>& output) {
    if (leaf.count == 0) {
      size_ += puts.size();
      return PackNodes(puts, 0, output);
    }
    buffer.clear();
    buffer.reserve(leaf.count + puts.size());
    auto put = puts.begin();
    auto erasure = erasures.begin();
    for (const Item& item : leaf.items()) {
      const Key& key = GetKey(item);
      for (; put != puts.end() && GetKey(*put) < key; ++put) buffer.push_back(*put);
      while (erasure != erasures.end() && *erasure < key) ++erasure;
      if ((put == puts.end() || key < GetKey(*put)) && (erasure == erasures.end() || key < *erasure)) {
        buffer.push_back(item);
      }
    }
    buffer.insert(buffer.end(), put, puts.end());
    size_ = size_ + buffer.size() - leaf.count;
    PackNodes(std::span(buffer), 0, output);
  }

  Node root_;
  size_t size_ = 0;
};

template <typename KeyType, typename Value>
struct MapTraits {
  using Key = KeyType;
  using Item = std::pair<Key, Value>;
  using Summary = NoSummary;
  static constexpr size_t kLeafCapacity = 16;
  static Key GetKey(const Item& item) { return item.first; }
};

template <typename Key, typename Value>
using PersistentMap = PersistentTree<MapTraits<Key, Value>>;

template <typename ItemType, typename SummaryType, size_t kCapacity>
struct SetTraits {
  using Key = ItemType;
  using Item = ItemType;
  using Summary = SummaryType;
  static constexpr size_t kLeafCapacity = kCapacity;
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the tree passes only stored items.
  static const Key& GetKey(const Item& item) { return item; }
};

template <typename Item, typename Summary, size_t kLeafCapacity>
using PersistentSet = PersistentTree<SetTraits<Item, Summary, kLeafCapacity>>;

}  // namespace epochwall::policy
