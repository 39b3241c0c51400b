// A switch's connection to its socket keeper. A switch forwards without one, but then loses packets when it is killed.
#pragma once

#include <functional>

#include "common/event_loop.h"
#include "common/local_socket.h"
#include "proto/handover.pb.h"

namespace epochwall::vswitch {

class KeeperLink {
 public:
  struct Options {
    std::string tunnel_address;
    std::string state_directory;
    std::string identity;
    std::function<void(proto::KeptSockets&, DescriptorList&)> export_sockets;
  };

  KeeperLink(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)), retry_timer_(loop) {}

  // Returns the descriptors that the previous switch left, and sets `sockets`. Stops a keeper that does not answer, or
  // whose sockets have another identity, so that the addresses are free.
  std::optional<LocalMessage> FetchSockets(proto::KeptSockets& sockets);
  void AdoptConnection(FileDescriptor connection) { connection_ = std::move(connection); }
  // Starts a keeper unless one is connected, and again whenever it exits.
  void Start();
  // Never blocks.
  void StoreSockets();
  // Stores the sockets together with the packets in `kept`, and may wait for the keeper.
  void StoreBeforeExit(proto::KeptSockets kept);
  void StopKeeper();

  const FileDescriptor& connection() const { return connection_; }

 private:
  void SendSockets(proto::KeptSockets sockets, Instant deadline);
  void ScheduleStart(Duration delay);

  EventLoop& loop_;
  const Options options_;
  FileDescriptor connection_;
  std::optional<ReadWatcher> watcher_;
  Timer retry_timer_;
};

}  // namespace epochwall::vswitch
