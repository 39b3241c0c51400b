// SipHash-2-4 of whole 64-bit words, for both the switch and its eBPF programs. Linux 6.1 offers those no AES.
#pragma once

#include <linux/types.h>

namespace epochwall::flow_cache {

// A copy can continue the message, so a flow's constant words are absorbed only once.
struct SipState {
  __u64 v0, v1, v2, v3;
};

[[gnu::always_inline]] inline __u64 RotateLeft(__u64 value, int bit_count) {
  return value << bit_count | value >> (64 - bit_count);
}

[[gnu::always_inline]] inline void RunSipRound(SipState* state) {
  state->v0 += state->v1;
  state->v2 += state->v3;
  state->v1 = RotateLeft(state->v1, 13) ^ state->v0;
  state->v3 = RotateLeft(state->v3, 16) ^ state->v2;
  state->v0 = RotateLeft(state->v0, 32) + state->v3;
  state->v2 += state->v1;
  state->v1 = RotateLeft(state->v1, 17) ^ state->v2;
  state->v3 = RotateLeft(state->v3, 21) ^ state->v0;
  state->v2 = RotateLeft(state->v2, 32);
}

inline SipState StartSipHash(__u64 key_low, __u64 key_high) {
  return {key_low ^ 0x736f6d6570736575, key_high ^ 0x646f72616e646f6d, key_low ^ 0x6c7967656e657261,
          key_high ^ 0x7465646279746573};
}

[[gnu::always_inline]] inline void AbsorbWord(SipState* state, __u64 word) {
  state->v3 ^= word;
  RunSipRound(state);
  RunSipRound(state);
  state->v0 ^= word;
}

[[gnu::always_inline]] inline __u64 FinishSipHash(SipState* state, __u64 word_count) {
  AbsorbWord(state, word_count * sizeof(__u64) << 56);
  state->v2 ^= 0xff;
  for (int round = 0; round < 4; ++round) RunSipRound(state);
  return state->v0 ^ state->v1 ^ state->v2 ^ state->v3;
}

}  // namespace epochwall::flow_cache
