#include "switch/core/update_log.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/replication/messages.h"
#include "switch/core/memory_cache_file.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::vswitch {
namespace {

constexpr uint64_t kTenant = 10;
constexpr uint64_t kOtherTenant = 11;

struct LimitedStorage final : conntrack::Storage {
  std::span<uint8_t> GetBytes() override { return memory.GetBytes(); }
  size_t GetMaxSize() const override { return memory.GetMaxSize(); }
  bool Allocate(size_t offset, size_t size) override { return memory.Allocate(offset, size); }
  bool HasSpareRoom(size_t size) const override { return has_spare_room && size <= spare_byte_count; }
  void Release(size_t offset, size_t size) override { memory.Release(offset, size); }

  conntrack::MemoryStorage memory;
  bool has_spare_room = true;
  size_t spare_byte_count = SIZE_MAX;
};

class UpdateLogTest : public testing::Test, public Environment {
 protected:
  UpdateLogTest() { Restart(); }

  WallTime GetWallTime() override { return {}; }
  void RunInBackground(BackgroundQueue, std::function<void()>, std::function<void(Instant)>) override {}

  void ApplyUpdate(const proto::PolicyUpdate& update) {
    policy_->position = replication::DecodePosition(update.position());
    policy_->store.Apply(policy_->position.epoch, update.deltas());
  }
  // Returns the number of replayed updates.
  size_t Restart() {
    policy_.emplace(file_, "cluster", "host", *this);
    pages_.emplace(storage_, "identity");
    log_.emplace(*pages_, storage_, *policy_);
    size_t update_count = 0;
    log_->ReplayUpdates([&](const proto::PolicyUpdate& update) {
      ApplyUpdate(update);
      ++update_count;
      return true;
    });
    return update_count;
  }
  void AppendUpdate(Epoch epoch, const policy::Deltas& deltas, bool is_cached) {
    proto::PolicyUpdate update;
    update.mutable_position()->set_epoch(epoch);
    *update.mutable_deltas() = deltas;
    ApplyUpdate(update);
    log_->Append({update});
    if (is_cached) policy_->cache.Append(update);
    log_->FreeCachedPages(now_ += UpdateLog::kRetentionTime, is_cached);
  }
  static policy::Deltas MakePorts(uint64_t tenant, uint64_t port_count) {
    std::vector<proto::Change> changes;
    for (uint64_t index = 0; index < port_count; ++index) {
      const std::string address = fmt::format("10.0.{}.{}", index / 256, index % 256);
      changes.push_back(policy::testing::PutPort(tenant * 100'000 + index, tenant, 1, {address}, {}));
    }
    return policy::testing::MakeDeltas(tenant, changes);
  }
  static policy::Deltas MakeRemoval(uint64_t tenant) {
    policy::Deltas deltas = policy::testing::MakeDeltas(tenant, {});
    deltas[0].set_kind(proto::ScopeDelta::REMOVAL);
    return deltas;
  }
  size_t CountLogPages() const {
    size_t page_count = 0;
    for (conntrack::PageNumber number = 0; number < pages_->page_count(); ++number)
      page_count += pages_->GetTag(number) == conntrack::PageStore::kUpdateLogTag ? 1 : 0;
    return page_count;
  }
  std::string ExportTenant() const { return policy_->store.ExportScope(ScopeId{kTenant}).SerializeAsString(); }

  MemoryCacheFile file_;
  LimitedStorage storage_;
  Instant now_;
  std::optional<conntrack::PageStore> pages_;
  std::optional<CachedPolicy> policy_;
  std::optional<UpdateLog> log_;
};

TEST_F(UpdateLogTest, ReplaysWhatTheCacheLacksAfterManyWraparounds) {
  storage_.has_spare_room = false;
  for (Epoch epoch = 1; epoch <= 400; ++epoch) AppendUpdate(epoch, MakePorts(kTenant, epoch), epoch <= 395);
  const std::string expected = ExportTenant();
  EXPECT_LE(pages_->page_count(), UpdateLog::kBasePageCount + 2);
  EXPECT_EQ(Restart(), 5);
  EXPECT_TRUE(ExportTenant() == expected);
  AppendUpdate(401, MakePorts(kOtherTenant, 1), false);
  EXPECT_EQ(Restart(), 6);
  EXPECT_TRUE(policy_->store.HasScope(ScopeId{kOtherTenant}));
}

TEST_F(UpdateLogTest, StopsAtAnUpdateThatWasTooLarge) {
  storage_.has_spare_room = false;
  AppendUpdate(1, MakePorts(kTenant, 1), false);
  AppendUpdate(1, MakePorts(kOtherTenant, 40'000), false);
  AppendUpdate(2, MakePorts(kOtherTenant, 1), false);
  EXPECT_EQ(Restart(), 1);
  EXPECT_EQ(policy_->position.epoch, 1);
}

TEST_F(UpdateLogTest, GrowsUntilTheCacheHasItsUpdates) {
  AppendUpdate(1, MakePorts(kTenant, 40'000), false);
  for (Epoch epoch = 2; epoch <= 100; ++epoch) AppendUpdate(epoch, MakePorts(kOtherTenant, 500), false);
  const std::string expected = ExportTenant();
  EXPECT_EQ(Restart(), 100);
  EXPECT_TRUE(ExportTenant() == expected);
  for (int step = 0; step < 20; ++step) log_->FreeCachedPages(now_ += UpdateLog::kRetentionTime, true);
  EXPECT_EQ(CountLogPages(), UpdateLog::kBasePageCount);
}

TEST_F(UpdateLogTest, TakesLittleSpareRoomAndReturnsItToTheTable) {
  storage_.spare_byte_count = 8 << 20;
  for (Epoch epoch = 1; epoch <= 8; ++epoch) AppendUpdate(epoch, MakePorts(kTenant, 15'000), false);
  EXPECT_GT(CountLogPages(), UpdateLog::kBasePageCount);
  EXPECT_LE(CountLogPages() * conntrack::PageStore::kPageSize, 1 << 20);
  storage_.has_spare_room = false;
  for (int step = 0; step < 20; ++step) log_->FreeCachedPages(now_ += 1ms, false);
  EXPECT_EQ(CountLogPages(), UpdateLog::kBasePageCount);
}

TEST_F(UpdateLogTest, LargeRecordReplacesOnlyCachedRecordsOfAFullLog) {
  AppendUpdate(1, MakePorts(kOtherTenant, 30'000), true);
  storage_.spare_byte_count = 0;
  const size_t page_count = pages_->page_count();
  for (Epoch epoch = 2; epoch <= 3; ++epoch) {
    now_ -= UpdateLog::kRetentionTime;  // No page expires.
    AppendUpdate(epoch, MakePorts(kTenant, 20'000), false);
  }
  EXPECT_EQ(pages_->page_count(), page_count);
  EXPECT_EQ(Restart(), 1);
  EXPECT_EQ(policy_->position.epoch, 2);
}

TEST_F(UpdateLogTest, ContinuesAfterAKillBetweenSlices) {
  AppendUpdate(1, MakePorts(kTenant, 1), false);
  replication::QueuedUpdate queued;
  *queued.update.mutable_deltas() = MakePorts(kOtherTenant, 20'000);
  UpdateLog::EncodedUpdate encoded(queued);
  ASSERT_FALSE(log_->WriteSlice(encoded));
  EXPECT_EQ(Restart(), 1);
  AppendUpdate(2, MakePorts(kTenant, 2), false);
  EXPECT_EQ(Restart(), 2);
}

TEST_F(UpdateLogTest, StopsAtADamagedRecord) {
  for (Epoch epoch = 1; epoch <= 3; ++epoch) AppendUpdate(epoch, MakePorts(kTenant, 1), false);
  const std::string_view page(reinterpret_cast<char*>(pages_->GetPage(2)), conntrack::PageStore::kPageSize);
  pages_->GetPage(2)[page.find_last_not_of('\0') / 2] ^= 1;
  EXPECT_EQ(Restart(), 1);
}

TEST_F(UpdateLogTest, ReplaysTheCompletionOfAPartialGroup) {
  policy::Deltas snapshot = policy::testing::MakeDeltas(kOtherTenant, {});
  snapshot[0].set_kind(proto::ScopeDelta::SNAPSHOT);
  snapshot[0].add_changes()->mutable_update_address_group()->set_number(policy::kPartialMarkerGroup);
  AppendUpdate(1, snapshot, true);
  Restart();
  EXPECT_EQ(policy_->store.ListPartialGroups().size(), 1);
  snapshot[0].clear_changes();
  AppendUpdate(1, snapshot, false);
  Restart();
  EXPECT_TRUE(policy_->store.ListPartialGroups().empty());
}

TEST_F(UpdateLogTest, DoesNotRepeatARemovalThatTheCacheHas) {
  AppendUpdate(1, MakePorts(kTenant, 1), true);
  AppendUpdate(1, MakeRemoval(kTenant), true);
  AppendUpdate(1, MakePorts(kTenant, 1), true);
  EXPECT_EQ(Restart(), 0);
}

}  // namespace
}  // namespace epochwall::vswitch
