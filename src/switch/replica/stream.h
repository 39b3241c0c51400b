// The exchange between a port's host and one of its holders. A ReplicaRefill uses it too, but only reads.
//
// One round is outstanding at a time, and is repeated until it is answered. Only answers to the current round count, so
// what the holder returns is never older than a push that it has acknowledged. A round's messages may arrive in any
// order, and its answer still counts once the holder is considered silent.
//
//   open     takes the holder's token, and learns up to which version the holder is filled
//   lookup   during a restore, fetches the entries for which packets wait
//   probe    during a restore, shows with a lookup that the token is still valid. It does not depend on a write.
//   read     during a restore, fetches the next part of the replica
//   push     sends the changes since the open from the partition's log, and fills in older ones by a scan
//
// An answer does not name its attempt, so a repetition includes an *echo request*: a read whose token is the time, and
// even. No holder issues such a token, so it returns it in a reject. That measures the round trip, and shows whether an
// earlier request is lost or only queued. See journal/overload-recovery.md.
//
// A push carries an entry's current state, so the log and the scan may interleave. The holder never has an entry that
// the table lacks without a tombstone: its replica started empty, was read into the table, or is a copy of such
// replicas.
#pragma once

#include <map>
#include <vector>

#include "switch/replica/context.h"
#include "switch/replica/deferral.h"
#include "switch/replica/lookup_queue.h"
#include "switch/replica/stream_window.h"

namespace epochwall::replica {

class Stream {
 public:
  // This many changes are pushed without waiting for more. All ports flush at once, and packets wait meanwhile, so each
  // must have little left by then. See journal/packet-costs.md.
  static constexpr size_t kFullRoundChangeCount = 64;

  // A change for which no packet waits is batched with later ones for kFlushDelay, and must be acknowledged within
  // kMaxTimelyDelay after that. Together they are the promised 100 ms, which leave time for one repetition.
  static constexpr Duration kFlushDelay = 65ms;
  static constexpr Duration kMaxTimelyDelay = 100ms - kFlushDelay;

  // An idle stream sends an empty push this often, to notice a silent holder.
  static constexpr Duration kProbeInterval = 10s;

  Stream(Context& context, StreamWindow& window, Partition& partition, const LookupQueue& lookups, Epoch binding,
         policy::Listing listing, bool needs_read);
  Stream(const Stream&) = delete;
  ~Stream();

  // Repeats a round that has timed out, or starts the next. Returns false if that has to wait for room in the window.
  bool Run(bool may_scan, Duration probe_interval = kProbeInterval);
  // When Run is next due, unless another call changes that.
  Instant deadline() const { return waiter_ ? Instant::max() : deadline_; }
  // `body` follows the port's number. Returns false if it is malformed.
  bool HandleMessage(MessageType type, packet::Reader body);
  // The table has gained entries from a holder, which are not in the log.
  void RestartScan() { scan_cursor_ = 0; }
  // Makes Run push every change so far. That has been due since `due_time`.
  void RequestFlush(Instant due_time);

  // Makes Run get an answer to a round that starts now or later.
  void RequestAnswer() { min_answered_round_time_ = context_.now; }
  bool AwaitsRequestedAnswer() const { return answered_round_time_ < min_answered_round_time_; }
  // When the last answered round began. The holder's token was valid after that.
  Instant answered_round_time() const { return answered_round_time_; }

