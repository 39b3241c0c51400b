#include "switch/packet/tunnel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "protocol/policy/cluster_version.h"
#include "switch/packet/builder.h"
#include "switch/packet/ecn.h"

namespace epochwall::packet {
namespace {

using Kind = TunnelDatagram::Kind;

constexpr Endpoint kSender{5, 6};
constexpr Endpoint kReceiver{7, 8};
constexpr std::string_view kSecret = "a secret payload";

TEST(AesGcmTest, LibrariesAgreeAtEveryLength) {
  const auto reference = AesGcm::Create({9}, AesGcm::Library::kOpenSsl);
  const auto cipher = AesGcm::Create({9});
  std::mt19937 random(1);
  for (size_t size = 0; size <= 1500; ++size) {
    Bytes plaintext(size), expected(size), actual(size);
    std::ranges::generate(plaintext, std::ref(random));
    const AesGcm::Tag tag = reference->Encrypt({1}, AsBytes("header"), plaintext, expected.data());
    ASSERT_EQ(cipher->Encrypt({1}, AsBytes("header"), plaintext, actual.data()), tag) << size;
    ASSERT_EQ(actual, expected);
    for (AesGcm* const each : {reference.get(), cipher.get()}) {
      actual = expected;
      ASSERT_EQ(each->Decrypt({1}, AsBytes("header"), actual, actual.data()), tag) << size;
      ASSERT_EQ(actual, plaintext);
    }
  }
}

class TunnelTest : public testing::Test {
 protected:
  Bytes SealPacket(TunnelCodec& codec, Endpoint peer = kReceiver) const {
    Bytes bytes(kPacketHeaderSize + inner.size());
    codec.SealPacket(header, peer, inner, bytes.data());
    return bytes;
  }
  Bytes SealPacket() { return SealPacket(sender); }
  static Bytes SealMessages(TunnelCodec& codec, Endpoint peer = kReceiver) {
    Bytes bytes(kMessageHeaderSize + kSecret.size());
    codec.SealMessages(peer, AsBytes(kSecret), bytes.data());
    return bytes;
  }
  // Opens it in place, as `opened`.
  Kind OpenDatagram(TunnelCodec& codec, Bytes bytes, Endpoint source = kSender) {
    buffer = std::move(bytes);
    codec.OpenDatagram({source.address, 61000}, buffer, buffer.data(), opened);
    return opened.kind;
  }
  Kind OpenDatagram(Bytes bytes) { return OpenDatagram(receiver, std::move(bytes)); }
  void ExpectRoundTrip(const PacketHeader& expected) {
    Bytes bytes = SealPacket();
    bytes.resize(bytes.size() + 100, 0xff);
    ASSERT_EQ(OpenDatagram(bytes), Kind::kPacket);
    EXPECT_EQ(opened.header, expected);
    EXPECT_TRUE(std::ranges::equal(opened.payload, inner));
  }
  static bool ShowsSecret(const Bytes& bytes) { return !std::ranges::search(bytes, AsBytes(kSecret)).empty(); }

