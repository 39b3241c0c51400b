// A released public address stays with its project for a while, so that no other project gets its late packets.
//
// A row marks it. The active controller deletes the row (sequencer/quarantine_timer.h), so no stored time is compared.
#pragma once

#include "common/clock.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// From the commit of the release. It covers TCP's 120 s, a lease, and a gateway's queue.
inline constexpr Duration kQuarantineDuration = 180s;

struct Quarantine {
  auto operator<=>(const Quarantine&) const = default;

  IpAddress address;
  uint64_t project = 0;
  uint64_t release_number = 0;  // Tells two releases of one address apart.
};

void StartQuarantine(Edit& edit, const Quarantine& quarantine);
// Does nothing if the address has been released again since.
void EndQuarantine(Edit& edit, const Quarantine& quarantine);
bool IsQuarantinedFor(const RowStore& store, const IpAddress& address, uint64_t project);
std::vector<Quarantine> ListQuarantines(const RowStore& store);

}  // namespace epochwall::api
