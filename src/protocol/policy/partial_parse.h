// Reads encoded messages without allocating for their repeated fields.
//
// Protocol Buffers allocates for every prefix and port, which costs several times as much as applying them. The changes
// of a large delta therefore stay encoded, in ScopeDelta::deferred, and Store decodes them straight into its own form.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <string>
#include <string_view>
#include <vector>

#include "proto/policy.pb.h"

namespace epochwall::policy {

// From https://protobuf.dev/programming-guides/encoding/. proto3 has no groups.
enum class WireType : uint32_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };
inline constexpr int kWireTypeBits = 3;

constexpr uint32_t MakeLengthDelimitedTag(int number) {
  return number << kWireTypeBits | static_cast<uint32_t>(WireType::kLengthDelimited);
}

struct EncodedField {
  bool IsLengthDelimited(int number) const { return tag == MakeLengthDelimitedTag(number); }

  uint32_t tag;
  std::string_view bytes;  // With the tag.
  std::string_view value;  // Of a length-delimited field.
};

// Returns false if `bytes` is malformed.
template <typename Function>
bool VisitFields(std::string_view bytes, Function visit) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  for (size_t begin = 0; begin < bytes.size(); begin = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    const WireType type{tag % (1 << kWireTypeBits)};
    int size = type == WireType::kFixed64 ? 8 : type == WireType::kFixed32 ? 4 : 0;
    uint64_t varint = 0;
    const bool is_valid = size != 0 || (type == WireType::kVarint && input.ReadVarint64(&varint)) ||
                          (type == WireType::kLengthDelimited && input.ReadVarintSizeAsInt(&size));
    if (!is_valid || tag >> kWireTypeBits == 0 || !input.Skip(size)) return false;
    const size_t end = input.CurrentPosition();
    visit(EncodedField{tag, bytes.substr(begin, end - begin), bytes.substr(end - size, size)});
  }
  return true;
}

// Merges `bytes` into `message`, except for the length-delimited field `number`, whose values go to `values`.
bool MergeOtherFields(std::string_view bytes, int number, google::protobuf::Message& message,
                      std::vector<std::string_view>& values);
// Appends the tag and the length of a length-delimited field.
void AppendFieldHeader(int number, size_t value_size, std::string& output);

// Fills the empty `delta` except for its changes. Returns false if `bytes` is malformed, but malformed changes are
// found only when they are applied. Deltas of the cluster scope and of placement scopes are parsed whole.
bool ParseDeferredDelta(std::string_view bytes, proto::ScopeDelta& delta);
// For both ordinary and deferred deltas: the encoded size, and the delta as field `number` of a message.
size_t GetEncodedSize(const proto::ScopeDelta& delta);
void AppendDeltaField(int number, const proto::ScopeDelta& delta, std::string& output);

}  // namespace epochwall::policy
