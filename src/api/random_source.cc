#include "api/random_source.h"

#include "absl/strings/escaping.h"
#include "api/row_keys.h"
#include "common/crypto.h"

namespace epochwall::api {

std::string RandomSource::GenerateBytes() {
  std::string input = seed_;
  AppendNumber(input, counter_++);
  return ComputeSha256(input).substr(0, 16);
}

std::string RandomSource::GenerateUuid() {
  std::string bytes = GenerateBytes();
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | 0x40);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  std::string text = absl::BytesToHexString(bytes);
  for (const size_t offset : {8, 13, 18, 23}) text.insert(offset, 1, '-');
  return text;
}

}  // namespace epochwall::api
