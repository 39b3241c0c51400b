#include "cli/cluster/topology.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr char kControlPlane[] = "machines:\n  - {addresses: '10.0.0.{1..3}', roles: [etcd, controller, relay]}\n";

ClusterDirectory ParseWithControlPlane(const std::string& text) {
  return {"/deployment", ParseTopology(kControlPlane + text)};
}

TEST(TopologyTest, SwitchesTakeTheNamesOfTheirHosts) {
  const ClusterDirectory directory =
      ParseWithControlPlane("  - {addresses: '10.0.1.{1..3}', host_ids: 'kvm{01..03}.example'}");
  EXPECT_EQ(directory.GetNode("kvm02.example").host_id(), "kvm02.example");
  EXPECT_EQ(directory.GetNode("kvm02.example").address(), "10.0.1.2");
}

TEST(TopologyTest, ExpandsRangesAndNumbersHostsInOrder) {
  const ClusterDirectory directory = ParseWithControlPlane("  - addresses: 10.0.{1..2}.{1..125}\n    hosts: 8\n");
  EXPECT_EQ(directory.GetNodes(kSwitchRole).size(), 2000);
  EXPECT_EQ(directory.GetNodes(kHostRole).size(), 2000);
  const Node& last_switch = directory.GetNode("switch-1999");
  EXPECT_EQ(last_switch.host_id(), "host-1999");
  EXPECT_EQ(last_switch.tunnel_address(), "10.0.2.125:6088");
  EXPECT_EQ(last_switch.vm_link(), "127.0.0.1:7007");
  EXPECT_EQ(directory.GetNode("host-1999").vm_link(), last_switch.vm_link());
  EXPECT_EQ(directory.manifest().api_urls(2), "https://10.0.0.3:9696");
}

TEST(TopologyTest, GivesLeavesOnlyToUnservedMachinesOfLargeFleets) {
  const auto count_leaves = [](const std::string& text) {
    return ParseWithControlPlane(text + "automatic_leaves: true\n").GetNodes(kLeafRole).size();
  };
  const std::string fleet = "  - {addresses: '10.0.1.{1..10}', hosts: 10, rack: a}\n";
  EXPECT_EQ(count_leaves(fleet), 10);
  EXPECT_EQ(ParseWithControlPlane(fleet).GetNodes(kLeafRole).size(), 0);
  EXPECT_EQ(count_leaves(fleet + "  - {addresses: 10.0.1.1, roles: leaf}\n"), 10);
  EXPECT_EQ(count_leaves(fleet + "  - {addresses: 10.0.1.200, roles: leaf, rack: a}\n"), 1);
  EXPECT_EQ(count_leaves(fleet + "  - {addresses: 10.0.1.200, roles: leaf, rack: b}\n"), 11);
  EXPECT_EQ(count_leaves(fleet + "  - {addresses: 10.0.1.200, roles: leaf, rack: a, zone: west}\n"), 11);
  EXPECT_EQ(count_leaves("  - {addresses: '10.0.1.{1..9}', hosts: 10}\n"), 0);
  EXPECT_EQ(count_leaves("  - {addresses: '10.0.1.{1..200}', hosts: 1}\n"), 0);
}

TEST(TopologyTest, LabelsEveryNodeOfAMachine) {
  const ClusterDirectory directory =
      ParseWithControlPlane("  - {addresses: 10.0.0.1, hosts: 1, zone: east, rack: a}\n");
  for (const char* name : {"etcd-0", "controller-0", "relay-0", "switch-0"}) {
    EXPECT_EQ(directory.GetNode(name).zone(), "east") << name;
    EXPECT_EQ(directory.GetNode(name).rack(), "a") << name;
  }
  EXPECT_EQ(directory.GetNode("relay-1").zone(), "");
}

TEST(TopologyTest, RefusesMoreRelaysThanTheApiAccepts) {
  EXPECT_EQ(ParseWithControlPlane("  - {addresses: '10.0.1.{1..12}', roles: relay}\n").GetNodes(kRelayRole).size(), 15);
  EXPECT_THROW(ParseWithControlPlane("  - {addresses: '10.0.1.{1..13}', roles: relay}\n"), std::invalid_argument);
}

