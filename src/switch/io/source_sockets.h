// The sockets from which tenants' tunnel datagrams leave. All workers share them, so a flow keeps its source port, and
// with it its path through the underlay.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "common/files.h"
#include "common/ids.h"

namespace epochwall::vswitch {

class SourceSockets {
 public:
  // Above Linux's ephemeral range, which many switches on one machine would exhaust.
  static constexpr uint16_t kFirstPort = 61000;

  explicit SourceSockets(uint32_t address) : address_(address) {}

  // The socket is closed with its last reference. It is not open if there is no port or descriptor to spare.
  std::shared_ptr<const FileDescriptor> ShareSocket(TenantId tenant, uint32_t flow_class);

 private:
  struct Slot {
    TenantId tenant{};
    uint32_t flow_class = 0;
    std::weak_ptr<const FileDescriptor> socket;
  };

  const uint32_t address_;
  std::mutex mutex_;
  std::vector<Slot> slots_;  // One for each port from kFirstPort.
};

}  // namespace epochwall::vswitch
