#include "control/api/request/operation_result.h"

#include <boost/json/serialize.hpp>

namespace epochwall::api {

proto::OperationResult MakeResult(int status) {
  proto::OperationResult result;
  result.set_status(status);
  return result;
}

proto::OperationResult MakeResult(int status, proto::Resource resource) {
  proto::OperationResult result = MakeResult(status);
  *result.add_resources() = std::move(resource);
  return result;
}

proto::OperationResult MakeResult(int status, const boost::json::object& body) {
  proto::OperationResult result = MakeResult(status);
  result.set_json(boost::json::serialize(body));
  return result;
}

}  // namespace epochwall::api
