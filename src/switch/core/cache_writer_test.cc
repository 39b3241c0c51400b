#include "switch/core/cache_writer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "switch/core/memory_cache_file.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::vswitch {
namespace {

using policy::testing::MakeDeltas;

class CacheWriterTest : public testing::Test, public Environment {
 protected:
  WallTime GetWallTime() override { return {}; }
  void RunInBackground(BackgroundQueue, std::function<void()> work, std::function<void(Instant)> finish) override {
    is_stalled_ ? stalled_work_.push_back(std::move(work)) : work();
    if (finish) completions_.push_back(std::move(finish));
  }

  bool RunNextCompletion() {
    if (completions_.empty()) return false;
    completions_.front()(Instant());
    completions_.pop_front();
    return true;
  }

  void Apply(const policy::Deltas& deltas) {
    proto::PolicyUpdate update;
    update.mutable_position()->set_epoch(++policy_.position.epoch);
    *update.mutable_deltas() = deltas;
    policy_.store.Apply(policy_.position.epoch, deltas);
    writer_.Append({std::move(update)});
  }

  // The ports' addresses differ in each epoch.
  void PutPorts(uint64_t tenant, uint64_t port_count) {
    std::vector<proto::Change> changes;
    for (uint64_t index = 0; index < port_count; ++index) {
      const std::string address = fmt::format("10.{}.{}.{}", policy_.position.epoch, index / 256, index % 256);
      changes.push_back(policy::testing::PutPort(tenant * 10'000 + index, tenant, 1, {address}, {}));
    }
    Apply(MakeDeltas(tenant, changes));
  }

  void ExpectCurrentFile() {
    EXPECT_FALSE(writer_.is_behind());
    EXPECT_FALSE(writer_.HasQueuedWrites());
    const CachedPolicy loaded(file_, "cluster", "host", *this);
    EXPECT_EQ(loaded.position.epoch, policy_.position.epoch);
    EXPECT_EQ(loaded.cache.checksum(), policy_.cache.checksum());
    ASSERT_EQ(loaded.store.ListScopes(), policy_.store.ListScopes());
    for (const ScopeId scope : loaded.store.ListScopes()) {
      EXPECT_TRUE(loaded.store.ExportScope(scope).SerializeAsString() ==
                  policy_.store.ExportScope(scope).SerializeAsString());
    }
  }

  MemoryCacheFile file_;
  CachedPolicy policy_{file_, "cluster", "host", *this};
  CacheWriter writer_{policy_};
  std::deque<std::function<void(Instant)>> completions_;
  bool is_stalled_ = false;
  std::vector<std::function<void()>> stalled_work_;
};

TEST_F(CacheWriterTest, RepeatsAFailedWriteWithoutAnotherEdit) {
  file_.is_disk_full = true;
  PutPorts(10, 1);
  writer_.Poll(Instant(1s));
  RunNextCompletion();
  ASSERT_TRUE(writer_.is_behind());
  file_.is_disk_full = false;
  writer_.Poll(Instant(2s));
  RunNextCompletion();
  ExpectCurrentFile();
}

TEST_F(CacheWriterTest, RebuildsAFileThatIsLostWhileAnAppendFails) {
  PutPorts(10, 1);
  file_.contents.clear();
  file_.is_disk_full = true;
  PutPorts(11, 1);
  writer_.Poll(Instant(1s));
  while (writer_.HasQueuedWrites()) ASSERT_TRUE(RunNextCompletion());
  file_.is_disk_full = false;
  writer_.Poll(Instant(2s));
  while (writer_.HasQueuedWrites()) ASSERT_TRUE(RunNextCompletion());
  ExpectCurrentFile();
}

TEST_F(CacheWriterTest, RebuildsAnUnreadableFileWhileScopesChange) {
  PutPorts(10, 1);
  file_.contents.clear();
  for (const uint64_t tenant : {10, 11, 12}) PutPorts(tenant, 5000);
  ASSERT_TRUE(writer_.is_behind());
  writer_.Poll(Instant(1s));
  uint64_t step_count = 0;
  while (RunNextCompletion()) {
    EXPECT_TRUE(!writer_.is_behind() || file_.contents.empty()) << "a partial policy was written";
    PutPorts(10 + step_count % 2, 5000);
    PutPorts(100 + step_count, 1);
    if (++step_count == 2) Apply(MakeDeltas(12, {}, proto::ScopeDelta::REMOVAL));
  }
  EXPECT_GT(step_count, 8);
  ExpectCurrentFile();
}

TEST_F(CacheWriterTest, VerificationRepairsDamageThatNoWriteHasNoticed) {
  PutPorts(10, 10);
  file_.contents.back() ^= 1;
  writer_.VerifyFile();
  while (writer_.HasQueuedWrites()) ASSERT_TRUE(RunNextCompletion());
  ExpectCurrentFile();
}

TEST_F(CacheWriterTest, StalledQueueStopsGrowingAndCatchesUp) {
  is_stalled_ = true;
  for (int second = 0; second < 200; ++second) {
    PutPorts(10 + second, 1);
    writer_.Poll(Instant(second * 1s));
  }
  EXPECT_LT(stalled_work_.size(), 40);
  EXPECT_TRUE(writer_.is_behind());
  is_stalled_ = false;
  for (const auto& work : stalled_work_) work();
  while (RunNextCompletion()) PutPorts(10, 0);
  ExpectCurrentFile();
}

TEST_F(CacheWriterTest, RebuildThatStallsWithinAScopeExportsAllOfItAgain) {
  PutPorts(10, 5000);
  file_.contents.clear();
  writer_.VerifyFile();
  ASSERT_TRUE(RunNextCompletion());  // Starts the rebuild.
  is_stalled_ = true;
  ASSERT_TRUE(RunNextCompletion());  // Exports the first slice.
  for (int second = 0; second < 40; ++second) writer_.Poll(Instant(second * 1s));
  PutPorts(10, 1);
  ASSERT_TRUE(writer_.is_skipping_updates());
  is_stalled_ = false;
  for (const auto& work : stalled_work_) work();
  while (writer_.HasQueuedWrites()) ASSERT_TRUE(RunNextCompletion());
  ExpectCurrentFile();
}

}  // namespace
}  // namespace epochwall::vswitch
