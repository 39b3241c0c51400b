#include "switch/io/tun_backlog.h"

#include <numeric>

#include "proto/handover.pb.h"
#include "protocol/policy/assignment_number.h"
#include "switch/conntrack/record.h"
#include "switch/io/tun_offload.h"
#include "switch/io/tun_ports.h"
#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

using datapath::DeliveryRecord;
using datapath::DropReason;
using packet::AsBytes;
using Message = SlowTunWriters::Message;

constexpr size_t kMessageOverhead = 512;

void EncodeDeliveryRecord(const DeliveryRecord& record, proto::TunBacklog::Admission& encoded) {
  std::array<uint8_t, conntrack::Record::kMaxSize> key{};
  packet::Writer writer(key.data());
  conntrack::WriteKey(writer, record.key);
  encoded.set_binding(record.binding);
  encoded.set_remote_port(ToNumber(record.remote_port));
  encoded.set_key(key.data(), writer.GetWritten().size());
  encoded.set_orientations(record.orientations);
  encoded.set_has_entry(record.has_entry);
  encoded.set_epoch(record.epoch);
  encoded.set_boot_nanoseconds(record.time.time_since_epoch().count());
  encoded.set_hairpin_epoch(record.hairpin.epoch);
  encoded.set_hairpin_port(ToNumber(record.hairpin.port));
  encoded.set_hairpin_destination_l4_port(record.hairpin.destination_l4_port);
  encoded.set_hairpin_orientations(record.hairpin.orientations);
}

DeliveryRecord DecodeDeliveryRecord(PortId port, const proto::TunBacklog::Admission& encoded) {
  packet::Reader key(AsBytes(encoded.key()));
  // Any external frame of release 0.4.0 may be a hairpin, whose sender was judged no earlier than `epoch`.
  const bool may_omit_hairpin = !encoded.has_hairpin_epoch() && policy::IsAssignment(PortId{encoded.remote_port()});
  return {.port = port,
          .binding = encoded.binding(),
          .remote_port = PortId{encoded.remote_port()},
          .key = conntrack::ReadKey(key),
          .orientations = static_cast<uint8_t>(encoded.orientations()),
          .has_entry = encoded.has_entry(),
          .epoch = encoded.epoch(),
          .time = std::min(Instant(Duration(encoded.boot_nanoseconds())), BootClock::now()),
          .hairpin = {may_omit_hairpin ? encoded.epoch() : encoded.hairpin_epoch(), PortId{encoded.hairpin_port()},
                      static_cast<uint16_t>(encoded.hairpin_destination_l4_port()),
                      static_cast<uint8_t>(encoded.hairpin_orientations())}};
}

void EncodeMessage(const Message& message, proto::TunBacklog::Write& encoded) {
  encoded.set_tenant(ToNumber(message.tenant));
  encoded.set_port(ToNumber(message.device->port));
  encoded.set_data(message.bytes.data(), message.bytes.size());
  encoded.set_packet_count(message.packet_count);
  for (const DeliveryRecord& record : message.records) EncodeDeliveryRecord(record, *encoded.add_admissions());
}

Message DecodeMessage(const proto::TunBacklog::Write& encoded) {
  const PortId port{encoded.port()};
  const packet::ByteSpan bytes = AsBytes(encoded.data());
  // Only an error that the switch has built has no record, and it needs no lease.
  Message message{.tenant = TenantId{encoded.tenant()},
                  .bytes = {bytes.begin(), bytes.end()},
                  .first_frame = packet::BuildVmFrame(port, bytes.subspan(sizeof(OffloadHeader))),
                  .packet_count = encoded.packet_count(),
                  .lease_expiry = encoded.admissions().empty() ? Instant::max() : Instant()};
  for (const auto& record : encoded.admissions()) message.records.push_back(DecodeDeliveryRecord(port, record));
  return message;
}

