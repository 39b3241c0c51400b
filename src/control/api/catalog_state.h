// What a Catalog shares with its Jobs. Background threads use only the constants and `database`.
#pragma once

#include <deque>

#include "control/api/catalog.h"
#include "control/api/history/log_clock.h"
#include "control/api/rate_limiter.h"
#include "control/api/resources/keystone_projects.h"
#include "control/api/router.h"
#include "control/api/router_upgrade.h"

namespace epochwall::api {

inline int64_t ToUnixSeconds(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

struct CatalogState {
  struct UnconfirmedEpoch {
    Epoch epoch;
    Epoch previous_epoch;
    UndoLog undo_log;
  };

  explicit CatalogState(CatalogOptions options)
      : router(options.admin_token, std::move(options.initial_relays)),
        max_network_mtu(options.max_network_mtu),
        record_part_bytes(options.record_part_bytes),
        random(std::move(options.random_seed)),
        database(options.uses_keystone) {}

  std::optional<Caller> Authenticate(const ParsedRequest& request, WallTime now) const {
    if (request.internal_caller) return request.internal_caller;
    const auto keystone_caller = FindKeystoneCaller(request);
    auto caller = keystone_caller
                      ? ResolveKeystoneCaller(store, *keystone_caller, ToUnixSeconds(now))
                      : router.GetAuthority().Authenticate(store, request.token_digest(), ToUnixSeconds(now));
    if (caller) caller->max_network_mtu = max_network_mtu;
    if (caller) caller->client = IdentifyClientLibrary(request);
    return caller;
  }

  void AddUnconfirmedEdit(Edit& edit) {
    unconfirmed.push_back({edit.GetEpoch(), head_epoch, edit.TakeUndoLog()});
    head_epoch = edit.GetEpoch();
  }

  const Router router;
  const uint32_t max_network_mtu;
  const size_t record_part_bytes;
  RandomSource random;
  Database database;
  RowStore store{database, {}};  // The rows at `head_epoch`.
  LogClock log_clock;
  Epoch head_epoch = 0;
  RouterUpgrade router_upgrade;
  std::deque<UnconfirmedEpoch> unconfirmed;
  RateLimiter read_limiter;
  RateLimiter write_limiter;
};

}  // namespace epochwall::api
