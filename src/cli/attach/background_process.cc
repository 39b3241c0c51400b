#include "cli/attach/background_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "common/command_error.h"
#include "common/files.h"

namespace epochwall::attach {
namespace {

// The caller may wait for the end of a pipe, or for the release of a lock.
void CloseInheritedDescriptors() {
  const FileDescriptor null_device = OpenFile("/dev/null", O_RDWR | O_CLOEXEC);
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(entry.path().filename()));
  for (const int descriptor : descriptors) {
    if (descriptor <= STDERR_FILENO) {
      dup2(null_device.get(), descriptor);
    } else if (fcntl(descriptor, F_GETFD) == 0) {
      close(descriptor);
    }
  }
}

// An exception must not unwind into the command's frames, whose destructors would undo the attachment.
[[noreturn]] void RunChild(FileDescriptor ready_pipe, const std::function<void()>& work) try {
  if (setsid() < 0 || chdir("/") != 0) _exit(1);
  CloseInheritedDescriptors();
  WriteAll(std::exchange(ready_pipe, FileDescriptor()), "1");
  work();
  _exit(0);
} catch (...) {
  _exit(1);
}

}  // namespace

void ReserveStandardStreams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0 && open("/dev/null", O_RDWR) != stream) ThrowSystemError("open /dev/null");
  }
}

void RunInBackground(const std::function<void()>& work) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) ThrowSystemError("create a pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  std::fflush(nullptr);
  const pid_t process = fork();
  if (process < 0) ThrowSystemError("start the background process");
  if (process == 0) RunChild(std::move(write_end), work);
  write_end = FileDescriptor();
  if (char byte = 0; read(read_end.get(), &byte, 1) != 1)
    throw CommandError(ExitCode::kFailure, "the background process failed to start");
}

}  // namespace epochwall::attach
