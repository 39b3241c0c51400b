#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using namespace std::string_literals;

class LinkSettingsTest : public CatalogTest {
 protected:
  const policy::Port& FindPolicyPort(const json::value& port) const {
    return *catalog_.GetPolicy().FindPort(
        PortId{port.at_pointer("/binding:vif_details/port_number").to_number<uint64_t>()});
  }
  static std::string FormatOptions(std::string_view options) {
    return fmt::format(R"(PUT /v2.0/ports/$5 {{"port": {{"extra_dhcp_opts": [{}]}}}})", options);
  }
  static std::string FormatSlaacSubnet(std::string_view fields) {
    return FormatCreate("subnet",
                        fmt::format(R"("id": "$6", "network_id": "$1", "ipv6_address_mode": "slaac", {})", fields));
  }
  json::value ListAddresses(std::string_view port) {
    json::array addresses;
    const json::value body = Call(fmt::format("GET /v2.0/ports/{}", port));
    for (const json::value& each : body.at_pointer("/port/fixed_ips").as_array())
      addresses.push_back(each.at("ip_address"));
    return addresses;
  }
};

TEST_F(LinkSettingsTest, ThePolicyHasAPortsMacAddressesAndItsSubnet) {
  const json::value port = Create("port", R"("id": "$5", "network_id": "$1", "mac_address": "fa:16:3e:00:00:05",
      "allowed_address_pairs": [{"ip_address": "10.0.0.9"}, {"ip_address": "10.5.0.0/16", "mac_address": "02:00:00:00:00:09"}])");
  const policy::Port& compiled = FindPolicyPort(port);
  EXPECT_EQ(compiled.mac_address, MacAddress{0xfa163e000005});
  EXPECT_EQ(*compiled.link, (policy::PortLink{"tap" + ExpandIds("$5").substr(0, 11),
                                              1,
                                              {{*IpPrefix::Parse("10.5.0.0/16"), MacAddress{0x020000000009}}}}));
  Call(R"(PUT /v2.0/subnets/$2 {"subnet": {"enable_dhcp": false}})");
  EXPECT_EQ(GetOnlyChange().put_subnet().address_mode(), proto::Subnet::STATIC);
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$5 {"port": {"mac_address": "0e:45:57:00:00:01"}})"),
              IsError(400, "is reserved"));
}

TEST_F(LinkSettingsTest, DhcpOptionsAreMergedByCode) {
  Create("port", R"("id": "$5", "network_id": "$1")");
  Call(FormatOptions(R"({"opt_name": "bootfile-name", "opt_value": "a"}, {"opt_name": "mtu", "opt_value": "1300"},
                        {"opt_name": "dns-server", "opt_value": "[::1]", "ip_version": 6})"));
  const json::value port =
      Call(FormatOptions(R"({"opt_name": "67", "opt_value": "b"}, {"opt_name": "MTU", "opt_value": null},
      {"opt_name": "classless-static-route", "opt_value": "10.8.0.0/14,10.0.0.9"})"))
          .at("port");
  EXPECT_THAT(port, HasFields(R"({"extra_dhcp_opts": [{"opt_name": "67", "opt_value": "b", "ip_version": 4},
      {"opt_name": "dns-server", "opt_value": "[::1]", "ip_version": 6},
      {"opt_name": "classless-static-route", "opt_value": "10.8.0.0/14,10.0.0.9", "ip_version": 4}]})"));
  EXPECT_EQ(FindPolicyPort(port).link->dhcp_options.back().value, "\x0e\x0a\x08\x0a\x00\x00\x09"s);
}

TEST_F(LinkSettingsTest, InvalidDhcpOptionsAreRefused) {
  Create("port", R"("id": "$5", "network_id": "$1")");
  const std::string long_text(200, 'x');
  const std::pair<std::string, std::string> cases[] = {
      {R"({"opt_name": "bootfile-name", "opt_value": "a\noption:router,10.0.0.9"})", "has a control character"},
      {R"({"opt_name": "tag:ipxe,67", "opt_value": "a"})", "is not the name or number"},
      {R"({"opt_name": "53", "opt_value": "a"})", "is not the name or number"},
      {R"({"opt_name": "256", "opt_value": "a"})", "is not the name or number"},
      {R"({"opt_name": "router", "opt_value": "::1"})", "is not an address"},
      {R"({"opt_name": "mtu", "opt_value": "65536"})", "opt_value"},
      {R"({"opt_name": "domain-search", "opt_value": "a..b"})", "is not a domain name"},
      {R"({"opt_name": "121", "opt_value": "10.0.0.0/8"})", "followed by a next hop"},
      {R"({"opt_name": "mtu", "opt_value": "1", "ip_version": 5})", "neither 4 nor 6"},
      {fmt::format(R"({{"opt_name": "66", "opt_value": "{0}"}}, {{"opt_name": "67", "opt_value": "{0}"}})", long_text),
       "the maximum is 300"}};
  for (const auto& [options, message] : cases) EXPECT_THAT(Send(FormatOptions(options)), IsError(400, message));
}

TEST_F(LinkSettingsTest, SlaacAddressesFollowTheSubnetAndTheMacAddress) {
  Create("port", R"("id": "$5", "network_id": "$1", "mac_address": "fa:16:3e:00:00:05")");
  EXPECT_THAT(Call(FormatSlaacSubnet(R"("cidr": "fd00::/64")")).at("subnet"),
              HasFields(R"({"ipv6_address_mode": "slaac", "ipv6_ra_mode": null})"));
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["10.0.0.2", "fd00::f816:3eff:fe00:5"])"));
  Create("port", R"("id": "$7", "network_id": "$1", "mac_address": "fa:16:3e:00:00:07")");
  EXPECT_EQ(ListAddresses("$7"), ParseJson(R"(["10.0.0.3", "fd00::f816:3eff:fe00:7"])"));
  Call(R"(PUT /v2.0/ports/$5 {"port": {"mac_address": "fa:16:3e:00:00:06"}})");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["10.0.0.2", "fd00::f816:3eff:fe00:6"])"));
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$5 {"port": {"fixed_ips": [{"ip_address": "fd00::9"}]}})"),
              IsError(400, "derives addresses from mac_address"));
  Call("DELETE /v2.0/subnets/$6");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["10.0.0.2"])"));
}

