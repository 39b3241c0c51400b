// Carries API requests from a standby to the active controller, many at a time on one link.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/daemon.h"
#include "common/message_link.h"
#include "control/api/parsed_request.h"
#include "control/controller/body_transfers.h"

namespace epochwall::controller {

using SharedRequest = std::shared_ptr<api::ParsedRequest>;

// Whether `request` has waited so long, as in a paused process, that the key of a repeated copy may have expired.
bool IsExpired(const HttpRequest& request);

// Keeps a link to one other controller open.
class ForwardingClient {
 public:
  // The status is 0 if the link closed first; the request may then have been executed.
  using Callback = std::function<void(HttpResponse)>;

  // `handle_exit` is called when the peer resigns, or closes the link and refuses another. `handle_removal` is
  // called when it reports that this controller has been removed.
  ForwardingClient(Daemon& daemon, Endpoint peer_address, std::function<void()> handle_exit,
                   std::function<void()> handle_removal);

  bool IsOpen() const { return state_ == State::kOpen; }
  bool IsSilent() const;
  // According to the peer's latest heartbeat.
  bool ReportsSilence(const std::string& controller_name) const { return silent_names_.contains(controller_name); }
  // The newest that the peer reads. 0 until it has sent a heartbeat on this link.
  uint32_t store_format_version() const { return store_format_version_; }
  // Only while open.
  void Send(const SharedRequest& request, Callback callback);
  // Fails the outstanding requests, and connects again.
  void Close();
  bool HasOutstandingRequests() const { return !callbacks_.empty(); }

 private:
  enum class State { kClosed, kConnecting, kConfirmingExit, kOpen, kDraining };

  void Connect(State state);
  void HandleClose();
  void HandleMessage(std::string_view message);
  void CheckLink();

  Daemon& daemon_;
  Endpoint peer_address_;
  std::function<void()> handle_exit_;
  std::function<void()> handle_removal_;
  std::unique_ptr<MessageLink> link_;
  BodyTransfers<proto::ForwardedRequest> transfers_;
  State state_ = State::kClosed;
  bool has_received_message_ = false;
  int silent_interval_count_ = 0;
  uint32_t store_format_version_ = 0;
  std::optional<Duration> clock_offset_;  // The peer's clock minus this one, less the last heartbeat's delay.
  std::set<std::string> silent_names_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Callback> callbacks_;
  Timer timer_;
};

class ForwardingServer {
 public:
  // The responder must be called on the loop's thread.
  using Handler = std::function<void(SharedRequest, HttpServer::Responder)>;

  using RemovalCheck = std::function<bool(const std::string& controller_name)>;

  ForwardingServer(Daemon& daemon, Endpoint address, Handler handler, RemovalCheck is_removed,
                   std::function<std::vector<std::string>()> list_silent_controllers);

  // Makes the other controllers take over and close their links.
  void AnnounceResignation();
  bool HasLinks() const { return !peers_.empty(); }

 private:
  struct Peer {
    std::unique_ptr<MessageLink> link;
    BodyTransfers<proto::ForwardedResponse> transfers;
    bool is_removed = false;  // When it connected. One that is removed later may finish its requests.
  };

  void SendHeartbeats();
  void HandleAccept(std::unique_ptr<MessageLink> link);
  void HandleMessage(uint64_t link_id, std::string_view message);

  Handler handler_;
  RemovalCheck is_removed_;
  std::function<std::vector<std::string>()> list_silent_controllers_;
  std::map<uint64_t, Peer> peers_;
  uint64_t last_link_id_ = 0;
  std::optional<MessageListener> listener_;
  Timer heartbeat_timer_;
  Instant heartbeat_time_ = BootClock::now();
};

}  // namespace epochwall::controller
