// See keeper_process.h. Standard input is the listening socket. The argument only identifies the process.
#include <unistd.h>

#include <cstdio>

#include "common/local_socket.h"
#include "switch/keeper/keeper_process.h"

namespace epochwall::keeper {
namespace {

bool SendStoredMessage(const FileDescriptor& client, const LocalMessage& message, Instant deadline) {
  DescriptorList descriptors;
  for (const FileDescriptor& descriptor : message.descriptors) descriptors.Add(descriptor);
  return SendLocalMessage(client, message.bytes, descriptors, deadline);
}

void ServeClients(const FileDescriptor& listener) {
  std::optional<LocalMessage> stored;
  Instant deadline = BootClock::now() + kMaxOutage;
  while (WaitUntilReadable(listener, deadline) && (!stored || BootClock::now() < deadline)) {
    const FileDescriptor client = AcceptLocally(listener);
    if (!IsPeerOfSameUser(client) || (stored && !SendStoredMessage(client, *stored, deadline))) continue;
    // A switch that fails before it forwards sends nothing, and so does not extend the deadline.
    bool has_forwarded = false;
    while (std::optional<LocalMessage> message = ReceiveLocalMessage(client, Instant::max())) {
      stored = std::move(message);
      has_forwarded = true;
    }
    if (has_forwarded) deadline = BootClock::now() + kMaxOutage;
  }
}

}  // namespace
}  // namespace epochwall::keeper

int main() {
  if (listen(STDIN_FILENO, SOMAXCONN) != 0) {
    std::perror("epochwall-keeper is started by epochwall-switch; standard input");
    return 2;
  }
  epochwall::keeper::ServeClients(epochwall::FileDescriptor(STDIN_FILENO));
}
