#include "switch/daemon/handover.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

namespace epochwall::vswitch {
namespace {

// A running switch that no successor replaces.
class HandoverClientTest : public testing::Test, private HandoverServer::Owner {
 protected:
  struct LastAttempt {};

  // Calls ClaimState on another thread, until it throws.
  void ClaimState(const std::function<bool(const proto::HandoverState&)>& catch_up) {
    auto result = std::async(std::launch::async, [&] { HandoverClient(address_, "test").ClaimState(catch_up); });
    while (result.wait_for(0s) != std::future_status::ready) loop_.RunUntil([] { return false; }, 1ms);
    result.get();
  }
  // The server's loop runs again only after it has taken the token back.
  void WaitUntilPredecessorContinues() {
    std::promise<void> continuation;
    loop_.Post([&] { continuation.set_value(); });
    continuation.get_future().wait();
  }

  size_t changed_page_count_ = 0;

 private:
  void MakeOffer(proto::HandoverOffer& offer, DescriptorList& /*descriptors*/) override {
    offer.set_identity(FormatOfferIdentity("test"));
    offer.set_segment_descriptor(offer.process_descriptor());
  }
  void FlushCache(std::function<void()> on_flushed) override { on_flushed(); }
  bool ExportState(proto::HandoverState& state, DescriptorList& /*descriptors*/) override {
    state.mutable_core()->mutable_unchanged_pages()->resize(changed_page_count_);
    return true;
  }
  std::string ExportBacklog() override { return {}; }
  void ExitAfterHandover(const FileDescriptor& /*successor*/) override {}
  void RestartAfterHandover(const std::string& /*pid_file*/) override {}

  const Endpoint address_{static_cast<uint32_t>(getpid()), 1};
  EventLoop loop_;
  HandoverServer server_{loop_, HandoverServer::Listen(address_), *this};
};

TEST_F(HandoverClientTest, AsksAgainIfTheCacheIsNewerThanAnExpiredOrDeclinedState) {
  for (const bool is_declined : {false, true}) {
    changed_page_count_ = is_declined ? 1000 : 0;
    int attempt_count = 0;
    const auto catch_up = [&](const proto::HandoverState&) {
      if (++attempt_count == 2) throw LastAttempt();
      if (!is_declined) WaitUntilPredecessorContinues();
      return false;
    };
    EXPECT_THROW(ClaimState(catch_up), LastAttempt);
  }
}

}  // namespace
}  // namespace epochwall::vswitch
