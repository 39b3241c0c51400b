#include "switch/core/connection_scan.h"

#include "protocol/policy/assignment_number.h"
#include "switch/core/query_encoding.h"

namespace epochwall::vswitch {
namespace {

using datapath::ConnectionView;

constexpr uint32_t kMaxRecordCount = 10'000;

bool NamesRule(const datapath::VerdictRecord& verdict, RuleId rule) {
  return verdict.egress_rule == rule || verdict.ingress_rule == rule;
}

class ConnectionMatcher {
 public:
  explicit ConnectionMatcher(proto::ConnectionFilter filter)
      : filter_(std::move(filter)), prefix_(IpPrefix::Decode(filter_.prefix())) {
    if (!filter_.prefix().empty() && !prefix_) throw std::invalid_argument("filter.prefix is not an encoded prefix");
  }

  bool Matches(const ConnectionView& connection) const {
    return MatchesEndpoints(connection) && MatchesVerdict(connection);
  }

 private:
  bool MatchesEndpoints(const ConnectionView& connection) const {
    const packet::Tuple& tuple = connection.tuple;
    const PortId port{filter_.port()};
    const NetworkId network{filter_.network()};
    if (filter_.network() != 0 && connection.network != network && connection.responder_network != network)
      return false;
    if (filter_.port() != 0 && connection.initiator_port != port && connection.responder_port != port) return false;
    const std::optional<datapath::PublicEndView>& public_end = connection.public_end;
    if (prefix_ && !prefix_->Contains(tuple.source) && !prefix_->Contains(tuple.destination) &&
        !(public_end && prefix_->Contains(public_end->address)))
      return false;
    // As in a rule, `icmp` also stands for ICMPv6.
    const bool matches_icmp = filter_.protocol() == IPPROTO_ICMP && tuple.IsIcmp();
    if (filter_.has_protocol() && tuple.protocol != filter_.protocol() && !matches_icmp) return false;
    if (!filter_.has_l4_port()) return true;
    if (public_end && public_end->l4_port != 0 && public_end->l4_port == filter_.l4_port()) return true;
    return !tuple.IsIcmp() && (tuple.ports.src_port == filter_.l4_port() || tuple.ports.dst_port == filter_.l4_port());
  }

  bool MatchesVerdict(const ConnectionView& connection) const {
    const RuleId rule{filter_.rule()};
    if (filter_.has_blocked() && connection.verdict.allowed == filter_.blocked()) return false;
    return filter_.rule() == 0 || NamesRule(connection.admission, rule) || NamesRule(connection.verdict, rule);
  }

  const proto::ConnectionFilter filter_;
  const std::optional<IpPrefix> prefix_;
};

class ListingScan final : public ConnectionScan {
 public:
  explicit ListingScan(const proto::ConnectionQuery& query)
      : matcher_(query.filter()), limit_(std::min(query.limit(), kMaxRecordCount)) {}

  bool Matches(const ConnectionView& connection) const override { return matcher_.Matches(connection); }

  void Visit(const ConnectionView& connection) override {
    if (!Matches(connection)) return;
    if (result_.count() < limit_) *result_.add_records() = EncodeConnection(connection);
    result_.set_count(result_.count() + 1);
    if (!connection.verdict.allowed) result_.set_blocked_count(result_.blocked_count() + 1);
  }

  void MoveResultTo(proto::SwitchAnswer& answer) override { *answer.mutable_connections() = std::move(result_); }

 private:
  const ConnectionMatcher matcher_;
  const uint32_t limit_;
  proto::ConnectionAnswer result_;
};

class DeletionScan final : public ConnectionScan {
 public:
  DeletionScan(const proto::DeletionQuery& query, const policy::Store& store, bool is_restoring)
      : matcher_(query.filter()), initiator_host_{query.initiator_host()}, store_(store), is_restoring_(is_restoring) {}

  bool IsDeletion() const override { return true; }

  bool ShouldDelete(const ConnectionView& connection) override {
    // A connection that the outside has opened is listed at its responder's host.
    const policy::Port* const port = store_.FindPort(
        policy::IsAssignment(connection.initiator_port) ? connection.responder_port : connection.initiator_port);
    if (initiator_host_ != HostNumber{} && (!port || port->host_number != initiator_host_)) return false;
    // Both ends must match alike, so what only this end recorded is left out.
    const policy::Verdict verdict = policy::ComputeVerdictInScope(
        *store_.FindScope(connection.tenant), connection.initiator_port, connection.responder_port, connection.flow);
    ConnectionView current = connection;
    current.admission = {};
    current.verdict = {verdict.IsAllowed(), store_.applied_epoch(), verdict.egress_rule, verdict.ingress_rule};
    if (!matcher_.Matches(current)) return false;
    return true;
  }

