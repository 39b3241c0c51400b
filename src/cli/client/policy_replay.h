// Reads a project's whole policy as of one epoch, however often it changes meanwhile.
#pragma once

#include "cli/client/project_policy.h"

namespace epochwall::client {

// The epoch of the project's last edit.
Epoch FetchNewestEpoch(ApiClient& client);

// Throws CommandError if no attempt has succeeded at `deadline`.
ProjectPolicy FetchWholePolicy(ApiClient& client, Instant deadline);

}  // namespace epochwall::client
