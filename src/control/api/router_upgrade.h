// What the raise to cluster version 5 does to the routers that release 0.4.0 has stored. It reads them in slices, and
// keeps its progress in memory only, because every part can be repeated.
#pragma once

#include <set>

#include "control/api/delta_builder.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

class RouterUpgrade {
 public:
  // Adds the slice's routers that have a disabled interface or a SNAT address, which 0.4.0 has not sent to the
  // switches. Returns whether it has reached the last router.
  bool ReadNextRouters(const RowStore& store, DeltaBuilder& builder);
  // Those with several gateways, or a gateway without its SNAT address: 0.4.0 may have chosen their assignments
  // wrongly.
  bool HasOutdatedProjects() const { return !outdated_projects_.empty(); }
  void ScheduleAssignments(Edit& edit) const;

 private:
  uint64_t next_number_ = 0;
  std::set<uint64_t> outdated_projects_;
};

}  // namespace epochwall::api
