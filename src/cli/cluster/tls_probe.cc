#include "cli/cluster/tls_probe.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "common/tls_context.h"

namespace epochwall::cluster {
namespace {

namespace asio = boost::asio;

template <typename Object>
std::string EncodeDer(int (*encode)(const Object*, unsigned char**), const Object* object) {
  std::string bytes(std::max(encode(object, nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  encode(object, &output);
  return bytes;
}

ServerCredentials EncodeCredentials(const X509* certificate, const STACK_OF(X509_NAME) * names) {
  ServerCredentials credentials{EncodeDer(i2d_X509, certificate)};
  for (int index = 0; index < sk_X509_NAME_num(names); ++index) {
    credentials.authority_names.insert(EncodeDer<X509_NAME>(i2d_X509_NAME, sk_X509_NAME_value(names, index)));
  }
  return credentials;
}

}  // namespace

std::optional<ServerCredentials> ProbeServerCredentials(Endpoint server, Duration timeout) {
  asio::io_context loop;
  asio::ssl::context context(asio::ssl::context::tls_client);
  asio::ssl::stream<asio::ip::tcp::socket> stream(loop, context);
  bool is_finished = false;
  stream.next_layer().async_connect({asio::ip::address_v4(server.address), server.port},
                                    [&](boost::system::error_code error) {
                                      if (!error)
                                        stream.async_handshake(asio::ssl::stream_base::client,
                                                               [&](boost::system::error_code) { is_finished = true; });
                                    });
  loop.run_for(timeout);
  const X509* certificate = SSL_get0_peer_certificate(stream.native_handle());
  if (!is_finished || certificate == nullptr) return std::nullopt;
  return EncodeCredentials(certificate, SSL_get0_peer_CA_list(stream.native_handle()));
}

ServerCredentials ReadServerCredentials(const proto::TlsFiles& files) {
  const auto context = TlsContext(files).GetAsioContext();
  SSL_CTX* const handle = context->native_handle();
  SSL_CTX_set0_CA_list(handle, SSL_load_client_CA_file(files.ca_file().c_str()));
  return EncodeCredentials(SSL_CTX_get0_certificate(handle), SSL_CTX_get0_CA_list(handle));
}

}  // namespace epochwall::cluster
