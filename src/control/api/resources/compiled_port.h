// A port as the switches get it.
#pragma once

#include "proto/catalog.pb.h"

namespace epochwall::api {

proto::Port CompilePort(const proto::Resource& resource);

}  // namespace epochwall::api
