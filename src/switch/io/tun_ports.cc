#include "switch/io/tun_ports.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "switch/io/tun_reader.h"

namespace epochwall::vswitch {

void TunPorts::Attach(PortId port, std::vector<FileDescriptor> queues, Instant min_arrival_time) {
  Detach(port);
  for (const FileDescriptor& queue : queues) fcntl(queue.get(), F_SETFL, O_NONBLOCK);
  auto device = std::make_shared<AttachedDevice>(port, std::move(queues));
  for (ArrivalBound& bound : device->arrivals) bound.RecordEmptyQueue(min_arrival_time);
  slow_writers_.EnqueueInheritedMessages(device);  // Before a worker can write a later packet.
  std::unique_lock lock(mutex_);
  Attachment& attachment = attachments_[port];
  attachment.device = std::move(device);
  lock.unlock();
  handlers_.on_attach(port);
  const auto home = std::ranges::min_element(readers_, {}, &ReaderLoad::device_count);
  ++home->device_count;
  attachment.home_index = home - readers_.begin();
  for (size_t index = 0; index < attachment.device->queues.size(); ++index) {
    home->reader->AddQueue(
        {attachment.device, index, home->reader, readers_[(attachment.home_index + index) % readers_.size()].reader});
  }
}

void TunPorts::Detach(PortId port) {
  std::unique_lock lock(mutex_);
  const auto removed = attachments_.extract(port);
  lock.unlock();
  if (!removed) return;
  removed.mapped().device->is_detached = true;
  --readers_[removed.mapped().home_index].device_count;
  for (const ReaderLoad& load : readers_) load.reader->RemoveDetachedQueues();
}

void TunPorts::SetTenant(PortId port, TenantId tenant) {
  if (const auto found = attachments_.find(port); found != attachments_.end()) found->second.device->tenant = tenant;
}

void TunPorts::SetLocal(PortId port, bool is_local) {
  if (is_local) {
    local_ports_.insert(port);
  } else {
    local_ports_.erase(port);
  }
}

std::shared_ptr<const AttachedDevice> TunPorts::ShareDevice(PortId port) const {
  const std::lock_guard lock(mutex_);
  const auto found = attachments_.find(port);
  return found != attachments_.end() ? found->second.device : nullptr;
}

// A TUN device is writable only while it is up.
bool TunPorts::IsUp(PortId port) const {
  const auto device = ShareDevice(port);
  if (!device) return false;
  if (device->is_ethernet) return HasCarrier(device->queues.front());
  pollfd request{device->queues.front().get(), POLLOUT};
  return poll(&request, 1, 0) == 1 && request.revents == POLLOUT;
}

}  // namespace epochwall::vswitch
