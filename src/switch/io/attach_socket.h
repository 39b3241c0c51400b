// The local socket of proto/attach.proto. It is in the abstract namespace and named after the switch's tunnel address,
// so the API alone tells where it is, and it is independent of state_dir.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <vector>

#include "common/files.h"
#include "common/ip_address.h"
#include "proto/attach.pb.h"

namespace epochwall::vswitch {

inline constexpr uint32_t kAttachFormatVersion = 1;
inline constexpr size_t kMaxTunQueueCount = 8;

// Non-blocking. Throws if the name is taken.
FileDescriptor ListenForAttachments(Endpoint tunnel_address);
// Not open if no switch listens.
FileDescriptor ConnectForAttachment(Endpoint tunnel_address);
std::optional<uid_t> GetPeerUser(const FileDescriptor& socket);

// Passes up to kMaxTunQueueCount `descriptors` too. Never blocks, and returns false on failure.
bool SendAttachMessage(const FileDescriptor& socket, const google::protobuf::MessageLite& message,
                       std::span<const FileDescriptor> descriptors = {});

// kClosed is the end of the connection, an error, or an invalid message.
enum class ReceiveResult : uint8_t { kReceived, kWouldBlock, kClosed };
ReceiveResult ReceiveAttachMessage(const FileDescriptor& socket, google::protobuf::MessageLite& message,
                                   std::vector<FileDescriptor>* descriptors = nullptr);

}  // namespace epochwall::vswitch
