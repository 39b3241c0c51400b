#include "control/api/store/random_source.h"

#include <algorithm>
#include <boost/uuid/uuid_io.hpp>

#include "common/crypto.h"
#include "control/api/store/row_keys.h"

namespace epochwall::api {

std::string RandomSource::GenerateBytes() {
  std::string input = seed_;
  AppendNumber(input, counter_++);
  return ComputeSha256(input).substr(0, 16);
}

std::string RandomSource::GenerateUuid() {
  boost::uuids::uuid uuid{};
  std::ranges::copy(GenerateBytes(), uuid.begin());
  uuid.data[6] = (uuid.data[6] & 0x0F) | 0x40;  // The version.
  uuid.data[8] = (uuid.data[8] & 0x3F) | 0x80;  // The variant.
  return to_string(uuid);
}

}  // namespace epochwall::api
