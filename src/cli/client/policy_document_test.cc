#include "cli/client/policy_document.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "cli/client/aws_import.h"
#include "cli/client/input_file.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/files.h"

namespace epochwall::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class InputFileTest : public ::testing::Test {
 protected:
  ~InputFileTest() override { std::filesystem::remove(path_); }

  const std::string& WriteInput(std::string_view contents) {
    WriteFileAtomically(path_, contents, 0600, /*sync=*/false);
    return path_;
  }

  static std::vector<std::string> DescribeRules(const SecurityGroupSpec& group) {
    std::vector<std::string> lines;
    for (const auto& [rule, origin] : group.rules) lines.push_back(DescribeRule(rule, {}));
    return lines;
  }

  std::vector<std::string> ReadRule(const std::string& fields) {
    return DescribeRules(
        ReadPolicyFile(WriteInput("security_groups: {g: {rules: [{" + fields + "}]}}")).security_groups.at(0));
  }

 private:
  std::string path_ = ::testing::TempDir() + "epochwall-input-" + std::to_string(getpid());
};

TEST_F(InputFileTest, RuleCoversBothVersionsUnlessAFieldSelectsOne) {
  EXPECT_THAT(ReadRule("action: Deny, protocol: 6, dst_port: 22"),
              ElementsAre("deny ingress IPv4 tcp 22 from anywhere", "deny ingress IPv6 tcp 22 from anywhere"));
  EXPECT_THAT(ReadRule("protocol: icmp"),
              ElementsAre("allow ingress IPv4 icmp from anywhere", "allow ingress IPv6 ipv6-icmp from anywhere"));
  EXPECT_THAT(ReadRule("protocol: icmp, icmp_type: 3, icmp_code: 4"),
              ElementsAre("allow ingress IPv4 icmp type 3 code 4 from anywhere"));
  EXPECT_THAT(ReadRule("direction: egress, remote_ip: 10.10.1.12/24"),
              ElementsAre("allow egress IPv4 any to 10.10.1.0/24"));
  EXPECT_THAT(ReadRule("protocol: udp, dst_port: 1-65535, remote_ip: '::/0'"),
              ElementsAre("allow ingress IPv6 udp from anywhere"));
}

TEST_F(InputFileTest, MistakesThatWouldWidenARuleAreRefused) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "the rule is empty"},
      {"protocol: tcp, port: 80", "rules[0].port: unknown field"},
      {"remote_ip: ", "remote_ip: has no value"},
      {"remote_group: ''", "remote_group: '' is empty"},
      {"remote_ip: [10.0.0.1]", "expected one value"},
      {"remote_ip: 10.0.0.1, remote_ip: 10.0.0.2", "appears twice"},
      {"remote_ip: 10.0.0.1, remote_group: g", "cannot be combined with remote_ip"},
      {"remote_ip: 10.0.0.1, ethertype: IPv6", "is not of the IP version"},
      {"protocol: 0", "write 'any' or 'hopopt'"},
      {"dst_port: 80", "needs a protocol"},
      {"protocol: tcp, dst_port: 90-80", "'90-80' is not a port"},
      {"protocol: tcp, icmp_type: 8", "needs the protocol icmp"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ReadRule(test_case.first); }, ThrowsMessage<CommandError>(HasSubstr(test_case.second)));
  }
}

TEST_F(InputFileTest, MalformedDocumentsNameTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"# nothing\n", "has 0 documents"},
      {"security_groups: {}\n---\naddress_groups: {}\n", "has 2 documents"},
      {"security_groups:\n  web: {}\n", ":2: security_groups.web: lacks the field 'rules'"},
      {"address_groups:\n  a:\n    addresses:\n      - 10.0.0.0/33\n",
       ":4: address_groups.a.addresses[0]: '10.0.0.0/33'"},
      {"security_groups:\n  a: b: c\n", ":2: "},
      {"address_groups:\r  a:\r    addresses:\r", ":3: address_groups.a.addresses: has no value"},
      {"security_groups:\n  web:\n    rules:\n", ":3: security_groups.web.rules: has no value"},
      {"security_groups:\n\tweb:\n\t\trules: []\n", "is indented with a tab"},
      {"security_groups:\n  web:\n    description:\u00a0a\n    rules: []\n", "line 3 has a no-break space"},
      {"```yaml\nsecurity_groups: {}\n```\n", "line 1 is a Markdown code fence"},
      {std::string(100000, '['), ":1: "},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ReadPolicyFile(WriteInput(test_case.first)); },
                ThrowsMessage<CommandError>(HasSubstr(test_case.second)));
  }
}

