#include "cli/client/policy_document.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <filesystem>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "cli/client/api_client.h"
#include "cli/client/input_file.h"

namespace epochwall::client {
namespace {

// YAML aliases and `addresses_file` let a small file declare far more than its size. A file that spells its
// items out, such as an export under a raised quota, may have more.
constexpr size_t kMaxRuleCount = 200000;
constexpr size_t kMaxAddressCount = 2000000;
constexpr size_t kMinItemBytes = 16;

constexpr std::string_view kDocumentFields[] = {"address_groups", "security_groups", "routers"};
constexpr std::string_view kRouterFields[] = {"routes"};
constexpr std::string_view kRouteFields[] = {"destination", "nexthop"};
constexpr std::string_view kSecurityGroupFields[] = {"description", "rules"};
constexpr std::string_view kAddressGroupFields[] = {"description", "shared", "addresses", "addresses_file"};

class PolicyReader {
 public:
  explicit PolicyReader(const std::string& path) : path_(path) {}

  PolicyDocument Read() {
    size_t byte_count = 0;
    const InputNode root = InputNode::Load(path_, &byte_count);
    rule_limit_ = std::max(kMaxRuleCount, byte_count / kMinItemBytes);
    address_limit_ = std::max(kMaxAddressCount, byte_count / kMinItemBytes);
    if (root.FindField("SecurityGroups")) root.Fail("this is AWS output; convert it with `epochwall import aws`");
    root.RefuseFieldsExcept(kDocumentFields);
    PolicyDocument document;
    for (const auto& [section_name, section] : root.ReadMap()) {
      for (const auto& [name, group] : section.ReadMap()) {
        if (name.empty())
          group.Fail(section_name == "routers" ? "the router's name is empty" : "the group's name is empty");
        if (section_name == "address_groups") {
          document.address_groups.push_back(ReadAddressGroup(name, group));
        } else if (section_name == "routers") {
          document.routers.push_back(ReadRouter(name, group));
        } else {
          document.security_groups.push_back(ReadSecurityGroup(name, group));
        }
      }
    }
    return document;
  }

 private:
  SecurityGroupSpec ReadSecurityGroup(const std::string& name, const InputNode& node) {
    node.RefuseFieldsExcept(kSecurityGroupFields);
    SecurityGroupSpec group{name, node.GetLocation(), node.ReadOptionalText("description")};
    for (const InputNode& rule_node : node.GetField("rules").ReadList()) {
      if (++rule_count_ > rule_limit_) rule_node.Fail(fmt::format("the file has more than {} rules", rule_limit_));
      for (RuleSpec& rule : ReadRule(rule_node)) group.rules.emplace(std::move(rule), rule_node.GetLocation());
    }
    return group;
  }

  static std::vector<RuleSpec> ReadRule(const InputNode& node) {
    node.RefuseFieldsExcept(kRuleFieldNames);
    RuleFields fields;
    for (const auto& [name, value] : node.ReadMap()) fields[name] = value.ReadText();
    // A stray "-" would otherwise allow all ingress.
    if (fields.empty()) node.Fail("the rule is empty; to allow everything, write `direction: ingress`");
    try {
      return ParseRuleFields(fields);
    } catch (const RuleFieldError& error) {
      node.GetField(error.field()).Fail(error.what());
    }
  }

  AddressGroupSpec ReadAddressGroup(const std::string& name, const InputNode& node) {
    node.RefuseFieldsExcept(kAddressGroupFields);
    AddressGroupSpec group{name, node.GetLocation(), node.ReadOptionalText("description")};
    if (const auto shared = node.FindField("shared")) group.is_shared = shared->ReadBoolean();
    const std::optional<InputNode> file = node.FindField("addresses_file");
    if (file) group.addresses = ReadPrefixList(std::filesystem::path(path_).parent_path() / file->ReadText());
    for (const InputNode& member : file ? node.ReadOptionalList("addresses") : node.GetField("addresses").ReadList()) {
      group.addresses.push_back(ParseText<IpPrefix>(member, "an IP address or prefix"));
    }
    address_count_ += group.addresses.size();
    if (address_count_ > address_limit_) node.Fail(fmt::format("the file has more than {} addresses", address_limit_));
    std::ranges::sort(group.addresses);
    group.addresses.erase(std::unique(group.addresses.begin(), group.addresses.end()), group.addresses.end());
    return group;
  }

  RouterSpec ReadRouter(const std::string& name, const InputNode& node) {
    node.RefuseFieldsExcept(kRouterFields);
    RouterSpec router{name, node.GetLocation()};
    for (const InputNode& route : node.GetField("routes").ReadList()) {
      if (++rule_count_ > rule_limit_)
        route.Fail(fmt::format("the file has more than {} rules and routes", rule_limit_));
      route.RefuseFieldsExcept(kRouteFields);
      router.routes.emplace(ParseText<IpPrefix>(route.GetField("destination"), "an IP address or prefix"),
                            ParseText<IpAddress>(route.GetField("nexthop"), "an IP address"));
    }
    return router;
  }

