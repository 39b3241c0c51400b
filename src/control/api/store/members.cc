#include "control/api/store/members.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/api/request/api_error.h"
#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

// A page that a small change touches is likely to be touched again, and each time is decoded and logged whole.
constexpr size_t kSmallPageMembers = 16;

struct Page {
  std::string key;  // Empty if the group has no page.
  std::vector<IpPrefix> members;
  std::optional<IpPrefix> end;  // The first member of the next page.
};

Page FindPage(const RowStore& store, uint64_t group, const IpPrefix& prefix) {
  RowStore::MemberPage row = store.FindMemberPage(group, prefix);
  Page page{std::move(row.key), DecodePage(row.value)};
  if (!row.next_key.empty()) page.end = GetFirstMember(row.next_key);
  return page;
}

// Writes as few pages as possible, of equal size.
void WritePages(Edit& edit, uint64_t group, std::span<const IpPrefix> members, size_t max_size) {
  for (size_t page_count = (members.size() + max_size - 1) / max_size; page_count > 0; --page_count) {
    const size_t size = members.size() / page_count;
    edit.SetRow(MakePageKey(group, members.front()), EncodePage(members.first(size)));
    members = members.subspan(size);
  }
}

void CheckMembership(const Resource& group, const Page& page, std::span<const IpPrefix> prefixes, bool are_added) {
  for (const IpPrefix& prefix : prefixes) {
    if (std::ranges::binary_search(page.members, prefix) != are_added) continue;
    throw ApiError(are_added ? 400 : 404, are_added ? "AddressesAlreadyExist" : "AddressesNotFound",
                   fmt::format("addresses: {} is {} in the address group {}.", prefix.ToString(),
                               are_added ? "already" : "not", group.id()));
  }
}

}  // namespace

void ChangeMembers(Edit& edit, const Resource& group, std::span<const IpPrefix> prefixes, bool are_added) {
  std::vector<IpPrefix> members;
  while (!prefixes.empty()) {
    const Page page = FindPage(edit.GetStore(), group.number(), prefixes.front());
    const std::span<const IpPrefix> changed(prefixes.begin(),
                                            page.end ? std::ranges::lower_bound(prefixes, *page.end) : prefixes.end());
    prefixes = prefixes.subspan(changed.size());
    CheckMembership(group, page, changed, are_added);
    members.clear();
    std::ranges::set_symmetric_difference(page.members, changed, std::back_inserter(members));
    if (!page.key.empty()) edit.SetRow(page.key, std::nullopt);
    WritePages(edit, group.number(), members, changed.size() < kSmallPageMembers ? kSmallPageMembers : kMaxPageMembers);
  }
}

}  // namespace epochwall::api