TEST(TopologyTest, GivesDistinctLowPortsOnTheFullestMachine) {
  const ClusterDirectory directory = ParseWithControlPlane("  - {addresses: 10.0.0.1, hosts: 900}\n");
  std::set<uint16_t> ports;
  for (const Node* node : directory.GetNodes()) {
    if (node->machine() != "10.0.0.1") continue;
    for (const std::string& text :
         {node->monitoring_address(), node->service_address(), node->peer_address(), node->tunnel_address(),
          node->control_address(), node->udp_address(), node->role() == kSwitchRole ? node->vm_link() : ""}) {
      if (text.empty()) continue;
      EXPECT_TRUE(ports.insert(Endpoint::Parse(text)->port).second) << text;
    }
  }
  EXPECT_LT(*ports.rbegin(), 16384);
}

TEST(TopologyTest, AppliesSettingsFromAFileWithCrlfAndComments) {
  const ClusterDirectory directory = ParseWithControlPlane(
      "  - addresses: localhost  # resolved\r\n    hosts: 1\r\n\r\nsimulated_hosts: no\r\nports: {api: 443}\r\n");
  EXPECT_TRUE(directory.GetNodes(kHostRole).empty());
  EXPECT_EQ(directory.GetNode("switch-0").address(), "127.0.0.1");
  EXPECT_EQ(directory.manifest().api_urls(0), "https://10.0.0.1:443");
}

TEST(TopologyTest, NamesTheLineAndValueOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"  - {addresses: 10.0.1.1, host: 1}", "line 3: unknown field 'host'"},
      {"  - {addresses: 10.0.1.1, hosts: 1, hosts: 2}", "line 3: field 'hosts' appears twice"},
      {"  - {addresses: 10.0.1.1, hosts: -1}", "line 3: hosts is '-1'"},
      {"  - {addresses: 10.0.1.1, roles: switch}", "line 3: role is 'switch'"},
      {"  - {addresses: 10.0.1.1}", "line 3: these machines run nothing"},
      {"  - {hosts: 1}", "line 3: addresses is missing"},
      {"  - {addresses: ../other, hosts: 1}", "line 3: '../other' is not"},
      {"  - {addresses: '10.0.1.{5..1}', hosts: 1}", "has a bad range"},
      {"  - {addresses: '10.0.1.{5', hosts: 1}", "has a bad range"},
      {"  - {addresses: 'n{0..4000000000}', hosts: 1}", "more than 20000 machines"},
      {"  - {addresses: [localhost, 127.0.0.1], hosts: 1}", "have the same address"},
      {"  - {addresses: '10.0.1.{255..256}', hosts: 1}", "'10.0.1.256' is not"},
      {"  - {addresses: '10.0.1.{08..10}', hosts: 1}", "'10.0.1.08' is not"},
      {"  - {addresses: 10.0.1.1, hosts: 1, zone: 'a b'}", "line 3: zone is 'a b'"},
      {"  - {addresses: 10.0.1.1, hosts: 1, rack: [a]}", "line 3: rack is ''"},
      {"  - {addresses: 10.0.1.1, hosts: 1, zone: a}\n  - {addresses: 10.0.1.1, roles: leaf, zone: b}",
       "line 4: machine '10.0.1.1' is in zone 'a' and in zone 'b'"},
      {"  - {addresses: '10.0.1.{1..2}', host_ids: a}", "host_ids has 1 names, but these machines have 2 hosts"},
      {"  - {addresses: '10.0.1.{1..2}', host_ids: [a, a]}", "line 3: host_id 'a' is already in use"},
      {"  - {addresses: 10.0.1.1, host_ids: host-7}", "are reserved"},
      {"  - {addresses: 10.0.1.1, host_ids: switch-a}", "are reserved"},
      {"  - {addresses: 10.0.1.1, host_ids: ../a}", "host_id is '../a'"},
      {"keystone: [a]", "line 3: keystone must be"},
      {"ports: {api: 70000}", "line 3: api is '70000'"},
      {"log_level: loud", "line 3: log_level is 'loud'"},
      {"load_balancer: api.example", "line 3: load_balancer is 'api.example'"},
      {"load_balancer: 'a,b:443'", "line 3: load_balancer is 'a,b:443'"},
      {"load_balancer: ETCD-peer.epochwall:443", "reserved for etcd"},
      {"simulated_hosts: 2", "line 3: simulated_hosts is '2'"},
      {"  - [", "line "},
      {"\t- addresses: 10.0.1.1\n\t  hosts: 1", "is indented with a tab"},
      {"---\nlog_level: debug", "has 2 documents"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ParseWithControlPlane(test_case.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(test_case.second)));
  }
  EXPECT_THAT([] { ParseTopology("machines: [{addresses: 10.0.0.1, roles: [etcd, relay]}]"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("no machine has the role controller")));
  EXPECT_THROW(ParseTopology(""), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall::cluster
