// Carries reports, queries and placement requests between a controller and the relays that have lost it, for the
// switches that reach no other relay. Records and leases need no proxy: relays get those from each other.
#pragma once

#include <map>

#include "protocol/replication/messages.h"
#include "protocol/replication/query_routes.h"

namespace epochwall::relay {

class ControllerProxy {
 public:
  explicit ControllerProxy(replication::FragmentSender& sender) : sender_(sender) {}

  // Moves the reports and placement requests out of `message`.
  static proto::ControlMessage TakeHostMessages(proto::ControlMessage& message);

  // The relay on `link` is served for a few rounds after each call.
  void AddClient(Instant now, replication::LinkId link);
  void RemoveLink(replication::LinkId link);
  void ForwardToClients(Instant now, replication::LinkId controller_link, const proto::ControlMessage& message);
  void ForwardAnswer(proto::RoutedQuery& answer);

 private:
  replication::FragmentSender& sender_;
  std::map<replication::LinkId, Instant> client_expiries_;
  replication::QueryRoutes query_routes_;
};

}  // namespace epochwall::relay
