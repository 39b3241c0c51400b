// The TUN device that makes a network namespace a port's VM, or a gateway's outside.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cli/attach/device.h"
#include "common/ids.h"
#include "common/ip_address.h"

namespace epochwall::attach {

struct DeviceSettings {
  std::vector<IpAddress> addresses;
  std::vector<IpPrefix> subnets;  // Every subnet of the port's network.
  size_t mtu = 0;
  size_t queue_length = 4096;  // Holds what a VM sends while its switch restarts.
};

inline std::string GetNamespacePath(const std::string& name) { return "/run/netns/" + name; }
// True if `port attach` gives `name` to some port's device.
bool IsDeviceName(std::string_view name);
// Of several ports in a namespace, the one with the oldest device has the lowest metric.
inline uint32_t GetRouteMetric(uint32_t device_index) { return 1024 + device_index; }
std::set<IpFamily> ListFamilies(const std::vector<IpAddress>& addresses);

class TunDevice final : public Device {
 public:
  // Creates the device in the namespace that `ip netns` calls `namespace_name`, or opens the one that is there.
  // `port_id` may be empty. Throws CommandError.
  TunDevice(std::string namespace_name, PortId port_number, std::string port_id);
  TunDevice(std::string namespace_name, const std::string& gateway_name);
  // Deletes a device that is neither persistent nor released.
  ~TunDevice() override;

  // The device then lasts until another process closes its queues.
  void Release() { queues_.clear(); }
  // On another thread. Throws CommandError.
  void RunInNamespace(const std::function<void()>& work) const;
  // The device then keeps its addresses and its connections when the last descriptor closes.
  void MakePersistent() const;
  // Sets the addresses, routes and MTU with iproute2's `ip`. Throws CommandError.
  void Configure(const DeviceSettings& settings) const;
  // False once the device or the namespace's name has been deleted.
  bool Exists() const override;
  // 0 if the device is gone.
  uint64_t ReadOverflowCount() const override;
  bool FollowsPort() const override { return true; }

  uint32_t index() const { return index_; }
  const std::string& name() const { return name_; }
  const std::string& namespace_name() const { return namespace_name_; }

 private:
  TunDevice(std::string namespace_name, std::string name, std::string port_id, bool is_external);

  std::string namespace_name_;
  std::string name_;
  std::string port_id_;
  uint32_t index_ = 0;
  FileDescriptor namespace_;
  struct stat namespace_status_{};
  FileDescriptor statistics_;  // The namespace's /proc/net/dev.
};

}  // namespace epochwall::attach
