#include "control/etcd/disk_stamp.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <map>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/atomic_file.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kFileName = "disk-stamp";

// What no copy of the file shares.
std::string FormatFileIdentity(const FileDescriptor& file) {
  struct statx status{};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) ThrowSystemError("statx disk-stamp");
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format(" inode={} created={}.{:09} ", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace

void WriteDiskStamp(const std::filesystem::path& state_directory, const DiskStamp& stamp) {
  AtomicFile file(state_directory / kFileName);
  file.Write(fmt::format("format_version=2{}member={} counter={} start_pending={:d} published={}\n",
                         stamp.is_original ? FormatFileIdentity(file.descriptor()) : " ", stamp.member_id,
                         stamp.counter, stamp.is_start_pending, stamp.published.Format()));
  file.Commit(/*sync=*/true);
}

DiskStamp ReadDiskStamp(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / kFileName;
  if (!std::filesystem::exists(path)) return {};
  const std::string contents = ReadFile(path);
  std::map<std::string, std::string> fields = absl::StrSplit(contents, absl::ByAnyChar(" =\n"));
  const auto get_number = [&](const std::string& name) {
    uint64_t value = 0;
    return absl::SimpleAtoi(fields[name], &value) ? value : 0;
  };
  if (get_number("format_version") != 2) return {};
  return {.counter = get_number("counter"),
          .member_id = get_number("member"),
          .is_original = contents.find(FormatFileIdentity(OpenFile(path, O_RDONLY))) != std::string::npos,
          .is_start_pending = get_number("start_pending") != 0,
          .published = StampCounters::Parse(fields["published"])};
}

void RemoveDiskStamp(const std::filesystem::path& state_directory) {
  std::filesystem::remove(state_directory / kFileName);
}

}  // namespace epochwall::etcd
