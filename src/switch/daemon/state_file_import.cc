#include "switch/daemon/state_file_import.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "absl/numeric/int128.h"
#include "common/clock.h"
#include "common/crypto.h"
#include "common/files.h"
#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

// The file is a header and then blocks. A block of entries has three columns, whose first rows are its header.
constexpr size_t kFileHeaderSize = 4 << 10;
constexpr size_t kBlockSize = 64 << 10;
constexpr size_t kRowCount = 512;
constexpr size_t kProvenanceColumnOffset = 32 << 10;
constexpr size_t kProvenanceSize = 40;  // Starts with the admission epoch.
constexpr size_t kIpv6ColumnOffset = 52 << 10;

struct FileHeader {
  std::array<char, 8> magic;
  uint64_t version;
  uint64_t clocks;
  uint64_t salt;
  std::array<char, 32> identity_digest;
  uint64_t incarnation;
  uint64_t push_clock;
};

struct BlockHeader {
  static constexpr uint32_t kEntries = 1;

  uint64_t checksum;
  uint32_t kind;
  uint32_t index;
  uint64_t owner;
  uint64_t stream;
};

struct StoredEntry {
  // Bits of `kind`, above the IP protocol.
  static constexpr unsigned kIpv6 = 0x100;
  static constexpr unsigned kIcmpReply = 0x200;
  static constexpr unsigned kAlternate = 0x400;  // Another entry on the tuple matched more recently.
  // Bits of `flags`.
  static constexpr unsigned kLive = 0x1;
  static constexpr unsigned kInitiator = 0x2;
  static constexpr unsigned kOpeningOrGuessed = 0xc;
  static constexpr unsigned kEstablished = 0x40;
  static constexpr unsigned kBothFinsAcknowledged = 0x600;
  static constexpr unsigned kResetInSequence = 0x1000;
  static constexpr unsigned kHasPosition = 0x6000;
  // A bit of `position`.
  static constexpr uint64_t kHasBothDirections = uint64_t{1} << 34;

  bool HasFlags(unsigned mask) const { return (flags & mask) == mask; }
  bool IsTcp() const { return static_cast<uint8_t>(kind) == IPPROTO_TCP; }
  bool IsUnansweredSyn() const {
    return IsTcp() && !HasFlags(kEstablished) && (!HasFlags(kHasPosition) || (position & kHasBothDirections) == 0);
  }

  uint64_t port;
  uint64_t addresses;  // The low 32 bits of the local address, then of the remote one.
  uint32_t l4_ports;
  uint16_t kind;
  uint16_t flags;
  uint64_t remote_port;
  uint64_t verdict;  // Its epoch, shifted left by one.
  uint64_t position;
  uint64_t peer_and_time;
  uint32_t checksum;
  uint32_t next_sequences;
};
static_assert(sizeof(StoredEntry) * kRowCount == kProvenanceColumnOffset);

using Ipv6Words = std::array<uint64_t, 3>;  // The upper 96 bits of both addresses.

struct Row {
  unsigned GetKind() const { return entry.kind & ~StoredEntry::kAlternate; }
  auto GetKey() const {
    return std::tuple(entry.port, entry.remote_port, entry.addresses, entry.l4_ports, GetKind(), ipv6_words);
  }

  StoredEntry entry;
  Epoch admission_epoch;
  Ipv6Words ipv6_words{};
};

class Checksummer {
 public:
  explicit Checksummer(uint64_t salt) { std::ranges::generate(secrets_, std::mt19937_64(salt)); }

  bool IsValid(const BlockHeader& block) const {
    return block.checksum == HashPair(HashPair(block.owner, block.stream), uint64_t{block.kind} << 32 | block.index);
  }
  bool IsValid(const Row& row) const {
    const StoredEntry& entry = row.entry;
    uint64_t hash = Fold(entry.port ^ secrets_[2], entry.addresses ^ secrets_[3]);
    if ((entry.kind & StoredEntry::kIpv6) != 0) {
      for (const uint64_t word : row.ipv6_words) hash = HashPair(hash, word);
    }
    hash = HashPair(HashPair(hash, uint64_t{entry.l4_ports} << 16 | row.GetKind()), entry.remote_port);
    return entry.checksum == static_cast<uint32_t>(HashPair(hash, entry.flags & StoredEntry::kInitiator));
  }

 private:
  static uint64_t Fold(uint64_t left, uint64_t right) {
    const absl::uint128 product = absl::uint128(left) * right;
    return absl::Uint128High64(product) ^ absl::Uint128Low64(product);
  }
  uint64_t HashPair(uint64_t left, uint64_t right) const { return Fold(left ^ secrets_[0], right ^ secrets_[1]); }

  std::array<uint64_t, 4> secrets_{};
};

// Bytes past the end of a truncated file are zero.
template <typename Value>
Value ReadValue(std::string_view bytes, size_t offset) {
  Value value{};
  if (offset < bytes.size()) std::memcpy(&value, &bytes[offset], std::min(sizeof(value), bytes.size() - offset));
  return value;
}

