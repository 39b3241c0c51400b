#include "bench/host/floor_receiver.h"

#include <sys/socket.h>

namespace epochwall::host {

FloorReceiver::FloorReceiver(EventLoop& loop, Endpoint address, const proto::HostPlan& plan, const Instant& origin)
    : plan_(plan),
      origin_(origin),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      watcher_(loop, socket_.get(), [this] { ReceiveProbes(); }) {
  const sockaddr_in local = address.ToSocketAddress();
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)) != 0) {
    ThrowSystemError("bind the UDP port of control_address " + address.ToString());
  }
}

void FloorReceiver::ReceiveProbes() {
  workload::FloorProbe probe;
  for (ssize_t size = 0; (size = recv(socket_.get(), &probe, sizeof(probe), 0)) >= 0;) {
    if (size != sizeof(probe) || probe.run_id != plan_.run_id() || probe.index >= plan_.floor_probe_count()) continue;
    arrival_times_.try_emplace(probe.index, workload::ToRunTime(BootClock::now() - origin_));
  }
}

}  // namespace epochwall::host
