#include "control/api/resources/list_filter.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "common/ip_protocol.h"
#include "control/api/protocols.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/rendering.h"

namespace epochwall::api {
namespace {

using Values = std::vector<std::string>;

// For the filters that compare every value with every resource.
constexpr size_t kMaxScannedValues = 16;

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

bool IsTagFilter(std::string_view name) { return IsOneOf(name, {"tags", "tags-any", "not-tags", "not-tags-any"}); }

bool MatchesTags(std::string_view filter, const Values& tags, const Resource& resource) {
  const auto has_tag = [&](const std::string& tag) { return std::ranges::binary_search(resource.tags(), tag); };
  const bool found = filter.ends_with("-any") ? std::ranges::any_of(tags, has_tag) : std::ranges::all_of(tags, has_tag);
  return found != filter.starts_with("not-");
}

// Values are "ip_address=X", "ip_address_substr=X" and "subnet_id=X". Every key must match one of the fixed IPs.
bool MatchesFixedIps(const json::array& fixed_ips, const Values& values) {
  std::map<std::string, bool> key_matches;
  for (const std::string& value : values) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(value, absl::MaxSplits('=', 1));
    key_matches[parts.first] |= std::ranges::any_of(fixed_ips, [&](const json::value& fixed_ip) {
      const json::string& actual = fixed_ip.at(parts.first == "subnet_id" ? "subnet_id" : "ip_address").get_string();
      return parts.first == "ip_address_substr" ? actual.find(parts.second) != json::string::npos
                                                : actual == parts.second;
    });
  }
  return std::ranges::all_of(key_matches, [](const auto& entry) { return entry.second; });
}

// `values` is sorted.
bool MatchesValue(const json::value& actual, const Values& values) {
  if (const json::array* items = actual.if_array()) {
    return std::ranges::any_of(*items, [&](const json::value& item) { return MatchesValue(item, values); });
  }
  if (actual.is_string()) return std::ranges::binary_search(values, std::string_view(actual.get_string()));
  return std::ranges::binary_search(values, actual.is_null() ? "" : json::serialize(actual));
}

// A rule shows its protocol as it was entered, so this compares what each value would mean in that rule.
bool MatchesProtocol(const proto::Rule& rule, const Values& values) {
  return std::ranges::any_of(values, [&](const std::string& value) {
    if (value.empty() || IsAnyProtocol(value)) return !rule.has_protocol();
    const std::optional<uint8_t> protocol = ParseProtocol(value);
    if (!protocol || !rule.has_protocol()) return false;
    return rule.protocol() == (rule.ipv6() && IsIcmp(*protocol) ? uint8_t{IPPROTO_ICMPV6} : *protocol);
  });
}

bool MatchesField(const std::string& name, const Values& values, const json::object& object) {
  if (name == "changed_since") return std::string_view(object.at("updated_at").get_string()) >= values.back();
  if (name == "fixed_ips") return MatchesFixedIps(object.at(name).get_array(), values);
  return MatchesValue(object.at(name), values);
}

std::string CanonicalizeAddress(const std::string& text) {
  const auto address = IpAddress::Parse(text);
  return address ? address->ToString() : text;
}

// A filter accepts every spelling that a create does. An invalid value stays as it is, and matches nothing.
std::string CanonicalizeText(const std::string& name, const std::string& value) {
  constexpr std::string_view kAddressKey = "ip_address=";
  if (name == "fixed_ips" && value.starts_with(kAddressKey)) {
    return fmt::format("{}{}", kAddressKey, CanonicalizeAddress(value.substr(kAddressKey.size())));
  }
  if (IsOneOf(name, {"gateway_ip", "dns_nameservers"})) return CanonicalizeAddress(value);
  if (name == "mac_address") return CanonicalizeMacAddress(value).value_or(value);
  if (IsOneOf(name, {"cidr", "normalized_cidr", "remote_ip_prefix"})) return CanonicalizePrefix(value).value_or(value);
  const std::string lower_case = absl::AsciiStrToLower(value);
  if (name == "ethertype" && lower_case.starts_with("ip")) return "IP" + lower_case.substr(2);
  return IsOneOf(name, {"protocol", "direction", "action"}) ? lower_case : value;
}

// Returns `value` in the form that it is compared in.
std::string NormalizeValue(const std::string& name, const std::string& value, const json::object& fields) {
  // As times are rendered, text order is time order.
  if (name == "changed_since" && fields.contains("updated_at")) return FormatTime(ReadTime(name, json::value(value)));
  const json::value* example = fields.if_contains(name);
  if (example == nullptr || example->is_object() || HoldsObjects(name)) {
    ThrowBadRequest(fmt::format("{} (with value {}) is invalid attribute for filtering.", Quote(name), Quote(value)));
  }
  if (name == "fixed_ips" && !IsOneOf(std::string_view(value).substr(0, value.find('=') + 1),
                                      {"ip_address=", "ip_address_substr=", "subnet_id="})) {
    ThrowInvalidInput(name, value, "does not start with ip_address=, ip_address_substr= or subnet_id=");
  }
  if (example->is_bool()) return ReadBoolean(name, json::value(value)) ? "true" : "false";
  return CanonicalizeText(name, value);
}

}  // namespace

