#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

// Ports $10 and $11 share 10.0.0.100.
class AddressClaimsTest : public CatalogTest {
 protected:
  AddressClaimsTest() {
    CreatePort(10, "10.0.0.100");
    CreatePort(11, "10.0.0.100");
  }

  void CreatePort(int id, std::string_view pair) {
    Create("port", fmt::format(R"("id": "${}", "network_id": "$1")", id));
    UpdatePort(id,
               fmt::format(R"("binding:host_id": "host-0", "allowed_address_pairs": [{{"ip_address": "{}"}}])", pair));
  }
  void UpdatePort(int id, std::string_view fields) {
    Call(admin_, fmt::format(R"(PUT /v2.0/ports/${} {{"port": {{{}}}}})", id, fields));
  }
  static std::string FormatClaim(int id, std::string_view fields = R"("addresses": ["10.0.0.100"])") {
    return fmt::format("PUT /v2.0/ports/${}/claim_addresses {{{}}}", id, fields);
  }
  // Of 256 addresses at most, which start at 10.1.`block`.0.
  static std::string FormatBulkClaim(int id, int block, int count) {
    json::array addresses;
    for (int index = 0; index < count; ++index) addresses.emplace_back(fmt::format("10.1.{}.{}", block, index));
    return FormatClaim(id, R"("addresses": )" + serialize(addresses));
  }
  std::string GetActivePortId(int id = 10) {
    return ReadResponseText(Send(fmt::format("GET /v2.0/ports/${}/shared_addresses", id)),
                            "/shared_addresses/0/active_port_id");
  }
};

TEST_F(AddressClaimsTest, TheLatestClaimOfAnEnabledPortSelectsTheActiveOwner) {
  EXPECT_EQ(Call("GET /v2.0/ports/$11/shared_addresses").at("shared_addresses"),
            ParseJson(R"([{"ip_address": "10.0.0.100", "active": false, "active_port_id": "$10"}])"));
  const json::value port = Call(FormatClaim(11)).at("port");
  EXPECT_EQ(port.at("address_claims"),
            ParseJson(fmt::format(R"([{{"ip_address": "10.0.0.100", "epoch": {}}}])", GetHead())));
  EXPECT_EQ(GetOnlyChange().put_port().claims(0).epoch(), GetHead());
  EXPECT_EQ(GetActivePortId(), MakeTestId(11));
  UpdatePort(11, R"("admin_state_up": false)");
  EXPECT_EQ(GetActivePortId(), MakeTestId(10));
  UpdatePort(11, R"("admin_state_up": true, "binding:host_id": "host-1")");
  EXPECT_EQ(GetActivePortId(), MakeTestId(11));
  Call(FormatClaim(10));
  EXPECT_EQ(GetActivePortId(), MakeTestId(10));
}

TEST_F(AddressClaimsTest, RemovingThePairRemovesTheClaim) {
  Call(FormatClaim(11));
  UpdatePort(11, R"("allowed_address_pairs": [])");
  UpdatePort(11, R"("allowed_address_pairs": [{"ip_address": "10.0.0.100"}])");
  EXPECT_EQ(GetActivePortId(), MakeTestId(10));
}

TEST_F(AddressClaimsTest, RefusesAClaimThatCannotTakeEffect) {
  for (const char* fields : {"", R"("addresses": [])", R"("addresses": null)", R"("addresses": ["10.0.0.0/24"])",
                             R"("addresses": ["10.0.0.100", "10.0.0.101"])"}) {
    EXPECT_THAT(Send(FormatClaim(11, fields)), IsError(400, "addresses"));
  }
  EXPECT_THAT(Send(neighbour_, FormatClaim(11)), IsError(404, "$11"));
  EXPECT_THAT(Send(neighbour_, "GET /v2.0/ports/$11/shared_addresses"), IsError(404, "$11"));
  CreatePort(12, "10.0.0.0/24");
  EXPECT_THAT(Send(FormatClaim(12)), IsError(409, "AddressHasLongerPrefix"));
  UpdatePort(11, R"("binding:host_id": "")");
  EXPECT_THAT(Send(FormatClaim(11)), IsError(409, "PortCannotReceive"));
  EXPECT_EQ(ListField(tenant_, "/v2.0/ports", "address_claims"), "[] [] []");
}

TEST_F(AddressClaimsTest, ThePreconditionCoversClaimsAndTheBinding) {
  const auto format_claim = [&] {
    return FormatClaim(11, fmt::format(R"("addresses": ["10.0.0.100"], "if_unchanged_since": {})", GetHead()));
  };
  std::string claim = format_claim();
  Call(FormatClaim(10));
  EXPECT_THAT(Send(claim), IsError(412, "the latest claim of 10.0.0.100"));
  claim = format_claim();
  UpdatePort(11, R"("binding:host_id": "host-1")");
  EXPECT_THAT(Send(claim), IsError(412, "binding"));
  Call(format_claim());
}

TEST_F(AddressClaimsTest, TheLastClaimOfATransactionWins) {
  for (const auto& [first, last] : {std::pair(10, 11), {11, 10}}) {
    Call(fmt::format(R"(POST /v1/transactions {{"operations": [
        {{"method": "PUT", "path": "/v2.0/ports/${}/claim_addresses", "body": {{"addresses": ["10.0.0.100"]}}}},
        {{"method": "PUT", "path": "/v2.0/ports/${}/claim_addresses", "body": {{"addresses": ["10.0.0.100"]}}}}]}})",
                     first, last));
    EXPECT_EQ(GetActivePortId(), MakeTestId(last));
  }
}

TEST_F(AddressClaimsTest, TheHistoryShowsAClaimAndARollbackKeepsIt) {
  const Epoch epoch = GetHead();
  Call(FormatClaim(11));
  EXPECT_EQ(ReadResponseText(Send("GET /v1/history"), "/history/0/changes/0/after/address_claims/0/ip_address"),
            "10.0.0.100");
  UpdatePort(11, R"("security_groups": ["$3"])");
  EXPECT_EQ(Call(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)).at("changes").as_array().size(), 1);
  EXPECT_EQ(GetActivePortId(), MakeTestId(11));
}

TEST_F(AddressClaimsTest, AtTheLimitOnlySupersededClaimsAreRemoved) {
  CreatePort(12, "10.1.0.0/16");
  CreatePort(13, "10.1.0.0/16");
  Call(FormatBulkClaim(13, 0, 256));
  EXPECT_THAT(Send(FormatBulkClaim(13, 1, 1)), IsError(409, "the limit is 256"));
  Call(FormatBulkClaim(12, 0, 2));
  EXPECT_EQ(Call(FormatBulkClaim(13, 1, 1)).at("port").at("address_claims").as_array().size(), 255);
  EXPECT_EQ(GetActivePortId(12), MakeTestId(12));
}

}  // namespace
}  // namespace epochwall::api