  void MoveResultTo(proto::SwitchAnswer& answer) override {
    proto::DeletionAnswer& result = *answer.mutable_deletion();
    result.set_was_restoring(is_restoring_);
  }

 private:
  const ConnectionMatcher matcher_;
  const HostNumber initiator_host_;
  const policy::Store& store_;
  const bool is_restoring_;
};

class DryRunScan final : public ConnectionScan {
 public:
  DryRunScan(policy::Preview current_policy, policy::Preview edited_policy, uint32_t sample_limit)
      : current_policy_(std::move(current_policy)),
        policy_(std::move(edited_policy)),
        sample_limit_(std::min(sample_limit, kMaxRecordCount)) {}

  bool Matches(const ConnectionView& connection) const override {
    return FindDenial(connection) || IsMoved(connection);
  }

  void Visit(const ConnectionView& connection) override {
    const std::optional<policy::Verdict> verdict = FindDenial(connection);
    if (!verdict) return result_.set_moved_count(result_.moved_count() + (IsMoved(connection) ? 1 : 0));
    if (result_.denied_count() < sample_limit_) {
      proto::ConnectionRecord& sample = *result_.add_samples() = EncodeConnection(connection);
      *sample.mutable_verdict() = EncodeVerdict(*verdict, policy_.base_epoch());
    }
    result_.set_denied_count(result_.denied_count() + 1);
  }

  void MoveResultTo(proto::SwitchAnswer& answer) override { *answer.mutable_dry_run() = std::move(result_); }

 private:
  // The verdict after the edit, if that would end the connection.
  std::optional<policy::Verdict> FindDenial(const ConnectionView& connection) const {
    if (!connection.verdict.allowed || connection.state == "closed") return std::nullopt;
    const PortId responder = IsMoved(connection) ? FindReceiver(policy_, connection) : connection.responder_port;
    const policy::Verdict verdict = ComputeVerdict(policy_, connection, responder);
    if (verdict.IsAllowed() &&
        (IsBound(policy_, connection, responder) || !IsBound(current_policy_, connection, connection.responder_port)))
      return std::nullopt;
    // The connection's own verdict may depend on ports or rules that are newer than the copies of the policy.
    if (!ComputeVerdict(current_policy_, connection, connection.responder_port).IsAllowed()) return std::nullopt;
    return verdict;
  }

  // No edit moves a TCP connection.
  bool IsMoved(const ConnectionView& connection) const {
    if (!connection.verdict.allowed || connection.flow.protocol == IPPROTO_TCP) return false;
    const PortId new_receiver = FindReceiver(policy_, connection);
    return new_receiver != PortId{} && new_receiver != connection.responder_port &&
           FindReceiver(current_policy_, connection) == connection.responder_port;
  }

  static policy::Verdict ComputeVerdict(const policy::Preview& policy, const ConnectionView& connection,
                                        PortId responder) {
    return policy.ComputeVerdict(connection.tenant, connection.initiator_port, responder, connection.flow);
  }

  // Of the initiator's next datagram.
  static PortId FindReceiver(const policy::Preview& policy, const ConnectionView& connection) {
    return policy.FindResponder(connection.tenant, connection.initiator_port, connection.flow, connection.pinned_port);
  }

  static bool IsBound(const policy::Preview& policy, const ConnectionView& connection, PortId responder) {
    return policy.IsPortBound(connection.tenant, connection.initiator_port) &&
           policy.IsPortBound(connection.tenant, responder);
  }

  const policy::Preview current_policy_;
  const policy::Preview policy_;
  const uint32_t sample_limit_;
  proto::DryRunAnswer result_;
};

}  // namespace

std::unique_ptr<ConnectionScan> MakeListingScan(const proto::ConnectionQuery& query) {
  return std::make_unique<ListingScan>(query);
}

std::unique_ptr<ConnectionScan> MakeDeletionScan(const proto::DeletionQuery& query, const policy::Store& store,
                                                 bool is_restoring) {
  return std::make_unique<DeletionScan>(query, store, is_restoring);
}

std::unique_ptr<ConnectionScan> MakeDryRunScan(policy::Preview current_policy, policy::Preview edited_policy,
                                               uint32_t sample_limit) {
  return std::make_unique<DryRunScan>(std::move(current_policy), std::move(edited_policy), sample_limit);
}

}  // namespace epochwall::vswitch
