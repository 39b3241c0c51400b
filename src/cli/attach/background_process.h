// Starts a process that outlives the command, its terminal and its caller.
#pragma once

#include <functional>

namespace epochwall::attach {

// Must precede the opening of the descriptors that the process uses, so that none of them is 0, 1 or 2.
void ReserveStandardStreams();
// Runs `work` in a child process that keeps only the descriptors with FD_CLOEXEC. Returns once that process has left
// the caller's session. Throws if it could not.
void RunInBackground(const std::function<void()>& work);

}  // namespace epochwall::attach
