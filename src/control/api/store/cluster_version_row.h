// The catalog's copy of the cluster version.
#pragma once

#include <string_view>

#include "control/api/store/edit.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::api {

uint32_t ReadClusterVersion(const RowStore& store);
std::string EncodeClusterVersion(uint32_t version);
void WriteClusterVersion(Edit& edit, uint32_t version);
// Throws a 409 while a node of release 0.3.0, which lacks `feature`, may run.
void RequireFinishedUpgrade(const View& view, std::string_view feature);

}  // namespace epochwall::api
