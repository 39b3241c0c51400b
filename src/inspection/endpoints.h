// The API calls that ask the switches: trace, connections, drops, rule hits, dry run and status (docs/cli.md).
//
// Each turns the request into one SwitchQuery, sends it through the relays to the hosts concerned, and merges the
// answers. The query carries the caller's tenant and the switch answers for that tenant alone; numbers become IDs
// through lookups that check the caller again. A host that does not answer is named in the response, never waited for.
#pragma once

#include "sequencer/sequencer.h"

namespace epochwall::inspection {

sequencer::Sequencer::Extension MakeEndpoints(sequencer::ReplicatedLog& log);

}  // namespace epochwall::inspection
