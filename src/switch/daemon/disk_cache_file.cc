#include "switch/daemon/disk_cache_file.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/atomic_file.h"

namespace epochwall::vswitch {

void DiskCacheFile::RemoveTemporaryFiles() const {
  const std::string prefix = path_.filename().string() + ".";
  const size_t temporary_name_size = prefix.size() + std::string_view("XXXXXX").size();
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(path_.parent_path())) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) && name.size() == temporary_name_size) unlink(entry.path().c_str());
  }
}

std::string DiskCacheFile::Read() {
  try {
    read_file_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    return ReadFile(path_);
  } catch (const std::system_error&) {
    return {};
  }
}

std::optional<std::string> DiskCacheFile::ReadFrom(size_t offset) {
  struct stat status{};
  if (fstat(read_file_.get(), &status) != 0 || status.st_nlink == 0 || std::cmp_less(status.st_size, offset))
    return std::nullopt;
  std::string bytes(status.st_size - offset, '\0');
  if (pread(read_file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes))
    return std::nullopt;
  return bytes;
}

bool DiskCacheFile::WriteAt(size_t offset, std::string_view bytes) {
  if (!file_.is_open()) file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  return pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

bool DiskCacheFile::Replace(std::string_view contents) {
  // The compaction has built and freed a second copy of the edited scopes, eight times `contents`, which glibc keeps.
  constexpr size_t kMinTrimmedBytes = size_t{256} << 10;
  if (contents.size() >= kMinTrimmedBytes) malloc_trim(0);
  file_ = FileDescriptor();
  read_file_ = FileDescriptor();
  try {
    WriteFileAtomically(path_, contents, 0600, /*sync=*/false);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace epochwall::vswitch
