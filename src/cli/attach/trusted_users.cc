#include "cli/attach/trusted_users.h"

#include <fcntl.h>
#include <pwd.h>
#include <unistd.h>

#include <tuple>

#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

bool ReadStatus(const std::filesystem::path& path, struct statx& status) {
  return statx(AT_FDCWD, path.c_str(), 0, STATX_UID | STATX_INO | STATX_BTIME, &status) == 0;
}

// Inode numbers are reused.
auto GetIdentity(const struct statx& status) {
  return std::tuple(status.stx_dev_major, status.stx_dev_minor, status.stx_ino, status.stx_btime.tv_sec,
                    status.stx_btime.tv_nsec);
}

}  // namespace

TrustedUsers::TrustedUsers(const std::filesystem::path& cluster_directory) {
  if (cluster_directory.empty()) return;
  directory_ = std::filesystem::absolute(cluster_directory);
  if (!ReadStatus(directory_, directory_status_)) ThrowSystemError("read the owner of " + directory_.string());
}

bool TrustedUsers::IncludesPeer(const FileDescriptor& socket) {
  const std::optional<uid_t> user = vswitch::GetPeerUser(socket);
  if (!user) return false;
  if (user == 0 || user == geteuid()) return true;
  // Once the directory is deleted, another user may be able to create one at its path.
  if (struct statx status{}; ReadStatus(directory_, status) && GetIdentity(status) == GetIdentity(directory_status_))
    directory_status_ = status;
  if (user == directory_status_.stx_uid) return true;
  const passwd* const package_user = getpwnam("epochwall");
  return package_user != nullptr && user == package_user->pw_uid;
}

}  // namespace epochwall::attach
