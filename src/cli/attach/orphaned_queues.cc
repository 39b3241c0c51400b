#include "cli/attach/orphaned_queues.h"

#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "absl/strings/numbers.h"

namespace epochwall::attach {
namespace {

namespace fs = std::filesystem;

// The entries of a directory in /proc that have numbers as names. A process may exit at any time.
std::vector<int> ListNumbers(const fs::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (int number = 0; absl::SimpleAtoi(entry->path().filename().string(), &number)) numbers.push_back(number);
  }
  return numbers;
}

bool HasLine(const fs::path& path, const std::string& expected) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line == expected) return true;
  }
  return false;
}

bool IsInNamespace(const FileDescriptor& queue, const struct stat& namespace_status) {
  const FileDescriptor network_namespace(ioctl(queue.get(), TUNGETDEVNETNS));
  struct stat status{};
  return fstat(network_namespace.get(), &status) == 0 && status.st_ino == namespace_status.st_ino &&
         status.st_dev == namespace_status.st_dev;
}

}  // namespace

std::vector<FileDescriptor> DuplicateOrphanedQueues(const std::string& name, const struct stat& namespace_status) {
  std::vector<FileDescriptor> queues;
  std::error_code error;
  // A switch and its holders share a network namespace, because they meet at an abstract socket.
  const fs::path own_namespace = fs::read_symlink("/proc/self/ns/net", error);
  for (const int pid : ListNumbers("/proc")) {
    const fs::path process = fs::path("/proc") / std::to_string(pid);
    if (pid == getpid() || fs::read_symlink(process / "ns/net", error) != own_namespace) continue;
    for (const int number : ListNumbers(process / "fd")) {
      if (fs::read_symlink(process / "fd" / std::to_string(number), error) != "/dev/net/tun" ||
          !HasLine(process / "fdinfo" / std::to_string(number), "iff:\t" + name)) {
        continue;
      }
      const FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
      FileDescriptor queue(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), number, 0)));
      if (!queue.is_open()) return {};
      if (!IsInNamespace(queue, namespace_status)) continue;
      if (!fs::read_symlink(process / "exe", error).filename().string().starts_with("epochwall-switch")) return {};
      queues.push_back(std::move(queue));
    }
  }
  return queues;
}

}  // namespace epochwall::attach
