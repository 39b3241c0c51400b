// nftables rules that keep guests' IP packets and ARP from this machine's own stack. Unlike a device's `tc` filter,
// they can precede the device, and libvirt does not replace them. They see neither what a packet socket reads nor the
// frames of a device that belongs to a bridge. They outlast this process. All functions throw CommandError.
#pragma once

#include <optional>
#include <set>

#include "common/files.h"

namespace epochwall::attach {

// The link group of attached Ethernet devices. It starts with "EW".
inline constexpr uint32_t kAttachedDeviceGroup = 0x45570001;

// Filters that group.
void FilterAttachedDevices();

// Also filters each present and future device whose name starts with "tap": nftables matches only a name's prefix.
class TapFilter {
 public:
  TapFilter();

  // Installs the rules if `exempt_indexes` has changed, or another program has deleted them.
  void Update(const std::set<uint32_t>& exempt_indexes);

 private:
  FileDescriptor events_;
  std::optional<std::set<uint32_t>> exempt_indexes_;  // Absent unless the rules are known to be installed.
};

}  // namespace epochwall::attach
