// The local socket of proto/attach.proto. It is in the abstract namespace and named after the switch's tunnel address,
// so the API alone tells where it is, and it is independent of state_dir.
#pragma once

#include <sys/types.h>

#include <optional>

#include "common/files.h"
#include "common/ip_address.h"
#include "proto/attach.pb.h"

namespace epochwall::vswitch {

inline constexpr uint32_t kAttachFormatVersion = 1;

// Non-blocking. Throws if the name is taken.
FileDescriptor ListenForAttachments(Endpoint tunnel_address);
// Not open if no switch listens.
FileDescriptor ConnectForAttachment(Endpoint tunnel_address);
std::optional<uid_t> GetPeerUser(const FileDescriptor& socket);

// Passes `descriptor` too, unless it is null. Both functions never block, and return false on failure or end of file.
bool SendAttachMessage(const FileDescriptor& socket, const google::protobuf::MessageLite& message,
                       const FileDescriptor* descriptor = nullptr);
bool ReceiveAttachMessage(const FileDescriptor& socket, google::protobuf::MessageLite& message,
                          FileDescriptor* descriptor = nullptr);

}  // namespace epochwall::vswitch
