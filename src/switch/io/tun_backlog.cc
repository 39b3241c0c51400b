#include "switch/io/tun_backlog.h"

#include "proto/handover.pb.h"
#include "switch/conntrack/record.h"
#include "switch/io/tun_offload.h"
#include "switch/io/tun_ports.h"
#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

using datapath::Admission;
using packet::AsBytes;
using Message = SlowTunWriters::Message;

// Every tenant's packets wait during the copy, so the tenants with a backlog divide this size equally.
constexpr size_t kMaxBacklogSize = 64 << 20;
constexpr size_t kMessageOverhead = 512;

void EncodeAdmission(const Admission& admission, proto::TunBacklog::Admission& encoded) {
  std::array<uint8_t, conntrack::Record::kMaxSize> key{};
  packet::Writer writer(key.data());
  conntrack::WriteKey(writer, admission.key);
  encoded.set_binding(admission.binding);
  encoded.set_remote_port(ToNumber(admission.remote_port));
  encoded.set_key(key.data(), writer.GetWritten().size());
  encoded.set_orientations(admission.orientations);
  encoded.set_has_entry(admission.has_entry);
  encoded.set_epoch(admission.epoch);
  encoded.set_boot_nanoseconds(admission.time.time_since_epoch().count());
}

Admission DecodeAdmission(PortId port, const proto::TunBacklog::Admission& encoded) {
  packet::Reader key(AsBytes(encoded.key()));
  return {.port = port,
          .binding = encoded.binding(),
          .remote_port = PortId{encoded.remote_port()},
          .key = conntrack::ReadKey(key),
          .orientations = static_cast<uint8_t>(encoded.orientations()),
          .has_entry = encoded.has_entry(),
          .epoch = encoded.epoch(),
          .time = std::min(Instant(Duration(encoded.boot_nanoseconds())), BootClock::now())};
}

void EncodeMessage(const Message& message, proto::TunBacklog::Write& encoded) {
  encoded.set_tenant(ToNumber(message.tenant));
  encoded.set_port(ToNumber(message.device->port));
  encoded.set_data(message.bytes.data(), message.bytes.size());
  encoded.set_packet_count(message.packet_count);
  for (const Admission& admission : message.admissions) EncodeAdmission(admission, *encoded.add_admissions());
}

Message DecodeMessage(const proto::TunBacklog::Write& encoded) {
  const PortId port{encoded.port()};
  const packet::ByteSpan bytes = AsBytes(encoded.data());
  // Only an error that the switch has built has no admission, and it needs no lease.
  Message message{.tenant = TenantId{encoded.tenant()},
                  .bytes = {bytes.begin(), bytes.end()},
                  .first_frame = packet::BuildVmFrame(port, bytes.subspan(sizeof(OffloadHeader))),
                  .packet_count = encoded.packet_count(),
                  .lease_expiry = encoded.admissions().empty() ? Instant::max() : Instant()};
  for (const auto& admission : encoded.admissions()) message.admissions.push_back(DecodeAdmission(port, admission));
  return message;
}

// The next process lacks this one's DeletionLog. It checks the rules, which can be costly, and the lease itself.
bool IsRefused(const Message& message, PacketProcessor& processor) {
  return std::ranges::any_of(message.admissions, [&](Admission admission) {
    admission.epoch = lease::kInfiniteEpoch;
    const std::optional<datapath::DropReason> refusal = processor.Readmit(admission).refusal;
    return refusal && refusal != datapath::DropReason::kLeaseExpired;
  });
}

}  // namespace

std::string ExportTunBacklog(const SlowTunWriters& writers, PacketProcessor& processor) {
  proto::TunBacklog encoded;
  const std::vector<SlowTunWriters::Backlog> backlogs = writers.ListBacklogs();
  for (const SlowTunWriters::Backlog& backlog : backlogs) {
    size_t size = 0;
    for (const Message* message : backlog) {
      size += message->bytes.size() + kMessageOverhead;
      if (size > kMaxBacklogSize / backlogs.size()) break;
      if (!IsRefused(*message, processor)) EncodeMessage(*message, *encoded.add_writes());
    }
  }
  return encoded.SerializeAsString();
}

void ImportTunBacklog(const std::string& bytes, SlowTunWriters& writers) {
  proto::TunBacklog backlog;
  if (!backlog.ParseFromString(bytes)) return;
  for (const auto& write : backlog.writes()) writers.AddInheritedMessage(PortId{write.port()}, DecodeMessage(write));
}

}  // namespace epochwall::vswitch
