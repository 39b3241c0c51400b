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
  // Undoes other programs' changes to the device. To be called periodically, and when `events` is readable.
  virtual void RestoreSettings() {}

  // Closes the queues after the first `count`. Their flows move to the others.
  void LimitQueueCount(size_t count) { queues_.resize(std::min(queues_.size(), count)); }
  const std::vector<FileDescriptor>& queues() const { return queues_; }
  void Unlock() { lock_ = FileDescriptor(); }
  // These two are open only for an Ethernet device. The lock is a listener for ReleaseRequests.
  const FileDescriptor& lock() const { return lock_; }
  const FileDescriptor& events() const { return events_; }

 protected:
  std::vector<FileDescriptor> queues_;
  FileDescriptor lock_;
  FileDescriptor events_;
};

}  // namespace epochwall::attach