  // Whether the holder has acknowledged the change with this version.
  bool HasVersion(uint64_t version) const {
    return version <= filled_version_ || (version > open_version_ && version <= acknowledged_version_);
  }
  // The holder is departing, and has answered that it has no replica. It lacks every deleted connection.
  bool IsAbsent() const { return is_departing && is_absent_; }
  bool HasDeletion(uint64_t version) const { return HasVersion(version) || IsAbsent(); }
  uint64_t GetDeletedVersion() const { return IsAbsent() ? UINT64_MAX : filled_version_; }
  // Whether only the scan will send that change.
  bool IsLeftToScan(uint64_t version) const { return token_ != 0 && !HasVersion(version) && version <= open_version_; }
  // This stream needs no change up to this version from the log.
  uint64_t GetSentVersion() const { return token_ != 0 ? sent_version_ : UINT64_MAX; }
  bool HasAnsweredLookup(uint64_t number) const { return IsRead() || number < answered_lookup_end_; }
  bool AwaitsAdmission() const { return waiter_.has_value(); }
  bool AwaitsBackgroundAdmission() const { return waiter_ && waiter_->is_background; }
  bool IsFlushRequested(uint64_t version) const { return version <= flush_version_; }
  bool IsOpen() const { return token_ != 0; }
  bool IsRead() const { return read_cursor_ == Table::kScanEnd; }
  bool HasReadCompleteReplica() const {
    return needs_read_ && has_read_complete_replica_ && validity_ == Validity::kValid;
  }
  // If the table has every override since some epoch from this holder, that epoch.
  std::optional<Epoch> FindWitnessedSince() const;
  Validity validity() const { return validity_; }
  // Reads the replica again if its TCP entries were skipped, and have turned out to be valid.
  void SetValidity(Validity validity);
  bool IsFilled() const { return is_filled_ && !IsSilent(); }
  // The table changes faster than this holder acknowledges.
  bool IsLagging() const;
  // A change that is made now may take over 100 ms to reach the holder, because earlier ones do or recently did.
  bool IsLate() const {
    return link_.late_until || std::min(flush_due_time_, round_due_time_) <= context_.now - kMaxTimelyDelay;
  }
  // The link loses or queues datagrams, and has made a push late just now.
  bool IsCongested() const;
  // Late, and the holder has answered nothing since that began.
  bool IsUnresponsive() const {
    const Instant since =
        std::min({link_.late_until ? link_.late_since : Instant::max(), flush_due_time_, round_due_time_});
    return IsLate() && link_.answer_time <= since;
  }
  // Silent, or idle while the holder answers no other stream.
  bool IsUnreachable() const { return IsSilent() || link_.silence_start; }
  // The partition's entries must not move meanwhile.
  bool IsScanning() const { return token_ != 0 && scan_cursor_ != 0 && scan_cursor_ != Table::kScanEnd; }
  bool IsSilent() const;
  // Silent, also if only the attempts since RestartAttempts count, and not merely behind other streams.
  bool HasExhaustedAttempts() const;
  // Makes Run repeat the round at once, from the shortest timeout on.
  void RestartAttempts();
  Duration GetSilence() const;
  // Also for an idle stream.
  Duration GetLinkSilence() const { return link_.silence_start ? context_.now - *link_.silence_start : Duration(); }
  // Rises with each answer that may release a held packet.
  uint64_t progress_count() const { return progress_count_; }
  bool needs_read() const { return needs_read_; }
  uint64_t filled_version() const { return filled_version_; }

  // Of a replica that a ReplicaRefill has opened: the newest listing that may copy it.
  Epoch source_known_listing() const { return source_known_listing_; }

  policy::Listing listing;
  Epoch known_listing = policy::kInitialBinding;  // The newest listing for which the port has a stream.
  Instant awaited_until = Instant::min();         // A packet waits for this holder.
  Instant needed_until = Instant::min();          // So does something that no other holder's answer can release.
  Instant expedited_until = Instant::min();       // A packet waits for this holder or others.
  Instant awaited_since;                          // Without interruption.
  Instant blocking_until = Instant::min();        // It has been silent throughout a long wait shortly before this.
  bool is_departing = false;                      // A placement that is not known to be committed ends this listing.
  // The listing is renewed, and this table has neither opened the replica nor let it be copied to. So no restore counts
  // it as complete, and a new connection need not wait for it.
  bool is_suspended = false;
  bool refills_bound_port = false;

 private:
  enum class Round : uint8_t { kNone, kOpen, kLookup, kProbe, kRead, kPush };

