#include "control/etcd/forced_start.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "common/atomic_file.h"
#include "control/etcd/client.h"
#include "control/etcd/process.h"
#include "control/sequencer/store_layout.h"
#include "protocol/replication/head_encoding.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kCallTimeout = 5s;
constexpr int kMaxBarrierCount = 100;
// etcd writes a snapshot's file before the log record that makes it valid, so the newest files may not count yet.
constexpr int kMinSnapshotCount = 3;

// Inside the data directory, so that it is discarded with the data.
std::filesystem::path GetUnfinishedMarkerFile(const Member& member) {
  return member.GetDataDirectory() / "forced-start";
}

Endpoint FindUnusedEndpoint(uint32_t address) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor acceptor(context, {boost::asio::ip::address_v4(address), 0});
  return {address, acceptor.local_endpoint().port()};
}

// The other members are gone. If this one lacks space, its maintenance raises the alarm again.
void ClearAlarms(Client& client, const Member& member) {
  const auto response = client.CallAndWait(member.index(), kAlarm, {}, kCallTimeout);
  if (!response) return;
  for (const auto& alarm : response->alarms()) {
    rpc::AlarmRequest request;
    request.set_action(rpc::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(alarm.alarm());
    client.CallAndWait(member.index(), kAlarm, request, kCallTimeout);
  }
}

int64_t CountSnapshots(const Member& member) {
  return std::ranges::count_if(std::filesystem::directory_iterator(member.GetDataDirectory() / "member" / "snap"),
                               [](const auto& file) { return file.path().extension() == ".snap"; });
}

// etcd truncates the log at its stored commit index, which after a crash can be behind the database. It then ignores
// new entries up to the database's index, and a member that replayed the log would get another database. After a
// snapshot, members copy the database instead.
void TakeSnapshots(EventLoop& loop, Client& client, const Member& member) {
  for (int attempt = 0; attempt < kMaxBarrierCount; ++attempt) {
    ClearAlarms(client, member);
    const bool is_applied =
        client.CallAndWait(member.index(), kDeleteRange, MakeBarrierRequest(), kCallTimeout).has_value();
    if (is_applied && CountSnapshots(member) >= kMinSnapshotCount) return;
    loop.RunFor(kPollInterval);
  }
  throw std::runtime_error("etcd took no snapshot after it became a cluster of one; check its disk and start it again");
}

bool WriteHistoryLoss(Client& client, const Member& member) {
  rpc::RangeRequest read;
  read.set_key(sequencer::kHeadKey);
  const auto stored = client.CallAndWait(member.index(), kRange, read, kCallTimeout);
  if (!stored) return false;
  proto::StoreHead head;
  if (stored->kvs().empty()) {
    head.set_cluster_id(member.config().cluster_id());
  } else if (replication::IsHeadDamaged(stored->kvs(0).value()) || !head.ParseFromString(stored->kvs(0).value())) {
    return true;  // That stops edits until a restore too.
  }
  head.set_format_version(std::max(head.format_version(), sequencer::kCompatibleStoreFormatVersion));
  head.set_sequence(head.sequence() + 1);
  head.mutable_history_loss()->set_is_forced(true);
  rpc::PutRequest write;
  write.set_key(sequencer::kHeadKey);
  write.set_value(replication::EncodeHead(head));
  // Before 3.4.21, a cluster of one may answer before it has synced the write, but not before it has synced the last.
  return client.CallAndWait(member.index(), kPut, write, kCallTimeout) &&
         client.CallAndWait(member.index(), kDeleteRange, MakeBarrierRequest(), kCallTimeout);
}

}  // namespace

bool IsForcedStartUnfinished(const Member& member) { return std::filesystem::exists(GetUnfinishedMarkerFile(member)); }

void ForceNewCluster(EventLoop& loop, const Member& member) {
  WriteFileAtomically(GetUnfinishedMarkerFile(member), "");
  proto::NodeConfig config = member.config();
  config.mutable_etcd()
      ->mutable_members(member.index())
      ->set_client_address(FindUnusedEndpoint(member.local_address()).ToString());
  Client client(loop, config.etcd().members(), config.tls(), member.local_address());
  std::vector<std::string> arguments =
      Member(config, member.minor_version())
          .BuildCommandLine({InitialCluster::Mode::kForceNew, member.ListAllIndexes()});
  arguments.emplace_back("--snapshot-count=1");  // The last occurrence of a flag counts.
  EtcdChild child(std::move(arguments));
  while (!client.CallAndWait(member.index(), kStatus, {}, kCallTimeout)) {
    if (child.HasExited()) throw std::runtime_error("etcd exited while it became a cluster of one");
    loop.RunFor(kPollInterval);
  }
  TakeSnapshots(loop, client, member);
  if (!WriteHistoryLoss(client, member)) {
    throw std::runtime_error("etcd refused to record the forced start; if its database is full, raise quota_bytes");
  }
  std::filesystem::remove(GetUnfinishedMarkerFile(member));
}

}  // namespace epochwall::etcd
