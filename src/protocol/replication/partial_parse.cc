#include "protocol/replication/partial_parse.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace epochwall::replication {

using google::protobuf::internal::WireFormatLite;

bool MergeOtherFields(std::string_view bytes, int number, google::protobuf::Message& message,
                      std::vector<std::string_view>& values) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  std::string other_fields;
  for (size_t begin = 0; begin < bytes.size(); begin = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    if (tag != WireFormatLite::MakeTag(number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED)) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      other_fields += bytes.substr(begin, input.CurrentPosition() - begin);
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return false;
    values.push_back(bytes.substr(input.CurrentPosition() - size, size));
  }
  return message.MergeFromString(other_fields);
}

}  // namespace epochwall::replication