TEST_F(InputFileTest, AnUnclosedQuoteIsRefused) {
  for (const std::string text : {"\"SSH: administrators", "'til Friday", "\"SSH\u201d"}) {
    for (const char* const ending : {"", "\n", "\r\n  \r\n"}) {
      const std::string rules = "      - description: " + text + "\n      - {action: deny}" + ending;
      EXPECT_THAT([&] { ReadPolicyFile(WriteInput("security_groups:\n  web:\n    rules:\n" + rules)); },
                  ThrowsMessage<CommandError>(HasSubstr("has no closing quote")));
    }
  }
}

TEST_F(InputFileTest, AStrayQuoteDoesNotCloseAValueOfAnEarlierRule) {
  const auto read = [&](const std::string& rules) {
    return ReadPolicyFile(WriteInput("\xef\xbb\xbfsecurity_groups:\n  w\u00e9b:\n    rules:\n" + rules));
  };
  for (const char* const rules :
       {"    - description: \"a \\\" b\n    - action: deny\n      description: c\"\n",
        "    - {description: 'it''s}\n    - {action: deny}\n    - {description: users'}\n",
        "    - description: \"a\n      action: deny\"\n",
        "    - description:\n        \"a\n    - action: deny\n      description: c\"\n",
        "    - description: &text !!str # note\n        \"a\n    - action: deny\n      description: c\"\n"}) {
    EXPECT_THAT([&] { read(rules); }, ThrowsMessage<CommandError>(HasSubstr("has no closing quote")));
  }
  EXPECT_NO_THROW(
      read("    - description: \"a\n\n        b\"\n    - action: deny\n      description:\n        'c\n        d'\n"));
  EXPECT_NO_THROW(read("    -       &rule\n      description: 'a\n       b'\n"));
}

TEST_F(InputFileTest, ASectionWithoutAValueIsRefused) {
  for (const char* const text : {"security_groups:\n", "security_groups: {}\naddress_groups:\n"}) {
    EXPECT_THAT([&] { ReadPolicyFile(WriteInput(text)); },
                ThrowsMessage<CommandError>(HasSubstr("_groups: has no value")));
  }
}

TEST_F(InputFileTest, ACommentEndsAtEveryKindOfLineEnd) {
  EXPECT_EQ(ReadPrefixList(WriteInput("10.0.0.1\r# note\r10.0.0.2\r10.0.0.3\n10.0.0.4\r\n")).size(), 4);
  const PolicyDocument document =
      ReadPolicyFile(WriteInput("address_groups:\r a:\r  addresses:\r  - ::1\r  # note\r  - ::2\r  - ::3\n"));
  EXPECT_EQ(document.address_groups.at(0).addresses.size(), 3);
}

TEST_F(InputFileTest, JsonMayHaveSurrogatePairs) {
  const PolicyDocument document = ReadPolicyFile(
      WriteInput(R"({"security_groups": {"g": {"description": "\ud83d\uDE00 \\ud83d\\ude00", "rules": []}}})"));
  EXPECT_EQ(document.security_groups.at(0).description, "\U0001F600 \\ud83d\\ude00");
}

