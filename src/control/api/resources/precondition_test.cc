#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class PreconditionTest : public CatalogTest {
 protected:
  HttpResponse SendTransaction(Epoch epoch, std::string_view selections) {
    return Send(fmt::format(
        R"(POST /v1/transactions {{"if_unchanged": {{"epoch": {}, "project_id": "{}", {}}},
           "operations": [{{"method": "POST", "path": "/v2.0/networks", "body": {{"network": {{}}}}}}]}})",
        epoch, tenant_.id, selections));
  }

  // The status of a transaction that was planned before `request`.
  int SendAfter(std::string_view request, std::string_view selections) {
    const Epoch epoch = GetHead();
    Call(request);
    return SendTransaction(epoch, selections).status;
  }
};

TEST_F(PreconditionTest, AnyChangeOfASelectedGroupFails) {
  constexpr std::string_view kSelections =
      R"("security_groups": {"ids": ["$3"], "names": ["new"]}, "address_groups": {"ids": ["$4"], "names": []})";
  Create("address_group", R"("id": "$4")");
  const std::string rollback = fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", GetHead());
  for (const std::string& request :
       {FormatRule(R"("protocol": "tcp")"), rollback,
        std::string(R"(PUT /v2.0/address-groups/$4/add_addresses {"addresses": ["::1"]})"), rollback,
        FormatCreate("security_group", R"("name": "new")"), std::string("DELETE /v2.0/address-groups/$4")}) {
    EXPECT_EQ(SendAfter(FormatCreate("security_group", R"("name": "other")"), kSelections), 200);
    EXPECT_EQ(SendAfter(request, kSelections), 412) << request;
  }
}

TEST_F(PreconditionTest, WithoutNamesEveryGroupOfTheProjectIsSelected) {
  constexpr std::string_view kSelections = R"("security_groups": {"ids": []})";
  const std::string creation = FormatCreate("security_group", R"("name": "other")");
  const Epoch epoch = GetHead();
  Call(neighbour_, creation);
  EXPECT_EQ(SendTransaction(epoch, kSelections).status, 200);
  EXPECT_EQ(SendAfter(creation, kSelections), 412);
}

}  // namespace
}  // namespace epochwall::api
