#include "cli/client/plan_steps.h"

#include "control/api/parsed_request.h"
#include "control/api/resources/quotas.h"
#include "control/api/store/edit.h"

namespace epochwall::client {
namespace {

constexpr size_t kAddressesPerOperation = 50'000;
constexpr size_t kEnvelopeBytes = 64;

json::array* FindAddresses(json::value& operation) {
  boost::system::error_code error;
  for (const char* const pointer : {"/body/addresses", "/body/address_group/addresses"}) {
    if (json::value* addresses = operation.find_pointer(pointer, error)) return &addresses->as_array();
  }
  return nullptr;
}

void CountUsage(PlanUnit& unit, std::string_view quota, int64_t change, const std::string& group_id = "") {
  unit.usage_changes.emplace_back(QuotaUsage::key_type(quota, group_id), change);
}

void AppendOperation(PlanUnit& unit, json::value operation, const std::string& origin) {
  const std::string path = GetText(operation, "path");
  if (const json::array* addresses = FindAddresses(operation); addresses != nullptr && !addresses->empty()) {
    unit.address_count += addresses->size();
    const std::vector<std::string> segments = api::Call::Parse("PUT", path).segments;
    const int64_t change = segments.back() == "remove_addresses" ? -std::ssize(*addresses) : std::ssize(*addresses);
    CountUsage(unit, api::kAddressesQuota, change);
    CountUsage(unit, api::kAddressesPerGroupQuota, change, segments.at(2));
  }
  for (const Collection& collection : {kSecurityGroups, kAddressGroups}) {
    if (GetText(operation, "method") == "POST" && path.starts_with(collection.path))
      CountUsage(unit, collection.singular, 1);
  }
  unit.byte_count += json::serialize(operation).size() + 1;
  unit.operations.push_back(std::move(operation));
  unit.origins.push_back(origin);
}

class PlanDivider {
 public:
  PlanDivider(const Plan& plan, const std::set<std::string>& unused_group_ids) : unused_group_ids_(unused_group_ids) {
    for (const json::value& change : plan.changes) changes_[{GetText(change, "type"), GetText(change, "id")}] = &change;
    for (size_t index = 0; index < plan.operations.size(); ++index)
      AddOperation(plan.operations[index], plan.origins[index]);
  }

  std::vector<PlanUnit> TakeUnits() && {
    if (!mixed_unit_.operations.empty()) units_.push_back(std::move(mixed_unit_));
    std::ranges::stable_sort(units_, {}, &PlanUnit::effect);
    return std::move(units_);
  }

 private:
  void AddUnit(Effect effect, json::value operation, const std::string& origin) {
    AppendOperation(units_.emplace_back(PlanUnit{effect}), std::move(operation), origin);
  }

  void AddOperation(const json::value& operation, const std::string& origin) {
    const std::string path = GetText(operation, "path");
    const std::string method = GetText(operation, "method");
    if (path.starts_with(kRules.path)) {
      const std::string id =
          method == "POST" ? GetText(operation.at("body").at(kRules.singular), "id") : path.substr(path.rfind('/') + 1);
      return AddRuleOperation(operation, origin, *changes_.at({std::string(kRules.singular), id}));
    }
    if (path.starts_with(kRouters.path)) return AppendOperation(mixed_unit_, operation, origin);
    if (method == "DELETE") return AddUnit(Effect::kCleanup, operation, origin);
    if (const std::string group_id = FindChangedAddressGroup(operation); !group_id.empty()) {
      if (!unused_group_ids_.contains(group_id)) return AppendOperation(mixed_unit_, operation, origin);
      return AddAddressChanges(path.substr(0, path.find('?')), operation.at("body").at("addresses").as_array(), origin);
    }
    if (method == "POST" && path.starts_with(kAddressGroups.path)) return AddNewAddressGroup(operation, origin);
    AddUnit(Effect::kPreparation, operation, origin);
  }

