// Asks the kernel, through sock_diag, whether a socket receives at a VM's UDP address.
//
// A send to a closed port succeeds. IP_RECVERR would report it, but on any socket of the group, and by failing the
// next send, which is another tenant's. The lookup can be wrong, as when the kernel hides a NAT rule from the probe, so
// it only decides how a frame is counted.
#pragma once

#include <optional>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/files.h"
#include "common/ip_address.h"
#include "common/prefetch_list.h"

namespace epochwall::vswitch {

class ListenerProbe {
 public:
  // A socket is bound to `source`, from which the datagrams are sent.
  explicit ListenerProbe(Endpoint source);

  // True also if the kernel cannot tell.
  bool HasListener(Endpoint address);
  // The same, but a listener that was found in the last 50 ms is not looked up again, nor the NAT rules within 1 s.
  bool HasRecentListener(Endpoint address);
  void ClearCache();
  void ListHotMemory(PrefetchList& list) const {
    if (expiry_times_.size() == 1) list.AddObjects(*expiry_times_.begin());
  }

 private:
  struct Translation {
    std::optional<Endpoint> destination;
    Instant expiry_time;
  };

  bool HasSocket(Endpoint address);
  bool HasTranslatedListener(const std::optional<Endpoint>& destination);

  Endpoint source_;
  FileDescriptor socket_;
  absl::flat_hash_map<uint64_t, Instant> expiry_times_;
  absl::flat_hash_map<uint64_t, Translation> translations_;  // Of the addresses without a socket.
};

}  // namespace epochwall::vswitch
