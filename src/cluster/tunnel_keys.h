// The tunnel key file of SwitchConfig: one "KEY_ID HEX" a line. The first key signs and all verify.
#pragma once

#include <string>

namespace epochwall::cluster {

std::string GenerateTunnelKeyFile();
// Returns the contents that follow `contents` in the sequence (old), (old, new), (new, old), (new). Switches that are
// one step apart accept each other's packets.
std::string AdvanceTunnelKeyFile(const std::string& contents);
bool HasSingleTunnelKey(const std::string& contents);

}  // namespace epochwall::cluster
