// Carries the messages of the ClaimRequester and the AnnouncementRecovery. For the control thread.
#pragma once

#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

// Sends the due probes and peer messages, and returns the requests for the relay.
std::vector<policy::ClaimRequest> PollAddressClaims(Instant now, SharedState& shared);
// Returns false if `body` is malformed.
bool HandleDenialMessage(SharedState& shared, Endpoint peer, MessageType type, packet::Reader body);

}  // namespace epochwall::datapath
