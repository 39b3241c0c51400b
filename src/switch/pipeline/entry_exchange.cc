#include "switch/pipeline/entry_exchange.h"

namespace epochwall::datapath {
namespace {

using conntrack::Key;
using conntrack::Record;

// In an answer's record, this flag asks for the receiver's entry in return.
constexpr uint16_t kExpectsAnswer = Entry::kRestored;

// The same connection as its other end records it. Only flags that mean the same at both ends carry over.
Record ReverseRecord(const Record& record) {
  constexpr unsigned kSharedFlags = Entry::kOpening | Entry::kGuessed | Entry::kEstablished | Entry::kReset |
                                    Entry::kResetInSequence | Entry::kHasPosition | Entry::kRebuilt;
  constexpr unsigned kFinFlags = Entry::kLocalFin | Entry::kRemoteFin | Entry::kLocalFinAcked | Entry::kRemoteFinAcked;
  const unsigned mask = kSharedFlags | ((record.flags & kFinFlags) == kFinFlags ? kFinFlags : 0);
  return {Key::FromTuple(record.remote_port, record.key.ToTuple().Reverse()), record.key.port,
          static_cast<uint16_t>((record.flags & mask) | (~record.flags & Entry::kInitiator)),
          record.key.IsTcp() ? conntrack::ReversePosition(record.origin) : record.origin, record.admission_epoch};
}

}  // namespace

void EntryExchange::Send(Endpoint peer, MessageType type, const MessageWriter& body) {
  if (peer == context_.address) {
    HandleMessage(peer, type, packet::Reader(body.GetWritten()));
  } else if (peer != Endpoint{}) {
    context_.SendMessage(peer, type, body);
  }
}

void EntryExchange::RequestEntry(Endpoint peer, const LocalPort& port, const Key& key, PortId remote_port) {
  if (!port.limiter.IsOpen(context_.time.now)) return;
  MessageWriter body;
  ReverseRecord({key, remote_port}).Write(body);
  Send(peer, MessageType::kEntryRequest, body);
}

void EntryExchange::SendEntry(Endpoint peer, Slot slot, bool expects_answer) {
  const Entry& entry = tracker_.table().GetEntry(slot);
  MessageWriter body;
  Record record = ReverseRecord(Record::FromTable(tracker_.table(), slot));
  if (expects_answer) record.flags |= kExpectsAnswer;
  record.Write(body);
  // A fresh stamp would let a host that the port has left go on sending for it.
  body.Write<uint64_t>(entry.IsAllowed() && peer == entry.GetPeer() ? tracker_.GetEffectiveEpoch(entry) : 0);
  Send(peer, MessageType::kEntryAnswer, body);
}

void EntryExchange::SendNoEntry(Endpoint peer, PortId remote_port) {
  MessageWriter body;
  body.Write<uint64_t>(ToNumber(remote_port));
  Send(peer, MessageType::kNoEntry, body);
}

bool EntryExchange::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  if (type == MessageType::kNoEntry) {
    LocalPort* port = ports_.FindBound(PortId{body.Read<uint64_t>()});
    if (port != nullptr) port->limiter.CountNegativeAnswer(context_.time.now);
    return body.is_valid();
  }
  const Record record = Record::Read(body);
  const Epoch stamp = type == MessageType::kEntryAnswer ? body.Read<uint64_t>() : 0;
  if (!body.is_valid()) return false;
  if (type == MessageType::kEntryRequest) {
    HandleRequest(peer, record);
  } else {
    HandleAnswer(peer, record, stamp);
  }
  return true;
}

void EntryExchange::HandleRequest(Endpoint peer, const Record& record) {
  LocalPort* port = ports_.FindBound(record.key.port);
  if (port == nullptr) return;
  const HashedKey key = tracker_.table().Hash(record.key);
  bool has_entry = false;
  for (const Slot slot : tracker_.table().FindAll(key)) {
    // If the port talks to itself, the previous answer may have erased this entry.
    if (!tracker_.table().IsLive(slot)) continue;
    if (tracker_.table().GetEntry(slot).remote_port != record.remote_port ||
        tracker_.Revalidate(*port, slot) == kNoSlot)
      continue;
    has_entry = true;
    SendEntry(peer, slot);
  }
  if (!has_entry && !IsRecovering(context_, *port)) SendNoEntry(peer, record.remote_port);
}

void EntryExchange::HandleAnswer(Endpoint peer, const Record& record, Epoch stamp) {
  LocalPort* port = ports_.FindBound(record.key.port);
  if (port == nullptr) return;
  const HashedKey key = tracker_.table().Hash(record.key);
  const Claim claim{record.remote_port, record.flags, record.origin, record.admission_epoch, stamp, peer};
  Slot slot = kNoSlot;
  if (key.key.IsTcp()) {
    slot = reconciler_.MergeTcpRecord(*port, key, claim).slot;
  } else {
    slot = tracker_.FindCurrent(*port, key);
    if (DeferGuess(context_, *port, slot, claim)) return;
    slot = reconciler_.Merge(*port, {key, slot}, claim).slot;
  }
  held_.RequestReplay();
  if ((record.flags & kExpectsAnswer) == 0) return;
  if (slot != kNoSlot) SendEntry(peer, slot);
  // A TCP record may dispute the entry that this end uses.
  const Slot primary = tracker_.FindCurrent(*port, key);
  if (primary != kNoSlot && primary != slot && tracker_.table().GetEntry(primary).remote_port == record.remote_port)
    SendEntry(peer, primary);
}

}  // namespace epochwall::datapath
