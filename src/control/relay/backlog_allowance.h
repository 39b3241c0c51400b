// Lets a switch behind a leaf take its tenants' deltas in whole updates while the relay is their bottleneck.
//
// A lag (lagging_tenants.h) protects a slow link, but costs the relay pieces, fragments and round trips for each
// switch. A relay that is short of CPU time has the same backlog for all of its switches. Their lags would take longer
// than the next backlog needs to build up, and so never end. See journal/bugs/overloaded-relay-lags-every-switch.md.
//
// A lag that lasts on a busy relay, although its link acknowledges promptly, is waiting for the relay. Its stream may
// then send as much as such a link carries in the time that the backlog has waited.
#pragma once

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::relay {

class BacklogAllowance {
 public:
  // Call after each update. `has_lag` is whether it has left a tenant lagging.
  void HandleUpdate(Instant now, bool has_lag) {
    if (!has_lag || !has_lag_) backlog_start_time_ = now;
    has_lag_ = has_lag;
  }
  // Call while a busy relay has yet to send bytes of the stream's transfer.
  void HandleWaitingTransfer(Instant now) {
    if (has_lag_ && now >= std::max(backlog_start_time_, revocation_time_) + kMaxLagWait) Renew(now);
  }
  // Call for an update that needed the allowance.
  void Renew(Instant now) { expiry_ = now + kLifetime; }
  // Call while the link's acknowledgements are late. Between two fragments a slow link has prompt ones too.
  void Revoke(Instant now) { expiry_ = revocation_time_ = now; }

  bool has_lag() const { return has_lag_; }
  // In bytes.
  size_t GetSize(Instant now) const {
    if (now >= expiry_) return 0;
    return std::min<size_t>((now - backlog_start_time_ + lease::kRenewalInterval) / kTimePerByte, kMaxBytes);
  }

 private:
  // By then a slow link has shown its delay, and the tenant's lease has over half of its time left.
  static constexpr Duration kMaxLagWait = lease::kFailoverTimeout;
  static constexpr Duration kLifetime = 5s;
  // 8 Mbit/s. A slower link delays the acknowledgements of a full window by over 100 ms.
  static constexpr Duration kTimePerByte = 1us;
  // A leaf holds a copy for each of its switches.
  static constexpr size_t kMaxBytes = size_t{4} << 20;

  bool has_lag_ = false;
  Instant backlog_start_time_;  // Of the last update, or of the one that began the lag.
  Instant expiry_ = Instant::min();
  Instant revocation_time_ = Instant::min();
};

}  // namespace epochwall::relay
