#include "ledger.h"

namespace epochwall::simulator {

Connection& Ledger::GetConnection(size_t flow, Side side, PortId port, PortId remote_port) {
  const ConnectionKey key{flow, {side == 0 ? port : remote_port, side == 0 ? remote_port : port}};
  const auto [position, is_new] = connections_.try_emplace(key);
  Connection& connection = position->second;
  if (!is_new) return connection;
  static_cast<ConnectionKey&>(connection) = key;
  connection.protocol = vms_.record().flows[flow].protocol;
  for (const Side each : kSides) {
    connection.vms[each] = {editor_.ports().at(key.ports[each]), vms_.record().flows[flow].addresses[each]};
  }
  return connection;
}

std::vector<const Connection*> Ledger::ListConnections(size_t flow, Side side, PortId port) const {
  std::vector<const Connection*> matches;
  for (auto item = connections_.lower_bound({flow}); item != connections_.end() && item->first.flow == flow; ++item) {
    if (item->first.ports[side] == port) matches.push_back(&item->second);
  }
  return matches;
}

Openers Ledger::GetPossiblyAllowed(const Connection& connection, RealTime time) const {
  Openers openers = 0;
  for (const Side side : kSides) {
    if (editor_.history().MayAllow(time, connection.vms[side], connection.vms[1 - side])) openers |= GetOpener(side);
  }
  return openers;
}

Openers Ledger::GetSurelyAllowed(const Connection& connection, Interval interval) const {
  Openers openers = 0;
  for (const Side side : kSides) {
    if (editor_.history().MustAllow(interval.start, interval.end, connection.vms[side], connection.vms[1 - side])) {
      openers |= GetOpener(side);
    }
  }
  return openers;
}

void Ledger::ReportViolation(const std::string& check, const Connection& connection, Side side,
                             std::string_view detail) const {
  world_.ReportViolation(
      check, world_.now(),
      fmt::format("flow {} side {} port {}: {}", connection.flow, side, ToNumber(connection.ports[side]), detail));
}

}  // namespace epochwall::simulator
