#include <gmock/gmock.h>

#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

// Two projects, with the security groups $0 and $1, make large writes that overlap and never pause.
class LockReservationTest : public testing::VirtualControlPlane {
 protected:
  static constexpr Duration kWriteTime = 200ms;

  void SetUp() override {
    StartAll();
    Send("secret", R"(POST /v2.0/address-groups {"address_group": {"id": "$9", "shared": true}})");
    for (size_t index = 0; index < tokens_.size(); ++index) {
      tokens_[index] = api::ReadResponseText(
          Send("secret", fmt::format(R"(POST /v1/projects {{"project": {{"name": "{}"}}}})", index)), "/project/token");
      Send(tokens_[index], fmt::format(R"(POST /v2.0/security-groups {{"security_group": {{"id": "${}"}}}})", index));
    }
    controllers[GetActiveIndex()]->task_time = kWriteTime;
    for (size_t index = 0; index < tokens_.size(); ++index) {
      // It refers to the shared group only while it runs. The spaces make it large.
      const std::string write = fmt::format(R"(POST /v1/transactions {{"operations": [
          {{"method": "POST", "path": "/v2.0/security-group-rules", "body": {{"security_group_rule":
            {{"id": "$2{0}", "security_group_id": "${0}", "direction": "ingress", "remote_address_group_id": "$9"}}}}}},
          {{"method": "DELETE", "path": "/v2.0/security-group-rules/$2{0}"}}]}}{1:8000})",
                                            index, "");
      for (int count = 0; count < 20; ++count) writes.push_back(SubmitText(tokens_[index], write));
      RunFor(kWriteTime / 2);
    }
  }

  PendingResponse SubmitText(const std::string& token, std::string_view text) {
    return Submit(GetActiveIndex(), api::MakeTestRequest(token, text));
  }
  HttpResponse Send(const std::string& token, std::string_view text) {
    return WaitForResponse(SubmitText(token, text));
  }
  void ExpectOperatorWrite(std::string_view text, Duration timeout) {
    const Instant start = network.now();
    EXPECT_LT(Send("secret", text).status, 300);
    EXPECT_LT(network.now() - start, timeout);
    for (const PendingResponse& write : writes) EXPECT_THAT(WaitForResponse(write).status, ::testing::AnyOf(200, 404));
  }

  std::vector<PendingResponse> writes;

 private:
  std::array<std::string, 2> tokens_;
};

TEST_F(LockReservationTest, AWriteToSeveralProjectsWaitsForOneWriteOfEach) {
  ExpectOperatorWrite(R"(POST /v1/transactions {"operations": [
      {"method": "PUT", "path": "/v2.0/security-groups/$0", "body": {"security_group": {"name": "new"}}},
      {"method": "PUT", "path": "/v2.0/security-groups/$1", "body": {"security_group": {"name": "new"}}}]})",
                      3 * kWriteTime);
}

TEST_F(LockReservationTest, OverlappingSharedLocksDoNotStarveADeletion) {
  ExpectOperatorWrite("DELETE /v2.0/address-groups/$9", 1s + 3 * kWriteTime);
}

}  // namespace
}  // namespace epochwall::sequencer
