// GET /v1/upgrade and POST /v1/upgrade/finish: the cluster version, and the nodes that delay its raise.
#pragma once

#include "control/sequencer/sequencer.h"

namespace epochwall::controller {

sequencer::Sequencer::Extension MakeUpgradeEndpoint(sequencer::ReplicatedLog& log);

}  // namespace epochwall::controller
