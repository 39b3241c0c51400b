#include "bench/runner/slow_clients.h"

#include <sys/socket.h>

#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

FileDescriptor StartConnecting(Endpoint server) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in address = server.ToSocketAddress();
  if (!connection.is_open() ||
      (connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
       errno != EINPROGRESS)) {
    ThrowSystemError("open a slow connection to " + server.ToString());
  }
  return connection;
}

}  // namespace

SlowClients::SlowClients(EventLoop& loop, const proto::Workload& workload, const std::vector<Endpoint>& servers,
                         Instant origin) {
  for (const auto& occurrence : workload::ListOccurrences(workload.events())) {
    if (occurrence.entry->type() != proto::WorkloadEvent::SLOW_API_CONNECTIONS) continue;
    Group& group = groups_.emplace_back(loop);
    group.timer.StartAt(origin + workload::ToDuration(occurrence.begin), [&group, occurrence, servers, origin] {
      for (uint32_t index = 0; index < occurrence.entry->count(); ++index) {
        group.sockets.push_back(StartConnecting(servers[index % servers.size()]));
      }
      group.timer.StartAt(origin + workload::ToDuration(occurrence.end), [&group] { group.sockets.clear(); });
    });
  }
}

}  // namespace epochwall::bench
