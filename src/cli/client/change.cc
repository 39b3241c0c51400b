#include "cli/client/change.h"

#include <fmt/format.h>

#include "absl/strings/str_replace.h"
#include "cli/client/api_client.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

constexpr size_t kMaxPrintedAddressCount = 10;
constexpr std::string_view kMetadataFields[] = {"epoch", "revision_number", "updated_at"};

// Of a floating IP, a subnet or a port, such as a router's interface. Empty for other resources.
std::string DescribeAddresses(const json::value& resource) {
  if (!resource.is_object()) return {};
  std::vector<std::string> addresses;
  for (const char* const field : {"floating_ip_address", "cidr"}) {
    if (std::string address = GetText(resource, field); !address.empty()) addresses.push_back(std::move(address));
  }
  if (const json::value* const fixed_ips = resource.get_object().if_contains("fixed_ips")) {
    for (const json::value& fixed_ip : fixed_ips->as_array()) addresses.push_back(GetText(fixed_ip, "ip_address"));
  }
  return addresses.empty() ? "" : fmt::format(" ({})", fmt::join(addresses, ", "));
}

std::string DescribeSubject(const json::value& change, const GroupNames& names) {
  const std::string type = GetText(change, "type");
  const json::value& resource = change.at(change.at("after").is_null() ? "before" : "after");
  if (type == kRules.singular) {
    return fmt::format("rule in {}: {}", GetGroupName(names, GetText(resource, "security_group_id")),
                       DescribeRule(ParseNeutronRule(resource), names));
  }
  std::string name = GetText(change, "name");
  if (name.empty()) name = GetText(change, "id") + DescribeAddresses(resource);
  return fmt::format("{} {}", absl::StrReplaceAll(type, {{"_", " "}}), name);
}

std::string FormatValue(const json::value& value, std::string_view field, const GroupNames& names) {
  if (field != "security_groups") return json::serialize(value);
  std::vector<std::string> groups;
  for (const json::value& id : value.as_array()) groups.push_back(GetGroupName(names, std::string(id.as_string())));
  return fmt::format("[{}]", fmt::join(groups, ", "));
}

std::vector<std::string> DescribeDetails(const json::value& change, const GroupNames& names) {
  std::vector<std::string> lines;
  if (change.at("before").is_object() && change.at("after").is_object()) {
    for (const auto& [field, after] : change.at("after").as_object()) {
      const json::value* const before = change.at("before").as_object().if_contains(field);
      if (!before || *before == after || std::ranges::count(kMetadataFields, std::string_view(field)) > 0) continue;
      lines.push_back(fmt::format("{}: {} -> {}", std::string_view(field), FormatValue(*before, field, names),
                                  FormatValue(after, field, names)));
    }
  }
  for (const auto& [sign, field] : {std::pair('-', "removed_addresses"), std::pair('+', "added_addresses")}) {
    const json::value* const addresses = change.as_object().if_contains(field);
    const size_t count = addresses ? addresses->as_array().size() : 0;
    for (size_t index = 0; index < std::min(count, kMaxPrintedAddressCount); ++index) {
      lines.push_back(fmt::format("{} {}", sign, addresses->at(index).as_string().c_str()));
    }
    if (count > kMaxPrintedAddressCount)
      lines.push_back(fmt::format("{} {} more", sign, count - kMaxPrintedAddressCount));
  }
  return lines;
}

}  // namespace

void CollectGroupNames(const json::array& changes, GroupNames& names) {
  for (const json::value& change : changes) {
    const std::string type = GetText(change, "type");
    if (!type.ends_with("_group")) continue;
    const auto kind =
        type == kAddressGroups.singular ? RuleSpec::Remote::kAddressGroup : RuleSpec::Remote::kSecurityGroup;
    names.try_emplace({kind, GetText(change, "id")}, GetText(change, "name"));
  }
}

void PrintChanges(const json::array& changes, const GroupNames& names, std::string_view indent) {
  for (const json::value& change : changes) {
    const std::string action = GetText(change, "action");
    const char sign = action == "create" ? '+' : action == "delete" ? '-' : '~';
    fmt::print("{}{} {}\n", indent, sign, EscapeText(DescribeSubject(change, names)));
    for (const std::string& line : DescribeDetails(change, names)) fmt::print("{}    {}\n", indent, EscapeText(line));
  }
}

}  // namespace epochwall::client
