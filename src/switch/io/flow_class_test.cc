#include "switch/io/flow_class.h"

#include <gmock/gmock.h>

#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

TEST(FlowClassTest, FlowsSpreadEvenlyAndFragmentsStayWithTheirFlow) {
  for (const auto& [source, destination] : {std::pair("10.0.0.1", "10.0.0.2"), std::pair("fd00::1", "fd00::2")}) {
    const packet::PacketBuilder builder(*IpAddress::Parse(source), *IpAddress::Parse(destination));
    std::array<int, kFlowClassCount> flow_counts{};
    for (uint32_t index = 0; index < 100 * kFlowClassCount; ++index) {
      const packet::Bytes datagram = builder.BuildUdp(40000 + 2 * index, 53, packet::Bytes(3000));
      const uint32_t flow_class = GetFlowClass(datagram);
      ++flow_counts.at(flow_class);
      for (const packet::Bytes& fragment : packet::SplitIntoFragments(datagram, 1280, index))
        ASSERT_EQ(GetFlowClass(fragment), flow_class) << source;
    }
    EXPECT_THAT(flow_counts, testing::Each(testing::Gt(70)));
  }
}

}  // namespace
}  // namespace epochwall::vswitch
