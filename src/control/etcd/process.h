// Runs the etcd program: the one beside this program, or else the one in PATH.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace epochwall::etcd {

// Returns the output of `etcd --version`.
std::string ReadEtcdVersion();

// Replaces this process.
[[noreturn]] void ExecuteEtcd(std::vector<std::string> arguments);

// Is killed when this object is destroyed or this process ends.
class EtcdChild {
 public:
  explicit EtcdChild(std::vector<std::string> arguments);
  EtcdChild(const EtcdChild&) = delete;
  EtcdChild& operator=(const EtcdChild&) = delete;
  ~EtcdChild();

  // Throws if the program could not be executed.
  bool HasExited();

 private:
  pid_t process_id_ = 0;  // 0 once it is reaped.
};

}  // namespace epochwall::etcd