  const std::vector<TunnelKey> keys{{3, {1}}};
  TunnelCodec sender{{"cluster", kSender}, keys};
  TunnelCodec receiver{{"cluster", kReceiver}, keys};
  PacketHeader header{.stamp = 100,
                      .source_port = PortId{2},
                      .destination_port = PortId{uint64_t{511} << kGenerationShift | uint64_t{1} << 38 | 3},
                      .source_binding = 4,
                      .destination_binding = 100,
                      .tenant = TenantId{uint64_t{5} << kGenerationShift | 0x12ffffff},
                      .sender = kSender,
                      .entry_id = 8,
                      .send_time = 9,
                      .flags = PacketHeader::kHasEntry};
  const PacketBuilder builder{IpAddress::FromV4(1), IpAddress::FromV4(2)};
  Bytes inner = builder.BuildUdp(8, 9, AsBytes(kSecret));
  Bytes buffer;
  TunnelDatagram opened;
};

TEST_F(TunnelTest, EveryLayoutRoundTripsWithPadding) {
  header.flow_hash = 77;
  header.flags |= PacketHeader::kRouted | PacketHeader::kUnsavedLocation | PacketHeader::kRetransmittedSynAck;
  ExpectRoundTrip(header);
  header.flags |= PacketHeader::kRedirected;
  header.sender = {0xc0a80001, 6081};
  ExpectRoundTrip(header);
  header.source_binding = header.entry_id = 0;
  header.hairpin_epoch = 1000;
  ExpectRoundTrip(header);
  header.hairpin_source_port = PortId{77};
  for (const Epoch epoch : {header.stamp - 1, header.stamp + INT16_MAX}) {
    header.hairpin_epoch = epoch;
    ExpectRoundTrip(header);
  }
  header.hairpin_source_port = {};
  header.hairpin_epoch = 0;
  header.flags |= PacketHeader::kHasInferredPorts;
  header.inferred_protocol = 200;
  header.send_time = kNoSendTime;
  inner = builder.BuildUdp(8, 9, Bytes(kMaxOverlayMtu - 28));
  for (const bool is_icmp_reply : {false, true}) {
    header.inferred_ports = {10, 11, is_icmp_reply};
    ExpectRoundTrip(header);
  }

  Bytes bytes = SealMessages(sender);
  bytes.resize(100);
  EXPECT_EQ(OpenDatagram(bytes), Kind::kMessage);
  EXPECT_EQ(opened.header.sender, kSender);
  EXPECT_TRUE(std::ranges::equal(opened.payload, AsBytes(kSecret)));
}

TEST_F(TunnelTest, ShowsOnlyTheFieldsThatQueuesNeed) {
  SetEcn(inner.data(), Ecn::kEct0);
  const Bytes bytes = SealPacket();
  EXPECT_FALSE(ShowsSecret(bytes) || ShowsSecret(SealMessages(sender)));
  EXPECT_EQ(GenevePrefix(bytes.data()).vni(), GetVni(header.tenant));
  EXPECT_EQ(ReadDestinationPort(bytes), header.destination_port);
  EXPECT_EQ(GetOuterEcn(bytes), Ecn::kEct0);
}

TEST_F(TunnelTest, HeaderProtectionLeavesOnlyTheInnerPacketInCleartext) {
  TunnelCodec codec({"cluster", kSender, TunnelProtection::kHeader}, keys);
  header.tenant = TenantId{7};
  Bytes bytes = SealPacket(codec);
  const Bytes expected = {16, 0x40, 0x08, 0x00, 0, 0, 7, 0, 0xff, 0x45, 0x86, 15};
  EXPECT_TRUE(std::ranges::equal(ByteSpan(bytes).first(expected.size()), expected));
  EXPECT_TRUE(std::ranges::equal(ByteSpan(bytes).subspan(kPacketHeaderSize), inner));
  EXPECT_FALSE(ShowsSecret(SealMessages(codec)));
  EXPECT_EQ(OpenDatagram(bytes), Kind::kPacket);
  EXPECT_EQ(OpenDatagram(bytes), Kind::kReplayed);
  bytes[kDestinationPortLowOffset] ^= 1;
  EXPECT_EQ(OpenDatagram(bytes), Kind::kForged);
}

TEST_F(TunnelTest, BindingOfAnEarlierGenerationBecomesAnUpperBoundInThatGeneration) {
  header.stamp = header.destination_binding = Epoch{1} << kGenerationShift;
  OpenDatagram(SealPacket());
  EXPECT_EQ(opened.header.destination_binding, header.destination_binding);
  EXPECT_GE(opened.header.source_binding, header.source_binding);
  EXPECT_EQ(GetGeneration(opened.header.source_binding), 0);
}

TEST_F(TunnelTest, NeverTruncatesANumber) {
  for (const int bit : {39, 43, 53}) {
    header.source_port = PortId{uint64_t{1} << bit};
    const Bytes bytes = SealPacket();
    EXPECT_FALSE(ShowsSecret(bytes));
    EXPECT_EQ(OpenDatagram(bytes), Kind::kMalformed);
  }
}

TEST_F(TunnelTest, RejectsEveryTruncationAndEveryFlippedBitThatIsNotReserved) {
  constexpr std::array<uint8_t, 12> kReservedBits{0, 0x3f, 0, 0, 0, 0, 0, 0xff, 0, 0, 0, 0xe0};
  for (const bool is_packet : {false, true}) {
    const auto seal = [&] { return is_packet ? SealPacket() : SealMessages(sender); };
    for (size_t bit = 0; bit < seal().size() * 8; ++bit) {
      Bytes bytes = seal();
      EXPECT_EQ(OpenDatagram({bytes.begin(), bytes.begin() + bit / 8}), Kind::kMalformed) << bit / 8;
      bytes[bit / 8] ^= 1 << bit % 8;
      const bool is_reserved = bit / 8 < kReservedBits.size() && (kReservedBits[bit / 8] >> bit % 8 & 1) != 0;
      const Kind kind = OpenDatagram(bytes);
      EXPECT_EQ(kind == Kind::kMessage || (kind == Kind::kPacket && opened.header.tenant == header.tenant), is_reserved)
          << bit;
    }
  }
}

TEST_F(TunnelTest, RejectsAnAdditionalOption) {
  for (const uint8_t type : {0x01, 0x81}) {
    for (const size_t offset : {size_t{8}, kPacketHeaderSize}) {
      Bytes bytes = SealPacket();
      bytes.insert(bytes.begin() + offset, {0xff, 0x00, type, 0});
      ++bytes[0];  // Opt Len.
      EXPECT_EQ(OpenDatagram(bytes), Kind::kMalformed) << int{type} << " at " << offset;
    }
  }
}

TEST_F(TunnelTest, OpensOnlyWithTheSameKeyClusterSenderAndReceiver) {
  const Bytes bytes = SealPacket();
  TunnelCodec other_key({"cluster", kReceiver}, std::vector<TunnelKey>{{3, {2}}});
  TunnelCodec other_cluster({"other", kReceiver}, keys);
  TunnelCodec other_receiver({"cluster", {kReceiver.address, 9}}, keys);
  for (TunnelCodec* codec : {&other_key, &other_cluster, &other_receiver})
    EXPECT_EQ(OpenDatagram(*codec, bytes), Kind::kForged);
  EXPECT_EQ(OpenDatagram(receiver, bytes, {4, kSender.port}), Kind::kForged);
  EXPECT_EQ(OpenDatagram(bytes), Kind::kPacket);
  EXPECT_THROW(receiver.SetKeys({}), std::invalid_argument);
}

TEST_F(TunnelTest, RotationLosesNoDatagramAndAllowsNoReplay) {
  const TunnelKey next{4, {2}};
  const Bytes delivered = SealPacket(), in_flight = SealPacket(), late = SealPacket();
  ASSERT_EQ(OpenDatagram(delivered), Kind::kPacket);
  receiver.SetKeys(std::vector{keys[0], next});
  sender.SetKeys(std::vector{next, keys[0]});
  ExpectRoundTrip(header);
  EXPECT_EQ(OpenDatagram(in_flight), Kind::kPacket);
  EXPECT_EQ(OpenDatagram(delivered), Kind::kReplayed);
  receiver.SetKeys(std::vector{next});
  ExpectRoundTrip(header);
  EXPECT_EQ(OpenDatagram(late), Kind::kForged);
}

// Equal plaintexts have equal ciphertexts exactly if a key and a nonce repeat.
TEST_F(TunnelTest, NoNonceRepeatsAcrossStartsWorkersPeersSessionsAndRotations) {
  std::set<Bytes> ciphertexts;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    for (size_t worker_index = 0; worker_index < 4; ++worker_index) {
      TunnelCodec codec({"cluster", kSender, TunnelProtection::kEncrypt, seed, worker_index, /*max_sequence=*/16},
                        keys);
      for (int index = 0; index < 200; ++index) {
        if (index % 50 == 0) {
          codec.SetKeys(std::vector<TunnelKey>{{4, {2}}});
          codec.SetKeys(keys);
        }
        header.flags = index % 3 == 0 ? PacketHeader::kRedirected : 0;
        const Endpoint peer = index % 2 == 0 ? kReceiver : Endpoint{9, 9};
        const Bytes bytes = SealPacket(codec, peer);
        ASSERT_TRUE(ciphertexts.emplace(bytes.begin() + kPacketHeaderSize, bytes.end()).second);
        ASSERT_EQ(OpenDatagram(bytes), peer == kReceiver ? Kind::kPacket : Kind::kForged);
      }
    }
  }
}

TEST_F(TunnelTest, PendingPacketsAreSealedBeforeTheirSessionEnds) {
  TunnelCodec codec({.cluster_id = "cluster", .address = kSender, .max_sequence = 20}, keys);
  std::vector datagrams(100, Bytes(kPacketHeaderSize + inner.size()));
  for (Bytes& datagram : datagrams) codec.StartSealing(header, kReceiver, inner, datagram.data());
  codec.FinishSealing();
  for (const Bytes& datagram : datagrams) {
    ASSERT_EQ(OpenDatagram(datagram), Kind::kPacket);
    EXPECT_TRUE(std::ranges::equal(opened.payload, inner));
  }
}

TEST_F(TunnelTest, WorkersAcceptEachDatagramOnceInAnyOrder) {
  std::vector<Bytes> datagrams(20'000);
  std::ranges::generate(datagrams, [&] { return SealPacket(); });
  const auto state = std::make_shared<TunnelState>();
  std::atomic<size_t> accepted_count = 0;
  const auto open_all = [&](size_t worker_index, std::vector<Bytes> copies) {
    TunnelCodec codec({.cluster_id = "cluster", .address = kReceiver, .worker_index = worker_index}, keys, state);
    std::ranges::shuffle(copies, std::mt19937(worker_index));
    for (TunnelDatagram result; Bytes & bytes : copies) {
      codec.OpenDatagram(kSender, bytes, bytes.data(), result);
      accepted_count += result.kind == Kind::kPacket ? 1 : 0;
    }
  };
  {
    const std::jthread first(open_all, 0, datagrams), second(open_all, 1, datagrams);
  }
  EXPECT_EQ(accepted_count, datagrams.size());
}

TEST_F(TunnelTest, WindowClosesByRunningTimeAndNotByAPause) {
  const Bytes delivered = SealPacket(), queued = SealPacket(), delayed = SealPacket(), too_late = SealPacket();
  Instant now{1000s};
  const auto run_traffic = [&](Duration elapsed) {
    receiver.AdvanceTime(now += elapsed);
    for (size_t count = 0; count < 2 * size_t{ReplayWindows::Page::kBitCount}; ++count)
      ASSERT_EQ(OpenDatagram(SealPacket()), Kind::kPacket);
  };
  run_traffic(0s);
  EXPECT_EQ(OpenDatagram(delivered), Kind::kPacket);
  run_traffic(1h);
  EXPECT_EQ(OpenDatagram(queued), Kind::kPacket);
  for (int count = 0; count < 2; ++count) run_traffic(10s);
  EXPECT_EQ(OpenDatagram(delayed), Kind::kPacket);
  run_traffic(10s);
  EXPECT_EQ(OpenDatagram(too_late), Kind::kReplayed);
  EXPECT_EQ(OpenDatagram(delivered), Kind::kReplayed);
}

TEST_F(TunnelTest, IdleSessionStillRejectsReplays) {
  const Bytes bytes = SealMessages(sender);
  ASSERT_EQ(OpenDatagram(bytes), Kind::kMessage);
  for (int count = 1; count < 10; ++count) receiver.AdvanceTime(Instant(count * ReplayWindows::kPeriod));
  EXPECT_EQ(OpenDatagram(bytes), Kind::kReplayed) << "with the key, but without its page";
  for (int hour = 1; hour < 10; ++hour) receiver.AdvanceTime(Instant(hour * 1h));
  EXPECT_EQ(OpenDatagram(bytes), Kind::kReplayed);
  EXPECT_EQ(OpenDatagram(SealMessages(sender)), Kind::kMessage);
}

TEST_F(TunnelTest, ForgedCopyDoesNotUseUpTheSequenceNumber) {
  constexpr size_t kTenantOffset = kPacketHeaderSize - sizeof(uint32_t);
  for (const size_t offset : {kFlowHashOffset, kTenantOffset - 1, kPacketHeaderSize}) {
    const Bytes intact = SealPacket();
    Bytes forged = intact;
    forged[offset] ^= 1;
    EXPECT_EQ(OpenDatagram(forged), Kind::kForged) << offset;
    EXPECT_EQ(OpenDatagram(intact), Kind::kPacket) << offset;
  }
}

// A session for redirected packets has only 16 random bits, so some of these starts share one.
TEST_F(TunnelTest, NoNonceRepeatsAmongStartsThatShareARedirectSession) {
  constexpr size_t kSessionOffset = 12, kSessionSize = 8, kStartCount = 1000;
  header.flags = PacketHeader::kRedirected;
  std::set<Bytes> sessions, ciphertexts;
  for (uint64_t seed = 0; seed < kStartCount; ++seed) {
    TunnelCodec codec({"cluster", kSender, TunnelProtection::kEncrypt, seed}, keys);
    for (int count = 0; count < 10; ++count) {
      const Bytes bytes = SealPacket(codec);
      sessions.emplace(&bytes[kSessionOffset], &bytes[kSessionOffset + kSessionSize]);
      ASSERT_TRUE(ciphertexts.emplace(bytes.begin() + kPacketHeaderSize, bytes.end()).second) << seed;
    }
  }
  EXPECT_LT(sessions.size(), kStartCount);
}

// Some of these starts share a session for redirects, and begin below the numbers of their predecessor.
TEST_F(TunnelTest, RestartedSenderLosesNoRedirectedPacket) {
  header.flags = PacketHeader::kRedirected;
  Instant now{1000s};
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    TunnelCodec codec({"cluster", kSender, TunnelProtection::kEncrypt, seed}, keys);
    receiver.AdvanceTime(now += ReplayWindows::kPeriod);
    const Bytes bytes = SealPacket(codec);
    ASSERT_EQ(OpenDatagram(bytes), Kind::kPacket) << seed;
    ASSERT_EQ(OpenDatagram(bytes), Kind::kReplayed) << seed;
  }
}

// As in a region whose hosts share machines' addresses. The starts exceed the number of windows that are kept.
TEST_F(TunnelTest, ManyPeersThatRestartLoseNoDatagram) {
  constexpr uint32_t kPeerCount = 10'000, kPeersPerAddress = 74;
  Instant now{1000s};
  for (uint64_t seed = 0; seed < 2 * ReplayWindows::kMaxIdleWindowCount + kPeerCount; ++seed) {
    const uint32_t index = seed % kPeerCount;
    if (index == 0) receiver.AdvanceTime(now += ReplayWindows::kPeriod);
    const Endpoint address{100 + index / kPeersPerAddress, static_cast<uint16_t>(1 + index % kPeersPerAddress)};
    TunnelCodec codec({"cluster", address, TunnelProtection::kEncrypt, seed}, keys);
    const Bytes earlier = SealMessages(codec);
    ASSERT_EQ(OpenDatagram(receiver, SealPacket(codec), address), Kind::kPacket) << seed;
    ASSERT_EQ(OpenDatagram(receiver, earlier, address), Kind::kMessage) << seed;
  }
}

TEST_F(TunnelTest, RandomDelaysLoseNoTimelyDatagramAndAdmitNoDuplicate) {
  const auto state = std::make_shared<TunnelState>();
  TunnelCodec first({.cluster_id = "cluster", .address = kReceiver}, keys, state);
  TunnelCodec second({.cluster_id = "cluster", .address = kReceiver, .worker_index = 1}, keys, state);
  std::mt19937 random(1);
  std::vector<Bytes> datagrams;
  std::vector<Instant> send_times;
  std::multimap<Instant, size_t> arrivals;
  for (Instant now{1000s}; datagrams.size() < 40'000; now += random() % 1000 == 0 ? 5s : 1ms) {
    for (int copy = 0; copy < 2; ++copy)
      arrivals.emplace(now + std::chrono::seconds(random() % 4 == 0 ? random() % 90 : 0), datagrams.size());
    datagrams.push_back(SealPacket());
    send_times.push_back(now);
  }
  std::vector<bool> is_accepted(datagrams.size());
  size_t expired_count = 0;
  for (const auto& [now, index] : arrivals) {
    TunnelCodec& codec = random() % 2 == 0 ? first : second;
    codec.AdvanceTime(now);
    if (OpenDatagram(codec, datagrams[index]) == Kind::kPacket) {
      ASSERT_FALSE(is_accepted[index]) << index;
      is_accepted[index] = true;
    } else if (!is_accepted[index]) {
      ASSERT_GE(now - send_times[index], ReplayWindows::kMaxDelay) << index;
      ++expired_count;
    }
  }
  EXPECT_GT(expired_count, 0);
}

TEST(ReplayWindowsTest, ForgetsOnlyTheOldestIdleWindows) {
  ReplayWindows windows;
  const auto used_page = windows.FindOrAddPage({1, 0}, 0);
  used_page->AddSequence(0);
  windows.FindOrAddPage({2, 0}, 0)->AddSequence(0);
  windows.AdvanceTime(Instant(1s));
  for (uint64_t id = 0; id < 2 * ReplayWindows::kMaxIdleWindowCount; ++id) windows.FindOrAddPage({3, id}, 0);
  EXPECT_FALSE(windows.FindOrAddPage({1, 0}, 0)->AddSequence(0));
  EXPECT_TRUE(windows.FindOrAddPage({2, 0}, 0)->AddSequence(0));
}

TEST(ReplayWindowsTest, EndedSessionKeepsOnlyItsLastPage) {
  ReplayWindows windows;
  const std::weak_ptr first_page = windows.FindOrAddPage({1, 0}, 0);
  const std::weak_ptr last_page = windows.FindOrAddPage({1, 0}, 1);
  for (Instant now{}; now <= Instant(ReplayWindows::kMaxDelay); now += ReplayWindows::kPeriod) {
    EXPECT_FALSE(first_page.expired());
    windows.AdvanceTime(now);
  }
  EXPECT_TRUE(first_page.expired());
  EXPECT_FALSE(last_page.expired());
  EXPECT_EQ(windows.FindOrAddPage({1, 0}, 0), nullptr);
}

class UpgradeTest : public TunnelTest {
 protected:
  UpgradeTest() {
    sender.state().RaiseClusterVersion(policy::kPreviousClusterVersion);
    header.network = NetworkId{uint64_t{5} << kGenerationShift | 7};
  }
  void ExpectPreviousFormat(uint16_t added_flags = 0) {
    PacketHeader expected = header;
    expected.tenant = {};
    expected.flags |= added_flags;
    ExpectRoundTrip(expected);
  }
};

TEST_F(UpgradeTest, PreviousFormatKeepsEachMeaning) {
  ExpectPreviousFormat();
  header.send_time = kNoSendTime;
  header.entry_id = 0;
  header.flags |= PacketHeader::kRetransmittedSynAck;
  inner = builder.BuildTcp({1, 2, kTcpSyn | kTcpAck, 3, 4});
  ExpectPreviousFormat(PacketHeader::kUnsavedLocation);
  header.flags = PacketHeader::kHasInferredPorts | PacketHeader::kSynFragment;
  header.inferred_ports = {1, 2};
  header.inferred_protocol = IPPROTO_TCP;
  inner = SplitIntoFragments(builder.BuildTcp({1, 2, kTcpSyn}, Bytes(2000)), kOverlayMtu, 1).back();
  ExpectPreviousFormat(PacketHeader::kUnsavedLocation);
}

TEST_F(UpgradeTest, PreviousFormatIsAuthenticated) {
  for (const Bytes& original : {SealPacket(), SealMessages(sender)}) {
    EXPECT_LT(OpenDatagram(original), Kind::kMalformed);
    const size_t end = opened.payload.data() + opened.payload.size() - buffer.data();
    for (size_t index = 0; index < end; ++index) {
      Bytes bytes = original;
      bytes[index] ^= index == kGeneveFlagsOffset ? 0x40 : 1;
      EXPECT_EQ(OpenDatagram(bytes) < Kind::kMalformed, index == 7) << index;  // That byte is reserved.
    }
  }
}

TEST_F(UpgradeTest, PreviousFormatIsAcceptedOnceAfterTheRaise) {
  const std::array datagrams{SealPacket(), SealMessages(sender)};
  const auto count_accepted = [&](TunnelCodec& codec, Instant now) {
    codec.AdvanceTime(now);
    int count = 0;
    for (int index = 0; index < 6; ++index) count += OpenDatagram(codec, datagrams[index % 2]) != Kind::kReplayed;
    return count;
  };
  receiver.state().RaiseClusterVersion(policy::kPreviousClusterVersion);
  EXPECT_EQ(count_accepted(receiver, Instant(1s)), 6);
  receiver.state().RaiseClusterVersion(policy::kClusterVersion);
  EXPECT_EQ(count_accepted(receiver, Instant(60s)), 6) << "equal packets that were sent before the raise";
  EXPECT_EQ(count_accepted(receiver, Instant(62s)), 2);
  EXPECT_EQ(count_accepted(receiver, Instant(1h)), 0);
  inner = builder.BuildUdp(8, 10, {});
  EXPECT_EQ(OpenDatagram(SealPacket()), Kind::kPacket) << "the sender has missed the raise";

  TunnelCodec restarted{{"cluster", kReceiver}, keys};
  restarted.state().RaiseClusterVersion(policy::kClusterVersion);
  EXPECT_EQ(count_accepted(restarted, Instant(2h)), 2);
}

TEST_F(UpgradeTest, CutOffSwitchEncryptsOnceAPeerHasShownTheRaise) {
  ASSERT_EQ(OpenDatagram(sender, SealMessages(receiver, kSender), kReceiver), Kind::kMessage);
  EXPECT_TRUE(HasPreviousFormat(SealPacket())) << "the peer had no policy";
  receiver.state().RaiseClusterVersion(policy::kClusterVersion);
  ExpectPreviousFormat();
  ASSERT_EQ(OpenDatagram(sender, SealMessages(receiver, kSender), kReceiver), Kind::kMessage);
  sender.state().RaiseClusterVersion(policy::kPreviousClusterVersion);
  EXPECT_FALSE(ShowsSecret(SealPacket()) || ShowsSecret(SealMessages(sender)));
}

}  // namespace
}  // namespace epochwall::packet
