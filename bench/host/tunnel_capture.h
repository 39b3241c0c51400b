// Captures the run's packets as they leave and enter this machine in tunnel datagrams: see runner/underlay_loss.h.
//
// A packet socket sees a departure when the kernel passes it to the interface's driver. A raw UDP socket sees an
// arrival after the firewall and before the switch's socket. Neither depends on the switches' code or state.
#pragma once

#include <atomic>
#include <span>
#include <thread>

#include "bench/host/receive_clock.h"
#include "bench/host/tunnel_decryptor.h"
#include "bench/workload/tunnel_balance.h"
#include "common/files.h"
#include "common/ip_address.h"

namespace epochwall::host {

class TunnelCapture {
 public:
  // `plan` must have a local tunnel. A lack of CAP_NET_RAW is reported by Finish.
  explicit TunnelCapture(const proto::HostPlan& plan);

  // Overflows before this call do not matter, because no judged packet has been sent.
  void MarkStart() { initial_drop_count_ = ReadArrivalDropCount(); }
  void SetOrigin(Instant origin) { origin_ = origin; }
  // Stops capturing.
  proto::TunnelCapture Finish();

 private:
  void CapturePackets(const std::stop_token& stop_token);
  // Returns whether the socket may have more datagrams.
  bool ReadBatch(bool is_arrival, std::span<uint8_t> buffer);
  void AddDatagram(bool is_arrival, workload::RunTime time, std::span<uint8_t> bytes);
  uint64_t ReadArrivalDropCount() const;

  uint32_t run_id_;
  TunnelDecryptor decryptor_;
  absl::flat_hash_map<Endpoint, uint32_t> hosts_by_tunnel_;
  FileDescriptor departure_socket_;
  FileDescriptor arrival_socket_;
  std::string error_;
  uint64_t initial_drop_count_ = 0;
  std::atomic<Instant> origin_ = BootClock::now();
  std::array<ReceiveClock, 2> clocks_;  // Indexed by is_arrival.
  workload::TunnelBalance balance_;     // Belongs to the thread while it runs.
  std::jthread thread_;
};

}  // namespace epochwall::host
