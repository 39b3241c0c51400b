#include "etcd/disk_stamp.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "absl/strings/numbers.h"
#include "common/files.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kFileName = "disk-stamp";

// All of the stamp but its counter.
std::string FormatStampPrefix(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    ThrowSystemError("statx " + path.string());
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("format_version=1 inode={} created={}.{:09} counter=", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

void WriteDiskStamp(const std::filesystem::path& state_directory, uint64_t counter) {
  const std::filesystem::path temporary_path = state_directory / "disk-stamp.new";
  std::filesystem::remove(temporary_path);
  const FileDescriptor file = OpenFile(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  WriteAll(file, fmt::format("{}{}\n", FormatStampPrefix(temporary_path), counter));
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
  uint64_t counter = 0;
  if (!absl::SimpleAtoi(contents.substr(contents.rfind('=') + 1), &counter)) return {};
  return {counter, contents.starts_with(FormatStampPrefix(path))};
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
