#include "cli/client/aws_import.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "cli/client/input_file.h"
#include "common/ip_protocol.h"
#include "control/api/protocols.h"

namespace epochwall::client {
namespace {

constexpr std::string_view kPermissionFields[] = {"IpProtocol", "FromPort",         "ToPort",       "IpRanges",
                                                  "Ipv6Ranges", "UserIdGroupPairs", "PrefixListIds"};
constexpr std::string_view kAny = "-1";

class Importer {
 public:
  AwsImport Import(const InputNode& root, const std::string& vpc_id) && {
    if (!root.ReadOptionalText("NextToken").empty()) {
      Omit(root.GetField("NextToken"), "the output is one page of several, so later groups are missing");
    }
    std::vector<InputNode> groups;
    for (const InputNode& group : root.GetField("SecurityGroups").ReadList()) {
      if (vpc_id.empty() || group.ReadOptionalText("VpcId") == vpc_id) groups.push_back(group);
    }
    if (groups.empty()) root.Fail(vpc_id.empty() ? "has no security groups" : "has no security groups in " + vpc_id);
    AssignNames(groups);
    for (const InputNode& group : groups) ImportGroup(group);
    return std::move(result_);
  }

 private:
  void Omit(const InputNode& node, std::string_view problem) {
    result_.omissions.push_back(fmt::format("{}: {}", node.GetLocation(), problem));
  }

  // AWS names are unique only within a VPC.
  void AssignNames(const std::vector<InputNode>& groups) {
    std::map<std::string, int> name_counts;
    for (const InputNode& group : groups) ++name_counts[group.GetField("GroupName").ReadText()];
    for (const InputNode& group : groups) {
      const std::string id = group.GetField("GroupId").ReadText();
      const std::string name = group.GetField("GroupName").ReadText();
      if (names_by_id_.emplace(id, name_counts[name] > 1 ? fmt::format("{}-{}", name, id) : name).second) continue;
      group.GetField("GroupId").Fail(fmt::format("'{}' appears twice", id));
    }
  }

  void ImportGroup(const InputNode& node) {
    SecurityGroupSpec group{names_by_id_.at(node.GetField("GroupId").ReadText()), node.GetLocation(),
                            node.ReadOptionalText("Description")};
    for (const InputNode& permission : node.GetField("IpPermissions").ReadList()) {
      ImportPermission(permission, "ingress", group);
    }
    for (const InputNode& permission : node.GetField("IpPermissionsEgress").ReadList()) {
      ImportPermission(permission, "egress", group);
    }
    result_.document.security_groups.push_back(std::move(group));
  }

  // As in Neutron, a range starts at 1 or above, and only the full range, 1-65535, also matches port 0.
  std::vector<std::string> ReadPortRanges(const InputNode& permission, const std::string& group_name) {
    const int32_t first = permission.GetField("FromPort").ReadInteger();
    const int32_t last = permission.GetField("ToPort").ReadInteger();
    if (first == 1 && last == UINT16_MAX) return {"1", "2-65535"};
    if (first != 0) return {fmt::format("{}-{}", first, last)};
    if (last != UINT16_MAX) {
      Omit(permission.GetField("FromPort"),
           fmt::format("port 0 is omitted from the range 0-{} of '{}': only a rule for all ports matches it", last,
                       group_name));
    }
    if (last == 0) return {};
    return {fmt::format("1-{}", last)};
  }

  std::vector<RuleFields> ReadServices(const InputNode& permission, const std::string& group_name) {
    const std::string name(absl::StripAsciiWhitespace(permission.GetField("IpProtocol").ReadText()));
    if (name == kAny) return {RuleFields()};
    const std::optional<uint8_t> protocol = api::ParseProtocol(name);
    if (!protocol) permission.GetField("IpProtocol").Fail(fmt::format("'{}' is not a protocol", name));
    RuleFields fields = {{"protocol", api::FormatProtocol(*protocol)}};
    if (*protocol == IPPROTO_TCP || *protocol == IPPROTO_UDP) {
      std::vector<RuleFields> services;
      for (const std::string& range : ReadPortRanges(permission, group_name))
        services.emplace_back(fields)["dst_port"] = range;
      return services;
    }
    // AWS ignores the ports of all other protocols.
    if (!IsIcmp(*protocol) || (*protocol == IPPROTO_ICMPV6 && !permission.FindField("FromPort"))) return {fields};
    const std::string type = std::to_string(permission.GetField("FromPort").ReadInteger());
    const std::string code = std::to_string(permission.GetField("ToPort").ReadInteger());
    if (type != kAny) fields["icmp_type"] = type;
    if (code != kAny) fields["icmp_code"] = code;
    // Unlike Neutron's, AWS's `icmp` never means ICMPv6.
    if (*protocol == IPPROTO_ICMP) fields["ethertype"] = "IPv4";
    return {fields};
  }

  void ImportPermission(const InputNode& permission, const char* direction, SecurityGroupSpec& group) {
    permission.RefuseFieldsExcept(kPermissionFields);
    const std::vector<RuleFields> services = ReadServices(permission, group.name);
    const auto add_rule = [&](const InputNode& peer, const char* field, const std::string& value) {
      for (RuleFields fields : services) {
        fields["direction"] = direction;
        fields[field] = value;
        fields["description"] = peer.ReadOptionalText("Description");
        AddRule(peer, fields, group);
      }
    };
    for (const InputNode& range : permission.ReadOptionalList("IpRanges")) {
      add_rule(range, "remote_ip", range.GetField("CidrIp").ReadText());
    }
    for (const InputNode& range : permission.ReadOptionalList("Ipv6Ranges")) {
      add_rule(range, "remote_ip", range.GetField("CidrIpv6").ReadText());
    }
    for (const InputNode& pair : permission.ReadOptionalList("UserIdGroupPairs")) {
      const std::string id = pair.GetField("GroupId").ReadText();
      if (const auto found = names_by_id_.find(id); found != names_by_id_.end()) {
        add_rule(pair, "remote_group", found->second);
      } else {
        Omit(pair, fmt::format("a rule of '{}' is omitted: group {} is not among those imported", group.name, id));
      }
    }
    for (const InputNode& list : permission.ReadOptionalList("PrefixListIds")) {
      Omit(list, fmt::format("a rule of '{}' is omitted: the file lacks the addresses of prefix list {}", group.name,
                             list.GetField("PrefixListId").ReadText()));
    }
  }

  void AddRule(const InputNode& node, const RuleFields& fields, SecurityGroupSpec& group) {
    try {
      for (RuleSpec& rule : ParseRuleFields(fields)) group.rules.emplace(std::move(rule), node.GetLocation());
    } catch (const RuleFieldError& error) {
      Omit(node, fmt::format("a rule of '{}' is omitted: {} {}", group.name, error.field(), error.what()));
    }
  }

  AwsImport result_;
  std::map<std::string, std::string> names_by_id_;
};

}  // namespace

AwsImport ImportAwsSecurityGroups(const std::string& path, const std::string& vpc_id) {
  return Importer().Import(InputNode::Load(path), vpc_id);
}

}  // namespace epochwall::client
