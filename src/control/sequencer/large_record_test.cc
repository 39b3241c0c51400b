#include <gmock/gmock.h>

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

namespace json = boost::json;

class LargeRecordTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    checkpoint_options = {.min_log_bytes = 256 << 10, .trim_delay = 0s};
    StartAll();
    for (const char* name : {"one", "two"}) {
      const std::string body = serialize(json::object{{"project", json::object{{"name", name}}}});
      const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), "POST", "/v1/projects", body));
      tokens.emplace_back(json::parse(response.body).at_pointer("/project/token").as_string());
    }
  }

  // Its record has about 20 parts.
  PendingResponse SubmitLargeWrite(size_t project_index) {
    json::array addresses;
    for (uint32_t index = 0; index < 30'000; ++index) addresses.emplace_back(IpAddress::FromV4(2 * index).ToString());
    return Submit(GetActiveIndex(), "POST", "/v2.0/address-groups?fields=id",
                  serialize(json::object{{"address_group", json::object{{"addresses", addresses}}}}),
                  tokens[project_index]);
  }

  proto::StoreHead GetHead() const { return Head::Parse(store.GetHead(), "cluster").fields; }
  void RunUntilPartsAreStored() {
    const uint64_t byte_count = GetHead().log_byte_count() + (100 << 10);
    ASSERT_TRUE(RunUntil(1s, [&] { return GetHead().log_byte_count() > byte_count; }));
  }

  // Each controller's policy comes from the parts' deltas, as a relay's does, and its catalog from their rows.
  void ExpectAgreement() {
    RunFor(1s);
    for (int index = 0; index < kNodeCount; ++index) {
      ReplicatedLog& log = controllers[index]->sequencer.log();
      EXPECT_EQ(relays[index]->head(), log.replica().position());
      EXPECT_TRUE(CopyRows(index) == CopyRows(GetActiveIndex()));
      const std::vector<proto::ScopeDelta> snapshots = log.replica().catalog().ExportSnapshots();
      policy::Store expected(policy::Store::Role::kDistribute);
      expected.Apply(1, policy::Deltas(snapshots.begin(), snapshots.end()));
      for (const ScopeId scope : expected.ListScopes()) {
        EXPECT_TRUE(log.replicator().store().ExportScope(scope).SerializeAsString() ==
                    expected.ExportScope(scope).SerializeAsString());
      }
    }
  }

  std::vector<std::string> tokens;
};

TEST_F(LargeRecordTest, ALaterEditCommitsBetweenItsParts) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  CreateNetwork("later");
  EXPECT_FALSE(*write);
  EXPECT_EQ(WaitForResponse(write).headers["X-Epochwall-Epoch"], "4");
  for (const auto& [key, value] : store.values) EXPECT_LT(value.size(), 100 << 10) << key;
  ExpectAgreement();
}

TEST_F(LargeRecordTest, RelaysThatMissedPartsFetchTheWholeRecord) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  StartRelay(0);
  StartRelay(1);
  EXPECT_EQ(WaitForResponse(write).status, 201);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, ThePartsOfAKilledControllerHaveNoEffect) {
  const auto rows = CopyRows(GetActiveIndex());
  SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  StartController(GetActiveIndex());
  ExpectAgreement();
  EXPECT_TRUE(CopyRows(GetActiveIndex()) == rows);
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 201);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, AStoreThatFillsBetweenPartsRefusesTheWrite) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  store.is_full = true;
  EXPECT_EQ(WaitForResponse(write).status, 507);
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 507);
  store.is_full = false;
  ExpectAgreement();
}

TEST_F(LargeRecordTest, AStoreThatLostTheRecordIsRepairedFromTheRelays) {
  const MemoryStore old_store = store;
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 201);
  const auto rows = CopyRows(GetActiveIndex());
  store = old_store;
  RunFor(2s);
  ExpectAgreement();
  EXPECT_TRUE(CopyRows(GetActiveIndex()) == rows);
}

TEST_F(LargeRecordTest, CheckpointsAreTakenAndLoadedDuringOverlappingUploads) {
  std::array writes = {SubmitLargeWrite(0), PendingResponse()};
  RunUntilPartsAreStored();
  writes[1] = SubmitLargeWrite(1);
  for (size_t round = 0; round < 8; ++round) {
    EXPECT_EQ(WaitForResponse(std::exchange(writes[round % 2], SubmitLargeWrite(round % 2))).status, 201);
    CatalogReplica replica("cluster", {});
    while (!replica.IsCaughtUp() && replica.problem().empty())
      replica.ConsumeRead(store.ReadRange(replica.GetNextRange()));
    EXPECT_EQ(replica.problem(), "");
    CreateNetwork("small");
  }
  EXPECT_GT(GetHead().checkpoint().first_chunk_index(), 0);
  ExpectAgreement();
  StartController((GetActiveIndex() + 1) % kNodeCount);
  ExpectAgreement();
}

}  // namespace
}  // namespace epochwall::sequencer
