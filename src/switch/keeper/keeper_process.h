// epochwall-keeper: a small process beside each switch that holds copies of its sockets, so that they go on queueing
// packets when the switch dies. It never reads them and starts nothing. See journal/switch-handover.md.
#pragma once

#include <optional>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall::keeper {

// A keeper exits after this long without a switch, which discards the queued packets before they are stale.
inline constexpr Duration kMaxOutage = 2s;

// In all three, `tunnel_address` is the switch's, as IP:PORT.

// Not open unless a keeper of this user listens. It sends the stored message once its previous client has gone, and
// stores each message that it receives.
FileDescriptor ConnectToKeeper(std::string_view tunnel_address);
// Returns the first client's connection, on which the keeper sends nothing. Throws std::system_error.
FileDescriptor StartKeeper(std::string_view tunnel_address, const std::string& state_directory);
// Kills the keeper, if there is one, and waits for its exit. Spares one that has another `state_directory`.
void StopKeeper(std::string_view tunnel_address, const std::optional<std::string>& state_directory = std::nullopt);

}  // namespace epochwall::keeper
