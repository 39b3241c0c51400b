#include "etcd/disk_stamp.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "absl/strings/numbers.h"
#include "common/atomic_file.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kFileName = "disk-stamp";

// What no copy of the file shares.
std::string FormatFileIdentity(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    ThrowSystemError("statx " + path.string());
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format(" inode={} created={}.{:09} ", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// Returns the number that follows `label`, or 0.
uint64_t ParseField(std::string_view contents, std::string_view label) {
  uint64_t value = 0;
  if (const size_t offset = contents.find(label); offset != std::string_view::npos) {
    std::from_chars(contents.data() + offset + label.size(), contents.data() + contents.size(), value);
  }
  return value;
}

}  // namespace

void WriteDiskStamp(const std::filesystem::path& state_directory, uint64_t counter, uint64_t member_id) {
  const std::filesystem::path temporary_path = state_directory / "disk-stamp.new";
  std::filesystem::remove(temporary_path);
  const FileDescriptor file = OpenFile(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  WriteAll(file, fmt::format("format_version=2{}member={} counter={}\n", FormatFileIdentity(temporary_path), member_id,
                             counter));
  if (fsync(file.get()) != 0) ThrowSystemError("fsync " + temporary_path.string());
  std::filesystem::rename(temporary_path, state_directory / kFileName);
  if (fsync(OpenFile(state_directory, O_RDONLY | O_DIRECTORY).get()) != 0) {
    ThrowSystemError("fsync " + state_directory.string());
  }
}

DiskStamp ReadDiskStamp(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / kFileName;
  if (!std::filesystem::exists(path)) return {};
  const std::string contents = ReadFile(path);
  const uint64_t version = ParseField(contents, "format_version=");
  if (version != 1 && version != 2) return {};
  // Version 1 has no member ID, and its counter starts at 0.
  return {std::max<uint64_t>(ParseField(contents, " counter="), 1), ParseField(contents, " member="),
          contents.find(FormatFileIdentity(path)) != std::string::npos};
}

void InvalidateDiskStamp(const std::filesystem::path& state_directory) {
  WriteFileAtomically(state_directory / kFileName, ReadFile(state_directory / kFileName));
}

void RemoveDiskStamp(const std::filesystem::path& state_directory) {
  std::filesystem::remove(state_directory / kFileName);
}

std::string GetDiskStampKey(const std::string& member_name) { return "disk-stamp/" + member_name; }

std::optional<uint64_t> FetchPublishedCounter(Client& client, int member_index, const std::string& member_name,
                                              Duration timeout) {
  rpc::RangeRequest request;
  request.set_key(GetDiskStampKey(member_name));
  request.set_serializable(true);
  const auto response = client.CallAndWait(member_index, kRange, request, timeout);
  if (!response) return std::nullopt;
  uint64_t counter = 0;
  return !response->kvs().empty() && absl::SimpleAtoi(response->kvs(0).value(), &counter) ? counter : 0;
}

}  // namespace epochwall::etcd
