// Loads the input as a policy cache, and as a record with a correct checksum, which mutation alone would not produce.
#include <cstdlib>

#include "protocol/policy/store.h"
#include "switch/core/memory_cache_file.h"

namespace epochwall::vswitch {
namespace {

// Whatever was loaded, an appended update must be there after the next restart.
void LoadAndAppend(MemoryCacheFile& file) {
  PolicyCache cache(file, "cluster", "host");
  if (const auto history = cache.Load()) {
    try {
      policy::Store().Apply(history->position().epoch(), history->deltas());
    } catch (const policy::InvalidDelta&) {
      cache.Clear();
    }
  }
  proto::PolicyUpdate update;
  update.mutable_position()->set_epoch(7);
  if (!cache.Append(update)) std::abort();
  if (PolicyCache(file, "cluster", "host").Load().value().position().epoch() != 7) std::abort();
}

}  // namespace
}  // namespace epochwall::vswitch

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace epochwall;
  const google::protobuf::LogSilencer log_silencer;
  const std::string input(reinterpret_cast<const char*>(data), size);
  vswitch::MemoryCacheFile file;
  file.contents = input;
  vswitch::LoadAndAppend(file);
  file.contents += input;
  vswitch::LoadAndAppend(file);

  proto::PolicyUpdate update;
  if (!update.ParseFromString(input)) return 0;
  file.contents.clear();
  vswitch::PolicyCache cache(file, "cluster", "host");
  cache.Load();
  cache.Append(update);
  vswitch::LoadAndAppend(file);
  return 0;
}
