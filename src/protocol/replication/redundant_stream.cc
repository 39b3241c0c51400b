#include "protocol/replication/redundant_stream.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace epochwall::replication {
namespace {

constexpr size_t kLengthBytes = 4;
constexpr size_t kMaxDataBytes = 1200;
constexpr size_t kDatagramOverheadBytes = 90;
constexpr size_t kMaxSmallMessageBytes = 4096;
constexpr Duration kMaxFragmentInterval = 1s;
constexpr size_t kWindowBytes = size_t{1} << 20;
// At 20% loss, one piece in two million loses them all.
constexpr int kCopyCount = 9;
constexpr int kLosslessCopyCount = 3;
constexpr uint64_t kMinLosslessCount = 60;
constexpr Duration kFeedbackLifetime = 5s;
// 12 Mbit/s, and 48 kbit/s after the last halving.
constexpr ptrdiff_t kMaxBytesPerTick = 38'400;
constexpr int kMaxRateHalvingCount = 8;
constexpr uint64_t kDatagramsPerRateChange = 40;
// A peer that has not answered for this long is cut off, behind a firewall, or of release 0.3.0. It gets only probes.
constexpr Duration kAnswerTimeout = 2500ms;
constexpr Duration kProbeInterval = 200ms;
// Ten attempts then fit into the 500 ms that a lease has to spare at a round trip of 1 s.
constexpr Duration kMinSpacing = 2 * kRepetitionInterval;
// 20% loss causes one halving at times. From this many on, an end sends one datagram of any size in kProbeInterval.
constexpr int kCongestedHalvingCount = 3;
// So it does after several round trips of this length in a row. Leases last up to 1 s, and an answer waits for a tick.
constexpr Duration kLongRoundTrip = 1300ms;
constexpr int kMinLongRoundTripCount = 4;
constexpr size_t kMaxSendTimeCount = 256;
constexpr Duration kEarlyCopyPeriod = 2s;
// After losses, TCP's retransmission timeout can keep it behind the datagrams for a minute.
constexpr int kMinTcpStallCount = 8;

}  // namespace

void RedundantStream::AddMessage(Instant now, std::string_view message) {
  unsigned char length[kLengthBytes];
  boost::endian::store_big_u32(length, message.size());
  unacknowledged_bytes_.append(reinterpret_cast<const char*>(length), kLengthBytes).append(message);
  // A transfer's last fragment may have any size, and its copies would delay the grants as much as any other's.
  const bool is_large =
      message.size() > (now < large_message_time_ + kMaxFragmentInterval ? kMaxDataBytes : kMaxSmallMessageBytes);
  if (message.size() > kMaxSmallMessageBytes) large_message_time_ = now;
  for (const uint64_t end = sent_offset_ + kLengthBytes + message.size(); sent_offset_ < end;) {
    const size_t size = std::min(kMaxDataBytes, end - sent_offset_);
    pieces_.push_back({sent_offset_, size, now, is_large});
    sent_offset_ += size;
  }
  if (is_large) large_message_end_offset_ = sent_offset_;
}

void RedundantStream::AcknowledgeBytes(uint64_t end_offset) {
  size_t byte_count = 0;
  for (; !pieces_.empty() && pieces_.front().offset + pieces_.front().size <= end_offset; pieces_.pop_front()) {
    byte_count += pieces_.front().size;
  }
  unacknowledged_bytes_.erase(0, byte_count);
  if (pieces_.empty() && unacknowledged_bytes_.capacity() > kMaxSmallMessageBytes)
    unacknowledged_bytes_.shrink_to_fit();
}

std::vector<RedundantStream::Datagram> RedundantStream::TakeEarlyCopies(Instant now) {
  std::vector<Datagram> datagrams;
  if (now >= last_request_time_ + kEarlyCopyPeriod || !IsPeerAnswering(now) || rate_halving_count_ > 0 ||
      has_long_queue_ || pieces_.empty() || pieces_.front().offset < large_message_end_offset_) {
    return datagrams;
  }
  auto piece = pieces_.end();
  while (piece != pieces_.begin() && std::prev(piece)->added_at == now && std::prev(piece)->copy_count == 0) --piece;
  for (; piece != pieces_.end(); ++piece) {
    proto::LinkDatagram& content = AddDatagram(datagrams).content;
    content.set_offset(piece->offset);
    CopyPiece(*piece, content);
  }
  return datagrams;
}