void AppendRows(std::string_view block, const Checksummer& checksummer, std::vector<Row>& rows) {
  const auto header = ReadValue<BlockHeader>(block, 0);
  if (header.kind != BlockHeader::kEntries || !checksummer.IsValid(header)) return;
  for (size_t index = 1; index < kRowCount; ++index) {
    Row row{ReadValue<StoredEntry>(block, index * sizeof(StoredEntry)),
            ReadValue<Epoch>(block, kProvenanceColumnOffset + index * kProvenanceSize)};
    if ((row.entry.kind & StoredEntry::kIpv6) != 0) {
      row.ipv6_words = ReadValue<Ipv6Words>(block, kIpv6ColumnOffset + index * sizeof(Ipv6Words));
    }
    if (row.entry.HasFlags(StoredEntry::kLive) && checksummer.IsValid(row) && !row.entry.IsUnansweredSyn()) {
      rows.push_back(row);
    }
  }
}

// The push clock has the low 40 bits of the epoch at which the table last changed.
Epoch ComputeFileEpoch(const FileHeader& header, const std::vector<Row>& rows) {
  Epoch epoch = 0;
  for (const Row& row : rows) epoch = std::max({epoch, row.admission_epoch, row.entry.verdict >> 1});
  return std::max(epoch, epoch >> 40 << 40 | header.push_clock >> 24);
}

conntrack::ImportedEntry ConvertRow(const Row& row, Epoch file_epoch) {
  const auto& [entry, admission_epoch, words] = row;
  const IpFamily family = (entry.kind & StoredEntry::kIpv6) != 0 ? IpFamily::kV6 : IpFamily::kV4;
  return {
      .port = PortId{entry.port},
      .tuple = {.source = {family, words[0], (words[2] >> 32) << 32 | entry.addresses >> 32},
                .destination = {family, words[1], words[2] << 32 | (entry.addresses & 0xffffffff)},
                .protocol = static_cast<uint8_t>(entry.kind),
                .ports = {static_cast<uint16_t>(entry.l4_ports >> 16), static_cast<uint16_t>(entry.l4_ports),
                          (entry.kind & StoredEntry::kIcmpReply) != 0}},
      .remote_port = PortId{entry.remote_port},
      .is_initiator = entry.HasFlags(StoredEntry::kInitiator),
      .is_confirmed = entry.IsTcp() || (entry.flags & StoredEntry::kOpeningOrGuessed) == 0,
      .is_closed = entry.HasFlags(StoredEntry::kResetInSequence) || entry.HasFlags(StoredEntry::kBothFinsAcknowledged),
      .admission_epoch = admission_epoch,
      .file_epoch = file_epoch};
}

// Of a link itself, not of its target.
std::optional<Duration> GetModificationTime(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  return status.st_mtim.tv_sec * 1s + Duration(status.st_mtim.tv_nsec);
}

}  // namespace

std::vector<conntrack::ImportedEntry> ParseStateFile(std::string_view contents, std::string_view cluster_id,
                                                     std::string_view host_id) {
  const auto header = ReadValue<FileHeader>(contents, 0);
  if (!contents.starts_with("EWSTATE\n") || header.version != 1) {
    throw std::invalid_argument("expected a state file of format 1");
  }
  if (!std::ranges::equal(header.identity_digest,
                          ComputeSha256(fmt::format("{} {} {}", header.salt, cluster_id, host_id)))) {
    throw std::invalid_argument("the state file is damaged, or belongs to another cluster or host");
  }
  const Checksummer checksummer(header.salt);
  std::vector<Row> rows;
  for (size_t offset = kFileHeaderSize; offset < contents.size(); offset += kBlockSize) {
    AppendRows(contents.substr(offset, kBlockSize), checksummer, rows);
  }
  // An alternate sorts after its primary entry, and is dropped as a duplicate.
  std::ranges::sort(rows, {}, [](const Row& row) { return std::pair(row.GetKey(), row.entry.kind); });
  rows.erase(std::ranges::unique(rows, {}, &Row::GetKey).begin(), rows.end());
  std::vector<conntrack::ImportedEntry> entries(rows.size());
  std::ranges::transform(rows, entries.begin(),
                         [epoch = ComputeFileEpoch(header, rows)](const Row& row) { return ConvertRow(row, epoch); });
  return entries;
}

std::optional<std::vector<conntrack::ImportedEntry>> ReadStateFile(const fs::path& path, const fs::path& token_path,
                                                                   std::string_view cluster_id,
                                                                   std::string_view host_id) {
  const std::optional<Duration> file_time = GetModificationTime(path);
  if (!file_time) return std::nullopt;
  std::vector<conntrack::ImportedEntry> entries;
  try {
    // A link has no target after a reboot.
    if (fs::exists(path)) entries = ParseStateFile(ReadFile(path), cluster_id, host_id);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
    return std::nullopt;
  }
  spdlog::info("importing {} connections from {}", entries.size(), path.string());
  if (file_time > GetModificationTime(token_path)) fs::remove(token_path);
  return entries;
}

void RemoveStateFile(const fs::path& path) {
  std::error_code ignored;
  const fs::path target = fs::read_symlink(path, ignored);
  // Release 0.1 keeps a link to `path` beside the target.
  const fs::path back_link = fs::path(target).replace_extension(".owner");
  if (!target.empty() &&
      fs::equivalent(fs::read_symlink(back_link, ignored).parent_path(), path.parent_path(), ignored)) {
    fs::remove(target, ignored);
    fs::remove(back_link, ignored);
  }
  fs::remove(path, ignored);
}

}  // namespace epochwall::vswitch
