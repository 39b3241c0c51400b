#include "common/ip_address.h"

#include <gtest/gtest.h>

namespace epochwall {
namespace {

TEST(IpPrefixTest, ParseClearsHostBits) {
  EXPECT_EQ(IpPrefix::Parse("10.10.1.12/24")->ToString(), "10.10.1.0/24");
  EXPECT_EQ(IpPrefix::Parse("2001:DB8::1/32")->ToString(), "2001:db8::/32");
  EXPECT_EQ(IpPrefix::Parse("1.2.3.4")->ToString(), "1.2.3.4/32");
  EXPECT_EQ(IpPrefix::Parse("1.2.3.4/0")->GetLastAddress().ToString(), "255.255.255.255");
}

TEST(IpPrefixTest, ParseRejectsInvalidText) {
  for (const char* text : {"", "/8", "1.2.3/8", "1.2.3.4/33", "1.2.3.4/", "1.2.3.4/-1", "::/129", "1.2.3.4/8x"}) {
    EXPECT_FALSE(IpPrefix::Parse(text)) << text;
  }
  EXPECT_FALSE(IpPrefix::Parse(std::string_view("1.2.3.4\0x", 9)));
}

TEST(IpPrefixTest, EncodingRoundTrips) {
  for (const char* text : {"0.0.0.0/0", "10.0.0.128/25", "::/0", "2001:db8::1/128"}) {
    EXPECT_EQ(IpPrefix::Decode(IpPrefix::Parse(text)->Encode())->ToString(), text);
  }
  EXPECT_FALSE(IpPrefix::Decode("\x01\x02\x03\x04\x21"));
}

TEST(IpPrefixTest, FamiliesAreDisjoint) {
  EXPECT_FALSE(IpPrefix::Parse("::/0")->Contains(*IpAddress::Parse("1.2.3.4")));
  EXPECT_FALSE(IpPrefix::Parse("0.0.0.0/0")->Contains(*IpAddress::Parse("::ffff:1.2.3.4")));
  EXPECT_TRUE(IpPrefix::Parse("0.0.0.0/0")->Contains(*IpAddress::Parse("1.2.3.4")));
}

TEST(EndpointTest, ParseRequiresAddressAndPort) {
  EXPECT_EQ(Endpoint::Parse("127.0.0.1:80")->ToString(), "127.0.0.1:80");
  for (const char* text : {"127.0.0.1", "127.0.0.1:65536", ":80", "::1:80"})
    EXPECT_FALSE(Endpoint::Parse(text)) << text;
  EXPECT_THROW(Endpoint::ParseField("tunnel_address", "x"), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall
