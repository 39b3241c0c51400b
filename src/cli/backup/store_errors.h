// How a backup or a restore fails because of etcd.
#pragma once

#include "common/clock.h"
#include "common/command_error.h"

namespace epochwall::backup {

inline constexpr Duration kStoreTimeout = 10s;
inline constexpr Duration kRetryInterval = 50ms;

[[noreturn]] inline void ThrowStoreUnavailable() {
  throw CommandError(ExitCode::kUnavailable, "etcd does not answer; a majority of its members must be running");
}

[[noreturn]] inline void ThrowOutOfSpace() {
  throw CommandError(ExitCode::kFailure,
                     "etcd is out of disk space or has reached its quota, so nothing was restored; it needs room for "
                     "the backup beside the current policy");
}

}  // namespace epochwall::backup
