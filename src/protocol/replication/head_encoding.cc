#include "protocol/replication/head_encoding.h"

#include "common/crypto.h"

namespace epochwall::replication {
namespace {

constexpr char kFixed64WireType = 1;
constexpr char kFormatVersionTag = proto::StoreHead::kFormatVersionFieldNumber << 3;
constexpr char kChecksumTag = proto::StoreHead::kWriteIdFieldNumber << 3 | kFixed64WireType;
constexpr size_t kChecksumFieldBytes = 1 + sizeof(uint64_t);

std::string EncodeChecksumField(std::string_view fields) {
  return kChecksumTag + ComputeSha256(fields).substr(0, sizeof(uint64_t));
}

}  // namespace

std::string EncodeHead(const proto::StoreHead& head) {
  const std::string fields = head.SerializeAsString();
  return EncodeChecksumField(fields) + fields;
}

bool IsHeadDamaged(std::string_view bytes) {
  if (bytes.empty() || bytes.front() == kFormatVersionTag) return false;
  return bytes.size() < kChecksumFieldBytes ||
         !bytes.starts_with(EncodeChecksumField(bytes.substr(kChecksumFieldBytes)));
}

}  // namespace epochwall::replication
