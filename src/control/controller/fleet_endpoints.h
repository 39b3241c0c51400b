// GET /v1/epochs/N and GET /v1/hosts: what the switches have applied, as the relays report it.
#pragma once

#include "control/sequencer/sequencer.h"

namespace epochwall::controller {

sequencer::Sequencer::Extension MakeFleetEndpoints(sequencer::ReplicatedLog& log);

}  // namespace epochwall::controller
