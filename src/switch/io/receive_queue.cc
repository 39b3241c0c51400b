#include "switch/io/receive_queue.h"

#include <algorithm>

#include "switch/io/queue_balancer.h"

namespace epochwall::vswitch {
namespace {

using datapath::Datagram;

constexpr Duration kMaxBatchTime = 500us;

// `now` was read before the wall clock is, so a pause in between only lowers the bound. So does a step of that clock
// to before the timestamp.
void SetArrivalTimes(Instant now, WallTime timestamp, std::span<Datagram> datagrams) {
  const Duration age = std::min<Duration>(std::chrono::abs(WallClock::now() - timestamp), now.time_since_epoch());
  const auto time = std::chrono::floor<datapath::CoarseInstant::duration>(now - age);
  for (Datagram& datagram : datagrams) datagram.min_arrival_time = time;
}

}  // namespace

// An earlier process may have left the socket overloaded.
ReceiveQueue::ReceiveQueue(FileDescriptor new_socket, uint32_t index, bool reports_arrival_times)
    : socket(std::move(new_socket)), index(index), reports_arrival_times_(reports_arrival_times) {
  SetTimestampReports(socket, reports_arrival_times);
  LimitReceiveBuffer(socket);
  full_buffer_size_ = GetReceiveBufferSize(socket);
}

bool ReceiveQueue::Receive(Instant now, ReadContext& context, std::vector<Datagram>& datagrams) {
  UdpReceiver& receiver = context.receiver;
  const size_t first_index = datagrams.size();
  unprocessed_time = empty_time;
  progress.StartBatch();
  const WallTime wall_time = has_timestamps_ ? WallClock::now() : WallTime::min();
  receiver.SetMessageLimit(size_message_limit_);
  WallTime first_arrival_time = WallTime::max();
  const auto add_datagram = [&](Endpoint source, std::span<uint8_t> bytes) {
    datagrams.push_back({source, bytes, receiver.ecn()});
    first_arrival_time = std::min(first_arrival_time, receiver.arrival_time());
  };
  const bool has_more = receiver.Receive(socket, add_datagram, time_message_limit_);
  if (reports_arrival_times_ && datagrams.size() > first_index) [[unlikely]]
    SetArrivalTimes(now, first_arrival_time, std::span(datagrams).subspan(first_index));
  size_message_limit_ = receiver.message_limit();
  last_message_count_ = receiver.message_count();
  if (!has_more) {
    empty_time = batch_read_time_ = now;
  } else if (receiver.arrival_time() < wall_time) {  // A message without a timestamp gets the time of its read.
    batch_read_time_ = now - (wall_time - receiver.arrival_time());
  }
  HandleBacklog(now, context, datagrams, first_index, has_more);
  if (datagrams.empty()) {
    unprocessed_time = Instant::max();
    progress.FinishBatch(batch_read_time_);
  }
  return has_more;
}

void ReceiveQueue::FinishBatch(Duration elapsed_time, Duration input_time) {
  busy_time = Duration(busy_time) + std::min(elapsed_time, kMaxBatchBusyTime);
  unprocessed_time = Instant::max();
  progress.FinishBatch(batch_read_time_);
  const size_t limit = input_time > kMaxBatchTime ? last_message_count_ * kMaxBatchTime.count() / input_time.count()
                                                  : time_message_limit_ + 1;
  time_message_limit_ = std::clamp<size_t>(limit, 1, UdpReceiver::kMaxMessageCount);
}

void ReceiveQueue::StartDrain() {
  const bool is_empty = recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_DONTWAIT) < 0;
  undrained_byte_count_ = is_empty ? 0 : GetReceiveQueueSize(socket);
}

}  // namespace epochwall::vswitch
