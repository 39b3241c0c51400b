#include "common/priority.h"

#include <fcntl.h>
#include <linux/pkt_sched.h>
#include <netinet/ip.h>
#include <sys/resource.h>
#include <unistd.h>

#include <string>
#include <thread>
#include <utility>

#include "common/clock.h"
#include "common/logging.h"

namespace epochwall {
namespace {

constexpr int kControlPlaneNiceValue = -10;
// Without CAP_SYS_ADMIN, the kernel allows one change of an autogroup on the machine in this time.
constexpr Duration kAutogroupChangeInterval = 100ms;
constexpr int kMaxAutogroupAttemptCount = 4;

// With sched_autogroup_enabled, a thread's nice value counts only within its session.
void RaiseAutogroupPriority() {
  if (getsid(0) != getpid()) return;  // The session has other programs.
  const FileDescriptor file(open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC));
  const std::string text = std::to_string(kControlPlaneNiceValue);
  for (int attempt_count = 1;
       write(file.get(), text.data(), text.size()) < 0 && errno == EAGAIN && attempt_count < kMaxAutogroupAttemptCount;
       ++attempt_count) {
    std::this_thread::sleep_for(kAutogroupChangeInterval);
  }
}

}  // namespace

void RaiseProcessPriority() {
  if (getpriority(PRIO_PROCESS, 0) != 0) return;
  if (setpriority(PRIO_PROCESS, 0, kControlPlaneNiceValue) == 0) return RaiseAutogroupPriority();
  spdlog::info("nice value {} needs RLIMIT_NICE {} or CAP_SYS_NICE; without it, edits are slower on a busy machine",
               kControlPlaneNiceValue, 20 - kControlPlaneNiceValue);
}

void ResetThreadPriority() {
  thread_local bool is_reset = false;
  if (!std::exchange(is_reset, true) && getpriority(PRIO_PROCESS, 0) == kControlPlaneNiceValue)
    setpriority(PRIO_PROCESS, 0, 0);
}

// CS5 is the class for signaling (RFC 4594). IP_TOS overwrites SO_PRIORITY, so it comes first.
void SetSocketPriority(const FileDescriptor& socket, bool is_high) {
  const int traffic_class = is_high ? IPTOS_CLASS_CS5 : IPTOS_CLASS_DEFAULT;
  const int priority = is_high ? TC_PRIO_INTERACTIVE : TC_PRIO_BESTEFFORT;
  setsockopt(socket.get(), IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(socket.get(), SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority);
}

}  // namespace epochwall
