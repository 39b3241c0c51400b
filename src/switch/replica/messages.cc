#include "switch/replica/messages.h"

#include <algorithm>
#include <utility>

namespace epochwall::replica {

bool ForEachMessage(packet::ByteSpan payload, absl::FunctionRef<bool(MessageType, packet::Reader)> handle) {
  for (packet::Reader reader(payload); !reader.rest().empty();) {
    packet::Reader message(reader.ReadBytes(reader.Read<uint16_t>()));
    const auto type = static_cast<MessageType>(message.Read<uint8_t>());
    if (!message.is_valid() || !handle(type, message)) return false;
  }
  return true;
}

void Outbox::Add(Endpoint peer, packet::ByteSpan message) {
  if (peer == Endpoint{}) return;
  const auto found = std::ranges::find(datagrams_, peer, &Datagram::peer);
  const bool is_new_peer = found == datagrams_.end();
  if (is_new_peer && datagrams_.size() == kMaxPeerCount) Flush();
  Datagram& datagram = is_new_peer ? datagrams_.emplace_back(peer) : *found;
  if (datagram.size + sizeof(uint16_t) + message.size() > datagram.payload.size()) {
    send_(peer, {datagram.payload.data(), std::exchange(datagram.size, 0)});
  }
  packet::Writer writer(&datagram.payload[datagram.size]);
  writer.Write<uint16_t>(message.size());
  writer.WriteBytes(message);
  datagram.size += writer.GetWritten().size();
}

void Outbox::Flush() {
  for (const Datagram& datagram : datagrams_) send_(datagram.peer, {datagram.payload.data(), datagram.size});
  datagrams_.clear();
}

}  // namespace epochwall::replica
