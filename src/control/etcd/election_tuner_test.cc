#include "control/etcd/election_tuner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cli/cluster/certificate_authority.h"
#include "common/atomic_file.h"
#include "common/http_server.h"

namespace epochwall::etcd {
namespace {

TEST(ElectionTunerTest, CountsFailedElectionsAcrossMissingSamples) {
  EventLoop loop;
  int request_count = 0;
  const HttpServer server(loop, {.address = {INADDR_LOOPBACK, 0}}, [&](const HttpRequest&, const auto& respond) {
    if (++request_count % 2 == 0) return respond({503});
    respond({200,
             {},
             fmt::format("\netcd_server_has_leader 0\netcd_server_leader_changes_seen_total 1\n"
                         "etcd_disk_wal_fsync_duration_seconds_count {}\n",
                         request_count)});
  });
  proto::NodeConfig config;
  config.set_monitoring_address(server.GetLocalEndpoint().ToString());
  proto::EtcdMember& self = *config.mutable_etcd()->add_members();
  self.set_peer_address(config.monitoring_address());
  self.set_client_address(config.monitoring_address());
  proto::TlsFiles files;
  files.set_ca_file(::testing::TempDir() + "election-tuner-test-" + std::to_string(getpid()));
  WriteFileAtomically(files.ca_file(), cluster::CertificateAuthority::GenerateIdentity("test"));
  Client client(loop, config.etcd().members(), files, INADDR_LOOPBACK);
  std::filesystem::remove(files.ca_file());
  const Member member(config, 4);
  ElectionTuner tuner(member, loop, client);

  for (const Instant deadline = BootClock::now() + 30s; !tuner.NeedsRestart(std::nullopt); loop.RunFor(50ms))
    ASSERT_LT(BootClock::now(), deadline);
}

}  // namespace
}  // namespace epochwall::etcd
