#include "control/controller/fast_exit.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <iterator>

namespace epochwall::controller {
namespace {

// Their run-time libraries treat every clone as a fork.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif

// The child also shares the main thread's thread-local storage, so it makes only raw system calls that cannot fail.
int WaitForParentExit(void* argument) {
  const int* const pipe_ends = static_cast<const int*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "memory-release");
  syscall(SYS_close, pipe_ends[1]);
  char unused = 0;
  syscall(SYS_read, pipe_ends[0], &unused, 1);
  return 0;
}

}  // namespace

void DeferMemoryRelease() {
  alignas(16) static char stack[64 << 10];
  static int pipe_ends[2];
  if (kHasSanitizer || pipe2(pipe_ends, O_CLOEXEC) != 0) return;
  clone(WaitForParentExit, std::end(stack), CLONE_VM | SIGCHLD, pipe_ends);
  close(pipe_ends[0]);
}

}  // namespace epochwall::controller
