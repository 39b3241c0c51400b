#include "switch/conntrack/page_store.h"

#include <algorithm>
#include <stdexcept>

#include "common/crypto.h"
#include "switch/conntrack/entry.h"

namespace epochwall::conntrack {
namespace {

constexpr std::array<char, 8> kMagic = {'E', 'W', 'S', 'T', 'A', 'T', 'E', '\n'};
constexpr uint32_t kFormatVersion = 4;  // See docs/formats.md, "Versions".
constexpr uint32_t kMinFormatVersion = 3;
constexpr PageNumber kInitialPageCount = 2;

}  // namespace

PageStore::PageStore(Storage& storage, std::string_view identity) : storage_(storage) {
  Header initial{kMagic, kFormatVersion, kInitialPageCount};
  std::ranges::copy(ComputeSha256(identity), initial.identity_digest.begin());
  const std::span<uint8_t> bytes = storage.GetBytes();
  const size_t stored_page_count = bytes.size() / kPageSize;
  const auto* stored = stored_page_count >= kInitialPageCount ? reinterpret_cast<Header*>(&bytes[kPageSize]) : nullptr;
  const bool is_valid = stored != nullptr && stored->magic == kMagic && stored->version >= kMinFormatVersion &&
                        stored->version <= kFormatVersion && stored->identity_digest == initial.identity_digest &&
                        stored->page_count >= kInitialPageCount && stored->page_count <= stored_page_count;
  was_discarded_ = !is_valid && !bytes.empty();
  if (was_discarded_) storage.Release(0, stored_page_count * kPageSize);
  if (!is_valid && !storage.Allocate(0, kInitialPageCount * kPageSize)) {
    throw std::runtime_error("the connection table's storage has no room for its header");
  }
  base_ = storage.GetBytes().data();
  header_ = reinterpret_cast<Header*>(GetPage(1));
  if (!is_valid) *header_ = initial;
  for (PageNumber page = page_count() - 1; page > 0; --page) {
    if (!IsReserved(page) && GetTag(page) == kFreeTag) free_pages_.push_back(page);
  }
}

void PageStore::UpgradeFormat(absl::FunctionRef<void()> convert_entries) {
  if (header_->version == kFormatVersion) return;
  header_->version = 0;
  OrderStores();
  convert_entries();
  OrderStores();
  header_->version = kFormatVersion;
  OrderStores();
}

PageNumber PageStore::AllocatePage(uint32_t tag) {
  const std::lock_guard lock(mutex_);
  PageNumber page = 0;
  // A storage without room for a freed page may have reserved new ones.
  if (!free_pages_.empty() && AllocateZeroed(free_pages_.back())) {
    page = free_pages_.back();
    free_pages_.pop_back();
  } else {
    do {
      if (!AllocateZeroed(page_count())) return 0;
      page = header_->page_count++;
    } while (IsReserved(page));
  }
  OrderStores();
  *LocateTag(page) = tag;
  return page;
}

void PageStore::FreePage(PageNumber page) {
  const std::lock_guard lock(mutex_);
  *LocateTag(page) = kFreeTag;
  OrderStores();
  storage_.Release(page * kPageSize, kPageSize);
  free_pages_.push_back(page);
}

}  // namespace epochwall::conntrack