  bool Advance(bool may_scan, Duration probe_interval);
  bool IsTimeoutCongestion() const;
  // Returns true, and moves `deadline_`, if an exempt attempt has to wait for the link's next batch.
  bool AwaitBatch();
  // Whether the last request may still be answered, so that an echo request suffices for the next attempt.
  bool MayOmitRequests() const;
  // Returns false as Run does.
  bool RepeatRound();
  // Returns true if the link has room for the stream's next attempt. Otherwise the stream waits.
  bool TryAdmit(bool needs_room);
  // Whether the outstanding round is subject to the congestion window.
  bool NeedsRoom() const;
  void EndAttempt();
  void RecordOutcome(bool has_timed_out);
  // For a push. Returns true if it has made the link late.
  bool RecordLateness();
  bool AwaitsSilentLink() const { return wait_start_ && link_.silence_start; }
  void StopWaiting();
  void SetLinkState(bool is_active, bool is_silent);
  Duration GetTimeout() const;
  // Moves an expired `deadline_` if the round's requests are probably still in the holder's queue.
  bool PostponeRetry();
  void StartOpen();
  void StartLookup();
  void StartProbe();
  void StartRead();
  // Returns the expected size of the answers.
  size_t SetReadRequest();
  void StartPush(bool scans);
  void WriteChanges(MessageWriter& message, bool scans);
  void AddRequest(const MessageWriter& message);
  void BeginRound(Round round, bool uses_window);
  void BeginAttempt();
  void SendEchoRequest();
  void SendRequests();
  void RecordAnswer();
  void RepeatRest();
  void ReleaseWindow();
  void EndRound();
  void EndAnsweredRound();
  void Close();

  void HandleEcho(uint64_t token);
  bool HandleOpened(packet::Reader body);
  void HandleAbsence(packet::Reader body);
  bool HandlePushAck(packet::Reader body);
  bool HandleReadAnswer(packet::Reader body);
  bool HandleLookupAnswer(packet::Reader body);
  bool HandleProbeAnswer(packet::Reader body);
  bool MergeRecords(packet::Reader& body);
  uint64_t GetPortNumber() const { return ToNumber(partition_.header->port); }

  Context& context_;
  StreamWindow& window_;
  HolderLink& link_;
  Partition& partition_;
  const LookupQueue& lookups_;
  const Epoch binding_;
  const bool needs_read_;

  uint64_t nonce_ = 0;
  uint64_t token_ = 0;  // 0 until the stream is open.
  Round round_ = Round::kNone;
  int next_turn_ = 0;
  uint64_t progress_count_ = 0;
  uint64_t round_number_ = 0;
  std::vector<packet::Bytes> requests_;  // Of the round. An answered lookup's is empty.
  bool uses_window_ = false;
  std::optional<HolderLink::Waiter> waiter_;
  std::optional<Instant> wait_start_;  // For admission, since the holder last answered.
  bool counts_as_active_ = false;
  bool counts_as_silent_ = false;
  Instant deadline_;
  int attempt_count_ = 0;         // Since the holder last answered.
  int recent_attempt_count_ = 0;  // Of those, since RestartAttempts.
  Instant first_attempt_time_;
  Instant last_request_time_;  // Of the last attempt that did not omit the requests.
  Instant round_time_;
  Instant round_due_time_ = Instant::max();  // Of the outstanding round: `round_time_`, or its earliest flush's.
  Instant flush_due_time_ = Instant::max();  // Of the earliest flush that has unsent changes.
  Instant answered_round_time_ = Instant::min();
  Instant min_answered_round_time_ = Instant::min();
  bool is_absent_ = false;  // Since the last open that succeeded.
  bool is_round_answered_ = false;
  bool is_round_scanning_ = false;
  bool awaits_outcome_ = false;  // Of the attempts that shared a datagram, only the first counts.
  size_t in_flight_size_ = 0;    // Of the last attempt and its answers, until it is answered or has timed out.

  uint32_t read_cursor_;
  std::map<uint64_t, uint64_t> merged_ranges_;  // Start and end cursors of the answers beyond `read_cursor_`.
  uint64_t round_end_cursor_ = 0;               // 0 until the last answer of the read round has arrived.
  uint64_t replica_entry_count_ = 0;
  Epoch source_known_listing_ = 0;
  Validity validity_;
  Epoch holder_start_epoch_ = 0;  // At the last open. Release 0.4.0 sends none.
  bool was_complete_ = false;     // At the last open.
  bool has_read_complete_replica_ = false;
  uint64_t answered_lookup_end_ = 0;
  bool can_look_up_ = true;  // False once a key's entries did not fit one answer.

  uint64_t next_sequence_ = 0;
  uint32_t scan_cursor_ = 0;
  bool is_filled_ = false;
  bool needs_probe_ = false;
  uint64_t filled_version_ = 0;        // The holder has every change up to this one,
  uint64_t open_version_ = 0;          // and those after this one
  uint64_t acknowledged_version_ = 0;  // up to this one.
  uint64_t sent_version_ = 0;
  uint64_t flush_version_ = 0;
};

}  // namespace epochwall::replica
