// The API calls that ask the switches: trace, connections, drops, rule hits, dry run and status (docs/cli.md).
//
// Each turns the request into one SwitchQuery, sends it through the relays to the hosts concerned, and merges the
// answers. The query carries the caller's tenant and the switch answers for that tenant alone; numbers become IDs
// through lookups that check the caller again. A host that does not answer is named in the response, never waited for.
//
// All this runs on the thread that sequences edits, so long responses are rendered in slices and each project gets a
// bounded share of the thread's time.
#pragma once

#include "control/sequencer/sequencer.h"

namespace epochwall::inspection {

// Runs a task in a later turn of the sequencer's event loop, and polls the sequencer afterwards.
using Scheduler = std::function<void(std::function<void()> task)>;

sequencer::Sequencer::Extension MakeEndpoints(sequencer::Sequencer& sequencer, Scheduler schedule);

}  // namespace epochwall::inspection
