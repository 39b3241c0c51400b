// Connections and packets, as the API renders them, in text.
#pragma once

#include <boost/json.hpp>
#include <string>

namespace epochwall::client {

// Such as "tcp 10.0.0.5:40112 (web-1) -> 10.0.0.9:5432 (db-1)".
std::string DescribeFlow(const boost::json::value& flow);
void PrintConnections(const boost::json::array& connections);

}  // namespace epochwall::client
