#include "switch/io/source_sockets.h"

#include "common/logging.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

// Takes any port if the preferred one is in use.
FileDescriptor OpenSourceSocket(uint32_t address, uint32_t preferred_port) {
  for (const uint32_t port : {std::min<uint32_t>(preferred_port, UINT16_MAX), 0U}) {
    try {
      CheckDescriptorReserve();
      return OpenUdpSocket({address, static_cast<uint16_t>(port)}, SocketRole::kSendOnly);
    } catch (const std::system_error& error) {
      if (port == 0) spdlog::warn("a tenant shares the tunnel's source port: {}", error.what());
    }
  }
  return FileDescriptor();
}

}  // namespace

std::shared_ptr<const FileDescriptor> SourceSockets::ShareSocket(TenantId tenant, uint32_t flow_class) {
  const std::lock_guard lock(mutex_);
  for (const Slot& slot : slots_) {
    if (slot.tenant != tenant || slot.flow_class != flow_class) continue;
    if (auto socket = slot.socket.lock()) return socket;
  }
  const size_t index =
      std::ranges::find_if(slots_, [](const Slot& slot) { return slot.socket.expired(); }) - slots_.begin();
  if (index == slots_.size()) slots_.emplace_back();
  auto socket = std::make_shared<const FileDescriptor>(OpenSourceSocket(address_, kFirstPort + index));
  slots_[index] = {tenant, flow_class, socket};
  return socket;
}

}  // namespace epochwall::vswitch
