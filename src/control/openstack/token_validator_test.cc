#include "control/openstack/token_validator.h"

#include <gtest/gtest.h>

#include <map>

namespace epochwall::openstack {
namespace {

using Outcome = Validation::Outcome;

// Keystone answers after 10 ms, and accepts the tokens that start with "good".
class TokenValidatorTest : public ::testing::Test {
 protected:
  using Result = std::shared_ptr<std::optional<Outcome>>;

  Result Submit(const std::string& token, uint32_t address = 1, size_t byte_count = 0) {
    auto result = std::make_shared<std::optional<Outcome>>();
    validator_.Validate(now_, {token, token, address, byte_count,
                               [result](const Validation& validation) { *result = validation.outcome; }});
    return result;
  }
  void RunFor(Duration duration, uint32_t flooding_address_count = 0) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      for (uint32_t address = 1; address <= flooding_address_count; ++address)
        Submit("bad" + std::to_string(++bad_token_count_), address);
      while (!answers_.empty() && answers_.begin()->first <= now_) answers_.extract(answers_.begin()).mapped()();
      validator_.Poll(now_);
      EXPECT_LE(answers_.size(), TokenValidator::kMaxLookupCount);
    }
  }
  std::optional<Outcome> Validate(const std::string& token) {
    const Result result = Submit(token);
    RunFor(50ms);
    return *result;
  }
  void StartLookup(const std::string& token, const std::function<void(Instant, Validation)>& finish) {
    ++lookup_count_;
    const Validation validation{
        forced_outcome_.value_or(token.starts_with("good") ? Outcome::kValid : Outcome::kInvalid),
        std::make_shared<TokenInfo>(TokenInfo{.lifetime = lifetime_})};
    answers_.emplace(now_ + 10ms, [=, this] { finish(now_, validation); });
  }

  Instant now_{};
  Duration lifetime_ = 1h;
  std::optional<Outcome> forced_outcome_;
  size_t lookup_count_ = 0;
  size_t bad_token_count_ = 0;
  std::multimap<Instant, std::function<void()>> answers_;
  TokenValidator validator_{std::bind_front(&TokenValidatorTest::StartLookup, this), /*cache_capacity=*/10};
};

TEST_F(TokenValidatorTest, AsksOnceForEachToken) {
  for (int count = 0; count < 100; ++count) Submit(count % 2 == 0 ? "good" : "bad");
  EXPECT_EQ(Validate("good"), Outcome::kValid);
  EXPECT_EQ(Validate("bad"), Outcome::kInvalid);
  EXPECT_EQ(lookup_count_, 2);
}

TEST_F(TokenValidatorTest, RevocationAndOutageApplyAfterTheCacheTime) {
  for (const Outcome outcome : {Outcome::kUnavailable, Outcome::kInvalid}) {
    forced_outcome_.reset();
    EXPECT_EQ(Validate("good"), Outcome::kValid);
    forced_outcome_ = outcome;
    EXPECT_EQ(Validate("good"), Outcome::kValid);
    now_ += TokenValidator::kCacheTime;
    EXPECT_EQ(Validate("good"), outcome);
  }
}

TEST_F(TokenValidatorTest, LookupThatAllowsExpiryCachesOnlyAnUnexpiredTokenForBothForms) {
  const std::string prefix(TokenValidator::kAllowExpiredPrefix);
  forced_outcome_ = Outcome::kValid;
  EXPECT_EQ(Validate(prefix + "current"), Outcome::kValid);
  lifetime_ = -1s;
  EXPECT_EQ(Validate(prefix + "expired"), Outcome::kValid);
  forced_outcome_ = Outcome::kInvalid;
  EXPECT_EQ(Validate("current"), Outcome::kValid);
  EXPECT_EQ(validator_.FindValidToken(now_, "expired"), nullptr);
  EXPECT_EQ(Validate("expired"), Outcome::kInvalid);
  forced_outcome_ = Outcome::kValid;
  EXPECT_EQ(Validate(prefix + "expired"), Outcome::kValid);
}

TEST_F(TokenValidatorTest, TokenIsNotCachedPastItsExpiry) {
  lifetime_ = 1s;
  EXPECT_EQ(Validate("good"), Outcome::kValid);
  forced_outcome_ = Outcome::kInvalid;
  RunFor(950ms);
  EXPECT_EQ(Validate("good"), Outcome::kInvalid);
}

TEST_F(TokenValidatorTest, CacheIsBounded) {
  for (int index = 0; index <= 10; ++index) Validate("good" + std::to_string(index));
  EXPECT_EQ(*Submit("good1"), Outcome::kValid);
  EXPECT_EQ(*Submit("good0"), std::nullopt);
}

TEST_F(TokenValidatorTest, FloodNeitherLoadsKeystoneNorDelaysGoodTokens) {
  Validate("good and stale");
  now_ += TokenValidator::kCacheTime;
  Validate("good and cached");
  RunFor(10s, /*flooding_address_count=*/20);
  EXPECT_LT(lookup_count_, 550);
  EXPECT_EQ(*Submit("good and cached"), Outcome::kValid);
  const Result renewed = Submit("good and stale");
  const Result from_other_address = Submit("good and new", 99);
  RunFor(11ms, 20);
  EXPECT_EQ(*renewed, Outcome::kValid);
  EXPECT_EQ(*from_other_address, Outcome::kValid);
}

TEST_F(TokenValidatorTest, WaitingRequestsOfOneAddressAreBounded) {
  for (int count = 0; count < 7; ++count) EXPECT_EQ(*Submit("good", 1, 8 << 20), std::nullopt);
  EXPECT_EQ(*Submit("good", 1, 8 << 20), Outcome::kOverloaded);
  EXPECT_EQ(*Submit("good", 2, 8 << 20), std::nullopt);
}

}  // namespace
}  // namespace epochwall::openstack
