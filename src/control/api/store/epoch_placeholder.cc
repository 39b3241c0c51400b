#include "control/api/store/epoch_placeholder.h"

#include <algorithm>

#include "control/api/store/row_keys.h"

namespace epochwall::api {
namespace {

// Of every number from 2^62 up to 2^63.
constexpr size_t kVarintBytes = 9;
constexpr size_t kDigitCount = 19;

std::string EncodePaddedVarint(Epoch epoch) {
  std::string bytes(kVarintBytes, 0);
  for (size_t index = 0; index < kVarintBytes; ++index, epoch >>= 7) {
    bytes[index] = static_cast<char>((epoch & 0x7F) | (index + 1 < kVarintBytes ? 0x80 : 0));
  }
  return bytes;
}

EpochTemplate MakeTemplate(std::string bytes, std::string_view pattern) {
  EpochTemplate result{std::move(bytes)};
  if (pattern.empty()) return result;
  for (size_t offset = result.bytes.find(pattern); offset != std::string::npos;
       offset = result.bytes.find(pattern, offset + pattern.size())) {
    result.offsets.push_back(offset);
  }
  return result;
}

}  // namespace

std::string EpochTemplate::FillMessage(Epoch epoch) && {
  const std::string varint = EncodePaddedVarint(epoch);
  for (const size_t offset : offsets) varint.copy(&bytes[offset], kVarintBytes);
  return std::move(bytes);
}

std::string EpochTemplate::FillJson(Epoch epoch) && {
  if (offsets.empty()) return std::move(bytes);
  const std::string digits = std::to_string(epoch);
  char* output = &bytes[offsets.front()];
  for (size_t index = 0; index < offsets.size(); ++index) {
    const size_t end = index + 1 < offsets.size() ? offsets[index + 1] : bytes.size();
    output = std::ranges::copy(digits, output).out;
    output = std::copy(&bytes[offsets[index] + kDigitCount], &bytes[end], output);
  }
  bytes.resize(output - bytes.data());
  return std::move(bytes);
}

EpochPlaceholder::EpochPlaceholder(uint64_t value) : value_(value) {
  if (value == 0) return;
  if (value >> 62 != 1) throw std::runtime_error("epoch_placeholder is not between 2^62 and 2^63");
  varint_ = EncodePaddedVarint(value);
  digits_ = std::to_string(value);
}

EpochPlaceholder::EpochPlaceholder(RandomSource& random)
    : EpochPlaceholder(ReadNumber(random.GenerateBytes()) >> 2 | uint64_t{1} << 62) {}

EpochTemplate EpochPlaceholder::MakeMessageTemplate(std::string bytes) const {
  return MakeTemplate(std::move(bytes), varint_);
}

EpochTemplate EpochPlaceholder::MakeJsonTemplate(std::string text) const {
  return MakeTemplate(std::move(text), digits_);
}

}  // namespace epochwall::api
