#pragma once

#include "proto/query.pb.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

// `has_counters` is Datapath::HasCounters for the query.
proto::UsageAnswer AnswerUsage(datapath::Datapath& datapath, TenantId tenant, bool has_counters,
                               const proto::UsageQuery& query);

}  // namespace epochwall::vswitch
