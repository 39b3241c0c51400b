#include "control/etcd/restart.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "common/local_socket.h"
#include "common/process.h"

namespace epochwall::etcd {

bool CanRestart(const Arguments& arguments, pid_t etcd_process_id) {
  const char* const service_process_id = getenv("SYSTEMD_EXEC_PID");
  return !arguments.pid_file.empty() ||
         (service_process_id != nullptr && service_process_id == std::to_string(etcd_process_id));
}

void RestartMember(const Arguments& arguments, pid_t etcd_process_id) {
  constexpr Duration kExitTimeout = 60s;  // A sync cannot be interrupted.
  const FileDescriptor etcd = OpenProcess(etcd_process_id);
  if (!etcd.is_open()) ThrowSystemError("open the process of etcd");
  if (arguments.pid_file.empty()) {
    SignalProcess(etcd, SIGKILL);
    _exit(0);
  }
  // In this order, the pid file always names a running process, and an etcd that was killed earlier stays down.
  WritePidFile(arguments.pid_file, getpid());
  prctl(PR_SET_PDEATHSIG, 0);
  SignalProcess(etcd, SIGKILL);
  WaitUntilReadable(etcd, BootClock::now() + kExitTimeout);
  ExecuteOwnProgram({"--config", arguments.config_file, "--pid-file", arguments.pid_file});
}

}  // namespace epochwall::etcd
