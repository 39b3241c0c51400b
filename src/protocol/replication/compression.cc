#include "protocol/replication/compression.h"

#include <zstd.h>

#include <memory>

namespace epochwall::replication {
namespace {

constexpr int kCompressionLevel = 1;
// Above the largest entry. A damaged frame may claim any size.
constexpr size_t kMaxValueBytes = size_t{64} << 20;

}  // namespace

bool IsCompressed(std::string_view value) {
  return ZSTD_getFrameContentSize(value.data(), value.size()) != ZSTD_CONTENTSIZE_ERROR;
}

void CompressValue(std::string& value) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (value.size() > kMaxValueBytes) return;
  std::string frame(ZSTD_compressBound(value.size()), '\0');
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  // The hash chain reveals a damaged record only at the next one, when a reader may have applied it already.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), value.data(), value.size());
  if (ZSTD_isError(size) == 0) value = frame.substr(0, size);
}

void DecompressValue(std::string& value) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const uint64_t size = ZSTD_getFrameContentSize(value.data(), value.size());
  if (size > kMaxValueBytes) return;  // So are the error codes.
  std::string bytes(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), size, value.data(), value.size()) == size)
    value = std::move(bytes);
}

}  // namespace epochwall::replication
