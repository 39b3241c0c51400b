// The boundary between the sans-I/O ends of control links and what carries their messages: LinkDriver in the daemons,
// a virtual network in tests. A link delivers whole messages in order until it closes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/strings/cord.h"
#include "common/clock.h"
#include "common/roles.h"
#include "common/tls_context.h"
#include "proto/policy.pb.h"

namespace epochwall::replication {

// Never reused by a transport.
enum class LinkId : uint64_t { kNone = 0 };

// No call re-enters the LinkEndpoint. Send and Close ignore a link that has closed.
class LinkTransport {
 public:
  virtual ~LinkTransport() = default;

  // Send may follow at once. The link closes unless the peer proves to be the relay of that name.
  virtual LinkId Connect(const proto::Relay& relay) = 0;
  virtual void Send(LinkId link, std::string_view message) = 0;
  // Returns how many bytes that puts on the network, which may be fewer if the receiver has some of them.
  virtual size_t SendCord(LinkId link, const absl::Cord& message) {
    Send(link, std::string(message));
    return message.size();
  }
  // A transport that queues messages can keep one copy for all of `links`.
  virtual void SendToAll(const std::vector<LinkId>& links, std::string&& message) {
    for (const LinkId link : links) Send(link, message);
  }
  // No event follows for `link`. Messages that were sent may be lost.
  virtual void Close(LinkId link) = 0;
  // The transport's own estimate, which is known long before a link opens. Zero while the peer has not answered.
  virtual Duration GetRoundTripTime(LinkId /*link*/) { return {}; }
  // Whether the network is slow to deliver what was sent, as opposed to the peer being slow to read it.
  virtual bool IsNetworkSlow(LinkId /*link*/) { return false; }
  // Of the links that this end has opened, the one that carries its leases. Only it is worth redundant packets.
  virtual void SetPrimaryLink(LinkId /*link*/) {}
  // The peer has set ControlMessage.reads_compressed_messages.
  virtual void AllowCompression(LinkId /*link*/) {}
};

class LinkEndpoint {
 public:
  virtual ~LinkEndpoint() = default;

  // Only a relay accepts links.
  virtual void HandleAccept(Instant /*now*/, LinkId /*link*/, const PeerIdentity& /*peer*/) {}
  virtual void HandleMessage(Instant now, LinkId link, std::string_view message) = 0;
  // Also reports a failure to connect.
  virtual void HandleClose(Instant now, LinkId link) = 0;
  // Does the work that is due, and returns when to call it next; `now` means after other ready events.
  // Call it at the start, after each batch of the events above, and at the returned time.
  virtual Instant Poll(Instant now) = 0;
};

}  // namespace epochwall::replication
