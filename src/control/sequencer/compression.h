// Log entries and checkpoint chunks are stored as Zstandard frames. Each byte crosses the network once for each etcd
// member, and etcd reads all of them when it starts: journal/etcd-commit-path.md.
#pragma once

#include <google/protobuf/message_lite.h>

#include "control/sequencer/log_store.h"

namespace epochwall::sequencer {

std::string CompressValue(std::string_view bytes);
// Also reads the uncompressed values of store format 1. Throws StoreError.
void ParseStoredValue(const KeyValue& stored, google::protobuf::MessageLite& message);

}  // namespace epochwall::sequencer
