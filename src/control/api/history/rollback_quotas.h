// Holds a rollback to the quotas, as any write is: a count above a lowered quota may stay there, but not grow.
#pragma once

#include <span>

#include "control/api/store/view.h"

namespace epochwall::api {

// `view` shows the project after the rollback, which has undone `reverted`. Throws a 409.
void CheckRollbackQuotas(const View& view, uint64_t project, std::span<const proto::ResourceChange* const> reverted);

}  // namespace epochwall::api
