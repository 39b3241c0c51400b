// Waits until the switches enforce epochs.
#pragma once

#include <set>

#include "cli/client/api_client.h"

namespace epochwall::client {

// Throws CommandError with kWaitFailed if there is no answer.
json::value WaitForEnforcement(ApiClient& client, Epoch epoch);
// Waits for every epoch of the project before `end_epoch`, or for all if it is 0. Returns the fenced hosts.
std::set<std::string> WaitForEarlierEpochs(ApiClient& client, Epoch end_epoch);

}  // namespace epochwall::client
