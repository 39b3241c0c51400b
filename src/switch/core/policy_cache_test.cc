#include "switch/core/policy_cache.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <zlib.h>

#include "switch/core/memory_cache_file.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::vswitch {
namespace {

constexpr uint64_t kTenant = 7;

class PolicyCacheTest : public testing::Test {
 protected:
  PolicyCacheTest() { cache_->Load(); }

  // Each epoch replaces one of 20 ports.
  bool AppendEpoch() {
    const Epoch epoch = store_.applied_epoch() + 1;
    proto::PolicyUpdate update;
    update.mutable_position()->set_epoch(epoch);
    *update.mutable_deltas() = policy::testing::MakeDeltas(
        kTenant,
        {policy::testing::PutPort(100 + epoch % 20, 8, 9, {fmt::format("10.0.{}.{}", epoch % 20, epoch % 251)}, {})});
    store_.Apply(epoch, update.deltas());
    exports_.push_back(store_.ExportScope(ScopeId{kTenant}).SerializeAsString());
    return cache_->Append(update);
  }

  // Returns the epoch that a restart would load from `contents`, after checking that its policy is that epoch's.
  Epoch LoadEpoch(std::string contents) {
    MemoryCacheFile file;
    file.contents = std::move(contents);
    const std::optional<proto::PolicyUpdate> update = PolicyCache(file, "cluster", "host").Load();
    if (!update) return 0;
    policy::Store store;
    store.Apply(update->position().epoch(), update->deltas());
    EXPECT_EQ(store.ExportScope(ScopeId{kTenant}).SerializeAsString(), exports_.at(store.applied_epoch() - 1));
    return store.applied_epoch();
  }

