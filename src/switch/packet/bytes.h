// Byte spans and big-endian fields.
#pragma once

#include <endian.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

namespace epochwall::packet {

using ByteSpan = std::span<const uint8_t>;
using Bytes = std::vector<uint8_t>;

template <typename Integer>
Integer SwapBigEndian(Integer value) {
  static_assert(std::is_unsigned_v<Integer>);
  if constexpr (sizeof(Integer) == 2) return be16toh(value);
  if constexpr (sizeof(Integer) == 4) return be32toh(value);
  if constexpr (sizeof(Integer) == 8) return be64toh(value);
  return value;
}

// The caller has checked the length.
template <typename Integer>
Integer Load(const uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return SwapBigEndian(value);
}

template <typename Integer>
void Store(uint8_t* destination, std::type_identity_t<Integer> value) {
  value = SwapBigEndian(value);
  std::memcpy(destination, &value, sizeof(value));
}

// Reads fields in order. A read past the end returns zero and makes the reader invalid, so a parser checks once.
class Reader {
 public:
  explicit Reader(ByteSpan bytes) : rest_(bytes) {}

  template <typename Integer>
  Integer Read() {
    const ByteSpan field = ReadBytes(sizeof(Integer));
    return field.empty() ? 0 : Load<Integer>(field.data());
  }
  ByteSpan ReadBytes(size_t byte_count) {
    if (byte_count > rest_.size()) {
      is_valid_ = false;
      rest_ = {};
      return {};
    }
    const ByteSpan field = rest_.first(byte_count);
    rest_ = rest_.subspan(byte_count);
    return field;
  }

  bool is_valid() const { return is_valid_; }
  ByteSpan rest() const { return rest_; }

 private:
  ByteSpan rest_;
  bool is_valid_ = true;
};

// Appends fields to a buffer that the caller has sized.
class Writer {
 public:
  explicit Writer(uint8_t* buffer) : begin_(buffer), end_(buffer) {}

  template <typename Integer>
  void Write(std::type_identity_t<Integer> value) {
    Store<Integer>(end_, value);
    end_ += sizeof(Integer);
  }
  void WriteBytes(ByteSpan bytes) {
    if (!bytes.empty()) std::memcpy(end_, bytes.data(), bytes.size());
    end_ += bytes.size();
  }

  ByteSpan GetWritten() const { return {begin_, end_}; }

 private:
  uint8_t* begin_;
  uint8_t* end_;
};

}  // namespace epochwall::packet
