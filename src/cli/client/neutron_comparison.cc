#include "cli/client/neutron_comparison.h"

#include <set>

#include "absl/strings/ascii.h"
#include "common/ip_address.h"

namespace epochwall::client {
namespace {

bool IsEmpty(const json::value& value) { return value.is_null() || value == "" || value == json::array(); }

std::string NormalizeText(std::string_view text) {
  constexpr size_t kMacAddressLength = 17;
  if (const std::optional<IpPrefix> prefix = IpPrefix::Parse(text)) return prefix->ToString();
  const bool is_mac_address = text.size() == kMacAddressLength && std::ranges::count(text, ':') == 5;
  return is_mac_address ? absl::AsciiStrToLower(std::string(text)) : std::string(text);
}

// An address group may have 200,000 strings, so those are not compared in pairs.
json::array ListUnmatchedItems(const json::array& items, const json::array& others, const auto& is_match) {
  std::set<std::string> other_texts;
  for (const json::value& other : others) {
    if (other.is_string()) other_texts.insert(NormalizeText(other.get_string()));
  }
  json::array unmatched_items;
  for (const json::value& item : items) {
    if (item.is_string() ? !other_texts.contains(NormalizeText(item.get_string()))
                         : std::ranges::none_of(others, std::bind_front(is_match, std::cref(item))))
      unmatched_items.push_back(item);
  }
  return unmatched_items;
}

}  // namespace

const json::value& GetField(const json::value& resource, std::string_view field) {
  static const json::value kNull;
  const json::value* const value = resource.is_object() ? resource.get_object().if_contains(field) : nullptr;
  return value != nullptr ? *value : kNull;
}

bool IsEquivalent(const json::value& source, const json::value& copy) {
  if (IsEmpty(source) || IsEmpty(copy)) return IsEmpty(source) && IsEmpty(copy);
  if (source.is_string() && copy.is_string())
    return NormalizeText(source.get_string()) == NormalizeText(copy.get_string());
  if (source.is_object()) {
    return std::ranges::all_of(source.get_object(), [&](const json::key_value_pair& field) {
      return IsEquivalent(field.value(), GetField(copy, field.key()));
    });
  }
  if (!source.is_array()) return source == copy;
  const ListDifference difference = CompareLists(source, copy);
  return difference.missing_items.empty() && difference.extra_items.empty();
}

ListDifference CompareLists(const json::value& source, const json::value& copy) {
  static const json::array kEmptyList;
  const json::array& source_items = source.is_array() ? source.get_array() : kEmptyList;
  const json::array& copied_items = copy.is_array() ? copy.get_array() : kEmptyList;
  const auto is_copy_of = [](const json::value& item, const json::value& other) { return IsEquivalent(other, item); };
  return {ListUnmatchedItems(source_items, copied_items, IsEquivalent),
          ListUnmatchedItems(copied_items, source_items, is_copy_of)};
}

}  // namespace epochwall::client
