#include "control/api/store/former_hosts.h"

#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class FormerHostsTest : public CatalogTest {
 protected:
  // Creates a host and a port on it, and deletes the port.
  void LeaveNewHost(size_t index) {
    Call(admin_, fmt::format(R"(POST /v1/hosts {{"host": {{"host_id": "h{0}", "tunnel_address": "127.0.1.1:{0}"}}}})",
                             1 + index));
    Call(admin_, FormatCreate("port", fmt::format(R"("id": "${}", "network_id": "$1", "binding:host_id": "h{}")",
                                                  100 + index, 1 + index)));
    Call(fmt::format("DELETE /v2.0/ports/${}", 100 + index));
  }

  RowMap ListRows() {
    RowMap rows = CopyRows(catalog_.GetCatalog());
    std::erase_if(rows, [](const auto& row) { return GetRowType(row.first) != RowType::kFormerHosts; });
    return rows;
  }
};

TEST_F(FormerHostsTest, NoRowGrowsWithEveryHostAndAllGoWithTheProject) {
  constexpr size_t kHostCount = 40;
  for (size_t index = 0; index < kHostCount; ++index) LeaveNewHost(index);
  const RowMap rows = ListRows();
  for (const auto& [key, value] : rows) EXPECT_LE(ReadNumbers(value).size(), 2);
  const std::vector<uint64_t> hosts =
      catalog_.GetCatalog().ListFormerHosts(TenantId{ReadNumber(rows.begin()->first, 1)});
  EXPECT_EQ(hosts.size(), kHostCount);
  EXPECT_TRUE(std::ranges::is_sorted(hosts));
  Call("DELETE /v2.0/networks/$1");
  Call("DELETE /v2.0/security-groups/$3");
  Call(admin_, "DELETE /v1/projects/" + tenant_.id);
  EXPECT_THAT(ListRows(), testing::IsEmpty());
}

}  // namespace
}  // namespace epochwall::api
