// Restarts a member from its maintenance process.
#pragma once

#include <sys/types.h>

#include <string>

namespace epochwall::etcd {

// The command line of epochwall-etcd.
struct Arguments {
  std::string config_file;
  std::string pid_file;
};

// Whether systemd runs `etcd_process_id`, or there is a pid file by which a new process can be found.
bool CanRestart(const Arguments& arguments, pid_t etcd_process_id);
// Kills etcd. With a pid file this process becomes the member; otherwise it exits, and systemd starts a new one.
[[noreturn]] void RestartMember(const Arguments& arguments, pid_t etcd_process_id);

}  // namespace epochwall::etcd
