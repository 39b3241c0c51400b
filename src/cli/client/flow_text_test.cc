#include "cli/client/flow_text.h"

#include <gtest/gtest.h>

namespace epochwall::client {
namespace {

TEST(FlowTextTest, AFlowShowsItsPublicAddress) {
  EXPECT_EQ(DescribeFlow(boost::json::parse(R"({"protocol": "tcp",
      "source": {"address": "10.0.0.5", "l4_port": 40112, "port_id": "id", "port_name": "web"},
      "destination": {"address": "192.0.2.1", "l4_port": 443, "port_id": null},
      "public": {"address": "203.0.113.2", "l4_port": 1024}})")),
            "tcp 10.0.0.5:40112 (web) as 203.0.113.2:1024 -> 192.0.2.1:443");
}

}  // namespace
}  // namespace epochwall::client
