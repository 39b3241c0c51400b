#include "switch/daemon/shared_memory_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "common/logging.h"
#include "switch/daemon/file_lock.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

constexpr char kFileExtension[] = ".table";
constexpr size_t kNameHashBytes = 16;

fs::path GetBackLinkPath(fs::path path) { return path.replace_extension(".owner"); }

bool IsSameFile(const fs::path& first, const fs::path& second) {
  std::error_code ignored;
  return fs::equivalent(first, second, ignored);
}

// Any user can create names in /dev/shm.
void CreatePrivateDirectory(const fs::path& directory) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) ThrowSystemError("cannot create the directory");
  struct stat status{};
  if (lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::runtime_error(fmt::format("expected a directory of user {} with mode 0700", geteuid()));
  }
}

// Returns false if a scan has started within `interval`.
bool StartScan(const fs::path& directory, Duration interval) {
  const fs::path marker = directory / "last-scan";
  struct stat status{};
  if (stat(marker.c_str(), &status) == 0 &&
      std::chrono::abs(WallClock::now() - WallClock::from_time_t(status.st_mtime)) < interval) {
    return false;
  }
  return futimens(FileDescriptor(open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).get(), nullptr) == 0;
}

// The first call for an orphan removes its back link, which a switch that starts restores. The second removes the file.
void RemoveIfOrphaned(const fs::path& path) {
  const fs::path back_link = GetBackLinkPath(path);
  if (IsSameFile(back_link, path)) return;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;
  if (unlink(back_link.c_str()) != 0) unlink(path.c_str());
}

}  // namespace

fs::path GetSharedMemoryDirectory() { return fmt::format("/dev/shm/epochwall-{}", geteuid()); }

bool IsInMemory(const fs::path& path) {
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 && (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC);
}

std::optional<SharedMemoryFile> SharedMemoryFile::Open(const fs::path& directory, const fs::path& link_path,
                                                       std::string_view identity) {
  try {
    CreatePrivateDirectory(directory);
    fs::path absolute_link_path = fs::canonical(link_path.parent_path()) / link_path.filename();
    const std::string hash = ComputeSha256(fmt::format("{}\n{}", identity, absolute_link_path.string()));
    return SharedMemoryFile(directory / (absl::BytesToHexString(hash.substr(0, kNameHashBytes)) + kFileExtension),
                            std::move(absolute_link_path));
  } catch (const std::exception& error) {
    spdlog::warn("cannot use {}: {}", directory.string(), error.what());
    return std::nullopt;
  }
}

SharedMemoryFile::SharedMemoryFile(fs::path path, fs::path link_path)
    : path_(std::move(path)), link_path_(std::move(link_path)) {
  // A scan may remove the file between open and flock.
  for (struct stat status{}; status.st_nlink == 0;) {
    descriptor_ = OpenFile(path_, O_RDWR | O_CREAT);
    if (!WaitForFileLock(descriptor_) || fstat(descriptor_.get(), &status) != 0) {
      ThrowSystemError("cannot lock " + path_.string());
    }
  }
  const fs::path back_link = GetBackLinkPath(path_);
  if (!fs::is_symlink(back_link)) fs::create_symlink(link_path_, back_link);
}

void SharedMemoryFile::RemoveOrphans(const fs::path& directory, Duration interval) {
  if (!StartScan(directory, interval)) return;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry); entry.increment(error)) {
    if (entry->path().extension() == kFileExtension) RemoveIfOrphaned(entry->path());
  }
}

bool SharedMemoryFile::IsLinked() const { return IsSameFile(link_path_, path_); }

void SharedMemoryFile::Remove() const {
  unlink(GetBackLinkPath(path_).c_str());
  unlink(path_.c_str());
}

}  // namespace epochwall::vswitch
