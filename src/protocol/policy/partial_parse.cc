#include "protocol/policy/partial_parse.h"

#include <array>

namespace epochwall::policy {

bool MergeOtherFields(std::string_view bytes, int number, google::protobuf::Message& message,
                      std::vector<std::string_view>& values) {
  std::string other_fields;
  const auto add_field = [&](const EncodedField& field) {
    if (field.IsLengthDelimited(number)) {
      values.push_back(field.value);
    } else {
      other_fields += field.bytes;
    }
  };
  return VisitFields(bytes, add_field) && message.MergeFromString(other_fields);
}

void AppendFieldHeader(int number, size_t value_size, std::string& output) {
  using google::protobuf::io::CodedOutputStream;
  std::array<uint8_t, 16> header{};
  uint8_t* const length = CodedOutputStream::WriteTagToArray(MakeLengthDelimitedTag(number), header.data());
  output.append(header.data(), CodedOutputStream::WriteVarint64ToArray(value_size, length));
}

bool ParseDeferredDelta(std::string_view bytes, proto::ScopeDelta& delta) {
  std::vector<std::string_view> changes;
  if (!MergeOtherFields(bytes, proto::ScopeDelta::kChangesFieldNumber, delta, changes)) return false;
  if (delta.scope() == 0 || delta.is_placement() || changes.empty()) {
    return delta.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }
  delta.set_deferred(bytes.data(), bytes.size());
  return true;
}

size_t GetEncodedSize(const proto::ScopeDelta& delta) {
  return delta.deferred().empty() ? delta.ByteSizeLong() : delta.deferred().size();
}

void AppendDeltaField(int number, const proto::ScopeDelta& delta, std::string& output) {
  AppendFieldHeader(number, GetEncodedSize(delta), output);
  if (delta.deferred().empty()) {
    delta.AppendToString(&output);
  } else {
    output += delta.deferred();
  }
}

}  // namespace epochwall::policy
