#pragma once

#include "common/metrics.h"
#include "switch/pipeline/usage_store.h"

namespace epochwall::vswitch {

void WriteUsageMetrics(const datapath::UsageStore& usage, MetricsWriter& writer);

}  // namespace epochwall::vswitch