TEST_F(InputFileTest, NoBreakSpaceAndNextLineEscapesAreDecodedOnlyInDoubleQuotes) {
  const PolicyDocument document =
      ReadPolicyFile(WriteInput("\ufeff"
                                R"(security_groups:  # "\_
  "\_\"\\_\N": {description: &anchor "\N", rules: []}
  '"\_': {description: a"\N, rules: []}
)"));
  EXPECT_EQ(document.security_groups.at(0).name, "\u00a0\"\\_\u0085");
  EXPECT_EQ(document.security_groups.at(0).description, "\u0085");
  EXPECT_EQ(document.security_groups.at(1).name, R"("\_)");
  EXPECT_EQ(document.security_groups.at(1).description, R"(a"\N)");
}

TEST_F(InputFileTest, Utf16IsReadInBothByteOrders) {
  for (const int first_shift : {0, 8}) {
    std::string bytes;
    for (const char16_t unit : std::u16string_view(u"\ufeffsecurity_groups:\r\n  \u010d\U0001F600: {rules: []}\r\n")) {
      bytes += {static_cast<char>(unit >> first_shift), static_cast<char>(unit >> (8 - first_shift))};
    }
    EXPECT_EQ(ReadPolicyFile(WriteInput(bytes)).security_groups.at(0).name, "\u010d\U0001F600");
  }
}

TEST_F(InputFileTest, ACarriageReturnSurvivesFormatting) {
  const PolicyDocument document{.security_groups = {{.name = "a\rb", .description = "text\r"}}};
  const SecurityGroupSpec group = ReadPolicyFile(WriteInput(FormatPolicyFile(document))).security_groups.at(0);
  EXPECT_EQ(group.name, "a\rb");
  EXPECT_EQ(group.description, "text\r");
}

TEST_F(InputFileTest, UnusualCharactersSurviveFormatting) {
  for (const std::string character :
       {"\n", "\t", "\x7f", "\u0085", "\u00a0", "\ufdd0", "\ufeff", "\uffff", "\U0010fffe"}) {
    for (const std::string& text : {character, "a: " + character, "a" + character + "b"}) {
      const PolicyDocument document{.security_groups = {{.name = text, .description = text}}};
      const SecurityGroupSpec group = ReadPolicyFile(WriteInput(FormatPolicyFile(document))).security_groups.at(0);
      EXPECT_EQ(group.name, text);
      EXPECT_EQ(group.description, text);
    }
  }
}

TEST_F(InputFileTest, FormattedFileReadsBackTheSame) {
  const PolicyDocument document = ReadPolicyFile(WriteInput(
      "\xef\xbb\xbf# comment\r\naddress_groups:\r\n  'null': {addresses: ['::/0', 10.0.0.1]}\r\nsecurity_groups:\r\n"
      "  'a: b':\r\n    rules:\r\n    - {protocol: icmp}\r\n    - {protocol: icmp, ethertype: IPv4, priority: 5}\r\n"
      "    - {protocol: icmpv6, icmp_type: 128, description: '#1, \"x\"'}\r\n    - {remote_address_group: "
      "'null'}\r\n"));
  const PolicyDocument copy = ReadPolicyFile(WriteInput(FormatPolicyFile(document)));
  EXPECT_EQ(copy.address_groups.at(0).name, "null");
  EXPECT_EQ(copy.address_groups.at(0).addresses, document.address_groups.at(0).addresses);
  EXPECT_EQ(copy.security_groups.at(0).rules.size(), 6);
  EXPECT_EQ(DescribeRules(copy.security_groups.at(0)), DescribeRules(document.security_groups.at(0)));
}

TEST(RuleSpecTest, TheApisProtocolZeroIsEveryProtocol) {
  const auto parse = [](const char* protocol) {
    return ParseNeutronRule(
               {{"protocol", protocol}, {"priority", 1}, {"port_range_min", nullptr}, {"port_range_max", nullptr}})
        .protocol;
  };
  EXPECT_EQ(parse("0"), std::nullopt);
  EXPECT_EQ(parse("hopopt"), 0);
}

TEST_F(InputFileTest, PrefixListToleratesHowPeopleSaveIt) {
  EXPECT_THAT(
      ReadPrefixList(WriteInput("\xef\xbb\xbf# title\r\n\r\n  FD00::1/64 \r\n10.1.1.7/24\t# note\r\n10.1.1.0/24")),
      ElementsAre(IpPrefix::Parse("10.1.1.0/24"), IpPrefix::Parse("fd00::/64")));
  EXPECT_THAT([&] { ReadPrefixList(WriteInput("10.0.0.1\n10.0.0.2;10.0.0.3\n")); },
              ThrowsMessage<CommandError>(HasSubstr(":2: '10.0.0.2;10.0.0.3'")));
}

TEST_F(InputFileTest, AwsImportNeitherAddsPortZeroNorDropsItSilently) {
  const AwsImport result = ImportAwsSecurityGroups(WriteInput(R"({"SecurityGroups": [
    {"GroupId": "sg-1", "GroupName": "web", "IpPermissionsEgress": [], "IpPermissions": [
      {"IpProtocol": "tcp", "FromPort": 0, "ToPort": 22, "IpRanges": [{"CidrIp": "0.0.0.0/0"}]},
      {"IpProtocol": "tcp", "FromPort": 0, "ToPort": 0, "IpRanges": [{"CidrIp": "10.0.0.0/8"}]},
      {"IpProtocol": "udp", "FromPort": 1, "ToPort": 65535, "IpRanges": [{"CidrIp": "0.0.0.0/0"}]}]}]})"),
                                                   "");
  EXPECT_THAT(DescribeRules(result.document.security_groups.at(0)),
              ElementsAre("allow ingress IPv4 tcp 1-22 from anywhere", "allow ingress IPv4 udp 1 from anywhere",
                          "allow ingress IPv4 udp 2-65535 from anywhere"));
  EXPECT_THAT(result.omissions, ElementsAre(HasSubstr("port 0 is omitted from the range 0-22"),
                                            HasSubstr("port 0 is omitted from the range 0-0")));
}

