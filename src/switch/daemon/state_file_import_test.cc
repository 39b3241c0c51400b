#include "switch/daemon/state_file_import.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <zlib.h>

#include <random>

#include "common/atomic_file.h"
#include "common/clock.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

constexpr char kClusterId[] = "76d4e887d0d69687b5a14b69ccfa6b3a";

// Written by the switch of host-0 in release 0.1.0. Its VM has port 24, and each case has its own client L4 port.
std::string ReadReleasedFile() {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen("tests/fixtures/daemon/state_file_1.gz", "rb"),
                                                           gzclose);
  std::string contents(1 << 20, '\0');
  contents.resize(gzread(file.get(), contents.data(), contents.size()));
  return contents;
}

fs::path CreateTemporaryDirectory() {
  std::string name = testing::TempDir() + "epochwall-test-XXXXXX";
  return mkdtemp(name.data());
}

// What the checksum covers.
std::string DescribeIdentity(const conntrack::ImportedEntry& entry) {
  const packet::Tuple& tuple = entry.tuple;
  return fmt::format("{}>{} {} {} {} {} {}{} {}", ToNumber(entry.port), ToNumber(entry.remote_port), tuple.protocol,
                     tuple.source.ToString(), tuple.ports.src_port, tuple.destination.ToString(), tuple.ports.dst_port,
                     tuple.ports.is_icmp_reply ? " reply" : "", entry.is_initiator ? "initiator" : "responder");
}

std::vector<std::string> ListIdentities(std::string_view contents) {
  std::vector<std::string> identities;
  std::ranges::transform(ParseStateFile(contents, kClusterId, "host-0"), std::back_inserter(identities),
                         DescribeIdentity);
  return identities;
}

TEST(StateFileImportTest, ReadsTheConnectionsOfAReleasedFile) {
  std::vector<std::string> descriptions;
  for (const conntrack::ImportedEntry& entry : ParseStateFile(ReadReleasedFile(), kClusterId, "host-0")) {
    descriptions.push_back(DescribeIdentity(entry) + (entry.is_confirmed ? "" : " tentative") +
                           (entry.is_closed ? " closed" : ""));
    EXPECT_EQ(entry.admission_epoch, 12);
    EXPECT_EQ(entry.file_epoch, 12);
  }
  // 1006 is an unanswered SYN. 1007 lacks the handshake's last ACK. On the tuples of 1008 and 1009 the server sent a
  // SYN of its own, which was answered only on 1009. The receiver of 1010 was down.
  EXPECT_THAT(
      descriptions,
      testing::UnorderedElementsAre(
          "24>25 6 10.0.0.10 1001 10.0.0.11 80 initiator", "24>25 6 fd00::1 80 fd00::2 1002 responder",
          "24>25 17 10.0.0.10 1003 10.0.0.11 80 initiator", "24>25 1 10.0.0.10 2048 10.0.0.11 1004 reply responder",
          "24>25 6 10.0.0.10 1005 10.0.0.11 80 initiator closed", "24>25 6 10.0.0.10 80 10.0.0.11 1007 responder",
          "24>25 6 10.0.0.10 1008 10.0.0.11 80 initiator", "24>25 6 10.0.0.10 1009 10.0.0.11 80 responder",
          "24>26 17 10.0.0.10 1010 10.0.0.12 80 initiator tentative"));
}

TEST(StateFileImportTest, RefusesForeignAndOtherFiles) {
  EXPECT_THROW(ParseStateFile(ReadReleasedFile(), kClusterId, "host-1"), std::invalid_argument);
  EXPECT_THROW(ParseStateFile(ReadReleasedFile(), "other", "host-0"), std::invalid_argument);
  EXPECT_THROW(ParseStateFile("", kClusterId, "host-0"), std::invalid_argument);
}

TEST(StateFileImportTest, DamageLosesEntriesButInventsNone) {
  const std::string original = ReadReleasedFile();
  std::vector<std::string> expected = ListIdentities(original);
  // No checksum covers the flags that mark this entry as an unanswered SYN.
  expected.emplace_back("24>25 6 10.0.0.10 1006 10.0.0.11 80 initiator");
  std::mt19937 random(1);
  size_t surviving_count = 0;
  constexpr size_t kRoundCount = 200;
  for (size_t round = 0; round < kRoundCount; ++round) {
    constexpr size_t kHeaderSize = 64;
    std::string damaged = original.substr(0, kHeaderSize + random() % (2 * original.size()));
    for (char& byte : std::span(damaged).subspan(kHeaderSize)) {
      if (byte != 0 && random() % 50 == 0) byte = static_cast<char>(byte ^ 1 << random() % 8);
    }
    const std::vector<std::string> identities = ListIdentities(damaged);
    ASSERT_THAT(identities, testing::IsSubsetOf(expected));
    surviving_count += identities.size();
  }
  EXPECT_GT(surviving_count, kRoundCount);
  EXPECT_LT(surviving_count, kRoundCount * expected.size());
}

TEST(StateFileImportTest, FileThatIsNewerThanTheTokenInvalidatesIt) {
  const fs::path directory = CreateTemporaryDirectory();
  const fs::path path = directory / "connections";
  const fs::path token_path = directory / "token";
  WriteFileAtomically(token_path, "");
  EXPECT_FALSE(ReadStateFile(path, token_path, kClusterId, "host-0"));
  WriteFileAtomically(path, ReadReleasedFile());
  for (const Duration token_age : {-1s, 1s}) {
    fs::last_write_time(token_path, fs::last_write_time(path) - token_age);
    EXPECT_FALSE(ReadStateFile(path, token_path, kClusterId, "host-1"));
    EXPECT_TRUE(fs::exists(token_path));
    EXPECT_THAT(ReadStateFile(path, token_path, kClusterId, "host-0"), testing::Optional(testing::SizeIs(9)));
    EXPECT_EQ(fs::exists(token_path), token_age < 0s);
  }
  fs::remove_all(directory);
}

TEST(StateFileImportTest, RemovesALinkedFileOnlyForItsOwner) {
  const fs::path directory = CreateTemporaryDirectory();
  WriteFileAtomically(directory / "hash.table", "contents");
  fs::create_symlink(directory / "owner/connections", directory / "hash.owner");
  for (const char* state_directory : {"owner", "copy"}) {
    fs::create_directory(directory / state_directory);
    fs::create_symlink(directory / "hash.table", directory / state_directory / "connections");
  }
  RemoveStateFile(directory / "copy/connections");
  EXPECT_TRUE(fs::remove(directory / "copy"));
  EXPECT_TRUE(fs::exists(directory / "owner/connections"));
  RemoveStateFile(directory / "owner/connections");
  EXPECT_TRUE(fs::remove(directory / "owner"));
  EXPECT_TRUE(fs::remove(directory));
}

}  // namespace
}  // namespace epochwall::vswitch
