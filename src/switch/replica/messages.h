// Messages between switches. Those for one peer share datagrams. docs/formats.md has the bodies.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "switch/packet/tunnel.h"

namespace epochwall::replica {

enum class MessageType : uint8_t {
  kLeaseRequest = 1,
  kLeaseGrant = 2,
  // Release 0.3.0's forms of the flow messages below.
  kPreviousConfirmation = 3,
  kPreviousVerdictRequest = 4,
  kPreviousVerdict = 5,
  kAnnouncement = 6,
  kAnnouncementAck = 7,
  kPing = 8,
  kPong = 9,
  // See pipeline/announcement_recovery.h.
  kDenialQuery = 10,
  kDenialReport = 11,
  kCountRequest = 12,
  kCountAnswer = 13,
  kGatewayPing = 14,
  kGatewayPong = 15,
  // From a port's host to a holder.
  kOpen = 16,
  kPush = 17,
  kRead = 18,
  kLookup = 19,
  // From a holder to the port's host.
  kOpened = 24,
  kPushAck = 25,
  kReadAnswer = 26,
  kLookupAnswer = 27,
  kReject = 28,
  kFillRequest = 29,
  // From one end of a connection to the other. See pipeline/flow_message.h.
  kConfirmation = 48,
  kMissingEntry,
  kBlockedDatagram,
  kVerdictRequest,
  kVerdictAnswer,
  kListingQuery,
  kListingAnswer,
  kRefusedOpen,
  kRetentionQuery,
  kRetentionAnswer,
  kReplyQuery,
  kReplyAnswer,
  // Between gateways.
  kFirstFragment = 96,
  // From a host to a gateway, and back. See pipeline/hairpin.h.
  kHairpinQuery = 97,
  kHairpinAnswer = 98,
  // From a gateway that lags to the sender's host, and from there to the receiver's.
  kHairpinSourceQuery = 99,
  kHairpinSourceAnswer = 100,
  // Between the owners of an address. See pipeline/owner_locator.h.
  kOwnerQuery = 104,
  kOwnerAnswer = 105,
  // From a host that does not hear a gateway to one that it hears, and from there to the former.
  kDetourRequest = 106,
  kDetourOffer = 107,
};

// In the flags of a kGatewayPong: the gateway has a relay's lease, and all of its tenants.
inline constexpr uint8_t kGatewayHasRelay = 0x01;
// Release 0.4.0 has only the flag above, which stands for both of these.
inline constexpr uint8_t kGatewayAdmits = 0x02;
inline constexpr uint8_t kGatewayHasUplink = 0x04;

// A base class, so that it exists before the Writer that points into it.
struct MessageBuffer {
  MessageBuffer() {}  // NOLINT(modernize-use-equals-default): the default would zero `bytes`.

  std::array<uint8_t, packet::kMaxMessageBodySize - sizeof(uint16_t)> bytes;
};

// A message under construction.
class MessageWriter : private MessageBuffer, public packet::Writer {
 public:
  // The body starts with `fields`, of 8 bytes each.
  explicit MessageWriter(MessageType type, std::initializer_list<uint64_t> fields = {}) : Writer(bytes.data()) {
    Write<uint8_t>(static_cast<uint8_t>(type));
    for (const uint64_t field : fields) Write<uint64_t>(field);
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;

  bool HasRoom(size_t byte_count) const { return GetWritten().size() + byte_count <= bytes.size(); }
  void SetField(size_t index, uint64_t value) { packet::Store<uint64_t>(&bytes[1 + 8 * index], value); }
};

template <size_t kCount>
std::array<uint64_t, kCount> ReadFields(packet::Reader& body) {
  std::array<uint64_t, kCount> fields;
  for (uint64_t& field : fields) field = body.Read<uint64_t>();
  return fields;
}

// Returns false, and stops, if `payload` is malformed or `handle` returns false.
bool ForEachMessage(packet::ByteSpan payload, absl::FunctionRef<bool(MessageType, packet::Reader body)> handle);

class Outbox {
 public:
  using SendFunction = std::function<void(Endpoint peer, packet::ByteSpan payload)>;

  explicit Outbox(SendFunction send) : send_(std::move(send)) {}

  // Does nothing for a zero `peer`.
  void Add(Endpoint peer, packet::ByteSpan message);
  void Add(Endpoint peer, const MessageWriter& message) { Add(peer, message.GetWritten()); }
  void Flush();

 private:
  static constexpr size_t kMaxPeerCount = 32;

  struct Datagram {
    explicit Datagram(Endpoint peer) : peer(peer) {}

    Endpoint peer;
    size_t size = 0;
    std::array<uint8_t, packet::kMaxMessageBodySize> payload;
  };

  SendFunction send_;
  std::vector<Datagram> datagrams_;
};

}  // namespace epochwall::replica
