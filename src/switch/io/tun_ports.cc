#include "switch/io/tun_ports.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "switch/io/background_close.h"
#include "switch/io/tun_reader.h"

namespace epochwall::vswitch {

void TunPorts::Attach(PortId port, std::vector<FileDescriptor> queues, Instant min_arrival_time) {
  Detach(port);
  for (const FileDescriptor& queue : queues) fcntl(queue.get(), F_SETFL, O_NONBLOCK);
  // Any thread may release the last reference.
  std::shared_ptr<AttachedDevice> device(new AttachedDevice{port, std::move(queues)}, [](AttachedDevice* released) {
    CloseInBackground(std::move(released->queues));
    delete released;
  });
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
    attachment.device->queue_states[index].backlog_reader =
        readers_[(attachment.home_index + index) % readers_.size()].reader;
    home->reader->AddQueue({attachment.device, index, home->reader});
  }
  attachment.taken_busy_times.resize(attachment.device->queues.size());
}

// Reader 0 is worker 1.
void TunPorts::TakeLoads(std::vector<QueueLoad>& loads) {
  for (auto& [port, attachment] : attachments_) {
    for (uint32_t index = 0; index < attachment.taken_busy_times.size(); ++index) {
      const DeviceQueueState& state = attachment.device->queue_states[index];
      const Duration total_time = state.busy_time;
      const Duration busy_time = total_time - std::exchange(attachment.taken_busy_times[index], total_time);
      const TunReader* const reader = state.reader;
      if (busy_time == Duration::zero() || reader == nullptr) continue;
      const size_t reader_index = std::ranges::find(readers_, reader, &ReaderLoad::reader) - readers_.begin();
      loads.push_back(
          {PacketSource::Link::kTun, index, 1 + reader_index, busy_time, reader == state.backlog_reader, port});
    }
  }
}

void TunPorts::MoveQueue(const QueueMove& move) {
  attachments_.at(move.load.device_port).device->queue_states[move.load.queue_index].backlog_reader =
      readers_[move.new_reader_index - 1].reader;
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

bool TunPorts::HasReadUntil(PortId port, Instant time) const {
  // After a restart, a device that has kept its frames is about to be attached again.
  constexpr Duration kReattachTime = 1s;
  const auto device = ShareDevice(port);
  if (!device) return BootClock::now() >= start_time_ + kReattachTime;
  for (size_t index = 0; index < device->queues.size(); ++index) {
    if (!device->queue_states[index].progress.HasReadUntil(device->queues[index], time)) return false;
  }
  return true;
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
