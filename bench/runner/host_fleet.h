// The benchmark's control links to all hosts, and its estimate of each host's clock.
//
// A run needs no message while it lasts, so a link may stall or break. It is then reopened, and its unanswered
// requests, which are all idempotent, are sent again. A steady poll gives progress figures and clock samples.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "cli/cluster/cluster_directory.h"
#include "common/message_link.h"
#include "proto/bench.pb.h"

namespace epochwall::bench {

// Bounds the offset of another machine's clock. That clock was read between a request and its response, so each
// sample gives a lower and an upper bound. The tightest of each is kept, and loosened as the clocks may drift apart.
class ClockEstimate {
 public:
  void AddSample(Instant send_time, Instant remote_time, Instant receive_time);
  Duration GetOffset() const { return (lower_bound_ + upper_bound_) / 2; }
  Duration GetError(Instant now) const;
  uint32_t sample_count() const { return sample_count_; }

 private:
  Duration lower_bound_{};
  Duration upper_bound_{};
  Instant sample_time_{};
  uint32_t sample_count_ = 0;
};

class HostFleet {
 public:
  struct Progress {
    uint64_t established_count = 0;
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
  };
  using ResponseHandler = std::function<void(size_t host, proto::HostResponse&)>;

  HostFleet(EventLoop& loop, const cluster::ClusterDirectory& directory, const cluster::NodeList& nodes,
            uint32_t run_id);

  // Sends a request to every host that has not failed, and waits for the responses. A host that answers with an
  // error or not within `timeout` has failed.
  void CallAll(const std::function<void(size_t host, proto::HostRequest&)>& fill_request, const ResponseHandler& handle,
               Duration timeout);
  void StartPolling();
  // From now on, every request tells the host when the run starts on its own clock.
  void SetOrigin(Instant origin) { origin_ = origin; }
  // Asks the hosts to drop their plans, and waits briefly. Does not throw.
  void Release();

  Progress GetProgress() const;
  // Empty unless the host has failed.
  const std::string& GetFailure(size_t host) const { return links_[host].failure; }
  // Whether every host on another machine has been sampled often enough.
  bool AreClocksEstimated() const;
  // For each host, the worst error bound since SetOrigin. 0 on this machine.
  std::vector<Duration> GetClockErrors() const;

 private:
  struct PendingRequest {
    std::string message;
    Instant send_time;
    ResponseHandler handle;
  };
  struct Link {
    Endpoint address;
    std::unique_ptr<MessageLink> connection;
    std::deque<PendingRequest> pending;
    std::string close_reason;
    std::string failure;
    Progress progress;
    ClockEstimate* clock = nullptr;  // Null on this machine.
    Duration max_clock_error{};
  };

  void Connect(size_t host);
  void Send(size_t host, proto::HostRequest request, ResponseHandler handle);
  void HandleMessage(size_t host, std::string_view message);
  void ReconnectLinks();
  bool AreRequestsAnswered() const { return awaited_count_ == 0; }
  void Fail(size_t host, std::string reason);

  EventLoop& loop_;
  TlsContext tls_;
  uint32_t run_id_;
  std::map<uint32_t, ClockEstimate> clocks_by_address_;
  std::vector<Link> links_;
  std::optional<Instant> origin_;
  size_t awaited_count_ = 0;
  size_t poll_tick_index_ = 0;
  Timer poll_timer_;
  Timer reconnect_timer_;
};

}  // namespace epochwall::bench
