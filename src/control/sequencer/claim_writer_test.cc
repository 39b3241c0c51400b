#include <gmock/gmock.h>

#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/relay/virtual_cluster.h"
#include "tests/fixtures/sequencer/version1_store.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

// A port on each of two hosts has the address.
class ClaimWriterTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    testing::LoadVersion1Store(store.values);
    StartAll();
    for (uint64_t index = 0; index < 3; ++index) {
      auto& node = network.GetNode(fmt::format("switch-{}", index), "switch");
      const replication::Subscriber::Options options{"cluster", fmt::format("host-{}", index), configured_relays,
                                                     index};
      node.SetEndpoint(&switches_.emplace_back(options, node).subscriber);
    }
    RunFor(1s);
    const std::string network_id = api::ReadResponseText(Call("GET", "/v2.0/ports/$10"), "/port/network_id");
    for (const size_t index : {0, 1}) {
      const HttpResponse response =
          Call("POST", "/v2.0/ports",
               fmt::format(
                   R"({{"port": {{"id": "$9{0}", "network_id": "{1}", "binding:host_id": "host-{0}",
                        "allowed_address_pairs": [{{"ip_address": "192.0.2.1"}}]}}}})",
                   index, network_id));
      project_id_ = api::ReadResponseText(response, "/port/project_id");
      const policy::Port& port =
          *switches_[index]
               .store.ListPortsOnHost(switches_[index].store.FindHostById(fmt::format("host-{}", index))->number)
               .back();
      requests_[index] = {port.id, port.binding, {{IpAddress::Parse("192.0.2.1").value()}}};
    }
  }

  HttpResponse Call(const std::string& method, std::string_view target, std::string_view body = "") {
    HttpResponse response =
        WaitForResponse(Submit(GetActiveIndex(), method, api::ExpandIds(target), api::ExpandIds(body)));
    EXPECT_LT(response.status, 300) << response.body;
    RunFor(100ms);
    return response;
  }
  Epoch GetClaimEpoch(size_t port_index) const {
    const auto& claims = switches_[0].store.FindPort(requests_[port_index].port)->claims;
    return claims.empty() ? 0 : claims.front().epoch;
  }
  // Returns whether the request is granted.
  bool RequestClaim(size_t switch_index, size_t port_index, Epoch replaced_epoch) {
    const Epoch old_epoch = GetClaimEpoch(port_index);
    requests_[port_index].replaced_claims.front().epoch = replaced_epoch;
    switches_[switch_index].subscriber.RequestClaims({&requests_[port_index], 1});
    RunFor(100ms);
    return GetClaimEpoch(port_index) != old_epoch;
  }

  std::deque<relay::testing::FakeSwitch> switches_;
  std::array<policy::ClaimRequest, 2> requests_;
  std::string project_id_;
};

TEST_F(ClaimWriterTest, ARequestBecomesAnEditOfThePortsProject) {
  ASSERT_TRUE(RequestClaim(1, 1, 0));
  const HttpResponse history = Call("GET", "/v1/history?project_id=" + project_id_);
  EXPECT_EQ(api::ReadResponseText(history, "/history/0/actor"), "vm");
  EXPECT_EQ(api::ReadResponseText(history, "/history/0/request"),
            api::ExpandIds("PUT /v2.0/ports/$91/claim_addresses"));
}

TEST_F(ClaimWriterTest, OnlyTheDestinationOfAMigrationCanTakeAPort) {
  const auto request_port = [&](size_t switch_index) {
    const policy::ClaimRequest request{requests_[0].port, requests_[0].binding};
    switches_[switch_index].subscriber.RequestClaims({&request, 1});
    RunFor(100ms);
    return api::ReadResponseText(Call("GET", "/v2.0/ports/$90"), "/port/binding:host_id");
  };
  EXPECT_EQ(request_port(1), "host-0");
  Call("POST", "/v2.0/ports/$90/bindings", R"({"binding": {"host": "host-1"}})");
  EXPECT_EQ(request_port(2), "host-0");
  EXPECT_EQ(request_port(1), "host-1");
  // The source now has the inactive binding, but its request is from before the migration.
  EXPECT_EQ(request_port(0), "host-1");
}

TEST_F(ClaimWriterTest, OnlyAPortsHostAddsSnatPortsAndNoneRemovesThem) {
  const auto request_ports = [&](size_t switch_index, uint32_t port_count) {
    const policy::ClaimRequest request{requests_[0].port, requests_[0].binding, {}, port_count};
    switches_[switch_index].subscriber.RequestClaims({&request, 1});
    RunFor(100ms);
    return boost::json::parse(Call("GET", "/v2.0/ports/$90").body).at("port").at("snat_port_count").as_int64();
  };
  EXPECT_EQ(request_ports(1, 4096), 1024);
  EXPECT_EQ(request_ports(0, 4096), 4096);
  EXPECT_EQ(request_ports(0, 2048), 4096);
}

TEST_F(ClaimWriterTest, ARequestMustNameTheLatestClaim) {
  ASSERT_TRUE(RequestClaim(1, 1, 0));
  RunFor(2s);
  EXPECT_FALSE(RequestClaim(0, 0, 0));
  EXPECT_TRUE(RequestClaim(0, 0, GetClaimEpoch(1)));
}

TEST_F(ClaimWriterTest, OnlyTheHostOfTheCurrentBindingMayRequest) {
  EXPECT_FALSE(RequestClaim(0, 1, 0));
  Call("PUT", "/v2.0/ports/$91", R"({"port": {"binding:host_id": "host-2"}})");
  EXPECT_FALSE(RequestClaim(1, 1, 0));
  Call("PUT", "/v2.0/ports/$91", R"({"port": {"binding:host_id": "host-1"}})");
  EXPECT_FALSE(RequestClaim(1, 1, 0));
  requests_[1].binding = switches_[1].store.FindPort(requests_[1].port)->binding;
  EXPECT_TRUE(RequestClaim(1, 1, 0));
}

TEST_F(ClaimWriterTest, APortCannotClaimAnotherAddress) {
  requests_[1].replaced_claims.front().address = IpAddress::Parse("192.0.2.2").value();
  EXPECT_FALSE(RequestClaim(1, 1, 0));
}

TEST_F(ClaimWriterTest, TwoMastersMoveTheAddressAtMostOnceASecond) {
  size_t granted_count = 0;
  for (int round = 0; round < 50; ++round) {
    const size_t index = granted_count % 2;
    granted_count += RequestClaim(index, index, GetClaimEpoch(1 - index)) ? 1 : 0;
  }
  EXPECT_EQ(granted_count, 5);
}

}  // namespace
}  // namespace epochwall::sequencer
