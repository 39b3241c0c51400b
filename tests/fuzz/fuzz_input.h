// Draws values from a fuzzer's input, and zeros once it is used up. LLVM's FuzzedDataProvider does the same, but the
// GCC build, which compiles these targets too, does not have it.
#pragma once

#include <algorithm>

#include "switch/packet/bytes.h"

class FuzzInput : public epochwall::packet::Reader {
 public:
  FuzzInput(const uint8_t* data, size_t size) : Reader({data, size}) {}

  bool ReadBool() { return (Read<uint8_t>() & 1) != 0; }
  size_t ReadBelow(size_t limit) { return (limit <= 256 ? Read<uint8_t>() : Read<uint32_t>()) % limit; }
  epochwall::packet::Bytes ReadUpTo(size_t byte_count) {
    const epochwall::packet::ByteSpan bytes = ReadBytes(std::min(byte_count, rest().size()));
    return {bytes.begin(), bytes.end()};
  }
};
