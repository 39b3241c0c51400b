#include "control/api/identity/identity.h"

#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class IdentityTest : public CatalogTest {
 protected:
  HttpResponse LogIn(std::string_view method, const std::string& credentials, std::string_view scope = "null") {
    const std::string identity = fmt::format(R"({{"methods": ["{0}"], "{0}": {{{1}}}}})", method, credentials);
    return Send(anonymous_,
                fmt::format(R"(POST /v3/auth/tokens {{"auth": {{"identity": {}, "scope": {}}}}})", identity, scope));
  }
  HttpResponse LogInWithToken(const Project& project, std::string_view scope = "null") {
    return LogIn("token", fmt::format(R"("id": "{}")", project.token), scope);
  }
  HttpResponse ValidateToken(const Project& caller, const Project& subject) {
    return Send(caller, "GET /v3/auth/tokens", {{"x-subject-token", subject.token}});
  }
  std::string FormatCredential(std::string_view fields) const {
    return fmt::format(R"(POST {} {{"application_credential": {{{}}}}})", credentials_path_, fields);
  }
  // The result's `id` is the credential's.
  Project CreateCredential(const Project& caller, std::string_view fields, HttpHeaders headers = {}) {
    const HttpResponse response = Send(caller, FormatCredential(fields), std::move(headers));
    return {ReadResponseText(response, "/application_credential/id"),
            ReadResponseText(response, "/application_credential/secret")};
  }

  const Project anonymous_;
  const std::string credentials_path_ = fmt::format("/v3/users/{}/application_credentials", tenant_.id);
};

TEST_F(IdentityTest, EachMethodLogsInWithoutAnEpoch) {
  const Project credential = CreateCredential(tenant_, R"("name": "deploy")");
  const Epoch head = GetHead();
  for (const HttpResponse& response :
       {LogInWithToken(credential, R"({"project": {"name": "tenant", "domain": {"name": "Default"}}})"),
        LogIn("password", fmt::format(R"("user": {{"name": "tenant", "password": "{}"}})", credential.token)),
        LogIn("application_credential",
              fmt::format(R"("id": "{}", "secret": "{}")", credential.id, credential.token))}) {
    ASSERT_EQ(response.status, 201) << response.body;
    EXPECT_EQ(response.headers.at("X-Subject-Token"), credential.token);
    EXPECT_EQ(ReadResponseText(response, "/token/project/id"), tenant_.id);
    EXPECT_EQ(ReadResponseText(response, "/token/roles/0/name"), "member");
  }
  EXPECT_EQ(ReadResponseText(LogInWithToken(admin_), "/token/roles/0/name"), "admin");
  EXPECT_EQ(GetHead(), head);
}

TEST_F(IdentityTest, ALoginMustAgreeWithItsSecret) {
  const char* neighbour_scope = R"({"project": {"name": "neighbour"}})";
  EXPECT_THAT(LogInWithToken(tenant_, neighbour_scope), IsError(401, "neighbour"));
  EXPECT_THAT(LogInWithToken(admin_, neighbour_scope), IsError(401, "neighbour"));
  EXPECT_THAT(LogInWithToken(tenant_, R"({"system": {"all": true}})"), IsError(401, "system"));
  EXPECT_THAT(LogInWithToken(tenant_, R"({"project": {"domain": {"id": "other"}}})"), IsError(401, "other"));
  EXPECT_THAT(LogIn("password", fmt::format(R"("user": {{"id": "operator", "password": "{}"}})", tenant_.token)),
              IsError(401, "operator"));
  EXPECT_THAT(LogIn("application_credential", fmt::format(R"("id": "other", "secret": "{}")", tenant_.token)),
              IsError(401, "other"));
  EXPECT_THAT(LogInWithToken(anonymous_), IsError(401, "unknown"));
  EXPECT_THAT(LogIn("totp", ""), IsError(400, "totp"));
  EXPECT_THAT(LogIn("token", std::string(5000, ' ')), IsError(413, "4096"));
  EXPECT_THAT(Send("POST /v3/auth/tokens {}"), IsError(400, "auth"));
}