std::vector<RedundantStream::Datagram> RedundantStream::TakeDatagrams(Instant now) {
  std::vector<Datagram> datagrams;
  MeasureRoundTrip(now);
  if (HasOverdueBytes(now)) {
    if (now > last_request_time_ + kFeedbackLifetime) {
      has_lost_datagram_ = false;
      lossless_count_ = 0;
      rate_halving_count_ = 0;
      unanswered_since_.reset();
      send_times_.clear();
      long_round_trip_count_ = 0;
      has_long_queue_ = false;
      tcp_stall_count_ = 0;
    }
    was_peer_silent_ |= !IsPeerAnswering(now);
    if (IsPeerAnswering(now)) AddCopies(now, datagrams);
    if (datagrams.empty() && now >= last_request_time_ + (IsPeerAnswering(now) ? 1 : 4) * kProbeInterval)
      AddDatagram(datagrams);
    for (Datagram& datagram : datagrams) datagram.content.set_needs_answer(true);
    if (!datagrams.empty()) {
      last_request_time_ = now;
      if (send_times_.size() < kMaxSendTimeCount) send_times_.emplace_back(datagrams.front().sequence_number, now);
      unanswered_since_ = unanswered_since_.value_or(now);
    }
  }
  const Duration answer_spacing = IsLossless() ? kProbeInterval : GetMinSpacing();
  if (owes_answer_ && datagrams.empty() && now >= std::max(last_request_time_, last_answer_time_) + answer_spacing) {
    AddDatagram(datagrams);
    last_answer_time_ = now;
  }
  if (!datagrams.empty()) owes_answer_ = false;
  return datagrams;
}

RedundantStream::Datagram& RedundantStream::AddDatagram(std::vector<Datagram>& datagrams) {
  Datagram& datagram = datagrams.emplace_back(Datagram{++sent_datagram_count_});
  datagram.content.set_received_offset(delivered_offset_ + contiguous_size_);
  datagram.content.set_highest_sequence_number(own_feedback_.highest_sequence_number);
  datagram.content.set_received_datagram_count(own_feedback_.received_count);
  if (tcp_offset_ < delivered_offset_) datagram.content.set_tcp_offset(tcp_offset_);
  return datagram;
}

bool RedundantStream::IsPeerAnswering(Instant now) const {
  return !unanswered_since_ || now < *unanswered_since_ + kAnswerTimeout;
}

void RedundantStream::MeasureRoundTrip(Instant now) {
  std::optional<Instant> send_time;
  for (; !send_times_.empty() && send_times_.front().first <= feedback_.highest_sequence_number;
       send_times_.pop_front())
    send_time = send_times_.front().second;
  if (!send_time) return;
  long_round_trip_count_ = now >= *send_time + kLongRoundTrip ? long_round_trip_count_ + 1 : 0;
  has_long_queue_ |= long_round_trip_count_ >= kMinLongRoundTripCount;
}

bool RedundantStream::IsCongested() const { return has_long_queue_ || rate_halving_count_ >= kCongestedHalvingCount; }

bool RedundantStream::IsLossless() const { return lossless_count_ >= kMinLosslessCount; }

Duration RedundantStream::GetMinSpacing() const {
  if (IsCongested()) return kProbeInterval;
  return rate_halving_count_ > 1 ? 2 * kMinSpacing : kMinSpacing;
}

std::vector<RedundantStream::Piece*> RedundantStream::ListDuePieces(Instant now, ptrdiff_t max_byte_count) {
  std::vector<Piece*> pieces;
  for (Piece& piece : pieces_) {
    // No later message could be delivered before a large one.
    if (piece.is_of_large_message && (IsLossless() || !has_lost_datagram_) && tcp_stall_count_ < kMinTcpStallCount)
      break;
    if (max_byte_count <= 0 || !IsOverdue(now, piece) || piece.offset >= pieces_.front().offset + kWindowBytes) break;
    if (piece.copy_count >= (IsLossless() ? kLosslessCopyCount : kCopyCount)) {
      if (piece.last_sequence_number > feedback_.highest_sequence_number) continue;
      piece.copy_count = 0;  // The peer has a later datagram, but lacks this piece or an earlier one.
    }
    pieces.push_back(&piece);
    max_byte_count -= static_cast<ptrdiff_t>(piece.size);
  }
  return pieces;
}

void RedundantStream::AddCopies(Instant now, std::vector<Datagram>& datagrams) {
  const ptrdiff_t bytes_per_tick = kMaxBytesPerTick >> rate_halving_count_;
  byte_budget_ = std::min(byte_budget_ + bytes_per_tick, bytes_per_tick);
  const bool is_congested = IsCongested();
  const std::vector<Piece*> pieces = ListDuePieces(now, std::max<ptrdiff_t>(byte_budget_, kMaxDataBytes));
  size_t byte_count = 0;
  for (const Piece* const piece : pieces) byte_count += piece->size;
  if (is_congested || byte_count < kMaxDataBytes) {
    if (now < last_request_time_ + GetMinSpacing()) return;
    const bool has_new_piece = std::ranges::any_of(pieces, [](const Piece* piece) { return piece->copy_count == 0; });
    if (IsLossless() && !has_new_piece && now < last_request_time_ + kProbeInterval) return;
  }
  proto::LinkDatagram* content = nullptr;
  for (Piece* const due_piece : pieces) {
    Piece& piece = *due_piece;
    if (content == nullptr || content->offset() + content->data().size() != piece.offset ||
        content->data().size() + piece.size > kMaxDataBytes) {
      if (byte_budget_ <= 0 || (is_congested && content != nullptr)) return;
      byte_budget_ -= kDatagramOverheadBytes;
      content = &AddDatagram(datagrams).content;
      content->set_offset(piece.offset);
    }
    CopyPiece(piece, *content);
    byte_budget_ -= static_cast<ptrdiff_t>(piece.size);
  }
}

