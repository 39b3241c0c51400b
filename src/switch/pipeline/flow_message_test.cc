#include "switch/pipeline/flow_message.h"

#include <gtest/gtest.h>

#include "switch/conntrack/record.h"

namespace epochwall::datapath {
namespace {

using packet::Bytes;
using Words = std::array<uint64_t, 5>;

const conntrack::Key kKey{.addresses = 0x0a0000010a000002, .l4_ports = 0x12340050, .kind = IPPROTO_UDP};

struct Example {
  FlowMessage::Body body;
  size_t field_size;
  // As release 0.3.0 writes it.
  uint8_t previous_type;
  Words previous_words;
};

const Example kExamples[] = {
    {FlowMessage::Confirmation{77}, 4, 3, {77, 0, 0, 0, 0}},
    {FlowMessage::MissingEntry{}, 0, 3, {0, 0, 1, 0, 0}},
    {FlowMessage::BlockedDatagram{true}, 1, 4, {0, 1, 1, 0, 0}},
    {FlowMessage::VerdictRequest{true}, 1, 4, {0, 1, 0, 0, 0}},
    {FlowMessage::VerdictAnswer{true, 30, 20, 10}, 25, 5, {0, 1, 30, 20, 10}},
    {FlowMessage::ListingQuery{99, 7}, 12, 5, {99, 3, 0, 0, 7}},
    {FlowMessage::ListingAnswer{99, 7, true}, 13, 5, {99, 4, 1, 0, 7}},
    {FlowMessage::RefusedOpen{true}, 1, 5, {0, 6, 1, 0, 0}},
    {FlowMessage::RetentionQuery{}, 0, 5, {0, 9, 0, 0, 0}},
    {FlowMessage::RetentionAnswer{}, 0, 5, {0, 10, 0, 0, 0}},
};

Bytes EncodeMessage(const FlowMessage& message, bool is_previous_format) {
  Bytes bytes;
  WriteFlowMessage(message, is_previous_format, [&](const replica::MessageWriter& writer) {
    bytes.assign(writer.GetWritten().begin(), writer.GetWritten().end());
  });
  return bytes;
}

Bytes BuildPreviousMessage(uint8_t type, const Words& words) {
  replica::MessageWriter writer(MessageType{type}, {11, 12, words[0], words[1], words[2], words[3], words[4]});
  WriteKey(writer, kKey);
  return {writer.GetWritten().begin(), writer.GetWritten().end()};
}

std::optional<FlowMessage> DecodeMessage(packet::ByteSpan bytes, bool is_complete = true) {
  EXPECT_TRUE(IsFlowMessage(MessageType{bytes[0]}));
  packet::Reader reader(bytes.subspan(1));
  std::optional<FlowMessage> message = ReadFlowMessage(MessageType{bytes[0]}, reader);
  EXPECT_EQ(reader.is_valid(), is_complete);
  return message;
}

TEST(FlowMessageTest, BothFormatsKeepEveryField) {
  uint8_t type = 48;
  for (const Example& example : kExamples) {
    const Bytes previous = BuildPreviousMessage(example.previous_type, example.previous_words);
    const Bytes current = EncodeMessage({PortId{11}, PortId{12}, kKey, example.body}, /*is_previous_format=*/false);
    EXPECT_EQ(current[0], type++);
    EXPECT_EQ(current.size(), 1 + 16 + example.field_size + 14);
    EXPECT_EQ(EncodeMessage(DecodeMessage(current).value(), /*is_previous_format=*/true), previous);
    EXPECT_EQ(EncodeMessage(DecodeMessage(previous).value(), /*is_previous_format=*/false), current);
    for (const Bytes& bytes : {previous, current})
      EXPECT_FALSE(DecodeMessage({bytes.data(), bytes.size() - 1}, /*is_complete=*/false));
  }
}

TEST(FlowMessageTest, OwnerQueryOfThePreviousReleaseIsValidAndIgnored) {
  for (const uint64_t kind : {1, 2, 5, 7, 8}) EXPECT_FALSE(DecodeMessage(BuildPreviousMessage(5, {99, kind, 1, 0, 1})));
}

}  // namespace
}  // namespace epochwall::datapath
