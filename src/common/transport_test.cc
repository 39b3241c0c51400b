#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "common/atomic_file.h"
#include "common/http_client.h"
#include "common/http_codec.h"
#include "common/http_server.h"
#include "common/message_link.h"

namespace epochwall {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};

// A self-signed certificate serves as its own authority.
proto::TlsFiles CreateIdentity(const std::string& name) {
  const std::string path = fmt::format("{}epochwall-{}-{}.pem", testing::TempDir(), getpid(), name);
  const std::string command = fmt::format(
      "openssl req -x509 -newkey ed25519 -nodes -subj /CN={0}/OU=relay -addext subjectAltName=IP:127.0.0.1 "
      "-keyout {1} -out {1} 2>/dev/null",
      name, path);
  EXPECT_EQ(std::system(command.c_str()), 0);
  proto::TlsFiles files;
  files.set_ca_file(path);
  files.set_certificate_file(path);
  files.set_key_file(path);
  return files;
}

class TransportTest : public testing::Test {
 protected:
  ~TransportTest() override { std::filesystem::remove(files_.ca_file()); }

  EventLoop loop_;
  proto::TlsFiles files_ = CreateIdentity("relay-0");
  TlsContext tls_{files_};
};

TEST_F(TransportTest, LinkEchoesMessagesOfEverySizeInOrder) {
  std::unique_ptr<MessageLink> accepted;
  const MessageListener listener(loop_, tls_, kLoopback, [&](std::unique_ptr<MessageLink> link) {
    accepted = std::move(link);
    accepted->Start({.on_message = [&](std::string_view message) { accepted->Send(message); }});
  });
  std::vector<std::string> sent;
  std::vector<std::string> received;
  bool is_closed = false;
  const auto link = MessageLink::Connect(loop_, tls_, INADDR_LOOPBACK, listener.GetLocalEndpoint(),
                                         {.on_message = [&](std::string_view text) { received.emplace_back(text); },
                                          .on_close = [&](std::string_view) { is_closed = true; }});
  for (const size_t size : {0, 1, 16380, 16384, 16385, 3, 5'000'000, 40'000, 7}) {
    link->Send(sent.emplace_back(size, static_cast<char>('a' + sent.size())));
  }
  ASSERT_TRUE(loop_.RunUntil([&] { return received.size() == sent.size(); }, 30s));
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(accepted->peer().name, "relay-0");
  EXPECT_EQ(link->peer().role, "relay");
  accepted.reset();
  EXPECT_TRUE(loop_.RunUntil([&] { return is_closed; }, 30s));
}

TEST_F(TransportTest, OnlySmallWritesOfALinkHaveHighPriority) {
  std::unique_ptr<MessageLink> accepted;
  size_t message_count = 0;
  const MessageListener listener(loop_, tls_, kLoopback, [&](std::unique_ptr<MessageLink> link) {
    accepted = std::move(link);
    accepted->Start({.on_message = [&](std::string_view) { ++message_count; }});
  });
  const int descriptor = FileDescriptor(dup(STDERR_FILENO)).get();  // The lowest free one, which the link takes.
  const auto link = MessageLink::Connect(loop_, tls_, INADDR_LOOPBACK, listener.GetLocalEndpoint(), {});
  const auto get_option = [&](int level, int name) {
    int value = -1;
    socklen_t size = sizeof value;
    getsockopt(descriptor, level, name, &value, &size);
    return value;
  };
  for (const bool is_small : {true, false, true}) {
    message_count = 0;
    link->Send(std::string(is_small ? 1000 : 100'000, 'a'));
    ASSERT_TRUE(loop_.RunUntil([&] { return message_count == 1; }, 30s));
    EXPECT_EQ(get_option(IPPROTO_IP, IP_TOS) >> 2, is_small ? 40 : 0);
    EXPECT_EQ(get_option(SOL_SOCKET, SO_PRIORITY), is_small ? 6 : 0);
  }
}

TEST_F(TransportTest, ListenerRefusesAClientWithoutATrustedCertificate) {
  bool was_accepted = false;
  const MessageListener listener(loop_, tls_, kLoopback, [&](auto) { was_accepted = true; });
  proto::TlsFiles foreign = CreateIdentity("foreign");
  foreign.set_ca_file(files_.ca_file());
  proto::TlsFiles anonymous;
  anonymous.set_ca_file(files_.ca_file());
  for (const auto& files : {foreign, anonymous}) {
    TlsContext client_tls(files);
    bool is_closed = false;
    const auto link = MessageLink::Connect(loop_, client_tls, 0, listener.GetLocalEndpoint(),
                                           {.on_close = [&](std::string_view) { is_closed = true; }});
    EXPECT_TRUE(loop_.RunUntil([&] { return is_closed; }, 30s));
  }
  EXPECT_FALSE(was_accepted);
  std::filesystem::remove(foreign.key_file());
}

// A listener that trusts itself and two clients, each of which has a link to it.
class ReloadTest : public TransportTest {
 protected:
  struct Client {
    proto::TlsFiles files;
    std::optional<TlsContext> tls;
    std::unique_ptr<MessageLink> link;
    bool is_closed = false;
  };

  void SetUp() override {
    std::string authorities = ReadFile(files_.ca_file());
    for (Client& client : clients_) {
      client.files = CreateIdentity(&client == &clients_[0] ? "first" : "second");
      authorities += ReadFile(client.files.ca_file());
      client.files.set_ca_file(files_.ca_file());
      client.tls.emplace(client.files);
    }
    WriteFileAtomically(listener_files_.ca_file(), authorities);
    listener_.emplace(loop_, listener_tls_, kLoopback, [this](std::unique_ptr<MessageLink> link) {
      accepted_.emplace_back(std::move(link))->Start({});
    });
    for (Client& client : clients_) {
      client.link = MessageLink::Connect(loop_, *client.tls, 0, listener_->GetLocalEndpoint(),
                                         {.on_close = [&client](std::string_view) { client.is_closed = true; }});
    }
    ASSERT_TRUE(loop_.RunUntil([&] { return accepted_.size() == clients_.size(); }, 30s));
  }

  void TearDown() override {
    std::filesystem::remove(listener_files_.ca_file());
    for (const Client& client : clients_) std::filesystem::remove(client.files.key_file());
  }

  void ExpectOnlyTheFirstLinkToClose() {
    EXPECT_TRUE(loop_.RunUntil([&] { return clients_[0].is_closed; }, 30s));
    EXPECT_FALSE(loop_.RunUntil([&] { return clients_[1].is_closed; }, 5s));
  }

  proto::TlsFiles listener_files_ = [this] {
    proto::TlsFiles files = files_;
    files.set_ca_file(files_.ca_file() + ".authorities");
    return files;
  }();
  TlsContext listener_tls_{listener_files_};
  std::optional<MessageListener> listener_;
  std::vector<std::unique_ptr<MessageLink>> accepted_;
  std::array<Client, 2> clients_;
};

TEST_F(ReloadTest, LinkClosesWhenThePeersAuthorityIsWithdrawn) {
  WriteFileAtomically(listener_files_.ca_file(), ReadFile(clients_[1].files.certificate_file()));
  listener_tls_.Reload();
  ExpectOnlyTheFirstLinkToClose();
}

TEST_F(ReloadTest, LinkClosesWhenItsOwnCertificateIsReplaced) {
  CreateIdentity("first");
  for (Client& client : clients_) client.tls->Reload();
  ExpectOnlyTheFirstLinkToClose();
}

void EchoRequest(HttpRequest request, const HttpServer::Responder& respond) {
  if (request.target != "/never") respond({200, {{"X-Echo", request.headers["x-value"]}}, request.body});
}

TEST_F(TransportTest, HttpQueuesRequestsBehindThePoolLimit) {
  const HttpServer server(loop_, {.address = kLoopback, .tls = &tls_}, EchoRequest);
  HttpClient client(loop_, {.server = server.GetLocalEndpoint(), .tls = &tls_, .max_connection_count = 2});
  int response_count = 0;
  for (int index = 0; index < 20; ++index) {
    const std::string body(index * 10'000, 'x');
    client.Send({"POST", "/", {{"X-Value", "a\r\nInjected: 1"}}, body}, 30s, [&, body](HttpResponse response) {
      EXPECT_EQ(response.body, body);
      EXPECT_EQ(response.headers["x-echo"], "a  Injected: 1");
      ++response_count;
    });
  }
  EXPECT_TRUE(loop_.RunUntil([&] { return response_count == 20; }, 30s));
}

TEST_F(TransportTest, HttpEndpointsCanBeDestroyedAtAnyStageOfTheirHandshakes) {
  for (Duration timeout = 0us; timeout < 20ms; timeout += 500us) {
    const HttpServer server(loop_, {.address = kLoopback, .tls = &tls_, .max_connection_count = 4}, EchoRequest);
    HttpClient client(loop_, {.server = server.GetLocalEndpoint(), .tls = &tls_, .offloads_handshakes = true});
    EXPECT_EQ(client.SendAndWait({"GET", "/"}, 30s).status, 200);
    for (int index = 0; index < 8; ++index) client.Send({"GET", "/"}, 30s, [](const HttpResponse&) {});
    loop_.RunFor(timeout);
  }
}

TEST_F(TransportTest, HttpReportsLimitsAndTimeouts) {
  const HttpServer server(loop_, {.address = kLoopback, .max_body_bytes = 100}, EchoRequest);
  HttpClient client(loop_, {.server = server.GetLocalEndpoint()});
  EXPECT_EQ(client.SendAndWait({"POST", "/", {}, std::string(8'000'000, 'x')}, 30s).status, 413);
  EXPECT_EQ(client.SendAndWait({"GET", "/" + std::string(100'000, 'x')}, 30s).status, 431);
  EXPECT_EQ(client.SendAndWait({"GET", "/never"}, 20ms).status, 0);
  EXPECT_EQ(client.SendAndWait({"GET", "/"}, 30s).status, 200);
}

TEST_F(TransportTest, HttpServerDropsARequestThatWaitedThroughALongPause) {
  const HttpServer server(loop_, {.address = kLoopback, .io_timeout = 1s}, EchoRequest);
  EventLoop client_loop;
  HttpClient client(client_loop, {.server = server.GetLocalEndpoint()});
  const auto send_request = [&](Duration server_pause) {
    std::optional<int> status;
    client.Send({"POST", "/"}, 30s, [&](const HttpResponse& response) { status = response.status; });
    client_loop.RunFor(server_pause);
    while (!status) {
      loop_.RunFor(1ms);
      client_loop.RunFor(1ms);
    }
    return *status;
  };
  EXPECT_EQ(send_request(0s), 200);
  EXPECT_EQ(send_request(1s), 0);
}

TEST_F(TransportTest, HttpRequestThatArrivesAfterAPauseHasNoAge) {
  Instant arrival_time;
  const HttpServer server(loop_, {.address = kLoopback}, [&](const HttpRequest& request, const auto& respond) {
    arrival_time = request.arrival_time.value();
    respond({200});
  });
  HttpClient client(loop_, {.server = server.GetLocalEndpoint()});
  ASSERT_EQ(client.SendAndWait({"GET", "/"}, 30s).status, 200);
  const FileDescriptor unused_connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = server.GetLocalEndpoint().ToSocketAddress();
  ASSERT_EQ(connect(unused_connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  loop_.RunFor(100ms);
  std::this_thread::sleep_for(7s);  // The server checks for a pause every 5 s.
  loop_.RunFor(10ms);
  const Instant send_time = BootClock::now();
  ASSERT_EQ(client.SendAndWait({"GET", "/"}, 30s).status, 200);
  EXPECT_GE(arrival_time, send_time);

  arrival_time = {};
  const std::string_view first_request = "GET / HTTP/1.1\r\nHost: server\r\n\r\n";
  ASSERT_EQ(write(unused_connection.get(), first_request.data(), first_request.size()), std::ssize(first_request));
  while (arrival_time == Instant() && BootClock::now() < send_time + 30s) loop_.RunFor(1ms);
  EXPECT_GE(arrival_time, send_time);
}

TEST_F(TransportTest, HttpStallTimeoutEndsOnlyARequestWithoutProgress) {
  const HttpServer server(loop_, {.address = kLoopback}, [](const HttpRequest& request, const auto& respond) {
    if (request.target != "/never") respond({200, {}, std::string(1'500'000, 'x')});
  });
  HttpClient client(loop_, {.server = server.GetLocalEndpoint(), .stall_timeout = 500ms});
  EXPECT_TRUE(client.SendAndWait({"GET", "/never"}, 30s).body.ends_with("no response within 0.5 s"));
  // Each turn of the loop reads 16 KiB.
  Timer throttle(loop_);
  throttle.StartPeriodic(1us, [] { std::this_thread::sleep_for(10ms); });
  const Instant start = BootClock::now();
  EXPECT_EQ(client.SendAndWait({"GET", "/"}, 30s).status, 200);
  EXPECT_GT(BootClock::now() - start, 500ms);
}

TEST(HttpReaderTest, LimitsChunkExtensionsAndTrailers) {
  for (const char* prefix : {"1;extension=", "0\r\nTrailer: "}) {
    const std::string request = fmt::format("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{}{}\r\n\r\n", prefix,
                                            std::string(100'000, 'x'));
    HttpReader<true> reader;
    reader.StartMessage(100);
    boost::system::error_code error;
    constexpr size_t kReadBytes = 16384;
    for (size_t offset = 0; !error && offset < request.size(); offset += kReadBytes) {
      error = reader.Feed(std::string_view(request).substr(offset, kReadBytes));
    }
    EXPECT_EQ(error, boost::beast::http::error::header_limit);
  }
}

TEST_F(TransportTest, KeyOfAnotherAlgorithmIsRefused) {
  proto::TlsFiles files = files_;
  files.set_key_file(files_.key_file() + ".p256");
  const std::string command = "openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out " + files.key_file();
  ASSERT_EQ(std::system(command.c_str()), 0);
  EXPECT_THROW(TlsContext(files).Reload(), std::runtime_error);
  std::filesystem::remove(files.key_file());
}

TEST_F(TransportTest, HttpEvictsIdleConnectionsForNewClients) {
  const HttpServer server(loop_, {.address = kLoopback, .max_connection_count = 2}, EchoRequest);
  std::vector<std::unique_ptr<HttpClient>> clients;
  for (int index = 0; index < 5; ++index) {
    clients.push_back(std::make_unique<HttpClient>(loop_, HttpClient::Options{.server = server.GetLocalEndpoint()}));
    EXPECT_EQ(clients.back()->SendAndWait({"GET", "/"}, 30s).status, 200);
  }
  EXPECT_EQ(clients.front()->SendAndWait({"GET", "/"}, 30s).status, 200);
}

}  // namespace
}  // namespace epochwall
