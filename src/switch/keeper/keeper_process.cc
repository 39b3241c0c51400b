#include "switch/keeper/keeper_process.h"

#include <csignal>
#include <fstream>
#include <thread>

#include "common/local_socket.h"
#include "common/process.h"

namespace epochwall::keeper {
namespace {

constexpr char kProgramName[] = "epochwall-keeper";

std::string GetSocketName(std::string_view tunnel_address) { return "epochwall/keeper/" + std::string(tunnel_address); }

// Empty unless the process is a keeper.
std::optional<std::string> ReadStateDirectory(pid_t process_id) {
  std::ifstream arguments("/proc/" + std::to_string(process_id) + "/cmdline");
  std::string program;
  std::string state_directory;
  std::getline(std::getline(arguments, program, '\0'), state_directory, '\0');
  return program.ends_with(kProgramName) ? std::optional(state_directory) : std::nullopt;
}

}  // namespace

FileDescriptor ConnectToKeeper(std::string_view tunnel_address) {
  FileDescriptor socket = ConnectLocally(GetSocketName(tunnel_address));
  return IsPeerOfSameUser(socket) ? std::move(socket) : FileDescriptor();
}

FileDescriptor StartKeeper(std::string_view tunnel_address, const std::string& state_directory) {
  const FileDescriptor listener = ListenLocally(GetSocketName(tunnel_address));
  if (!listener.is_open()) ThrowSystemError("listen at @" + GetSocketName(tunnel_address));
  FileDescriptor connection = ConnectToKeeper(tunnel_address);
  if (!connection.is_open()) ThrowSystemError("connect to @" + GetSocketName(tunnel_address));
  SpawnProcess({GetProgramDirectory() / kProgramName, state_directory}, &listener, "/dev/null");
  return connection;
}

void StopKeeper(std::string_view tunnel_address, const std::optional<std::string>& state_directory) {
  const Instant deadline = BootClock::now() + kMaxOutage;
  // The credentials are those of its switch until a new keeper has called listen().
  for (; BootClock::now() < deadline; std::this_thread::sleep_for(1ms)) {
    const std::optional<ucred> peer = GetPeerCredentials(ConnectLocally(GetSocketName(tunnel_address)));
    if (!peer) return;
    const FileDescriptor process = OpenProcess(peer->pid);
    const std::optional<std::string> found_directory = ReadStateDirectory(peer->pid);
    if (!found_directory) continue;
    if (state_directory && state_directory != found_directory) return;
    if (SignalProcess(process, SIGKILL)) WaitUntilReadable(process, deadline);
    return;
  }
}

}  // namespace epochwall::keeper
