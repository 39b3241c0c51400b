#include "switch/packet/pmac.h"

#include <immintrin.h>
#include <openssl/evp.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "absl/numeric/int128.h"

namespace epochwall::packet {
namespace {

using Block = Pmac::Block;

constexpr size_t kBlockSize = sizeof(Block);
constexpr size_t kMaxBlocks = Pmac::kMaxMessageSize / kBlockSize;
constexpr int kRounds = 10;

}  // namespace

struct Pmac::Schedule {
  alignas(64) std::array<Block, kMaxBlocks> offsets;  // XORed into each block but the last.
  // XORed into the zero-padded last block, by its length: the padding bit or, for a full block, L / x.
  std::array<Block, kBlockSize + 1> last_block_masks{};
  std::array<Block, kRounds + 1> round_keys;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

namespace {

using Schedule = Pmac::Schedule;

Block ToBlock(absl::uint128 value) {
  Block block;
  Store<uint64_t>(&block[0], absl::Uint128High64(value));
  Store<uint64_t>(&block[8], absl::Uint128Low64(value));
  return block;
}

void EncryptBlocks(const Schedule& schedule, Block* blocks, size_t block_count) {
  int written = 0;
  auto* bytes = reinterpret_cast<uint8_t*>(blocks);
  EVP_EncryptUpdate(schedule.cipher.get(), bytes, &written, bytes, static_cast<int>(block_count * kBlockSize));
}

// Arithmetic is in GF(2^128), modulo x^128 + x^7 + x^2 + x + 1.
void ComputeOffsets(Schedule& schedule) {
  Block encrypted_zero{};
  EncryptBlocks(schedule, &encrypted_zero, 1);
  const absl::uint128 base = absl::MakeUint128(Load<uint64_t>(&encrypted_zero[0]), Load<uint64_t>(&encrypted_zero[8]));
  std::array<absl::uint128, std::bit_width(kMaxBlocks)> doublings{base};
  for (size_t index = 1; index < doublings.size(); ++index) {
    doublings[index] = doublings[index - 1] << 1 ^ (doublings[index - 1] >> 127) * 0x87;
  }
  absl::uint128 offset = 0;
  for (size_t index = 0; index < kMaxBlocks; ++index) {
    offset ^= doublings[std::countr_zero(index + 1)];
    schedule.offsets[index] = ToBlock(offset);
  }
  for (size_t size = 0; size < kBlockSize; ++size) schedule.last_block_masks[size][size] = 0x80;
  schedule.last_block_masks[kBlockSize] = ToBlock(base >> 1 ^ (base & 1) * absl::MakeUint128(1ULL << 63, 0x43));
}

size_t CountLeadingBlocks(ByteSpan message) { return message.empty() ? 0 : (message.size() - 1) / kBlockSize; }

__m128i LoadBlock(const void* source) { return _mm_loadu_si128(static_cast<const __m128i*>(source)); }
void StoreBlock(Block& block, __m128i value) { _mm_storeu_si128(reinterpret_cast<__m128i*>(block.data()), value); }

__m128i LoadLastBlock(const Schedule& schedule, ByteSpan last) {
  Block padded{};
  std::ranges::copy(last, padded.begin());
  return LoadBlock(&padded) ^ LoadBlock(&schedule.last_block_masks[last.size()]);
}

void ComputeWithOpenSsl(const Schedule& schedule, std::span<const ByteSpan> messages, Block* tags) {
  std::array<Block, kMaxBlocks> blocks;
  Block* tag = tags;
  for (const ByteSpan message : messages) {
    const size_t block_count = CountLeadingBlocks(message);
    for (size_t index = 0; index < block_count; ++index) {
      StoreBlock(blocks[index], LoadBlock(&message[index * kBlockSize]) ^ LoadBlock(&schedule.offsets[index]));
    }
    if (block_count > 0) EncryptBlocks(schedule, blocks.data(), block_count);
    __m128i sum = LoadLastBlock(schedule, message.subspan(block_count * kBlockSize));
    for (size_t index = 0; index < block_count; ++index) sum ^= LoadBlock(&blocks[index]);
    StoreBlock(*tag++, sum);
  }
  EncryptBlocks(schedule, tags, messages.size());
}

// AESENCLAST on four equal columns is the S-box and the round constant that the key schedule needs.
[[gnu::target("aes,ssse3")]] void ExpandKey(const Block& key, Schedule& schedule) {
  constexpr std::array<int, kRounds> kRoundConstants = {1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36};
  schedule.round_keys[0] = key;
  __m128i words = LoadBlock(&key);
  for (int round = 0; round < kRounds; ++round) {
    const __m128i rotated = _mm_shuffle_epi8(words, _mm_set1_epi32(0x0c0f0e0d));
    words ^= _mm_slli_si128(words, 4);
    words ^= _mm_slli_si128(words, 8);
    words ^= _mm_aesenclast_si128(rotated, _mm_set1_epi32(kRoundConstants[round]));
    StoreBlock(schedule.round_keys[round + 1], words);
  }
}

[[gnu::target("aes"), gnu::always_inline]] inline __m128i EncryptWithAesNi(const Schedule& schedule, __m128i block) {
  block ^= LoadBlock(&schedule.round_keys[0]);
#pragma GCC unroll 9
  for (int round = 1; round < kRounds; ++round) block = _mm_aesenc_si128(block, LoadBlock(&schedule.round_keys[round]));
  return _mm_aesenclast_si128(block, LoadBlock(&schedule.round_keys[kRounds]));
}

[[gnu::target("aes")]] void ComputeWithAesNi(const Schedule& schedule, std::span<const ByteSpan> messages,
                                             Block* tags) {
  Block* next_tag = tags;
  for (const ByteSpan message : messages) {
    const size_t block_count = CountLeadingBlocks(message);
    __m128i sum = LoadLastBlock(schedule, message.subspan(block_count * kBlockSize));
    for (size_t index = 0; index < block_count; ++index) {
      sum ^= EncryptWithAesNi(schedule, LoadBlock(&message[index * kBlockSize]) ^ LoadBlock(&schedule.offsets[index]));
    }
    StoreBlock(*next_tag++, sum);
  }
  for (Block& tag : std::span(tags, next_tag)) StoreBlock(tag, EncryptWithAesNi(schedule, LoadBlock(&tag)));
}

#define EPOCHWALL_VAES_TARGET gnu::target("vaes,avx512f,avx512bw,avx512vl")

// Selects the 64-bit words of the first `block_count` blocks, of up to four.
__mmask8 MaskBlocks(size_t block_count) { return (1U << 2 * std::min<size_t>(block_count, 4)) - 1; }

[[EPOCHWALL_VAES_TARGET, gnu::always_inline]] inline __m512i EncryptWithVaes(const __m512i* keys, __m512i blocks) {
  blocks ^= keys[0];
#pragma GCC unroll 9
  for (int round = 1; round < kRounds; ++round) blocks = _mm512_aesenc_epi128(blocks, keys[round]);
  return _mm512_aesenclast_epi128(blocks, keys[kRounds]);
}

// The zero-masking forms of the intrinsics avoid GCC 12's false "uninitialized" warnings.
[[EPOCHWALL_VAES_TARGET]] void ComputeWithVaes512(const Schedule& schedule, std::span<const ByteSpan> messages,
                                                  Block* tags) {
  __m512i keys[kRounds + 1];
#pragma GCC unroll 11
  for (int round = 0; round <= kRounds; ++round) {
    keys[round] = _mm512_maskz_broadcast_i32x4(0xffff, LoadBlock(&schedule.round_keys[round]));
  }
  Block* next_tag = tags;
  for (const ByteSpan message : messages) {
    const size_t block_count = CountLeadingBlocks(message);
    __m512i sums = _mm512_setzero_si512();
    for (size_t index = 0; index < block_count; index += 4) {
      const __mmask8 mask = MaskBlocks(block_count - index);
      const __m512i blocks =
          _mm512_maskz_loadu_epi64(mask, &message[index * kBlockSize]) ^ _mm512_load_si512(&schedule.offsets[index]);
      sums = _mm512_mask_xor_epi64(sums, mask, sums, EncryptWithVaes(keys, blocks));
    }
    const ByteSpan last = message.subspan(block_count * kBlockSize);
    const __m256i halves =
        _mm512_maskz_extracti64x4_epi64(0xf, sums, 0) ^ _mm512_maskz_extracti64x4_epi64(0xf, sums, 1);
    StoreBlock(*next_tag++, _mm256_castsi256_si128(halves) ^ _mm256_extracti128_si256(halves, 1) ^
                                _mm_maskz_loadu_epi8(static_cast<__mmask16>((1U << last.size()) - 1), last.data()) ^
                                LoadBlock(&schedule.last_block_masks[last.size()]));
  }
  for (size_t index = 0; index < messages.size(); index += 4) {
    const __mmask8 mask = MaskBlocks(messages.size() - index);
    _mm512_mask_storeu_epi64(&tags[index], mask, EncryptWithVaes(keys, _mm512_maskz_loadu_epi64(mask, &tags[index])));
  }
}

bool HasVaes512() {
  if (!__builtin_cpu_supports("avx512bw") || !__builtin_cpu_supports("avx512vl")) return false;
  return __builtin_cpu_supports("vaes");
}

}  // namespace

std::vector<Pmac::Implementation> Pmac::ListImplementations() {
  std::vector<Implementation> result{Implementation::kOpenSsl};
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("ssse3")) return result;
  result.push_back(Implementation::kAesNi);
  if (HasVaes512()) result.push_back(Implementation::kVaes512);
  return result;
}

Pmac::Pmac(const Block& key, Implementation implementation)
    : schedule_(std::make_shared<Schedule>()), compute_(ComputeWithOpenSsl) {
  if (EVP_EncryptInit_ex(schedule_->cipher.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) != 1) {
    throw std::runtime_error("OpenSSL cannot initialize AES-128");
  }
  ComputeOffsets(*schedule_);
  if (implementation == Implementation::kOpenSsl) return;
  ExpandKey(key, *schedule_);
  compute_ = implementation == Implementation::kAesNi ? ComputeWithAesNi : ComputeWithVaes512;
}

void Pmac::ListHotMemory(PrefetchList& list) const {
  list.AddObjects(*this, schedule_->last_block_masks, schedule_->round_keys);
  list.AddBytes(schedule_->offsets.data(), 2 * PrefetchList::kLineSize);
}

}  // namespace epochwall::packet
