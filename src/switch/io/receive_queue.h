// One socket of a link. It reports the kernel's drops, bounds its delay under overload, and keeps one tenant from
// filling a socket that has several.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/relaxed.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/overload_control.h"
#include "switch/io/read_progress.h"
#include "switch/io/tenant_shares.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {

// Tells whose a datagram is, without authenticating it.
struct TenantDirectory {
  uint64_t ReadKey(packet::ByteSpan datagram) const;
  // kUnknownTenant if `tenants` lacks the datagram's key.
  TenantId FindTenant(packet::ByteSpan datagram) const;

  bool is_tunnel = false;
  absl::flat_hash_map<uint64_t, TenantId> tenants;  // By VNI, or by port number.
};

// Only its reader may call the methods.
class alignas(64) ReceiveQueue {
 public:
  // The kernel counts messages and does not say whose. `packet_count` is exact for one tenant's queue without GSO, and
  // otherwise follows from the messages that were read.
  using OverflowHandler = std::function<void(TenantId tenant, uint64_t packet_count)>;
  // For a queue with `is_address_shared`: `tenant` has a backlog in it, or `has_mixed_messages` has become true.
  using FloodHandler = std::function<void(uint32_t queue_index, TenantId tenant)>;
  // Consecutive datagrams of one tenant.
  struct Run {
    TenantId tenant{};
    size_t count = 0;
    uint64_t unit_count = 0;  // As in `backlog_`.
  };
  // What the queues of one reader and link share.
  struct ReadContext {
    UdpReceiver receiver;
    OverflowHandler on_overflow;
    FloodHandler on_flood;
    std::atomic<bool>* has_overflowed = nullptr;  // Set when a `reported_overflow_count` changes.
    std::shared_ptr<const TenantDirectory> directory;
    std::vector<Run> runs;  // Of the last batch, if it is part of a backlog.
  };

  // With `reports_arrival_times`, each datagram gets its `min_arrival_time`.
  ReceiveQueue(FileDescriptor socket, uint32_t index, bool reports_arrival_times);

  // Appends datagrams, which are valid until the receiver's buffers are used again. Returns true if there may be more.
  bool Receive(Instant now, ReadContext& context, std::vector<datapath::Datagram>& datagrams);
  // Must follow the processing of received datagrams. Sizes the next batches by `input_time`, which is
  // `elapsed_time` less what a smaller batch would not shorten: preemptions and background work.
  void FinishBatch(Duration elapsed_time, Duration input_time);
  // A drain ends when all that the socket held at its start has been read. A flood may never let it run empty.
  void StartDrain();
  bool IsDraining() const { return undrained_byte_count_ > 0; }
  bool is_buffer_limited() const { return buffer_share_ < 1; }
  // As OverloadControl::ExpireIfIdle.
  void RestoreBufferIfIdle(Instant now);

  const FileDescriptor socket;
  const uint32_t index;  // In the kernel's group.
  // The control thread writes these three.
  Relaxed<TenantId> account = kSharedAccount;
  Relaxed<uint32_t> tenant_count;
  Relaxed<bool> is_address_shared;  // Several tenants have ports at its VM-link address.
  // The reader writes these.
  Relaxed<bool> has_mixed_messages;                    // A GSO message from that address had frames of two tenants.
  Relaxed<uint32_t> reported_overflow_count;           // The kernel's count, which earlier processes share.
  Relaxed<uint64_t> overflow_count;                    // In messages.
  Relaxed<Duration> busy_time;                         // The sum of its batches' times, less long pauses.
  Relaxed<Instant> empty_time;                         // Of the last Receive that emptied the socket.
  Relaxed<Instant> unprocessed_time = Instant::max();  // Bounds the arrival of what has been read, but not processed.
  ReadProgress progress;

 private:
  // These are in receive_queue_backlog.cc. The batch is `datagrams` from `first_index`.
  void HandleBacklog(Instant now, ReadContext& context, std::vector<datapath::Datagram>& datagrams, size_t first_index,
                     bool has_more);
  void TrackBacklog(Instant now, const ReadContext& context, std::span<const datapath::Datagram> datagrams,
                    bool has_more);
  void ReportFloods(Instant now, const ReadContext& context, std::span<const datapath::Datagram> datagrams);
  void ShedFloods(const ReadContext& context, std::vector<datapath::Datagram>& datagrams, size_t first_index);
  void ConfigureSocket();
  void ControlOverload(Instant now, const ReadContext& context, std::vector<datapath::Datagram>& datagrams,
                       size_t first_index, bool has_more);
  void DiscardStaleDatagrams(const ReadContext& context, std::vector<datapath::Datagram>& datagrams,
                             size_t first_index);
  void ReportOverflow(const ReadContext& context);

  const bool reports_arrival_times_;
  size_t size_message_limit_ = UdpReceiver::kMaxMessageCount;
  size_t time_message_limit_ = UdpReceiver::kMaxMessageCount;
  size_t last_message_count_ = 0;
  Instant batch_read_time_{};  // For `progress`, once the last batch has been processed.
  int64_t undrained_byte_count_ = 0;
  // What has been read since the socket was empty: one unit for each datagram and one for each KiB.
  uint64_t backlog_ = 0;
  std::map<TenantId, uint64_t> tenant_backlogs_;
  double min_buffer_usage_ = 1;  // Likewise since it was empty.
  Instant overflow_check_time_{};
  Instant flood_report_time_{};  // The earliest for the next.
  // For the mean GRO batch size, since the last check.
  uint64_t datagram_count_ = 0;
  uint64_t message_count_ = 0;
  double mean_batch_size_ = 1;
  OverloadControl overload_;
  std::unique_ptr<TenantShares> shares_;  // During a long backlog of several tenants.
  // The kernel's drops are sampled more often than they are reported, because a report outdates the exported sockets.
  uint32_t sampled_drop_count_ = 0;
  Instant drop_sample_time_{};
  uint64_t shed_count_ = 0;
  bool has_timestamps_ = false;
  double buffer_share_ = 1;
  size_t full_buffer_size_ = 0;
};

}  // namespace epochwall::vswitch
