#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class DryRunNumberTest : public CatalogTest {};

TEST_F(DryRunNumberTest, LaterWriteGetsNoNumberOfADryRun) {
  const std::string creation = FormatCreate("port", R"("id": "$100", "network_id": "$1")");
  Catalog& catalog = catalog_.GetCatalog();
  const Execution dry_run =
      catalog.Execute(MakeTestRequest(tenant_.token, creation), MakeTestTime({}), {.is_dry_run = true});
  ASSERT_EQ(dry_run.deltas.size(), 1);
  const uint64_t number = dry_run.deltas[0].changes(0).put_port().number();
  ASSERT_NE(number, 0);
  Call(creation);
  EXPECT_FALSE(catalog.GetRows().FindResource(number));
}

}  // namespace
}  // namespace epochwall::api
