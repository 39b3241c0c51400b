// Keeps a port's short-lived state in the table's storage, so that the switch's next process continues with it.
//
// All ports together get a small part of the storage. Beyond that, rows are in private memory and a restart loses them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "switch/conntrack/entry.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

enum class PortRowKind : uint8_t {
  kFirstFragment = 1,
  kPreviousHost = 2,
  kRedirectOrder = 3,
  kSenderOrder = 4,
  kOutsideFirstFragment = 5,
  kOutboundIpv4Id = 6,
  kInboundIpv4Id = 7
};

struct PortPage {
  static constexpr size_t kRowByteCount = conntrack::PageStore::kPageSize - 32;

  struct Owner {
    auto operator<=>(const Owner&) const = default;

    PortId port{};
    Epoch binding = 0;
    PortRowKind kind = PortRowKind::kFirstFragment;
  };

  Owner owner;
  uint32_t row_count = 0;
  conntrack::PageNumber number = 0;  // 0 in private memory.
  std::array<uint8_t, kRowByteCount> rows;
};
static_assert(sizeof(PortPage) == conntrack::PageStore::kPageSize);

// Thread-safe.
class PortPagePool {
 public:
  explicit PortPagePool(conntrack::PageStore& store);

  // These three concern the pages that the previous process left.
  bool HasInheritedPages(const PortPage::Owner& owner) const;
  std::vector<PortPage*> TakeInheritedPages(const PortPage::Owner& owner);
  void FreeInheritedPages();

  PortPage* AllocatePage(const PortPage::Owner& owner);
  void FreePage(PortPage* page);
  // From now on, FreePage leaves the storage's pages for the next process.
  void RetainPages() { retains_pages_ = true; }

 private:
  conntrack::PageStore& store_;
  const size_t max_page_count_;
  mutable std::mutex mutex_;
  size_t page_count_ = 0;  // In the storage.
  std::map<PortPage::Owner, std::vector<PortPage*>> inherited_pages_;
  bool retains_pages_ = false;
};

// Where the rows of one binding of a port are kept.
struct PortStorage {
  bool HasInheritedRows(PortRowKind kind) const { return pool->HasInheritedPages({port, binding, kind}); }

  PortPagePool* pool = nullptr;
  PortId port{};
  Epoch binding = 0;
};

// Starts with the previous process's rows. A row never moves, and lasts as long as this object.
template <typename Row>
class PortRows {
 public:
  PortRows(const PortStorage& storage, PortRowKind kind)
      : pool_(storage.pool), owner_{storage.port, storage.binding, kind}, pages_(pool_->TakeInheritedPages(owner_)) {}
  PortRows(const PortRows&) = delete;
  PortRows& operator=(const PortRows&) = delete;
  ~PortRows() {
    for (PortPage* page : pages_) pool_->FreePage(page);
  }

  Row& AddRow(const Row& value) {
    static_assert(std::is_trivially_copyable_v<Row>);
    if (pages_.empty() || pages_.back()->row_count >= kRowsPerPage) pages_.push_back(pool_->AllocatePage(owner_));
    PortPage& page = *pages_.back();
    Row& row = GetRows(page)[page.row_count] = value;
    conntrack::OrderStores();
    ++page.row_count;
    return row;
  }
  // In no particular order.
  std::vector<Row*> ListRows() const {
    std::vector<Row*> rows;
    for (PortPage* page : pages_) {
      for (uint32_t index = 0; index < std::min(page->row_count, kRowsPerPage); ++index)
        rows.push_back(GetRows(*page) + index);
    }
    return rows;
  }
  void SetBinding(Epoch binding) {
    owner_.binding = binding;
    for (PortPage* page : pages_) page->owner.binding = binding;
  }

 private:
  static constexpr uint32_t kRowsPerPage = PortPage::kRowByteCount / sizeof(Row);

  static Row* GetRows(PortPage& page) { return reinterpret_cast<Row*>(page.rows.data()); }

  PortPagePool* pool_;
  PortPage::Owner owner_;
  std::vector<PortPage*> pages_;
};

}  // namespace epochwall::datapath
