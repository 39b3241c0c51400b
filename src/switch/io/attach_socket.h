// The local sockets of proto/attach.proto, in the abstract namespace. A switch's is named after its tunnel address,
// so the API alone tells where it is, and it is independent of state_dir. A holder's is named after its port.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <vector>

#include "common/clock.h"
#include "common/files.h"
#include "common/ids.h"
#include "common/ip_address.h"
#include "proto/attach.pb.h"

namespace epochwall::vswitch {

inline constexpr uint32_t kAttachFormatVersion = 1;
inline constexpr size_t kMaxTunQueueCount = 8;
inline constexpr size_t kExternalQueueCount = 64;
inline constexpr Duration kGatewayHeartbeatInterval = 40ms;

// Non-blocking. Throws if the name is taken.
FileDescriptor ListenForAttachments(Endpoint tunnel_address);
// Not open if no switch listens.
FileDescriptor ConnectForAttachment(Endpoint tunnel_address);
// Non-blocking. Not open if the name is taken.
FileDescriptor ListenForNotices(const std::string& cluster_id, PortId port);
// Never blocks, and does nothing if no holder listens.
void SendNotice(const std::string& cluster_id, PortId port, const proto::TunNotice& notice);
// The current time, as in TunOffer.attach_time.
uint64_t ReadAttachTime();
std::optional<uid_t> GetPeerUser(const FileDescriptor& socket);

// Passes up to kExternalQueueCount `descriptors` too. Never blocks, and returns false on failure.
bool SendAttachMessage(const FileDescriptor& socket, const google::protobuf::MessageLite& message,
                       std::span<const FileDescriptor> descriptors = {});

// kClosed is the end of the connection, an error, or an invalid message.
enum class ReceiveResult : uint8_t { kReceived, kWouldBlock, kClosed };
ReceiveResult ReceiveAttachMessage(const FileDescriptor& socket, google::protobuf::MessageLite& message,
                                   std::vector<FileDescriptor>* descriptors = nullptr);

}  // namespace epochwall::vswitch
