#include "switch/pipeline/flow_message.h"

#include "switch/conntrack/record.h"

namespace epochwall::datapath {
namespace {

using Body = FlowMessage::Body;
using enum replica::MessageType;

constexpr size_t kTypeCount = std::variant_size_v<Body>;
static_assert(static_cast<size_t>(kReplyAnswer) == static_cast<size_t>(kConfirmation) + kTypeCount - 1);

template <size_t... kIndexes>
constexpr std::array<Body, kTypeCount> MakeEmptyBodies(std::index_sequence<kIndexes...> /*indexes*/) {
  return {Body(std::variant_alternative_t<kIndexes, Body>{})...};
}
constexpr std::array<Body, kTypeCount> kEmptyBodies = MakeEmptyBodies(std::make_index_sequence<kTypeCount>());

template <typename Function>
void VisitFields(Body& body, Function visit) {
  std::visit([&](auto& each) { std::apply([&](auto&... fields) { (visit(fields), ...); }, each.GetFields()); }, body);
}

// Release 0.3.0 has three types, each with five words between the ports and the key. One word marks the body.
using PreviousWords = std::array<uint64_t, 5>;
constexpr size_t kKindWord = 1;
constexpr size_t kStampWord = 2;
constexpr size_t kBindingWord = 3;

struct PreviousLayout {
  MessageType type;
  uint64_t kind;   // In kKindWord, while kBindingWord is 0.
  bool has_stamp;  // kStampWord is not 0, although no field is in it.
  std::array<size_t, 4> field_words;

  bool Matches(MessageType message_type, const PreviousWords& words) const {
    if (message_type != type) return false;
    if (type != kPreviousVerdict) return has_stamp == (words[kStampWord] != 0);
    return kind == 0 ? words[kBindingWord] != 0 : words[kBindingWord] == 0 && words[kKindWord] == kind;
  }
};
// Indexed like Body. The later types are sent only from cluster version 5 on.
constexpr std::array<PreviousLayout, 10> kPreviousLayouts{{
    {kPreviousConfirmation, 0, false, {0}},
    {kPreviousConfirmation, 0, true, {}},
    {kPreviousVerdictRequest, 0, true, {1}},
    {kPreviousVerdictRequest, 0, false, {1}},
    {kPreviousVerdict, 0, false, {1, 2, 3, 4}},
    {kPreviousVerdict, 3, false, {0, 4}},
    {kPreviousVerdict, 4, false, {0, 4, 2}},
    {kPreviousVerdict, 6, false, {2}},
    {kPreviousVerdict, 9, false, {}},
    {kPreviousVerdict, 10, false, {}},
}};

void WritePreviousBody(Body& body, packet::Writer& writer) {
  const PreviousLayout& layout = kPreviousLayouts.at(body.index());
  PreviousWords words{};
  words[kKindWord] = layout.kind;
  words[kStampWord] = layout.has_stamp ? 1 : 0;
  size_t field_index = 0;
  VisitFields(body, [&](auto& field) { words[layout.field_words[field_index++]] = field; });
  for (const uint64_t word : words) writer.Write<uint64_t>(word);
}

std::optional<Body> ReadPreviousBody(MessageType type, packet::Reader& reader) {
  const PreviousWords words = replica::ReadFields<std::tuple_size_v<PreviousWords>>(reader);
  for (size_t index = 0; index < kPreviousLayouts.size(); ++index) {
    const PreviousLayout& layout = kPreviousLayouts[index];
    if (!layout.Matches(type, words)) continue;
    Body body = kEmptyBodies[index];
    size_t field_index = 0;
    VisitFields(body, [&]<typename Field>(Field& field) {
      field = static_cast<Field>(words[layout.field_words[field_index++]]);
    });
    return body;
  }
  return std::nullopt;
}

template <typename Field>
using WireInteger = std::conditional_t<std::is_same_v<Field, bool>, uint8_t, Field>;

Body ReadBody(MessageType type, packet::Reader& reader) {
  Body body = kEmptyBodies[static_cast<size_t>(type) - static_cast<size_t>(kConfirmation)];
  VisitFields(body,
              [&]<typename Field>(Field& field) { field = static_cast<Field>(reader.Read<WireInteger<Field>>()); });
  return body;
}

}  // namespace

void WriteFlowMessage(FlowMessage message, bool is_previous_format,
                      absl::FunctionRef<void(const replica::MessageWriter&)> send) {
  const size_t index = message.body.index();
  const auto type = static_cast<MessageType>(static_cast<size_t>(kConfirmation) + index);
  replica::MessageWriter writer(is_previous_format ? kPreviousLayouts.at(index).type : type,
                                {ToNumber(message.receiving_port), ToNumber(message.sending_port)});
  if (is_previous_format) {
    WritePreviousBody(message.body, writer);
  } else {
    VisitFields(message.body, [&]<typename Field>(Field& field) { writer.Write<WireInteger<Field>>(field); });
  }
  WriteKey(writer, message.key);
  send(writer);
}

std::optional<FlowMessage> ReadFlowMessage(MessageType type, packet::Reader& reader) {
  const auto [receiving_port, sending_port] = replica::ReadFields<2>(reader);
  const std::optional<Body> body = type <= kPreviousVerdict ? ReadPreviousBody(type, reader) : ReadBody(type, reader);
  const conntrack::Key key = conntrack::ReadKey(reader);
  if (!body || !reader.is_valid()) return std::nullopt;
  return FlowMessage{PortId{receiving_port}, PortId{sending_port}, key, *body};
}

void SendFlowMessage(Context& context, Endpoint peer, const FlowMessage& message) {
  const bool is_previous_format = context.GetRecordFormat() == conntrack::RecordFormat::kPrevious;
  WriteFlowMessage(message, is_previous_format, [&](const replica::MessageWriter& writer) {
    if (peer == context.address && !context.IsInShard(message.receiving_port))
      return context.worker->QueueLocalMessage(peer, writer);
    context.outbox.Add(peer, writer);
  });
}

}  // namespace epochwall::datapath