TEST_F(IdentityTest, AProjectSeesOnlyItself) {
  EXPECT_EQ(ValidateToken(tenant_, tenant_).status, 200);
  EXPECT_EQ(ReadResponseText(ValidateToken(admin_, tenant_), "/token/project/name"), "tenant");
  EXPECT_EQ(ValidateToken(neighbour_, tenant_).status, 404);
  EXPECT_EQ(ValidateToken(neighbour_, admin_).status, 404);
  EXPECT_EQ(ValidateToken(anonymous_, tenant_).status, 401);
  EXPECT_EQ(ListNames("/v3/projects"), "tenant");
  EXPECT_EQ(ListNames("/v3/users?name=neighbour"), "");
  for (const std::string& request :
       {"GET /v3/projects/" + tenant_.id, "GET " + credentials_path_, FormatCredential(R"("name": "deploy")")}) {
    EXPECT_EQ(Send(neighbour_, request).status, 404) << request;
  }
  EXPECT_EQ(Send(R"(POST /v3/projects {"project": {"name": "other"}})").status, 403);
  EXPECT_EQ(Send("DELETE /v3/projects/" + tenant_.id).status, 403);
}

TEST_F(IdentityTest, ListsAreFilteredAndPaginated) {
  EXPECT_EQ(ListField(admin_, "/v3/projects?enabled=True&limit=2", "name"), "operator tenant");
  EXPECT_THAT(ReadResponseText(Send(admin_, "GET /v3/projects?limit=2"), "/links/next"),
              testing::EndsWith("/v3/projects?limit=2&marker=" + tenant_.id));
  EXPECT_EQ(ListField(admin_, "/v3/projects?marker=" + tenant_.id, "name"), "neighbour");
  EXPECT_EQ(ListField(admin_, "/v3/projects?domain_id=other", "name"), "");
}

TEST_F(IdentityTest, ACredentialCannotExceedItsIssuer) {
  const Project restricted = CreateCredential(tenant_, R"("name": "restricted")");
  EXPECT_THAT(Send(restricted, FormatCredential(R"("name": "child")")), IsError(403, "restricted"));
  EXPECT_EQ(Send(restricted, fmt::format("POST /v1/projects/{}/tokens", tenant_.id)).status, 403);
  EXPECT_EQ(Send(restricted, fmt::format("DELETE {}/{}", credentials_path_, restricted.id)).status, 403);

  const Project parent =
      CreateCredential(tenant_, R"("name": "parent", "unrestricted": true, "expires_at": "2050-01-01")");
  for (const char* fields : {R"("name": "unlimited")", R"("name": "later", "expires_at": "2051-01-01")"}) {
    EXPECT_EQ(Call(parent, FormatCredential(fields)).at_pointer("/application_credential/expires_at"),
              "2050-01-01T00:00:00.000000");
  }
  EXPECT_THAT(Send(FormatCredential(R"("name": "other", "roles": [{"name": "admin"}])")), IsError(400, "admin"));
  EXPECT_THAT(Send(FormatCredential(R"("name": "other", "expires_at": "1960-01-01")")), IsError(400, "1960"));
  EXPECT_THAT(Send(FormatCredential(R"("name": "other", "secret": "chosen")")), IsError(400, "secret"));
  EXPECT_THAT(Send(FormatCredential(R"("name": "parent")")), IsError(409, "parent"));
}

TEST_F(IdentityTest, ARetryShowsTheSameSecretAndADeletionRevokesIt) {
  const HttpHeaders headers = {{"idempotency-key", "key"}};
  const Project credential = CreateCredential(tenant_, R"("name": "deploy")", headers);
  EXPECT_THAT(catalog_.GetLastRecord().SerializeAsString(), testing::Not(testing::HasSubstr(credential.token)));
  EXPECT_EQ(CreateCredential(tenant_, R"("name": "deploy")", headers).token, credential.token);
  Call(fmt::format("DELETE {}/{}", credentials_path_, credential.id));
  EXPECT_EQ(LogInWithToken(credential).status, 401);
}

TEST(EmptyCatalogTest, TheOperatorLogsInBeforeTheFirstWrite) {
  Catalog catalog(MakeTestOptions());
  const HttpRequest request =
      MakeTestRequest(kTestAdminToken, "GET /v3/auth/tokens", {{"x-subject-token", kTestAdminToken}});
  EXPECT_EQ(catalog.Execute(request, MakeTestTime({})).response.status, 200);
}

}  // namespace
}  // namespace epochwall::api
