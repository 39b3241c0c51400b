#include "common/atomic_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace epochwall {
namespace {

// Waits for the lock on `file`. Returns whether `path` still names it: the previous holder may have moved it.
bool LockFileAt(const FileDescriptor& file, const std::filesystem::path& path) {
  while (flock(file.get(), LOCK_EX) != 0 && errno == EINTR) {
  }
  struct stat locked{};
  struct stat named{};
  return fstat(file.get(), &locked) == 0 && lstat(path.c_str(), &named) == 0 && locked.st_ino == named.st_ino;
}

}  // namespace

AtomicFile::AtomicFile(const std::filesystem::path& path, mode_t mode)
    : path_(std::filesystem::absolute(path)),
      temporary_path_(path_.parent_path() / fmt::format(".{}.epochwall.tmp", path_.filename().string())),
      mode_(mode) {
  if (struct stat replaced{}; lstat(path_.c_str(), &replaced) == 0 && !S_ISREG(replaced.st_mode)) {
    // A rename would replace /dev/stdout itself.
    throw std::system_error(std::make_error_code(std::errc::invalid_argument),
                            fmt::format("cannot write {}, which is not a regular file", path_.string()));
  }
  file_ = FileDescriptor(open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file_.is_open()) CreateNamedFile();
}

AtomicFile::~AtomicFile() {
  if (has_temporary_name_) unlink(temporary_path_.c_str());
}

void AtomicFile::Write(std::string_view contents) { WriteAll(file_, contents, path_.string()); }

void AtomicFile::Commit(bool sync) {
  // Otherwise a daemon could no longer read a key that root has rotated.
  if (struct stat replaced{}; geteuid() == 0 && lstat(path_.c_str(), &replaced) == 0) {
    CheckResult(fchown(file_.get(), replaced.st_uid, replaced.st_gid));
  }
  CheckResult(fchmod(file_.get(), mode_));
  // The slow part of the sync precedes the link. fsync follows it, since it need not save a file that has no name.
  if (sync) CheckResult(sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT));
  if (!has_temporary_name_) LinkUnnamedFile();
  if (sync) CheckResult(fsync(file_.get()));
  CheckResult(rename(temporary_path_.c_str(), path_.c_str()));
  has_temporary_name_ = false;
  file_ = FileDescriptor();
  if (sync) CheckResult(fsync(OpenFile(path_.parent_path(), O_RDONLY).get()));
}

void AtomicFile::CreateNamedFile() {
  while (!has_temporary_name_) {
    RemoveAbandonedFile();
    file_ = FileDescriptor(open(temporary_path_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600));
    if (!file_.is_open() && errno == EEXIST) continue;
    CheckResult(file_.get());
    has_temporary_name_ = LockFileAt(file_, temporary_path_);
  }
}

void AtomicFile::LinkUnnamedFile() {
  flock(file_.get(), LOCK_EX);
  const std::string source = fmt::format("/proc/self/fd/{}", file_.get());
  while (linkat(AT_FDCWD, source.c_str(), AT_FDCWD, temporary_path_.c_str(), AT_SYMLINK_FOLLOW) != 0) {
    if (errno != EEXIST) CheckResult(-1);
    RemoveAbandonedFile();
  }
  has_temporary_name_ = true;
}

// Waits for a concurrent writer to finish.
void AtomicFile::RemoveAbandonedFile() const {
  const FileDescriptor file(open(temporary_path_.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) return;
  if (!file.is_open() || (LockFileAt(file, temporary_path_) && unlink(temporary_path_.c_str()) != 0)) {
    ThrowSystemError("cannot remove " + temporary_path_.string());
  }
}

void AtomicFile::CheckResult(int result) const {
  if (result < 0) ThrowSystemError("cannot write " + path_.string());
}

void WriteFileAtomically(const std::filesystem::path& path, std::string_view contents, mode_t mode, bool sync) {
  AtomicFile file(path, mode);
  file.Write(contents);
  file.Commit(sync);
}

}  // namespace epochwall
