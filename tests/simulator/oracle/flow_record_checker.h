// Checks the flow records of a run against what the API's clients wrote, epoch by epoch.
#pragma once

#include "tests/simulator/editor.h"

namespace epochwall::simulator {

// Every switch must run, and have applied every edit for a while. Reports violations to the world.
void CheckFlowRecords(Fleet& fleet, const Editor& editor);

}  // namespace epochwall::simulator
