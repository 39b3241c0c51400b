// Replaces a running switch by another process without losing a packet.
//
//   1. The successor connects and is offered the table's segment. It loads the policy cache and indexes the table, and
//      writes to neither, while the running switch forwards. On a slow machine it also opens its links, whose
//      handshakes would outlast the leases.
//   2. It requests the state. The running switch sends what it has read, stops, and passes its sockets, devices, locks,
//      leases and held packets, with a token that can be read only once.
//   3. The successor catches up and reads the token. If it has died or takes too long, the running switch reads it.
//      A successor that is far behind declines instead, catches up while the running switch forwards, and asks again.
//   4. The successor forwards, receives the writes that waited for slow VMs, writes the pid file and dismisses its
//      predecessor. If it dies or hangs before that, the predecessor kills it and starts again, because its own index
//      of the table is no longer current.
//
// The process that has read the token owns the table. So one system call decides, and a kill or a pause of either
// process at any instant leaves at most one writer, with a current index. See journal/switch-handover.md.
#pragma once

#include <functional>
#include <stdexcept>

#include "common/event_loop.h"
#include "common/ip_address.h"
#include "common/local_socket.h"
#include "common/stream.h"
#include "proto/handover.pb.h"

namespace epochwall::vswitch {

// The running switch's end.
class HandoverServer {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void MakeOffer(proto::HandoverOffer& offer, DescriptorList& descriptors) = 0;
    // Calls `on_flushed` on the loop, at a moment when no write to the policy cache is queued and no worker runs.
    virtual void FlushCache(std::function<void()> on_flushed) = 0;
    // Returns false if the table can no longer be handed over. Must leave the switch able to continue.
    virtual bool ExportState(proto::HandoverState& state, DescriptorList& descriptors) = 0;
    // Follows the loss of the token, so it must not touch the table. Returns a proto::TunBacklog.
    virtual std::string ExportBacklog() = 0;
    // Ends the process without touching the table or the sockets, and passes a stop signal on to `successor`.
    virtual void ExitAfterHandover(const FileDescriptor& successor) = 0;
    // Likewise, but unless it has a stop signal, starts again with the same process ID, which it writes to `pid_file`
    // unless that is empty.
    virtual void RestartAfterHandover(const std::string& pid_file) = 0;
  };

  // The result is not open if the name is taken.
  static FileDescriptor Listen(Endpoint tunnel_address);

  HandoverServer(EventLoop& loop, FileDescriptor listener, Owner& owner);

 private:
  struct Successor {
    FileDescriptor socket;
    FileDescriptor process;
    std::optional<ReadWatcher> watcher;
  };

  void AcceptSuccessor(FileDescriptor socket);
  void ReceiveRequest();
  void SendState();
  void WaitForDismissal();

  EventLoop& loop_;
  Owner& owner_;
  Acceptor acceptor_;
  std::shared_ptr<Successor> successor_;  // The last one that connected.
};

// No switch is running that could hand over to this one. It must be stopped first.
struct HandoverUnavailable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `identity` is that of proto::KeptSockets. The previous release refuses the result, because it cannot read the table.
std::string FormatOfferIdentity(std::string_view identity);

// The successor's end. Its calls block.
class HandoverClient {
 public:
  struct State {
    proto::HandoverState fields;
    LocalMessage message;
    Instant request_time;
  };

  static constexpr Duration kProgressInterval = 1s;

  // Throws HandoverUnavailable.
  HandoverClient(Endpoint tunnel_address, std::string_view identity);

  FileDescriptor TakeSegment() { return std::move(segment_); }
  size_t max_segment_size() const { return max_segment_size_; }
  Duration link_round_trip() const { return link_round_trip_; }

  // Returns once this process owns the table. Calls `catch_up` before each attempt to read the token. It
  // returns whether the policy cache matches the state. After an exception the predecessor, if it is alive, still owns
  // the table.
  State ClaimState(const std::function<bool(const proto::HandoverState&)>& catch_up);
  // Whether ReceiveBacklog must follow ClaimState.
  bool awaits_backlog() const { return awaits_backlog_; }
  // May run on another thread. Returns a proto::TunBacklog, which is empty if the predecessor dies or hangs.
  std::string ReceiveBacklog() const;
  // Call this before `pid_file` is written, and then every kProgressInterval until DismissPredecessor.
  void ReportProgress(const std::string& pid_file);
  // Tells the predecessor to exit, and runs `loop` until it has.
  void DismissPredecessor(EventLoop& loop);

 private:
  FileDescriptor socket_;
  FileDescriptor predecessor_;
  FileDescriptor segment_;
  size_t max_segment_size_ = 0;
  Duration link_round_trip_{};
  bool awaits_backlog_ = false;
};

}  // namespace epochwall::vswitch