void RedundantStream::CopyPiece(Piece& piece, proto::LinkDatagram& content) {
  content.mutable_data()->append(unacknowledged_bytes_, piece.offset - pieces_.front().offset, piece.size);
  ++piece.copy_count;
  piece.last_sequence_number = sent_datagram_count_;
}

bool RedundantStream::AcceptTcpMessage(std::string_view message) {
  tcp_offset_ += kLengthBytes + message.size();
  if (tcp_offset_ <= delivered_offset_) return false;
  AdvanceWindow(tcp_offset_);
  return true;
}

void RedundantStream::HandleDatagram(const Datagram& datagram) {
  own_feedback_.highest_sequence_number = std::max(own_feedback_.highest_sequence_number, datagram.sequence_number);
  // The network may duplicate a datagram.
  own_feedback_.received_count = std::min(own_feedback_.received_count + 1, own_feedback_.highest_sequence_number);
  const proto::LinkDatagram& content = datagram.content;
  owes_answer_ |= content.needs_answer();
  unanswered_since_.reset();
  AcknowledgeBytes(content.received_offset());
  const auto tcp_offset = content.has_tcp_offset() ? std::optional(content.tcp_offset()) : std::nullopt;
  const bool is_stalled = std::exchange(peer_tcp_offset_, tcp_offset) == tcp_offset && tcp_offset;
  tcp_stall_count_ = is_stalled ? std::min(tcp_stall_count_ + 1, kMinTcpStallCount) : 0;
  HandleFeedback({content.highest_sequence_number(), content.received_datagram_count()});
  StoreBytes(content.offset(), content.data());
}

void RedundantStream::HandleFeedback(Feedback feedback) {
  if (feedback.highest_sequence_number <= feedback_.highest_sequence_number) return;
  const Feedback previous = std::exchange(feedback_, feedback);
  if (feedback.GetLostCount() > previous.GetLostCount()) {
    has_lost_datagram_ = true;
    if (long_round_trip_count_ == 0) has_long_queue_ = false;
    lossless_count_ = 0;
  } else {
    lossless_count_ += feedback.highest_sequence_number - previous.highest_sequence_number;
  }
  if (std::exchange(was_peer_silent_, false)) rate_change_feedback_ = feedback;  // An outage is not congestion.
  const uint64_t sent_count = feedback.highest_sequence_number - rate_change_feedback_.highest_sequence_number;
  if (sent_count < kDatagramsPerRateChange) return;
  const uint64_t received_count = feedback.received_count - rate_change_feedback_.received_count;
  if (2 * received_count < sent_count) {
    rate_halving_count_ = std::max(rate_halving_count_ + 1, kCongestedHalvingCount);
  } else if (3 * received_count < 2 * sent_count) {
    ++rate_halving_count_;
  } else {
    rate_halving_count_ = std::min(rate_halving_count_, kCongestedHalvingCount) - 1;
  }
  rate_halving_count_ = std::clamp(rate_halving_count_, 0, kMaxRateHalvingCount);
  rate_change_feedback_ = feedback;
}

void RedundantStream::StoreBytes(uint64_t offset, std::string_view data) {
  if (offset > delivered_offset_ + 2 * kWindowBytes || offset + data.size() <= delivered_offset_) return;
  const uint64_t start_offset = std::max(offset, delivered_offset_);
  data.remove_prefix(start_offset - offset);
  const size_t start_index = start_offset - delivered_offset_;
  window_.resize(std::max(window_.size(), start_index + data.size()));
  has_byte_.resize(window_.size());
  window_.replace(start_index, data.size(), data);
  std::fill_n(has_byte_.begin() + static_cast<ptrdiff_t>(start_index), data.size(), true);
}

std::optional<std::string> RedundantStream::TakeMessage() {
  while (contiguous_size_ < has_byte_.size() && has_byte_[contiguous_size_]) ++contiguous_size_;
  if (contiguous_size_ < kLengthBytes) return std::nullopt;
  const size_t size = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(window_.data()));
  if (contiguous_size_ < kLengthBytes + size) return std::nullopt;
  std::string message = window_.substr(kLengthBytes, size);
  AdvanceWindow(delivered_offset_ + kLengthBytes + size);
  return message;
}

void RedundantStream::AdvanceWindow(uint64_t end_offset) {
  const size_t byte_count = std::min(end_offset - std::exchange(delivered_offset_, end_offset), window_.size());
  if (byte_count == 0) return;
  window_.erase(0, byte_count);
  has_byte_.erase(has_byte_.begin(), has_byte_.begin() + static_cast<ptrdiff_t>(byte_count));
  contiguous_size_ -= std::min(contiguous_size_, byte_count);
  if (!window_.empty()) return;
  window_.shrink_to_fit();
  has_byte_.shrink_to_fit();
}

}  // namespace epochwall::replication