// Without bytes, records and a lease, the message is only counted.
Message DecodeDrop(const proto::TunBacklog::Drop& encoded) {
  Message message{.tenant = TenantId{encoded.tenant()},
                  .first_frame = {encoded.first_frame().begin(), encoded.first_frame().end()},
                  .packet_count = encoded.packet_count(),
                  .lease_expiry = Instant::min()};
  for (size_t index = 0; index < datapath::kDropReasonCount; ++index) {
    const auto reason = static_cast<DropReason>(index);
    if (GetDropReasonName(reason) == encoded.reason()) message.refusal = reason;
  }
  return message;
}

// The next process lacks this one's DeletionLog. It checks the rules, which can be costly, and the lease itself.
std::optional<DropReason> FindRefusal(const Message& message, PacketProcessor& processor) {
  if (message.bytes.empty()) return message.refusal;  // From DecodeDrop.
  for (DeliveryRecord record : message.records) {
    record.epoch = lease::kInfiniteEpoch;
    const std::optional<DropReason> refusal = processor.RevalidateDelivery(record).drop_reason;
    if (refusal && refusal != DropReason::kLeaseExpired) return refusal;
  }
  return std::nullopt;
}

size_t GetChargedSize(const Message* message) { return message->bytes.size() + kMessageOverhead; }

// Returns the part of `max_size` that it has used. A refused message uses some too, because its check takes time.
size_t EncodeBacklog(const SlowTunWriters::Backlog& backlog, size_t max_size, PacketProcessor& processor,
                     proto::TunBacklog& encoded) {
  std::map<std::pair<PortId, DropReason>, proto::TunBacklog::Drop*> drops;
  size_t used_size = 0;
  for (const Message* message : backlog) {
    std::optional<DropReason> refusal = DropReason::kReceiveOverflow;
    if (used_size + GetChargedSize(message) <= max_size) {
      used_size += GetChargedSize(message);
      refusal = FindRefusal(*message, processor);
    }
    if (!refusal) {
      EncodeMessage(*message, *encoded.add_writes());
      continue;
    }
    proto::TunBacklog::Drop*& drop = drops[{message->device->port, *refusal}];
    if (drop == nullptr) {
      drop = encoded.add_drops();
      drop->set_tenant(ToNumber(message->tenant));
      drop->set_port(ToNumber(message->device->port));
      drop->set_reason(std::string(GetDropReasonName(*refusal)));
      drop->set_first_frame(message->first_frame.data(), message->first_frame.size());
    }
    drop->set_packet_count(drop->packet_count() + message->packet_count);
  }
  return used_size;
}

}  // namespace

std::string ExportTunBacklog(const SlowTunWriters& writers, PacketProcessor& processor, size_t max_size) {
  // Max-min fairness: in order of size, each tenant may use an equal share of the remaining size.
  std::multimap<size_t, SlowTunWriters::Backlog> backlogs;
  for (SlowTunWriters::Backlog& backlog : writers.ListBacklogs()) {
    const size_t size = std::transform_reduce(backlog.begin(), backlog.end(), size_t{0}, std::plus(), GetChargedSize);
    backlogs.emplace(size, std::move(backlog));
  }
  proto::TunBacklog encoded;
  size_t remaining_size = max_size;
  size_t remaining_count = backlogs.size();
  for (const auto& [size, backlog] : backlogs)
    remaining_size -= EncodeBacklog(backlog, remaining_size / remaining_count--, processor, encoded);
  return encoded.SerializeAsString();
}

void ImportTunBacklog(const std::string& bytes, SlowTunWriters& writers) {
  proto::TunBacklog backlog;
  if (!backlog.ParseFromString(bytes)) return;
  for (const auto& drop : backlog.drops()) writers.AddInheritedMessage(PortId{drop.port()}, DecodeDrop(drop));
  for (const auto& write : backlog.writes()) writers.AddInheritedMessage(PortId{write.port()}, DecodeMessage(write));
}

}  // namespace epochwall::vswitch
