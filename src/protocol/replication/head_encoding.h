// The stored form of the log's head. Each etcd member compares its own copy with what a write expects, so one that
// holds a damaged head must not be believed.
//
// The checksum is an additional, first occurrence of `write_id`, which the real one overrides. A controller of 0.2.0
// therefore drops it when it rewrites the head, whereas it would keep an unknown field with its outdated value.
#pragma once

#include <string>
#include <string_view>

#include "proto/store.pb.h"

namespace epochwall::replication {

std::string EncodeHead(const proto::StoreHead& head);
// False for an empty store's head, and for one from before checksums.
bool IsHeadDamaged(std::string_view bytes);

}  // namespace epochwall::replication