TEST_F(LinkSettingsTest, APortWithAGivenMacAddressKeepsTheGatewayAddressOfASlaacSubnet) {
  Call(FormatSlaacSubnet(R"("cidr": "fd00::/64", "gateway_ip": "fd00::1")"));
  Create("port", R"("id": "$5", "network_id": "$1", "mac_address": "fa:16:3e:00:00:05",
                    "fixed_ips": [{"ip_address": "fd00::1"}])");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["fd00::1"])"));
}

TEST_F(LinkSettingsTest, InvalidIpv6ModesAreRefused) {
  EXPECT_THAT(Send(FormatSlaacSubnet(R"("cidr": "fd00::/80")")), IsError(400, "is not a /64"));
  EXPECT_THAT(Send(FormatSlaacSubnet(R"("cidr": "10.1.0.0/24")")), IsError(400, "ip_version is 4"));
  EXPECT_THAT(Send(FormatSlaacSubnet(R"("cidr": "fd00::/64", "ipv6_ra_mode": "dhcpv6-stateful")")),
              IsError(400, "differs"));
  EXPECT_THAT(Send(FormatSlaacSubnet(R"("cidr": "fd00::/64", "ipv6_ra_mode": "")")),
              IsError(400, "is not dhcpv6-stateful"));
  EXPECT_THAT(Send(FormatSlaacSubnet(R"("cidr": "fd00::/64", "enable_dhcp": false)")), IsError(400, "enable_dhcp"));
}

TEST_F(LinkSettingsTest, FixedIpsThatOmitASlaacSubnetKeepItsAddress) {
  Call(FormatSlaacSubnet(R"("cidr": "fd00::/64")"));
  Create("port", R"("id": "$5", "network_id": "$1", "mac_address": "fa:16:3e:00:00:05",
                    "fixed_ips": [{"ip_address": "10.0.0.50"}])");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["10.0.0.50", "fd00::f816:3eff:fe00:5"])"));
  Call(R"(PUT /v2.0/ports/$5 {"port": {"fixed_ips": [{"ip_address": "10.0.0.51"}]}})");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["10.0.0.51", "fd00::f816:3eff:fe00:5"])"));
  Call(R"(PUT /v2.0/ports/$5 {"port": {"fixed_ips": [], "mac_address": "fa:16:3e:00:00:06"}})");
  EXPECT_EQ(ListAddresses("$5"), ParseJson(R"(["fd00::f816:3eff:fe00:6"])"));
  Create("port", R"("id": "$7", "network_id": "$1", "device_owner": "network:router_interface",
                    "fixed_ips": [{"ip_address": "10.0.0.1"}])");
  EXPECT_EQ(ListAddresses("$7"), ParseJson(R"(["10.0.0.1"])"));
}

}  // namespace
}  // namespace epochwall::api