  template <typename Value>
  static Value ParseText(const InputNode& node, std::string_view expected) {
    std::string text = node.ReadText();
    absl::StripAsciiWhitespace(&text);
    const std::optional<Value> value = Value::Parse(text);
    if (!value) node.Fail(fmt::format("'{}' is not {}", text, expected));
    return *value;
  }

  const std::string& path_;
  size_t rule_limit_ = 0;
  size_t address_limit_ = 0;
  size_t rule_count_ = 0;
  size_t address_count_ = 0;
};

// Stands for "\U" until the emitter has finished, which cannot be given an escape sequence.
const std::string& GetEscapeMarker() {
  static const std::string marker = GenerateUuid();
  return marker;
}

// The emitter would replace a noncharacter by U+FFFD, and write a CR unquoted, which would be read as a line end.
void EmitText(const std::string& text, YAML::Emitter& output) {
  using boost::locale::conv::utf_to_utf;
  std::string escaped;
  for (const char32_t code : utf_to_utf<char32_t>(text)) {
    const bool is_noncharacter = (code & 0xfffe) == 0xfffe || (code >= 0xfdd0 && code <= 0xfdef);
    escaped += is_noncharacter ? fmt::format("{}{:08x}", GetEscapeMarker(), uint32_t{code})
                               : utf_to_utf<char>(std::u32string(1, code));
  }
  if (escaped != text || text.find('\r') != std::string::npos) output << YAML::DoubleQuoted;
  output << escaped;
}

void EmitRules(const SecurityGroupSpec& group, YAML::Emitter& output) {
  output << YAML::Key << "rules" << (group.rules.empty() ? YAML::Flow : YAML::Block) << YAML::BeginSeq;
  std::set<RuleSpec> written_rules;
  for (const auto& [rule, origin] : group.rules) {
    if (!written_rules.insert(rule).second) continue;
    RuleFields fields = FormatRuleFields(rule);
    // Two rules that differ only in IP version are written as one.
    if (auto ethertype = fields.extract("ethertype")) {
      const RuleSpec counterpart = ParseRuleFields(fields).back();
      if (!group.rules.contains(counterpart) || !written_rules.insert(counterpart).second) {
        fields.insert(std::move(ethertype));
      }
    }
    output << YAML::Flow << YAML::BeginMap;
    for (const std::string_view name : kRuleFieldNames) {
      if (const auto found = fields.find(name); found != fields.end()) EmitText(found->second, output << found->first);
    }
    output << YAML::EndMap;
  }
  output << YAML::EndSeq;
}

void EmitRouters(const std::vector<RouterSpec>& routers, YAML::Emitter& output) {
  output << YAML::Key << "routers" << YAML::BeginMap;
  for (const RouterSpec& router : routers) {
    EmitText(router.name, output << YAML::Key);
    output << YAML::BeginMap << YAML::Key << "routes" << (router.routes.empty() ? YAML::Flow : YAML::Block)
           << YAML::BeginSeq;
    for (const auto& [destination, next_hop] : router.routes) {
      output << YAML::Flow << YAML::BeginMap << "destination" << destination.ToString() << "nexthop"
             << next_hop.ToString() << YAML::EndMap;
    }
    output << YAML::EndSeq << YAML::EndMap;
  }
  output << YAML::EndMap;
}

}  // namespace

PolicyDocument ReadPolicyFile(const std::string& path) { return PolicyReader(path).Read(); }

std::string FormatPolicyFile(const PolicyDocument& document) {
  YAML::Emitter output;
  const auto begin_group = [&](const auto& group) {
    EmitText(group.name, output << YAML::Key);
    output << YAML::BeginMap;
    if (!group.description.empty()) EmitText(group.description, output << YAML::Key << "description");
  };
  output << YAML::BeginMap;
  if (!document.address_groups.empty()) {
    output << YAML::Key << "address_groups" << YAML::BeginMap;
    for (const AddressGroupSpec& group : document.address_groups) {
      begin_group(group);
      if (group.is_shared) output << YAML::Key << "shared" << true;
      output << YAML::Key << "addresses" << (group.addresses.empty() ? YAML::Flow : YAML::Block) << YAML::BeginSeq;
      for (const IpPrefix& prefix : group.addresses) output << prefix.ToString();
      output << YAML::EndSeq << YAML::EndMap;
    }
    output << YAML::EndMap;
  }
  if (!document.security_groups.empty()) {
    output << YAML::Key << "security_groups" << YAML::BeginMap;
    for (const SecurityGroupSpec& group : document.security_groups) {
      begin_group(group);
      EmitRules(group, output);
      output << YAML::EndMap;
    }
    output << YAML::EndMap;
  }
  if (!document.routers.empty()) EmitRouters(document.routers, output);
  output << YAML::EndMap;
  return absl::StrReplaceAll(output.c_str(), {{GetEscapeMarker(), "\\U"}}) + "\n";
}

}  // namespace epochwall::client
