// The result of one write, in the form that is stored for retries and rendered as a response.
#pragma once

#include <boost/json/object.hpp>

#include "proto/catalog.pb.h"

namespace epochwall::api {

proto::OperationResult MakeResult(int status);
proto::OperationResult MakeResult(int status, proto::Resource resource);
proto::OperationResult MakeResult(int status, const boost::json::object& body);

}  // namespace epochwall::api