bool HoldsObjects(std::string_view field) {
  return IsOneOf(field, {"address_claims", "allocation_pools", "allowed_address_pairs", "external_gateway_info",
                         "extra_dhcp_opts", "host_routes", "routes", "rules", "security_group_deny_rules",
                         "security_group_rules", "snat_blocks", "tokens"});
}

json::object RenderEmptyResource(const View& view, const ResourceType& type) {
  Resource resource;
  // The enumerators of a oneof are its field numbers.
  Resource::GetReflection()->MutableMessage(&resource, Resource::GetDescriptor()->FindFieldByNumber(type.names.kind));
  return RenderResource(type, &view.GetStore(), resource);
}

ListFilter::ListFilter(const View& view, const ResourceType& type, const Call& call) : view_(view), type_(type) {
  const json::object fields = RenderEmptyResource(view, type);
  for (const auto& [name, value] : call.parameters) {
    if (IsOneOf(name, {"fields", "limit", "marker", "page_reverse", "sort_key", "sort_dir"})) continue;
    Values& values = conditions_[name];
    if (IsTagFilter(name)) {
      for (const absl::string_view tag : absl::StrSplit(value, ',')) values.emplace_back(tag);
      continue;
    }
    if (values.empty()) rendered_fields_.push_back(name == "changed_since" ? "updated_at" : name);
    values.push_back(NormalizeValue(name, value, fields));
  }
  for (auto& [name, values] : conditions_) {
    std::ranges::sort(values);
    values.erase(std::unique(values.begin(), values.end()), values.end());
    if (values.size() > kMaxScannedValues && (IsTagFilter(name) || name == "fixed_ips")) {
      ThrowBadRequest(
          fmt::format("The filter {} has {} values; the limit is {}.", name, values.size(), kMaxScannedValues));
    }
  }
}

const Values* ListFilter::FindValues(const std::string& field) const {
  const auto condition = conditions_.find(field);
  return condition == conditions_.end() ? nullptr : &condition->second;
}

std::optional<std::vector<uint64_t>> ListFilter::ListByIndexedField() const {
  struct IndexedField {
    const char* name;
    ResourceKind kind;  // Of the resource whose ID is the value.
    Index index;
  };
  const std::array<IndexedField, 9> indexed_fields = {{
      {"id", type_.names.kind, Index::kId},
      {"security_group_id", Resource::kSecurityGroup, Index::kReference},
      {"binding:host_id", Resource::kHost, Index::kReference},
      {"security_groups", Resource::kSecurityGroup, Index::kReference},
      {"remote_group_id", Resource::kSecurityGroup, Index::kRemote},
      {"remote_address_group_id", Resource::kAddressGroup, Index::kRemote},
      {"network_id", Resource::kNetwork, Index::kReference},
      {"project_id", Resource::kProjectSettings, Index::kProject},
      {"tenant_id", Resource::kProjectSettings, Index::kProject},
  }};
  for (const IndexedField& field : indexed_fields) {
    const Values* ids = FindValues(field.name);
    if (ids == nullptr || std::ranges::find(*ids, "") != ids->end()) continue;
    std::vector<uint64_t> numbers;
    for (const std::string& id : *ids) {
      const auto owner = view_.GetStore().FindResource(field.kind, id);
      if (!owner) continue;
      // The index of a host or a shared group spans projects. A tenant's own list costs it less and reveals nothing.
      if (!view_.GetCaller().IsOperator() && owner->project().number() != ToNumber(view_.GetCaller().tenant)) {
        return std::nullopt;
      }
      std::vector<uint64_t> found = {owner->number()};
      if (field.index == Index::kReference)
        found = view_.GetIndex().List(field.index, owner->number(), type_.names.kind);
      if (field.index == Index::kRemote) found = view_.GetIndex().List(field.index, owner->number(), 0);
      if (field.index == Index::kProject) found = view_.GetIndex().List(field.index, type_.names.kind, owner->number());
      numbers.insert(numbers.end(), found.begin(), found.end());
    }
    return numbers;
  }
  return std::nullopt;
}

std::vector<uint64_t> ListFilter::ListCandidates(std::optional<uint64_t> marker) const {
  std::optional<std::vector<uint64_t>> numbers;
  const Values* names = FindValues("name");
  if (names != nullptr && std::ranges::find(*names, "") == names->end()) {
    numbers.emplace();
    for (const std::string& name : *names) {
      std::ranges::copy(view_.ListByName(type_.names.kind, name), std::back_inserter(*numbers));
    }
  } else {
    numbers = ListByIndexedField();
  }
  if (!numbers) return view_.List(type_.names.kind);
  if (marker) numbers->push_back(*marker);
  std::ranges::sort(*numbers);
  numbers->erase(std::unique(numbers->begin(), numbers->end()), numbers->end());
  return std::move(*numbers);
}

bool ListFilter::Matches(const Resource& resource) const {
  if (!view_.IsVisible(resource)) return false;
  const json::object object =
      rendered_fields_.empty() ? json::object() : RenderResource(type_, &view_.GetStore(), resource, rendered_fields_);
  return std::ranges::all_of(conditions_, [&](const auto& condition) {
    const auto& [name, values] = condition;
    if (name == "protocol") return MatchesProtocol(resource.rule().rule(), values);
    return IsTagFilter(name) ? MatchesTags(name, values, resource) : MatchesField(name, values, object);
  });
}

}  // namespace epochwall::api
