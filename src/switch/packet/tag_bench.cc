// The tunnel's MAC beside the alternatives that OpenSSL offers. See journal/tunnel-tag.md.
#include <benchmark/benchmark.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>

#include "switch/packet/pmac.h"

namespace epochwall::packet {
namespace {

// The bytes that the tag covers for a 64-byte and a 1,400-byte inner packet.
const std::vector<int64_t> kSizes = {112, 1448};

// Arguments: Pmac::Implementation, message size, messages per call.
void ComputePmac(benchmark::State& state) {
  const auto implementation = static_cast<Pmac::Implementation>(state.range(0));
  if (std::ranges::count(Pmac::ListImplementations(), implementation) == 0)
    return state.SkipWithError("not on this CPU");
  const Pmac mac({1}, implementation);
  const Bytes message(state.range(1));
  const std::vector<ByteSpan> messages(state.range(2), message);
  std::vector<Pmac::Block> tags(messages.size());
  while (state.KeepRunningBatch(state.range(2))) mac.ComputeTags(messages, tags.data());
}
BENCHMARK(ComputePmac)->ArgsProduct({{0, 1, 2}, kSizes, {1, 64}});

// The key is set once. `algorithm` is the value of the parameter `parameter_name`, if the MAC has one.
void ComputeOpenSslMac(benchmark::State& state, const char* name, const char* parameter_name, std::string algorithm) {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac(EVP_MAC_fetch(nullptr, name, nullptr), EVP_MAC_free);
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
  const std::array<OSSL_PARAM, 2> parameters{OSSL_PARAM_construct_utf8_string(parameter_name, algorithm.data(), 0),
                                             OSSL_PARAM_construct_end()};
  const Pmac::Block key{1};
  const Bytes message(state.range(0));
  std::array<uint8_t, EVP_MAX_MD_SIZE> tag;
  size_t tag_size = 0;
  EVP_MAC_init(context.get(), key.data(), key.size(), parameters.data());
  for (auto _ : state) {
    if (EVP_MAC_init(context.get(), nullptr, 0, nullptr) != 1 ||
        EVP_MAC_update(context.get(), message.data(), message.size()) != 1 ||
        EVP_MAC_final(context.get(), tag.data(), &tag_size, tag.size()) != 1) {
      return state.SkipWithError("OpenSSL failed");
    }
  }
}
BENCHMARK_CAPTURE(ComputeOpenSslMac, siphash, "SIPHASH", nullptr, "")->ArgsProduct({kSizes});
BENCHMARK_CAPTURE(ComputeOpenSslMac, cmac, "CMAC", OSSL_MAC_PARAM_CIPHER, "AES-128-CBC")->ArgsProduct({kSizes});
BENCHMARK_CAPTURE(ComputeOpenSslMac, hmac, "HMAC", OSSL_MAC_PARAM_DIGEST, "SHA256")->ArgsProduct({kSizes});

}  // namespace
}  // namespace epochwall::packet
