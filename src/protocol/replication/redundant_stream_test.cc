#include "protocol/replication/redundant_stream.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "common/crypto.h"
#include "proto/control.pb.h"
#include "protocol/replication/datagram_cipher.h"

namespace epochwall::replication {
namespace {

// One direction of a link. TCP delivers only what a test tells it to.
class RedundantStreamTest : public ::testing::Test {
 protected:
  void SendMessage(size_t size) {
    std::string message(size, '\0');
    for (char& byte : message) byte = static_cast<char>(random_());
    sender_.AddMessage(now_, message);
    sent_.push_back(std::move(message));
    send_times_.push_back(now_);
    Transmit(sender_.TakeEarlyCopies(now_), receiver_);
  }

  void DeliverByTcp(size_t message_count) {
    for (; message_count > 0 && tcp_index_ < sent_.size(); --message_count, ++tcp_index_) {
      if (receiver_.AcceptTcpMessage(sent_[tcp_index_])) NoteMessage(sent_[tcp_index_]);
      TakeMessages();
    }
  }

  // Sends a message of `message_size` bytes at each tick, unless that is 0.
  void RunFor(Duration duration, size_t message_size = 0) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kRepetitionInterval) {
      if (message_size != 0) SendMessage(message_size);
      for (; !in_flight_.empty() && in_flight_.begin()->first <= now_; in_flight_.erase(in_flight_.begin())) {
        in_flight_.begin()->second.first->HandleDatagram(in_flight_.begin()->second.second);
        TakeMessages();
      }
      Transmit(sender_.TakeDatagrams(now_), receiver_);
      Transmit(receiver_.TakeDatagrams(now_), sender_);
    }
  }

  RedundantStream sender_;
  RedundantStream receiver_;
  std::mt19937_64 random_;
  Instant now_{1h};
  Duration delay_ = 500ms;
  Duration max_jitter_{};
  double loss_share_ = 0.2;
  std::vector<std::string> sent_;
  std::vector<std::string> received_;
  Duration max_latency_{};
  size_t data_byte_count_ = 0;

 private:
  void Transmit(std::vector<RedundantStream::Datagram> datagrams, RedundantStream& destination) {
    for (RedundantStream::Datagram& datagram : datagrams) {
      data_byte_count_ += datagram.content.data().size();
      if (std::bernoulli_distribution(loss_share_)(random_)) continue;
      in_flight_.emplace(now_ + delay_ - Duration(random_() % (max_jitter_.count() + 1)),
                         std::pair(&destination, std::move(datagram)));
    }
  }
  void TakeMessages() {
    while (std::optional<std::string> message = receiver_.TakeMessage()) NoteMessage(*std::move(message));
  }
  void NoteMessage(std::string message) {
    max_latency_ = std::max(max_latency_, now_ - send_times_.at(received_.size()));
    received_.push_back(std::move(message));
  }

  std::vector<Instant> send_times_;
  size_t tcp_index_ = 0;
  std::multimap<Instant, std::pair<RedundantStream*, RedundantStream::Datagram>> in_flight_;
};

TEST_F(RedundantStreamTest, NoMessageWaitsForARoundTripAt20PercentLoss) {
  RunFor(60s, 1500);
  RunFor(2s);
  EXPECT_TRUE(received_ == sent_);
  EXPECT_LE(max_latency_, delay_ + 250ms);
  EXPECT_FALSE(sender_.HasWork());
}

TEST_F(RedundantStreamTest, MessageOnASlowLinkTakesOnlyTheNetworksDelay) {
  loss_share_ = 0;
  RunFor(2s, 1500);
  EXPECT_EQ(max_latency_, delay_ + kRepetitionDelay);
  max_latency_ = {};
  RunFor(2s, 1500);
  EXPECT_EQ(max_latency_, delay_);
}

TEST_F(RedundantStreamTest, EarlyCopiesEndWhenTheLinkHasRecovered) {
  loss_share_ = 0;
  RunFor(1s, 100);
  RunFor(4s);
  const size_t byte_count = data_byte_count_;
  SendMessage(100);
  EXPECT_EQ(data_byte_count_, byte_count);
}

TEST_F(RedundantStreamTest, LargeMessageIsRepeatedOnALossyLink) {
  RunFor(2s, 100);
  SendMessage(64 << 10);
  RunFor(3s, 100);
  RunFor(2s);
  EXPECT_TRUE(received_ == sent_);
  EXPECT_LE(max_latency_, delay_ + 500ms);
}

// TCP's retransmission timeout has grown during the losses, and it has delivered nothing since.
TEST_F(RedundantStreamTest, LargeMessageIsRepeatedWhileTcpIsStalled) {
  RunFor(5s, 100);
  loss_share_ = 0;
  RunFor(10s, 100);
  SendMessage(8192);
  RunFor(2s, 100);
  RunFor(2s);
  EXPECT_TRUE(received_ == sent_);

  DeliverByTcp(sent_.size());
  SendMessage(8192);
  DeliverByTcp(1);
  RunFor(2s);
  const size_t byte_count = data_byte_count_;
  SendMessage(8192);
  RunFor(2s);
  EXPECT_EQ(data_byte_count_, byte_count);
}

