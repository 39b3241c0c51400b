// Repeats in datagrams what a control link's TCP connection is slow to deliver, and merges the two at the receiver.
//
// A lease counts from its request, and is of no use without the updates before it. At a round trip of 1 s it has 0.7 s
// left when it arrives, so no retransmission that waits for the receiver is in time. Bytes that TCP has not
// acknowledged after kRepetitionDelay are therefore sent again at each tick, up to nine times. The link still delivers
// each message once and in order, so the protocols above it do not change. See journal/slow-machines.md.
//
// A narrow link delays acknowledgements too, and copies would only lengthen its queue. So large messages are repeated
// only while datagrams are being lost or TCP is stalled, and the rate falls if more than a third are lost.
//
// A queue that many links share delays all their bytes, and may count packets. So an end sends at most one datagram
// that is not full in 50 ms, fewer under such loss or at a round trip that no lease survives, and without loss one for
// each message. The queue then drains.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "proto/link.pb.h"

namespace epochwall::replication {

inline constexpr Duration kRepetitionDelay = 50ms;
inline constexpr Duration kRepetitionInterval = 25ms;

class RedundantStream {
 public:
  struct Datagram {
    uint64_t sequence_number = 0;  // Counts from 1.
    proto::LinkDatagram content;
  };

  // Call for every message that is sent by TCP.
  void AddMessage(Instant now, std::string_view message);
  void AcknowledgeBytes(uint64_t end_offset);
  // May be called after AddMessage. On a link that has just had overdue bytes, TCP is probably holding the message
  // behind a loss or a closed window, so its first copy does not wait for kRepetitionDelay.
  std::vector<Datagram> TakeEarlyCopies(Instant now);
  // Call every kRepetitionInterval while HasWork.
  std::vector<Datagram> TakeDatagrams(Instant now);
  void DiscardAnswer() { owes_answer_ = false; }
  bool HasWork() const { return !pieces_.empty() || owes_answer_; }
  bool HasOverdueBytes(Instant now) const { return !pieces_.empty() && IsOverdue(now, pieces_.front()); }

  // Call for every message that arrives by TCP. Returns false if TakeMessage has returned it already.
  bool AcceptTcpMessage(std::string_view message);
  void HandleDatagram(const Datagram& datagram);
  // Call after either, until it returns nothing.
  std::optional<std::string> TakeMessage();

 private:
  struct Piece {
    uint64_t offset = 0;
    size_t size = 0;
    Instant added_at;
    bool is_of_large_message = false;
    int copy_count = 0;
    uint64_t last_sequence_number = 0;
  };
  // As the peer has reported it.
  struct Feedback {
    uint64_t highest_sequence_number = 0;
    uint64_t received_count = 0;

    uint64_t GetLostCount() const { return highest_sequence_number - received_count; }
  };

  static bool IsOverdue(Instant now, const Piece& piece) { return now >= piece.added_at + kRepetitionDelay; }
  Datagram& AddDatagram(std::vector<Datagram>& datagrams);
  bool IsPeerAnswering(Instant now) const;
  void MeasureRoundTrip(Instant now);
  bool IsCongested() const;
  bool IsLossless() const;
  // Between datagrams that are not full.
  Duration GetMinSpacing() const;
  std::vector<Piece*> ListDuePieces(Instant now, ptrdiff_t max_byte_count);
  void AddCopies(Instant now, std::vector<Datagram>& datagrams);
  void CopyPiece(Piece& piece, proto::LinkDatagram& content);
  void HandleFeedback(Feedback feedback);
  void StoreBytes(uint64_t offset, std::string_view data);
  void AdvanceWindow(uint64_t end_offset);

  // Sending.
  std::string unacknowledged_bytes_;
  std::deque<Piece> pieces_;  // They cover `unacknowledged_bytes_`.
  uint64_t sent_offset_ = 0;
  uint64_t large_message_end_offset_ = 0;
  Instant large_message_time_ = Instant::min();
  uint64_t sent_datagram_count_ = 0;
  Instant last_request_time_ = Instant::min();  // Of a datagram that needs an answer.
  Instant last_answer_time_ = Instant::min();   // Of one that does not.
  std::optional<Instant> unanswered_since_;
  std::deque<std::pair<uint64_t, Instant>> send_times_;  // Of the unanswered ticks' first sequence numbers.
  int long_round_trip_count_ = 0;                        // Consecutive ones.
  bool has_long_queue_ = false;  // Until a loss at a shorter round trip shows that copies are of use again.
  Feedback feedback_;
  Feedback rate_change_feedback_;
  bool has_lost_datagram_ = false;
  std::optional<uint64_t> peer_tcp_offset_;  // As in proto::LinkDatagram.
  int tcp_stall_count_ = 0;                  // Consecutive datagrams that have reported that value.
  bool was_peer_silent_ = false;             // Since `rate_change_feedback_`.
  uint64_t lossless_count_ = 0;  // Datagrams that have arrived since one was lost, or since a pause in them.
  int rate_halving_count_ = 0;
  ptrdiff_t byte_budget_ = 0;

  // Receiving.
  uint64_t tcp_offset_ = 0;
  uint64_t delivered_offset_ = 0;
  std::string window_;  // Starts at `delivered_offset_`.
  std::vector<bool> has_byte_;
  size_t contiguous_size_ = 0;
  Feedback own_feedback_;
  bool owes_answer_ = false;
};

}  // namespace epochwall::replication
