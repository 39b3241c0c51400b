// The TUN and Ethernet devices of attached ports, and the assignment of their queues to workers.
//
// A device keeps each flow on one queue, and the worker that reads a packet also processes and sends it. So flows stay
// in order, and no byte moves between workers. See journal/tun-ports.md.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/files.h"
#include "common/relaxed.h"
#include "switch/io/arrival_bound.h"
#include "switch/io/backlog_progress.h"
#include "switch/io/packet_socket.h"
#include "switch/io/queue_balancer.h"
#include "switch/io/read_progress.h"
#include "switch/io/slow_tun_writers.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class TunReader;

struct DeviceQueueState {
  Relaxed<TunReader*> backlog_reader;  // The control thread writes it, and the queue's reader the others.
  Relaxed<TunReader*> reader;
  Relaxed<Duration> busy_time;
  ReadProgress progress;
  BacklogProgress backlog;
};

struct AttachedDevice {
  const PortId port;
  std::vector<FileDescriptor> queues;  // Any of them can write any packet.
  const bool is_ethernet = !queues.empty() && IsPacketSocket(queues.front());
  std::atomic<TenantId> tenant = datapath::kUnknownTenant;
  std::atomic<bool> is_detached = false;
  mutable std::vector<DeviceQueueState> queue_states = std::vector<DeviceQueueState>(queues.size());
  // For each queue of the external device. Only its current reader uses one, or anybody while the workers are stopped.
  mutable std::vector<ArrivalBound> arrivals =
      std::vector<ArrivalBound>(port == datapath::kExternalPort ? queues.size() : 0);
};

// For worker 0's thread, except ShareDevice, HasReadUntil and slow_writers.
class TunPorts {
 public:
  struct Handlers {
    std::function<void(PortId port, uint64_t message_count)> on_overflow;
    std::function<void(PortId port)> on_attach;
  };

  explicit TunPorts(Handlers handlers) : handlers_(std::move(handlers)) {}

  // Must precede Attach. Earlier readers are preferred.
  void AddReader(TunReader& reader) { readers_.push_back({&reader}); }
  size_t reader_count() const { return readers_.size(); }

  // `queues` are those of a device with IFF_NO_PI and IFF_VNET_HDR, or packet sockets. It replaces the port's current
  // device.
  void Attach(PortId port, std::vector<FileDescriptor> queues, Instant min_arrival_time = {});
  // Each reader finishes at most the Receive that it has begun.
  void Detach(PortId port);
  // The account that pays for reading the port's device, if it has one.
  void SetTenant(PortId port, TenantId tenant);
  // Records whether the port is bound to this host, and has no `udp_address`.
  void SetLocal(PortId port, bool is_local);
  const std::set<PortId>& local_ports() const { return local_ports_; }

  // These two are for a switch with several workers. The first appends the loads since its last call.
  void TakeLoads(std::vector<QueueLoad>& loads);
  // Takes effect after the queue's next Receive with a backlog.
  void MoveQueue(const QueueMove& move);

  // Returns null without a device.
  std::shared_ptr<const AttachedDevice> ShareDevice(PortId port) const;
  // As datapath::Output::HasReadVmFrames.
  bool HasReadUntil(PortId port, Instant time) const;
  // False if none is attached, or if it was deleted or is down.
  bool IsUp(PortId port) const;
  // A queue of the device was full, and dropped `message_count` more messages from the VM.
  void ReportOverflow(PortId port, uint64_t message_count) const { handlers_.on_overflow(port, message_count); }
  SlowTunWriters& slow_writers() const { return slow_writers_; }

 private:
  struct ReaderLoad {
    TunReader* reader = nullptr;
    size_t device_count = 0;  // Those whose home it is.
  };
  struct Attachment {
    std::shared_ptr<AttachedDevice> device;
    size_t home_index = 0;
    std::vector<Duration> taken_busy_times;  // By queue.
  };

  Handlers handlers_;
  const Instant start_time_ = BootClock::now();
  std::vector<ReaderLoad> readers_;
  mutable AdaptiveMutex mutex_;  // For changing `attachments_`, and for reading it on other threads.
  std::map<PortId, Attachment> attachments_;
  std::set<PortId> local_ports_;
  mutable SlowTunWriters slow_writers_;
};

}  // namespace epochwall::vswitch
