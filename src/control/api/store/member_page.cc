#include "control/api/store/member_page.h"

#include <algorithm>

#include "control/api/store/row_keys.h"

namespace epochwall::api {
namespace {

// The length byte comes first, which also sorts IPv4 before IPv6.
void AppendMember(const IpPrefix& member, std::string& output) {
  const std::string bytes = member.Encode();
  output += static_cast<char>(bytes.size());
  output += bytes;
}

IpPrefix ConsumeMember(std::string_view& input) {
  const std::string_view bytes = input.substr(1, static_cast<uint8_t>(input.at(0)));
  input.remove_prefix(1 + bytes.size());
  return IpPrefix::Decode(bytes).value();
}

}  // namespace

std::string MakePageKey(uint64_t group, const IpPrefix& first_member) {
  std::string key = MakeKey(RowType::kMemberPage, group);
  AppendMember(first_member, key);
  return key;
}

IpPrefix GetFirstMember(std::string_view page_key) {
  page_key.remove_prefix(kNumberedKeyBytes);
  return ConsumeMember(page_key);
}

std::vector<IpPrefix> SubtractMembers(std::span<const IpPrefix> left, std::span<const IpPrefix> right) {
  std::vector<IpPrefix> difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference));
  return difference;
}

std::string EncodePage(std::span<const IpPrefix> members) {
  std::string page;
  for (const IpPrefix& member : members) AppendMember(member, page);
  return page;
}

std::vector<IpPrefix> DecodePage(std::string_view page) {
  std::vector<IpPrefix> members;
  DecodePage(page, members);
  return members;
}

void DecodePage(std::string_view page, std::vector<IpPrefix>& members) {
  while (!page.empty()) members.push_back(ConsumeMember(page));
}

std::string FormatPage(std::string_view page) {
  std::string text;
  while (!page.empty()) {
    text += '"';
    text += ConsumeMember(page).ToString();
    text += "\",";
  }
  return text;
}

}  // namespace epochwall::api
