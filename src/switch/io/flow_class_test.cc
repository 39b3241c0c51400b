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

TEST(FlowClassTest, ImportedClassesApplyToLaterFragments) {
  const packet::PacketBuilder builder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"));
  for (uint16_t src_port = 0; src_port < 32; ++src_port) {
    const auto fragments = packet::SplitIntoFragments(builder.BuildUdp(src_port, 1, packet::Bytes(2000)), 1280, 7);
    const uint32_t expected = GetFlowClass(fragments[0]);
    const std::string classes = ExportFragmentClasses();
    ImportFragmentClasses(std::string(classes.size(), '\0'));
    ASSERT_EQ(GetFlowClass(fragments[1]), 0);
    ImportFragmentClasses(classes);
    EXPECT_EQ(GetFlowClass(fragments[1]), expected);
  }
}

}  // namespace
}  // namespace epochwall::vswitch
