// Other processes of this machine: pidfds, pid files, and the programs that are installed together.
#pragma once

#include <vector>

#include "common/files.h"

namespace epochwall {

// Of `epochwall-switch --take-over`, if no running switch can hand over to it. It has then changed nothing.
inline constexpr int kHandoverUnavailableExitCode = 3;

// The daemons are installed beside the running program.
std::filesystem::path GetProgramDirectory();

// Returns a pidfd, which becomes readable when the process exits. It is not open on failure.
FileDescriptor OpenProcess(pid_t process_id);
bool SignalProcess(const FileDescriptor& process, int signal_number);

// Starts `arguments`[0] in its own session, with no descriptors but the standard three. `input` may be null, and the
// output is appended to `output_path` unless that is empty. Throws std::system_error.
pid_t SpawnProcess(std::vector<std::string> arguments, const FileDescriptor* input, const std::string& output_path);
// As SpawnProcess with this process's output, but the new process becomes a child of the service manager at once.
pid_t SpawnOrphanProcess(const std::vector<std::string>& arguments);
// Replaces this process by the same program, even if its file has been replaced, with only the standard descriptors.
[[noreturn]] void ExecuteOwnProgram(std::vector<std::string> options);

// Returns text that no other process, before or after a reboot, shares. Empty if there is no process `process_id`.
std::string DescribeProcess(pid_t process_id);
// The file beside `pid_file` that has this text, so that a process ID that has been reused is never signalled.
std::filesystem::path GetProcessRecordPath(const std::filesystem::path& pid_file);
// Needs no free space if both files exist.
void WritePidFile(const std::filesystem::path& pid_file, pid_t process_id);

}  // namespace epochwall
