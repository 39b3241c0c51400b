// Zstandard frames, for the values in etcd and the messages from a controller to the relays. Each record leaves the
// active controller's machine five times, and etcd reads all values when it starts: journal/etcd-commit-path.md.
// Also for a switch's large answers.
#pragma once

#include <string>

namespace epochwall::replication {

bool IsCompressed(std::string_view value);
void CompressValue(std::string& value);
// Leaves `value` unchanged unless it is an intact frame. Store format 1 has no frames, and the sequencer's checksums
// report a damaged one.
void DecompressValue(std::string& value);

}  // namespace epochwall::replication
