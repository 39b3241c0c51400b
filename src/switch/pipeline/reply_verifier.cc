#include "switch/pipeline/reply_verifier.h"

#include "protocol/policy/cluster_version.h"
#include "switch/conntrack/lifetime.h"

namespace epochwall::datapath {
namespace {

constexpr uint32_t kPeriodSeconds = 10;
static_assert(2 * kPeriodSeconds < conntrack::kMinTimeoutSeconds);
// Table stamps are odd. A later fragment has no room for one, and counts as 0.
constexpr uint32_t kStampsPerPeriod = 2;
constexpr size_t kMaxQueryCount = 65536;
constexpr Duration kQueryLifetime = 3s * kPeriodSeconds;
constexpr PacketDisposition kAnswerWait{.reason = DropReason::kNoConnection,
                                        .timeout = kMaxWait,
                                        .may_be_denied = true,
                                        .retry_interval = 20ms,
                                        .keeps_order = true};

bool IsEnabled(const Context& context) { return context.store.GetClusterVersion() >= policy::kClusterVersion; }

uint32_t ComputeTableStamp(const Context& context, const LocalPort& port) {
  const uint32_t period = context.pages.progress().clock / kPeriodSeconds;
  return (static_cast<uint32_t>(port.partition->header->writer) + period) * kStampsPerPeriod + 1;
}

uint32_t ReadTableStamp(const InboundPacket& packet) {
  return packet.ip.HasInferredPorts() ? 0 : packet.header.entry_id;
}

}  // namespace

uint32_t ReplyVerifier::GetTableStamp(const LocalPort& port) const {
  return IsEnabled(context_) ? ComputeTableStamp(context_, port) : 0;
}

ReplyVerifier::QueryKey ReplyVerifier::MakeQueryKey(const InboundPacket& packet, uint32_t stamp) {
  return {packet.port->id, packet.header.source_port, packet.header.sender, packet.key.key, stamp};
}

bool ReplyVerifier::FollowsConfirmation(const InboundPacket& packet, const Entry& entry) const {
  const auto found = queries_.find(MakeQueryKey(packet, ReadTableStamp(packet)));
  return found != queries_.end() && found->second.flow_id == entry.GetFlowId() && entry.HasAny(Entry::kConfirmed) &&
         found->second.first_arrival_time <= held_.GetArrivalTime();
}

PacketDisposition ReplyVerifier::PollReply(const InboundPacket& packet, const Entry& entry, bool is_from_former_host) {
  const PacketHeader& header = packet.header;
  // Within a host, nothing overtakes the datagram.
  if (!IsEnabled(context_) || (header.sender == context_.address && !header.Has(PacketHeader::kRedirected)))
    return kForward;
  const uint32_t stamp = ReadTableStamp(packet);
  const uint32_t flow_id = entry.GetFlowId();
  if (IsVerified(MakeQueryKey(packet, stamp), flow_id)) return kForward;

  EraseOldQueries();
  const bool follows_verified_period =
      stamp != 0 && IsVerified(MakeQueryKey(packet, stamp - kStampsPerPeriod), flow_id);
  const auto [position, is_new] = queries_.try_emplace(MakeQueryKey(packet, stamp));
  Query& query = position->second;
  if (is_new || query.flow_id != flow_id)
    query = {.flow_id = flow_id, .creation_time = context_.now, .first_arrival_time = held_.GetArrivalTime()};
  query.is_verified = follows_verified_period;
  if (query.is_verified) return kForward;
  // A former host cannot know whether its successor has accepted the flow.
  if (is_from_former_host || held_.GetArrivalTime() <= query.rejected_until) return {DropReason::kNoConnection};
  if (query.send_time + kAnswerWait.retry_interval <= context_.now) {
    query.send_time = context_.now;
    SendFlowMessage(context_, header.sender,
                    {header.source_port, header.destination_port, conntrack::Key::FromTuple(packet.ip.tuple),
                     FlowMessage::ReplyQuery{stamp, static_cast<uint64_t>(context_.now.time_since_epoch().count())}});
  }
  return kAnswerWait;
}

bool ReplyVerifier::IsVerified(const QueryKey& key, uint32_t flow_id) const {
  const auto found = queries_.find(key);
  return found != queries_.end() && found->second.flow_id == flow_id && found->second.is_verified;
}

bool ReplyVerifier::HandleMessage(Endpoint peer, const FlowMessage& message) {
  if (const auto* query = std::get_if<FlowMessage::ReplyQuery>(&message.body)) {
    AnswerQuery(peer, message, *query);
  } else if (const auto* answer = std::get_if<FlowMessage::ReplyAnswer>(&message.body)) {
    RecordAnswer(peer, message, *answer);
  } else {
    return false;
  }
  return true;
}

void ReplyVerifier::AnswerQuery(Endpoint peer, const FlowMessage& message, FlowMessage::ReplyQuery query) {
  const LocalPort* const port = ports_.Find(message.receiving_port);
  // The query is repeated. It proves the cluster version, which this switch may lack.
  if (port == nullptr || !port->replicas->PollRestore(message.key)) return;
  const conntrack::Table& table = context_.table;
  const Slot slot = table.FindFlow(*port->partition, table.Hash(*port->partition, message.key),
                                   message.sending_port)[EntryType::kConnection];
  const uint32_t stamp = ComputeTableStamp(context_, *port);
  const bool is_recent =
      query.table_stamp == 0 || query.table_stamp == stamp || query.table_stamp == stamp - kStampsPerPeriod;
  const bool is_reply = is_recent && (slot == kNoSlot || table.GetEntry(slot).IsInitiator());
  SendFlowMessage(context_, peer,
                  message.MakeAnswer(FlowMessage::ReplyAnswer{query.table_stamp, query.send_time, is_reply}));
}

void ReplyVerifier::RecordAnswer(Endpoint peer, const FlowMessage& message, FlowMessage::ReplyAnswer answer) {
  const auto found =
      queries_.find(QueryKey{message.receiving_port, message.sending_port, peer, message.key, answer.table_stamp});
  const Instant send_time{Duration(answer.send_time)};
  if (found == queries_.end() || send_time < found->second.creation_time) return;
  Query& query = found->second;
  query.is_verified |= answer.is_reply;
  // The sender may lose its entry later, so a rejection covers only the datagrams that preceded the query.
  if (!answer.is_reply) query.rejected_until = std::max(query.rejected_until, send_time);
  held_.RequestReplay(message.receiving_port);
}

void ReplyVerifier::EraseOldQueries() {
  if (queries_.size() >= kMaxQueryCount) queries_.clear();
  if (context_.now < cleanup_time_) return;
  cleanup_time_ = context_.now + kQueryLifetime;
  absl::erase_if(queries_, [&](const auto& item) { return item.second.creation_time + kQueryLifetime < context_.now; });
}

}  // namespace epochwall::datapath
