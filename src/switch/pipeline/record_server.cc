#include "switch/pipeline/record_server.h"

#include "switch/pipeline/backup_stream.h"
#include "switch/pipeline/transfer.h"

namespace epochwall::datapath {
namespace {

using conntrack::MirrorId;
using conntrack::MirrorStore;
using conntrack::Record;

// Bounds the work of one request.
constexpr Slot kMaxSlotsPerFetch = 4096;

MirrorId ReadMirrorId(packet::Reader& body) { return {HostNumber{body.Read<uint64_t>()}, body.Read<uint64_t>()}; }

}  // namespace

bool RecordServer::HandlePush(Endpoint peer, packet::Reader body) {
  const MirrorId id = ReadMirrorId(body);
  const auto sequence = body.Read<uint64_t>();
  const auto sent_at = body.Read<uint64_t>();
  const conntrack::CopyDate date{body.Read<uint32_t>(), body.Read<uint64_t>(), Instant(Duration(sent_at))};
  if (!body.is_valid()) return false;
  conntrack::Mirror& mirror = mirrors_.FindOrCreate(id);
  // Without room there is no acknowledgement, and the owner turns to another switch.
  if (!mirrors_.WriteDate(id, mirror, sequence, date)) return true;
  while (!body.rest().empty()) {
    const auto slot = body.Read<uint32_t>();
    const packet::ByteSpan record = (slot & kSlotHasRecord) != 0 ? Record::ReadEncoded(body) : packet::ByteSpan{};
    if (!body.is_valid()) return false;
    if (!mirrors_.Write(id, mirror, slot & ~kSlotHasRecord, sequence, record)) return true;
  }
  MessageWriter ack;
  for (const uint64_t field : {id.stream, sequence, sent_at, mirror.instance}) ack.Write<uint64_t>(field);
  core_.context.SendMessage(peer, MessageType::kBackupAck, ack);
  return true;
}

bool RecordServer::HandleRelease(packet::Reader body) {
  const MirrorId id = ReadMirrorId(body);
  if (body.is_valid()) mirrors_.Erase(id);
  return body.is_valid();
}

void RecordServer::DescribeMirrors(HostNumber owner, bool has_push_times, MessageWriter& answer) const {
  for (const MirrorId id : mirrors_.ListMirrors(owner)) {
    if (!answer.HasRoom(sizeof(id.stream) + sizeof(Slot) + sizeof(conntrack::CopyDate))) break;
    const conntrack::Mirror& mirror = *mirrors_.Find(id);
    const conntrack::CopyDate date = mirrors_.ReadDate(mirror);
    answer.Write<uint64_t>(id.stream);
    answer.Write<uint32_t>(MirrorStore::GetSlotLimit(mirror));
    answer.Write<uint32_t>(date.history_clock);
    answer.Write<uint64_t>(date.push_clock);
    if (has_push_times) answer.Write<uint64_t>(date.push_time.time_since_epoch().count());
  }
}

void RecordServer::DescribePort(Endpoint peer, PortId id, MessageWriter& answer) {
  const Context& context = core_.context;
  LocalPort* port = core_.ports.Find(id);
  // A host that lost the tenant along with the port learns only from this request where the port went.
  if (port != nullptr && !port->IsBound() && context.store.FindPort(id) == nullptr) {
    port->moved_to = peer;
    core_.held.RequestReplay();
  }
  // The asker may have applied the migration long before it is committed, and until then a lease can still arrive.
  const bool is_bound = port != nullptr && port->IsBound();
  answer.Write<uint64_t>(0);
  answer.Write<uint32_t>(port == nullptr || port->entry_count == 0 ? 0 : core_.tracker.table().GetSlotLimit());
  answer.Write<uint32_t>(is_bound || context.has_unfetched_backups ? kMoreEntriesMayFollow : 0);
  // Entries of a port that can still open connections have no version. The start time tells this process's count from
  // another's.
  const bool has_version = port != nullptr && !(is_bound && context.CanAdmit(context.time.now));
  answer.Write<uint64_t>(
      has_version ? context.start_time.time_since_epoch().count() + port->unbound_epoch + port->install_count : 0);
}

bool RecordServer::HandleInventoryRequest(Endpoint peer, packet::Reader body) {
  MessageWriter answer;
  answer.Write<uint64_t>(body.Read<uint64_t>());
  const HostNumber owner{body.Read<uint64_t>()};
  const PortId port_id{body.Read<uint64_t>()};
  if (!body.is_valid()) return false;
  const bool has_push_times = port_id == PortId{} && body.Read<uint8_t>() >= kInventoryVersion;
  if (port_id == PortId{}) {
    DescribeMirrors(owner, has_push_times, answer);
  } else {
    DescribePort(peer, port_id, answer);
  }
  core_.context.SendMessage(peer, has_push_times ? MessageType::kMirrorInventory : MessageType::kInventory, answer);
  return true;
}

bool RecordServer::HandleFetchRequest(Endpoint peer, packet::Reader body) {
  const auto transfer_id = body.Read<uint64_t>();
  const conntrack::Mirror* mirror = mirrors_.Find(ReadMirrorId(body));
  const PortId port{body.Read<uint64_t>()};
  const auto begin = body.Read<uint32_t>();
  const auto end = body.Read<uint32_t>();
  if (!body.is_valid() || begin >= end) return false;

  const conntrack::Table& table = core_.tracker.table();
  constexpr size_t kAnswerHeaderSize = sizeof(transfer_id) + 2 * sizeof(Slot);
  MessageWriter records;
  Slot slot = begin;
  for (; slot < end && slot - begin < kMaxSlotsPerFetch && records.HasRoom(kAnswerHeaderSize + Record::kMaxSize);
       ++slot) {
    if (mirror != nullptr) {
      records.WriteBytes(mirrors_.Read(*mirror, slot));
    } else if (slot < table.GetSlotLimit() && table.IsLive(slot) && table.GetEntry(slot).port == port &&
               !core_.tracker.IsExpired(slot)) {
      Record::FromTable(table, slot).Write(records);
    }
  }
  MessageWriter answer;
  answer.Write<uint64_t>(transfer_id);
  answer.Write<uint32_t>(begin);
  answer.Write<uint32_t>(slot);
  answer.WriteBytes(records.GetWritten());
  core_.context.SendMessage(peer, MessageType::kFetchAnswer, answer);
  return true;
}

void RecordServer::EraseMirrorsOfRemovedHosts() {
  mirrors_.EraseOwnersIf([&](HostNumber owner) { return core_.context.store.FindHost(owner) == nullptr; });
}

}  // namespace epochwall::datapath
