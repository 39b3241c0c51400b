// Asks the kernel, through sock_diag, whether a socket receives at a VM's UDP address.
//
// A send to a closed port succeeds. IP_RECVERR would report it, but on any socket of the group, and by failing the
// next send, which is another tenant's. A NAT rule can deliver a frame to another address, so a missing socket alone
// proves no loss. Frames are sent whatever the answer, which decides only how they are counted.
#pragma once

#include <optional>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/files.h"
#include "common/ip_address.h"
#include "common/prefetch_list.h"
#include "switch/io/nat_probe.h"

namespace epochwall::vswitch {

class ListenerProbe {
 public:
  // A socket is bound to `source`, from which the datagrams are sent.
  explicit ListenerProbe(Endpoint source);

  bool is_available() const { return socket_.is_open(); }
  // False also if the kernel cannot tell.
  bool HasBoundSocket(Endpoint address) { return is_available() && HasSocket({source_, address}); }
  // Whether a NAT rule leads from `address` to a socket or out of this namespace, also for an idle VM. A change of the
  // rules shows after 2 s, or later with over 50 such addresses.
  bool HasTranslatedListener(Endpoint address);
  // For a frame that is about to be sent: false only if the kernel shows that no socket will receive it. A positive
  // answer is cached for 50 ms, and a translation for 1 s.
  bool MayHaveListener(Endpoint address);
  void ClearCache();
  void ListHotMemory(PrefetchList& list) const {
    if (expiry_times_.size() == 1) list.AddObjects(*expiry_times_.begin());
  }

 private:
  struct Translation {
    std::optional<UdpFlow> flow;
    Instant expiry_time;
  };

  bool HasSocket(UdpFlow flow);
  bool MayHaveTranslatedListener(const std::optional<UdpFlow>& flow);

  Endpoint source_;
  FileDescriptor socket_;
  absl::flat_hash_map<uint64_t, Instant> expiry_times_;
  absl::flat_hash_map<uint64_t, Translation> translations_;  // Of the addresses without a socket.
  // The same for HasTranslatedListener, whose probes have other source ports than the frames.
  absl::flat_hash_map<Endpoint, Translation> idle_translations_;
  Instant probe_debt_time_{};  // A leaky bucket for those probes, which is empty from this time on.
};

}  // namespace epochwall::vswitch
