// Log entries and checkpoint chunks are stored as Zstandard frames. Each byte crosses the network once for each etcd
// member, and etcd reads all of them when it starts: journal/etcd-commit-path.md.
#pragma once

#include <string>

namespace epochwall::controller {

void CompressValue(std::string& value);
// Leaves `value` unchanged unless it is an intact frame. Store format 1 has no frames, and the sequencer's checksums
// report a damaged one.
void DecompressValue(std::string& value);

}  // namespace epochwall::controller