TEST_F(RedundantStreamTest, EachMessageArrivesOnceAndInOrderByEitherPath) {
  max_jitter_ = 400ms;
  for (int round = 0; round < 1000; ++round) {
    if (round % 50 == 0) loss_share_ = static_cast<double>(random_() % 11) / 10;
    SendMessage(random_() % (random_() % 10 == 0 ? 20'000 : 200));
    RunFor(kRepetitionInterval * (random_() % 8));
    if (random_() % 20 == 0) DeliverByTcp(random_() % 40);
  }
  DeliverByTcp(sent_.size());
  RunFor(2s);
  EXPECT_TRUE(received_ == sent_);
}

TEST_F(RedundantStreamTest, AcknowledgedBytesAreNotRepeated) {
  SendMessage(100);
  RunFor(kRepetitionDelay);
  sender_.AcknowledgeBytes(104);
  EXPECT_FALSE(sender_.HasWork());
  RunFor(1s);
  EXPECT_EQ(data_byte_count_, 0);
}

TEST_F(RedundantStreamTest, LargeMessageIsNotRepeatedOnALosslessLink) {
  loss_share_ = 0;
  SendMessage(8192);
  RunFor(10s, 100);
  EXPECT_EQ(data_byte_count_, 0);
}

TEST_F(RedundantStreamTest, LastFragmentOfATransferIsNotRepeatedOnALosslessLink) {
  loss_share_ = 0;
  SendMessage(8192);
  RunFor(400ms);
  sender_.AcknowledgeBytes(UINT64_MAX);
  DeliverByTcp(1);
  SendMessage(3600);
  RunFor(2s);
  EXPECT_EQ(data_byte_count_, 0);
}

TEST_F(RedundantStreamTest, SilentPeerGetsOnlyProbesUntilItAnswers) {
  loss_share_ = 1;
  RunFor(3s, 100);
  const size_t byte_count = data_byte_count_;
  RunFor(10s, 100);
  EXPECT_EQ(data_byte_count_, byte_count);
  loss_share_ = 0;
  RunFor(4s);
  EXPECT_TRUE(received_ == sent_);
}

TEST_F(RedundantStreamTest, RateFallsWhileMostDatagramsAreLost) {
  loss_share_ = 0.7;
  RunFor(5s, 4000);
  const size_t byte_count = data_byte_count_;
  RunFor(10s, 4000);
  EXPECT_LT(data_byte_count_ - byte_count, 100'000);
}

// Both ends of many idle links, whose datagrams share one queue with their TCP segments.
TEST(SharedQueueTest, QueueDrainsAfterCongestion) {
  constexpr size_t kLinkCount = 16;
  constexpr size_t kPacketsPerTick = kLinkCount * 2;        // 80 a second for each link, whose TCP segments take 10.
  constexpr size_t kMaxQueueLength = 60 * kPacketsPerTick;  // 1.5 s.
  constexpr size_t kTicksPerSecond = 1s / kRepetitionInterval;
  std::vector<RedundantStream> ends(2 * kLinkCount);
  std::vector<uint64_t> sent_offsets(ends.size());
  std::deque<std::function<void()>> queue;
  std::mt19937_64 random;
  Instant now{1h};
  const std::string message(60, 'x');
  for (size_t tick = 0; tick < 15 * kTicksPerSecond; ++tick, now += kRepetitionInterval) {
    std::vector<std::function<void()>> packets(tick < 5 * kTicksPerSecond ? 2 * kPacketsPerTick : 0, [] {});
    for (size_t index = 0; index < ends.size(); ++index) {
      if ((tick + index) % 8 == 0) {
        ends[index].AddMessage(now, message);
        packets.emplace_back(
            [&, index, offset = sent_offsets[index] += 4 + message.size()] { ends[index].AcknowledgeBytes(offset); });
      }
      for (const RedundantStream::Datagram& datagram : ends[index].TakeDatagrams(now))
        packets.emplace_back([&, index, datagram] { ends[index ^ 1].HandleDatagram(datagram); });
    }
    std::ranges::shuffle(packets, random);
    packets.resize(std::min(packets.size(), kMaxQueueLength - queue.size()));
    queue.insert(queue.end(), packets.begin(), packets.end());
    for (size_t count = 0; count < kPacketsPerTick && !queue.empty(); ++count, queue.pop_front()) queue.front()();
  }
  EXPECT_EQ(queue.size(), 0);
}

TEST(DatagramOfferTest, NoControlMessageFieldHasItsNumber) {
  EXPECT_EQ(proto::ControlMessage::descriptor()->FindFieldByNumber(proto::DatagramOffer::kUdpPortFieldNumber), nullptr);
}

TEST(DatagramCipherTest, OnlyTheOtherEndReadsAnUnchangedDatagram) {
  const std::string secret = GenerateRandomBytes(DatagramCipher::kSecretBytes);
  const DatagramCipher sender(secret, /*is_connecting_end=*/true);
  const DatagramCipher receiver(secret, /*is_connecting_end=*/false);
  RedundantStream::Datagram datagram{7};
  datagram.content.set_data("a tenant's rule");
  const std::string bytes = sender.Encrypt(datagram);
  EXPECT_EQ(bytes.find("tenant"), std::string::npos);
  EXPECT_EQ(DatagramCipher::ReadLinkTag(bytes), receiver.link_tag());
  EXPECT_EQ(receiver.Decrypt(bytes).value_or(RedundantStream::Datagram()).content.data(), "a tenant's rule");
  EXPECT_FALSE(sender.Decrypt(bytes));
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(receiver.Decrypt(changed));
    EXPECT_FALSE(receiver.Decrypt(bytes.substr(0, index)));
  }
}

}  // namespace
}  // namespace epochwall::replication
