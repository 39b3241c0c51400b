#pragma once

#include <sys/uio.h>

#include <cstdint>

namespace epochwall::vswitch {

enum class SendResult : uint8_t {
  kSent,    // The kernel accepted it.
  kFailed,  // The kernel refused it.
  kVoided,  // The delivery deadline passed first.
  kNoDevice,
};

// `buffer` is from the failed system call, and shows whether the DeliveryGuard voided it.
inline SendResult ClassifyFailure(const iovec& buffer) {
  return buffer.iov_base == nullptr ? SendResult::kVoided : SendResult::kFailed;
}

struct SendCounters {
  void CountMessage(SendResult result, uint64_t segment_count) {
    if (result == SendResult::kSent) {
      packet_count += segment_count;
      ++message_count;
    } else {
      (result == SendResult::kVoided ? voided_packet_count : failed_packet_count) += segment_count;
    }
  }

  uint64_t packet_count = 0;   // Accepted by the kernel.
  uint64_t message_count = 0;  // packet_count / message_count is the mean GSO batch size.
  uint64_t failed_packet_count = 0;
  uint64_t voided_packet_count = 0;
};

}  // namespace epochwall::vswitch