  MemoryCacheFile file_;
  std::optional<PolicyCache> cache_{std::in_place, file_, "cluster", "host"};
  policy::Store store_;
  std::vector<std::string> exports_;
};

TEST_F(PolicyCacheTest, TruncationOrCorruptionAtAnyByteLeavesAWholeEarlierEpoch) {
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(AppendEpoch());
  EXPECT_EQ(LoadEpoch(file_.contents), 10);
  for (size_t offset = 0; offset < file_.contents.size(); ++offset) {
    std::string corrupt = file_.contents;
    corrupt[offset] ^= 0x10;
    EXPECT_EQ(LoadEpoch(corrupt), LoadEpoch(file_.contents.substr(0, offset)));
    EXPECT_LT(LoadEpoch(corrupt), 10);
  }
}

TEST_F(PolicyCacheTest, KeepsOnlyTheLastUpdatesPendingDeltasAlsoAcrossCompactions) {
  for (Epoch epoch = 1; epoch <= 40; ++epoch) {
    proto::PolicyUpdate update;
    update.mutable_position()->set_epoch(epoch);
    if (epoch % 5 != 0) {
      update.mutable_pending_deltas()->add_scopes(epoch);
      update.mutable_pending_deltas()->add_deltas()->set_message(std::string(10'000, 'd'));
    }
    ASSERT_TRUE(cache_->Append(update));
    const proto::PolicyUpdate loaded = PolicyCache(file_, "cluster", "host").Load().value_or(proto::PolicyUpdate());
    EXPECT_TRUE(loaded.SerializeAsString() == update.SerializeAsString()) << epoch;
  }
  EXPECT_LT(file_.contents.size(), 100'000);
}

TEST_F(PolicyCacheTest, JoinsContinuedPendingDeltasAlsoAcrossCompactions) {
  for (Epoch epoch = 10; epoch <= 40; ++epoch) {
    proto::PolicyUpdate update;
    update.mutable_position()->set_epoch(epoch);
    proto::PendingDeltas& pending = *update.mutable_pending_deltas();
    pending.add_scopes(1);
    pending.set_base_epoch(epoch - 3);
    pending.set_continues_previous(epoch > 10);
    proto::PendingDeltas::Delta& delta = *pending.add_deltas();
    delta.set_scope(1);
    delta.set_epoch(epoch);
    delta.set_message(std::string(10'000, 'd'));
    ASSERT_TRUE(cache_->Append(update));
    const proto::PolicyUpdate loaded = PolicyCache(file_, "cluster", "host").Load().value_or(proto::PolicyUpdate());
    EXPECT_EQ(loaded.pending_deltas().deltas_size(), std::min<Epoch>(epoch - 9, 3));
    EXPECT_FALSE(loaded.pending_deltas().continues_previous());
  }
}

std::string EncodeCacheFile(int version, const proto::PolicyUpdate& update) {
  std::string contents;
  uint32_t checksum = 0;
  for (const std::string& payload :
       {"epochwall policy cache " + std::to_string(version) + "\ncluster\nhost", update.SerializeAsString()}) {
    checksum = crc32_z(checksum, reinterpret_cast<const Bytef*>(payload.data()), payload.size());
    const std::array<uint32_t, 2> header = {static_cast<uint32_t>(payload.size()), checksum};
    contents.append(reinterpret_cast<const char*>(header.data()), sizeof header).append(payload);
  }
  return contents;
}

TEST_F(PolicyCacheTest, PreviousVersionIsLoadedAndReplacedByTheNextAppend) {
  AppendEpoch();
  proto::PolicyUpdate snapshots;
  snapshots.mutable_position()->set_epoch(1);
  *snapshots.add_deltas() = store_.ExportScope(ScopeId{kTenant});
  file_.contents = EncodeCacheFile(3, snapshots);
  EXPECT_TRUE(cache_.emplace(file_, "cluster", "host").Load());
  cache_->VerifyFile();
  EXPECT_FALSE(cache_->is_lost());
  AppendEpoch();
  EXPECT_NE(file_.contents.find("epochwall policy cache 4"), std::string::npos);
  EXPECT_EQ(LoadEpoch(file_.contents), 2);
}

TEST_F(PolicyCacheTest, RecordAfterAMissingOneIsIgnored) {
  AppendEpoch();
  const size_t first_end = file_.contents.size();
  AppendEpoch();
  const size_t second_end = file_.contents.size();
  AppendEpoch();
  EXPECT_EQ(LoadEpoch(file_.contents.erase(first_end, second_end - first_end)), 1);
}

TEST_F(PolicyCacheTest, FileOfAnotherClusterOrHostIsDiscarded) {
  AppendEpoch();
  EXPECT_FALSE(PolicyCache(file_, "other", "host").Load());
  EXPECT_FALSE(PolicyCache(file_, "cluster", "other").Load());
}

TEST_F(PolicyCacheTest, AppendingContinuesOverATornTail) {
  AppendEpoch();
  file_.contents += "torn";
  cache_.emplace(file_, "cluster", "host");
  ASSERT_TRUE(cache_->Load());
  AppendEpoch();
  EXPECT_EQ(LoadEpoch(file_.contents), 2);
}

TEST_F(PolicyCacheTest, AppendingRemovesAnInvalidTailThatIsLongerThanTheRecord) {
  AppendEpoch();
  file_.contents += std::string(10'000, 'x');
  cache_.emplace(file_, "cluster", "host");
  ASSERT_TRUE(cache_->Load());
  AppendEpoch();
  EXPECT_EQ(LoadEpoch(file_.contents), 2);
  EXPECT_FALSE(file_.contents.ends_with("xxxx"));
}

TEST_F(PolicyCacheTest, SizeFollowsThePolicyAndNotItsHistory) {
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(AppendEpoch());
    ASSERT_LT(file_.contents.size(), 70'000);
  }
  EXPECT_EQ(LoadEpoch(file_.contents), 10'000);
}

TEST_F(PolicyCacheTest, CompactionKeepsUnchangedScopesAndDropsRemovedOnes) {
  for (const uint64_t scope : {20, 21, 22}) {
    proto::PolicyUpdate update;
    *update.mutable_deltas() = policy::testing::MakeDeltas(scope, {policy::testing::UpdateGroup(30, {"10.0.0.0/8"})});
    if (scope == 22)
      update.mutable_deltas()->MergeFrom(policy::testing::MakeDeltas(21, {}, proto::ScopeDelta::REMOVAL));
    store_.Apply(0, update.deltas());
    ASSERT_TRUE(cache_->Append(update));
  }
  for (int count = 0; count < 5000; ++count) ASSERT_TRUE(AppendEpoch());
  policy::Store loaded;
  loaded.Apply(1, PolicyCache(file_, "cluster", "host").Load().value().deltas());
  ASSERT_EQ(loaded.ListScopes(), store_.ListScopes());
  for (const ScopeId scope : store_.ListScopes()) {
    EXPECT_EQ(loaded.ExportScope(scope).SerializeAsString(), store_.ExportScope(scope).SerializeAsString());
  }
}

TEST_F(PolicyCacheTest, CatchesUpAfterAFullDisk) {
  for (const int failure_count : {3, 5000}) {
    ASSERT_TRUE(AppendEpoch());
    file_.is_disk_full = true;
    for (int count = 0; count < failure_count; ++count) ASSERT_FALSE(AppendEpoch());
    EXPECT_GT(LoadEpoch(file_.contents), 0);
    file_.is_disk_full = false;
    ASSERT_TRUE(AppendEpoch());
    EXPECT_EQ(LoadEpoch(file_.contents), store_.applied_epoch());
  }
}

TEST_F(PolicyCacheTest, CorruptionWhileInUseIsNeverCompactedIntoAValidFile) {
  for (int count = 0; count < 100; ++count) AppendEpoch();
  file_.contents[file_.contents.size() / 2] ^= 1;
  for (int count = 0; count < 5000; ++count) AppendEpoch();
  EXPECT_FALSE(AppendEpoch());
  EXPECT_LT(LoadEpoch(file_.contents), 100);
}

}  // namespace
}  // namespace epochwall::vswitch
