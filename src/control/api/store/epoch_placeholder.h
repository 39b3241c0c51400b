// Stands for the epoch of a background write, which is known only when the write commits. The placeholder is a secret
// random number, so a search for its bytes finds every place where the write stored or rendered its epoch, and nothing
// else. Replacing it takes no parsing, and leaves the commit a small part of the write's time.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "control/api/store/random_source.h"

namespace epochwall::api {

// Serialized Protocol Buffers or JSON, with the offsets of the placeholder in it.
struct EpochTemplate {
  // Each varint is padded to the placeholder's length, so that the lengths of enclosing messages stay valid.
  std::string FillMessage(Epoch epoch) &&;
  std::string FillJson(Epoch epoch) &&;

  std::string bytes;
  std::vector<size_t> offsets;
};

class EpochPlaceholder {
 public:
  // 0 for a write that knows its epoch. Templates then have no offsets.
  explicit EpochPlaceholder(uint64_t value = 0);
  explicit EpochPlaceholder(RandomSource& random);

  Epoch value() const { return value_; }
  EpochTemplate MakeMessageTemplate(std::string bytes) const;
  EpochTemplate MakeJsonTemplate(std::string text) const;

 private:
  Epoch value_;
  std::string varint_;
  std::string digits_;
};

}  // namespace epochwall::api
