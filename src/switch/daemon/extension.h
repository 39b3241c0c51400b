// A second forwarding path beside the workers. The installed switch has none; see switch/flow_cache.
#pragma once

#include "common/daemon.h"
#include "switch/io/packet_io.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

// A method with a `worker_index` runs on that worker's thread, and the others on the control thread.
class Extension : public BarrierParticipant {
 public:
  // It runs before a takeover begins, and may throw. `config` outlives the result.
  using Factory = std::function<std::unique_ptr<Extension>(Daemon& daemon, const datapath::Config& config)>;

  // Precedes all other calls.
  virtual void Start(const datapath::Datapath& datapath, PacketIo& io, bool has_taken_over) = 0;
  // These two precede the datapath, which gets the second's result.
  virtual void InspectFrames(size_t worker_index, Instant now, std::span<const datapath::Datagram> frames) = 0;
  virtual std::span<const datapath::Datagram> ConvertDatagrams(size_t worker_index, Instant now,
                                                               std::span<const datapath::Datagram> datagrams) = 0;
  virtual void FinishPass(size_t worker_index) = 0;
  virtual void SetKeys(std::span<const packet::TunnelKey> keys) = 0;
  // The workers have stopped. The path must forward nothing until they run again.
  virtual void PrepareHandover() = 0;
};

}  // namespace epochwall::vswitch
