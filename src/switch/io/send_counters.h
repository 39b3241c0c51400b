#pragma once

#include <sys/uio.h>

#include <cstdint>

namespace epochwall::vswitch {

struct SendCounters {
  // `buffer` is from the failed system call, and shows whether the DeliveryGuard voided it.
  void CountUnsent(const iovec& buffer, uint64_t count) {
    (buffer.iov_base == nullptr ? voided_packet_count : failed_packet_count) += count;
  }

  uint64_t packet_count = 0;   // Accepted by the kernel.
  uint64_t message_count = 0;  // packet_count / message_count is the mean GSO batch size.
  uint64_t failed_packet_count = 0;
  uint64_t voided_packet_count = 0;  // The delivery deadline passed first.
};

}  // namespace epochwall::vswitch
