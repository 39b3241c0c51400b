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
    log_.emplace(*pages_, *policy_);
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
  std::string ExportTenant() const { return policy_->store.ExportScope(ScopeId{kTenant}).SerializeAsString(); }

  MemoryCacheFile file_;
  conntrack::MemoryStorage storage_;
  std::optional<conntrack::PageStore> pages_;
  std::optional<CachedPolicy> policy_;
  std::optional<UpdateLog> log_;
};

TEST_F(UpdateLogTest, ReplaysWhatTheCacheLacksAfterManyWraparounds) {
  for (Epoch epoch = 1; epoch <= 400; ++epoch) AppendUpdate(epoch, MakePorts(kTenant, epoch), epoch <= 395);
  const std::string expected = ExportTenant();
  EXPECT_LE(pages_->page_count(), UpdateLog::kMaxPageCount + 2);
  EXPECT_EQ(Restart(), 5);
  EXPECT_TRUE(ExportTenant() == expected);
  AppendUpdate(401, MakePorts(kOtherTenant, 1), false);
  EXPECT_EQ(Restart(), 6);
  EXPECT_TRUE(policy_->store.HasScope(ScopeId{kOtherTenant}));
}

TEST_F(UpdateLogTest, StopsAtAnUpdateThatWasTooLarge) {
  AppendUpdate(1, MakePorts(kTenant, 1), false);
  AppendUpdate(1, MakePorts(kOtherTenant, 20'000), false);
  AppendUpdate(2, MakePorts(kOtherTenant, 1), false);
  EXPECT_EQ(Restart(), 1);
  EXPECT_EQ(policy_->position.epoch, 1);
}

TEST_F(UpdateLogTest, StopsAtADamagedRecord) {
  for (Epoch epoch = 1; epoch <= 3; ++epoch) AppendUpdate(epoch, MakePorts(kTenant, 1), false);
  const std::string_view page(reinterpret_cast<char*>(pages_->GetPage(2)), conntrack::PageStore::kPageSize);
  pages_->GetPage(2)[page.find_last_not_of('\0') / 2] ^= 1;
  EXPECT_EQ(Restart(), 1);
}

TEST_F(UpdateLogTest, DoesNotRepeatARemovalThatTheCacheHas) {
  AppendUpdate(1, MakePorts(kTenant, 1), true);
  AppendUpdate(1, MakeRemoval(kTenant), true);
  AppendUpdate(1, MakePorts(kTenant, 1), true);
  EXPECT_EQ(Restart(), 0);
}

}  // namespace
}  // namespace epochwall::vswitch
