#pragma once

#include <sys/uio.h>

#include <cstdint>

#include "common/relaxed.h"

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

// One thread counts, and any may read.
struct SendCounters {
  void Add(const SendCounters& other) {
    packet_count += other.packet_count;
    message_count += other.message_count;
    failed_packet_count += other.failed_packet_count;
    voided_packet_count += other.voided_packet_count;
  }
  void CountMessage(SendResult result, uint64_t segment_count) {
    if (result == SendResult::kSent) {
      packet_count += segment_count;
      ++message_count;
    } else {
      (result == SendResult::kVoided ? voided_packet_count : failed_packet_count) += segment_count;
    }
  }

  Relaxed<uint64_t> packet_count;   // Accepted by the kernel.
  Relaxed<uint64_t> message_count;  // packet_count / message_count is the mean GSO batch size.
  Relaxed<uint64_t> failed_packet_count;
  Relaxed<uint64_t> voided_packet_count;
};

}  // namespace epochwall::vswitch