TEST_F(InputFileTest, AwsImportReadsPortsAsNumbers) {
  const auto import_port = [&](std::string_view port, std::string_view first_line = "") {
    constexpr std::string_view kFile = R"({1}
      {{
        "SecurityGroups": [{{"GroupId": "sg-1", "GroupName": "web", "IpPermissionsEgress": [], "IpPermissions": [
          {{"IpProtocol": "tcp", "FromPort": {0}, "ToPort": {0}, "IpRanges": [{{"CidrIp": "0.0.0.0/0"}}]}},
          {{"IpProtocol": "icmp", "FromPort": 8.0, "ToPort": -1.0, "IpRanges": [{{"CidrIp": "0.0.0.0/0"}}]}}]}}]}})";
    const AwsImport result = ImportAwsSecurityGroups(WriteInput(fmt::format(kFile, port, first_line)), "");
    return DescribeRules(result.document.security_groups.at(0));
  };
  EXPECT_THAT(import_port("8443.0", "# exported"),
              ElementsAre("allow ingress IPv4 icmp type 8 from anywhere", "allow ingress IPv4 tcp 8443 from anywhere"));
  for (const char* port : {"8443.5", "NaN", "Infinity", "n/a"})
    EXPECT_THAT([&] { import_port(port); }, ThrowsMessage<CommandError>(HasSubstr("is not a 32-bit integer")));
  EXPECT_THAT([&] { import_port("22", "// exported"); },
              ThrowsMessage<CommandError>(HasSubstr("line 1 has a C-style comment")));
}

TEST_F(InputFileTest, AwsImportNamesWhatItOmits) {
  const AwsImport result = ImportAwsSecurityGroups(WriteInput(R"({"SecurityGroups": [
    {"GroupId": "sg-1", "GroupName": "web", "IpPermissionsEgress": [], "IpPermissions": [
      {"IpProtocol": "tcp", "FromPort": 0, "ToPort": 65535, "UserIdGroupPairs": [{"GroupId": "sg-2"}, {"GroupId": "sg-9"}]},
      {"IpProtocol": "icmp", "FromPort": 8, "ToPort": -1, "IpRanges": [{"CidrIp": "2.2.2.2/28"}]},
      {"IpProtocol": "50", "FromPort": -1, "ToPort": -1, "Ipv6Ranges": [{"CidrIpv6": "::/0"}],
       "PrefixListIds": [{"PrefixListId": "pl-7"}]}]},
    {"GroupId": "sg-2", "GroupName": "web", "IpPermissions": [], "IpPermissionsEgress": []}]})"),
                                                   "");
  EXPECT_THAT(
      DescribeRules(result.document.security_groups.at(0)),
      ElementsAre("allow ingress IPv4 icmp type 8 from 2.2.2.0/28", "allow ingress IPv4 tcp from group web-sg-2",
                  "allow ingress IPv6 tcp from group web-sg-2", "allow ingress IPv6 esp from anywhere"));
  EXPECT_THAT(result.omissions,
              ElementsAre(HasSubstr(":3: SecurityGroups[0].IpPermissions[0].UserIdGroupPairs[1]"), HasSubstr("pl-7")));
}

}  // namespace
}  // namespace epochwall::client
