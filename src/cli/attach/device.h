// What a DeviceHolder needs from the device that it lends.
#pragma once

#include <vector>

#include "common/files.h"

namespace epochwall::attach {

class Device {
 public:
  virtual ~Device() = default;

  virtual bool Exists() const = 0;
  // Messages from the VM that the device's full queues have dropped.
  virtual uint64_t ReadOverflowCount() const = 0;
  // Whether the device goes with its port to another switch of this machine.
  virtual bool FollowsPort() const = 0;

  // Closes the queues after the first `count`. Their flows move to the others.
  void LimitQueueCount(size_t count) { queues_.resize(std::min(queues_.size(), count)); }
  const std::vector<FileDescriptor>& queues() const { return queues_; }

 protected:
  std::vector<FileDescriptor> queues_;
};

}  // namespace epochwall::attach