  void AddNewAddressGroup(json::value creation, const std::string& origin) {
    const json::array addresses = std::exchange(*FindAddresses(creation), json::array());
    const std::string path =
        JoinPath(kAddressGroups.path, GetText(creation.at("body").at(kAddressGroups.singular), "id"));
    AddUnit(Effect::kPreparation, std::move(creation), origin);
    AddAddressChanges(path + "/add_addresses", addresses, origin);
  }

  // For a group that no rule names yet.
  void AddAddressChanges(const std::string& path, const json::array& addresses, const std::string& origin) {
    for (size_t first = 0; first < addresses.size(); first += kAddressesPerOperation) {
      const json::array part(addresses.begin() + first,
                             addresses.begin() + std::min(addresses.size(), first + kAddressesPerOperation));
      Plan change;
      change.AddOperation("PUT", path, {{"addresses", part}}, origin);
      AddUnit(Effect::kPreparation, std::move(change.operations.front()), origin);
    }
  }

  void AddRuleOperation(const json::value& operation, const std::string& origin, const json::value& change) {
    const bool is_creation = change.at("before").is_null();
    json::object rule = change.at(is_creation ? "after" : "before").as_object();
    const auto group_id = json::value_to<std::string>(rule.at("security_group_id"));
    const auto group = changes_.find({std::string(kSecurityGroups.singular), group_id});
    Effect effect = is_creation == (rule.at("action") == "allow") ? Effect::kRelaxation : Effect::kRestriction;
    if (group != changes_.end() && group->second->at("before").is_null()) effect = Effect::kPreparation;
    // A new description deletes a rule and creates the same one.
    rule.erase("description");
    const auto [entry, is_first] = rule_unit_indexes_.try_emplace(json::serialize(rule), units_.size());
    if (is_first) units_.push_back({effect});
    PlanUnit& unit = units_[entry->second];
    AppendOperation(unit, operation, origin);
    CountUsage(unit, kRules.singular, is_creation ? 1 : -1);
    CountUsage(unit, api::kRulesPerGroupQuota, is_creation ? 1 : -1, group_id);
  }

  const std::set<std::string>& unused_group_ids_;
  std::map<std::pair<std::string, std::string>, const json::value*> changes_;  // By resource type and ID.
  std::map<std::string, size_t> rule_unit_indexes_;
  std::vector<PlanUnit> units_;
  PlanUnit mixed_unit_{Effect::kMixed};
};

}  // namespace

std::string FindChangedAddressGroup(const json::value& operation) {
  const json::value* const body = operation.as_object().if_contains("body");
  if (body == nullptr || !body->as_object().contains("addresses")) return "";
  return api::Call::Parse("PUT", GetText(operation, "path")).segments.at(2);
}

std::vector<PlanUnit> DividePlan(const Plan& plan, const std::set<std::string>& unused_group_ids) {
  return PlanDivider(plan, unused_group_ids).TakeUnits();
}

size_t CountFittingUnits(std::span<const PlanUnit> units) {
  size_t operation_count = 0;
  size_t address_count = 0;
  size_t byte_count = kEnvelopeBytes;
  for (size_t index = 0; index < units.size(); ++index) {
    operation_count += units[index].operations.size();
    address_count += units[index].address_count;
    byte_count += units[index].byte_count;
    if (operation_count > api::kMaxResourcesPerEdit || address_count > api::kMaxMembersPerEdit ||
        byte_count > api::kMaxRequestBodyBytes)
      return index;
  }
  return units.size();
}

std::map<std::string, int64_t> ComputePeakUsage(std::span<const PlanUnit> units, QuotaUsage usage) {
  std::map<std::string, int64_t> peaks;
  for (const PlanUnit& unit : units) {
    for (const auto& [key, change] : unit.usage_changes) {
      const int64_t used = usage[key] += change;
      if (change > 0) peaks[key.first] = std::max(peaks[key.first], used);
    }
  }
  return peaks;
}

Plan JoinUnits(std::span<const PlanUnit> units) {
  Plan plan;
  for (const PlanUnit& unit : units) {
    plan.operations.insert(plan.operations.end(), unit.operations.begin(), unit.operations.end());
    plan.origins.insert(plan.origins.end(), unit.origins.begin(), unit.origins.end());
  }
  return plan;
}

}  // namespace epochwall::client
