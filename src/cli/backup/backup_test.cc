#include "cli/backup/backup.h"

#include <gmock/gmock.h>

#include "common/command_error.h"
#include "common/files.h"
#include "tests/fixtures/sequencer/memory_store.h"

namespace epochwall::backup {
namespace {

// Never regenerate it: operators keep backups like it. It has a network named "saved".
constexpr char kVersion1File[] = "src/cli/backup/testdata/backup-v1.bin";

class LoopStore final : public sequencer::LogStore {
 public:
  explicit LoopStore(EventLoop& loop) : loop_(loop) {}

  void Write(const sequencer::StoreWrite& write, WriteCallback callback) override {
    if (!write.puts.empty() && before_next_put) std::exchange(before_next_put, nullptr)();
    loop_.Post([=, this] {
      sequencer::StoreWriteResult result = contents_.ApplyWrite(write);
      if (write.expected_head) result.status = head_write_status;
      callback(BootClock::now(), result);
    });
  }
  void Read(const sequencer::KeyRange& range, ReadCallback callback) override {
    loop_.Post([=, this] { callback(BootClock::now(), contents_.ReadRange(range)); });
  }
  std::string ReadHead() { return contents_.ReadRange(sequencer::kLogEntries.GetRange(0, 1)).head; }

  std::function<void()> before_next_put;
  sequencer::StoreWriteResult::Status head_write_status = sequencer::StoreWriteResult::Status::kOrdered;

 private:
  EventLoop& loop_;
  sequencer::MemoryStore contents_;
};

// Stops no writer, as with those before version 0.3.0.
class IgnoredFence final : public ControllerFence {
 public:
  void DeclareWrittenKeys(const sequencer::KeyRange& /*keys*/) override {}
  int64_t GetLockRevision() const override { return 0; }
};

StoreArchiver MakeArchiver(EventLoop& loop, LoopStore& store) {
  proto::NodeConfig config;
  config.set_cluster_id("cluster");
  return {loop, store, config, [](const proto::NodeConfig&) { return std::make_unique<IgnoredFence>(); }};
}

TEST(BackupTest, EmptyStoreIsNeitherSavedNorRestored) {
  EventLoop loop;
  LoopStore store(loop);
  EXPECT_THROW(MakeArchiver(loop, store).CreateBackup(), CommandError);
  EXPECT_THROW(MakeArchiver(loop, store).Restore({}, {}), CommandError);
}

TEST(BackupTest, RestoreSucceedsIfEtcdAppliesTheWriteThatExceedsItsQuota) {
  EventLoop loop;
  LoopStore store(loop);
  store.head_write_status = sequencer::StoreWriteResult::Status::kOutOfSpace;
  StoreArchiver archiver = MakeArchiver(loop, store);
  EXPECT_NO_THROW(archiver.Restore(DecodeBackup(ReadFile(kVersion1File)), {}));
  EXPECT_EQ(GetGeneration(archiver.CreateBackup().epoch()), 1);
}

TEST(BackupTest, Version1IsRestoredUnderRisingGenerations) {
  EventLoop loop;
  LoopStore store(loop);
  StoreArchiver archiver = MakeArchiver(loop, store);
  const proto::Backup backup = DecodeBackup(ReadFile(kVersion1File));
  EXPECT_EQ(archiver.Restore(backup, {0}).catalog.GetHeadEpoch(), Epoch{1} << kGenerationShift);
  EXPECT_EQ(archiver.Restore(backup, {0}).catalog.GetHeadEpoch(), Epoch{2} << kGenerationShift);
  EXPECT_EQ(archiver.Restore(backup, {9}).catalog.GetHeadEpoch(), Epoch{9} << kGenerationShift);
  const proto::Backup next_backup = archiver.CreateBackup();
  EXPECT_EQ(next_backup.epoch(), Epoch{9} << kGenerationShift);
  EXPECT_THAT(EncodeBackup(next_backup), ::testing::HasSubstr("saved"));
}

TEST(BackupTest, RefusesAGenerationThatTheTunnelCannotCarry) {
  EventLoop loop;
  LoopStore store(loop);
  StoreArchiver archiver = MakeArchiver(loop, store);
  const proto::Backup backup = DecodeBackup(ReadFile(kVersion1File));
  for (uint64_t generation = 63; generation < 512; generation += 64) archiver.Restore(backup, {generation});
  EXPECT_THROW(archiver.Restore(backup, {0}), CommandError);
  EXPECT_EQ(GetGeneration(archiver.CreateBackup().epoch()), 511);
}

TEST(BackupTest, RestoreIntoAnEmptyStoreWritesTheCompatibleVersion) {
  EventLoop loop;
  LoopStore store(loop);
  MakeArchiver(loop, store).Restore(DecodeBackup(ReadFile(kVersion1File)), {});
  EXPECT_EQ(sequencer::Head::Parse(store.ReadHead(), "cluster").fields.format_version(), 3);
}

TEST(BackupTest, BoundPortsOfVersion1GetPlacements) {
  EventLoop loop;
  LoopStore store(loop);
  StoreArchiver archiver = MakeArchiver(loop, store);
  archiver.Restore(DecodeBackup(ReadFile("src/cli/backup/testdata/backup-v1-ports.bin")), {.keeps_connections = true});
  const proto::Backup restored = archiver.CreateBackup();
  api::Catalog catalog({});
  for (const proto::RowChange& row : restored.chunks(0).rows()) catalog.LoadRow(row.key(), row.value());
  std::vector<Epoch> bindings;
  for (const uint64_t number : catalog.GetPlacements().ListNumbers(api::RowType::kPortPlacement)) {
    bindings.push_back(catalog.GetPlacements().FindRecord(PortId{number}).value().binding);
  }
  EXPECT_THAT(bindings, ::testing::ElementsAre(policy::kInitialBinding, policy::kInitialBinding));
}

TEST(BackupTest, TheSlowerOfTwoRestoresFailsAndDamagesNothing) {
  EventLoop loop;
  LoopStore store(loop);
  StoreArchiver archiver = MakeArchiver(loop, store);
  proto::Backup empty_backup;
  empty_backup.set_epoch(1);
  store.before_next_put = [&] { archiver.Restore(DecodeBackup(ReadFile(kVersion1File)), {}); };
  EXPECT_THROW(archiver.Restore(empty_backup, {}), CommandError);
  EXPECT_THAT(EncodeBackup(archiver.CreateBackup()), ::testing::HasSubstr("saved"));
}

TEST(BackupTest, AnyDamageIsDetected) {
  const std::string bytes = ReadFile(kVersion1File);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_THROW(DecodeBackup(damaged), std::invalid_argument);
    EXPECT_THROW(DecodeBackup(bytes.substr(0, index)), std::invalid_argument);
  }
}

TEST(BackupTest, NewerVersionIsRefused) {
  proto::Backup backup = DecodeBackup(ReadFile(kVersion1File));
  backup.set_format_version(6);
  EXPECT_THROW(DecodeBackup(EncodeBackup(backup)), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall::backup
