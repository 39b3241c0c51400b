#include "control/sequencer/compression.h"

#include <fmt/format.h>
#include <zstd.h>

#include <memory>

#include "control/sequencer/store_format.h"

namespace epochwall::sequencer {
namespace {

// As the start of a message this would be field 5, which neither LogEntry nor CheckpointChunk has.
constexpr std::string_view kFrameMagic = "\x28\xb5\x2f\xfd";
constexpr int kCompressionLevel = 1;
// Above the largest entry. A damaged frame may claim any size.
constexpr size_t kMaxValueBytes = size_t{64} << 20;

}  // namespace

std::string CompressValue(std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();  // The output buffer is large enough.
  frame.resize(size);
  return frame;
}

void ParseStoredValue(const KeyValue& stored, google::protobuf::MessageLite& message) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const auto make_error = [&](std::string_view cause) {
    return StoreError(fmt::format("etcd key {} is malformed: {}", stored.key, cause));
  };
  const std::string& value = stored.value;
  const bool is_compressed = value.starts_with(kFrameMagic);
  std::string bytes;
  if (is_compressed) {
    const uint64_t size = ZSTD_getFrameContentSize(value.data(), value.size());
    if (size > kMaxValueBytes) throw make_error("its frame has no valid size");
    bytes.resize(size);
    const size_t result = ZSTD_decompressDCtx(context.get(), bytes.data(), size, value.data(), value.size());
    if (ZSTD_isError(result) != 0) throw make_error(ZSTD_getErrorName(result));
  }
  if (!message.ParseFromString(is_compressed ? bytes : value)) throw make_error("it is not a " + message.GetTypeName());
}

}  // namespace epochwall::sequencer
