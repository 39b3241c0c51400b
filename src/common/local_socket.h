// Unix sockets in the abstract namespace, and messages that carry descriptors between processes.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall {

// Both are non-blocking, and not open on failure. `type` is SOCK_STREAM or SOCK_SEQPACKET.
FileDescriptor ListenLocally(std::string_view name, int type = SOCK_STREAM);
FileDescriptor ConnectLocally(std::string_view name, int type = SOCK_STREAM);
FileDescriptor AcceptLocally(const FileDescriptor& listener);

// For a client, those of the last process that called listen(). Any user can bind or connect to an abstract name.
std::optional<ucred> GetPeerCredentials(const FileDescriptor& socket);
bool IsPeerOfSameUser(const FileDescriptor& socket);

// Returns false if `descriptor` has neither input nor an error at `deadline`.
bool WaitUntilReadable(const FileDescriptor& descriptor, Instant deadline);

// Appends the descriptors that recvmsg has put in `header`.
void TakeReceivedDescriptors(const msghdr& header, std::vector<FileDescriptor>& descriptors);

// Does not own the descriptors.
class DescriptorList {
 public:
  // Returns the index that the receiver passes to LocalMessage::TakeDescriptor.
  uint32_t Add(const FileDescriptor& descriptor) {
    numbers_.push_back(descriptor.get());
    return numbers_.size() - 1;
  }
  const std::vector<int>& numbers() const { return numbers_; }

 private:
  std::vector<int> numbers_;
};

struct LocalMessage {
  FileDescriptor TakeDescriptor(uint32_t index) { return std::move(descriptors.at(index)); }

  std::string bytes;
  std::vector<FileDescriptor> descriptors;
};

// For SOCK_STREAM. After a failure or a timeout the socket is unusable.
bool SendLocalMessage(const FileDescriptor& socket, std::string_view bytes, const DescriptorList& descriptors,
                      Instant deadline);
std::optional<LocalMessage> ReceiveLocalMessage(const FileDescriptor& socket, Instant deadline);

}  // namespace epochwall
