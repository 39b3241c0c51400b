// What a ReceiveQueue does about a backlog: it reports overflows and floods, and discards by tenant and by delay.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/apportion.h"
#include "switch/io/receive_queue.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::vswitch {
namespace {

using datapath::Datagram;
using datapath::kUnknownTenant;

// Less than the smallest receive buffer holds, so no overflow comes without such a backlog.
constexpr uint64_t kMinBacklog = 128;
constexpr uint64_t kMinFloodBacklog = 256;
constexpr uint64_t kBacklogPerOverflowCheck = 4096;
// The kernel also drops when all UDP sockets together use too much memory.
constexpr Duration kOverflowCheckInterval = 5s;
// A tenant floods a queue if it sends this many times as much as another there.
constexpr uint64_t kFloodRatio = 16;
constexpr Duration kFloodReportInterval = 100ms;
constexpr Duration kDropSampleInterval = 25ms;
// Less than this is the time of the read itself, which a message without a timestamp gets.
constexpr Duration kMinMeasuredDelay = 1ms;
constexpr double kMinBufferSize = 64 << 10;

uint64_t GetBacklogUnits(const Datagram& datagram) { return 1 + datagram.bytes.size() / 1024; }

// The datagrams of one GRO message are adjacent in memory, and those of different messages are not.
bool HasMixedMessage(const TenantDirectory& directory, std::span<const Datagram> datagrams) {
  TenantId message_tenant = kUnknownTenant;
  const uint8_t* previous_end = nullptr;
  for (const Datagram& datagram : datagrams) {
    if (std::exchange(previous_end, datagram.bytes.data() + datagram.bytes.size()) != datagram.bytes.data())
      message_tenant = kUnknownTenant;
    const TenantId tenant = directory.FindTenant(datagram.bytes);
    if (message_tenant == kUnknownTenant) message_tenant = tenant;
    if (tenant != message_tenant && tenant != kUnknownTenant) return true;
  }
  return false;
}

void ListRuns(const TenantDirectory& directory, std::span<const Datagram> datagrams,
              std::vector<ReceiveQueue::Run>& runs) {
  for (uint64_t run_key = 0; const Datagram& datagram : datagrams) {
    const uint64_t key = directory.ReadKey(datagram.bytes);
    if (std::exchange(run_key, key) != key || runs.empty()) runs.push_back({directory.FindTenant(datagram.bytes)});
    ++runs.back().count;
    runs.back().unit_count += GetBacklogUnits(datagram);
  }
}

}  // namespace

uint64_t TenantDirectory::ReadKey(packet::ByteSpan datagram) const {
  if (datagram.size() < sizeof(uint64_t)) return UINT64_MAX;
  return is_tunnel ? packet::Load<uint32_t>(&datagram[packet::kVniOffset]) >> 8
                   : packet::Load<uint64_t>(datagram.data());
}

TenantId TenantDirectory::FindTenant(packet::ByteSpan datagram) const {
  const auto found = tenants.find(ReadKey(datagram));
  return found != tenants.end() ? found->second : kUnknownTenant;
}

void ReceiveQueue::HandleBacklog(Instant now, ReadContext& context, std::vector<Datagram>& datagrams,
                                 size_t first_index, bool has_more) {
  context.runs.clear();
  if (has_more || backlog_ + datagrams.size() >= kMinBacklog || shares_)
    ListRuns(*context.directory, std::span(datagrams).subspan(first_index), context.runs);
  TrackBacklog(now, context, std::span(datagrams).subspan(first_index), has_more);
  if (is_address_shared && !has_mixed_messages) ReportFloods(now, context, std::span(datagrams).subspan(first_index));
  if (account != kPeerMessageAccount) ControlOverload(now, context, datagrams, first_index, has_more);
  if (!tenant_backlogs_.empty()) ShedFloods(context, datagrams, first_index);
  if (shares_) {
    const std::span forwarded = std::span(datagrams).subspan(first_index);
    shares_->RecordForwarded(
        std::transform_reduce(forwarded.begin(), forwarded.end(), uint64_t{0}, std::plus(), GetBacklogUnits));
  }
}

void ReceiveQueue::TrackBacklog(Instant now, const ReadContext& context, std::span<const Datagram> datagrams,
                                bool has_more) {
  int64_t byte_count = kMinMessageOverhead * static_cast<int64_t>(last_message_count_);
  for (const Datagram& datagram : datagrams) {
    backlog_ += GetBacklogUnits(datagram);
    byte_count += std::ssize(datagram.bytes);
  }
  undrained_byte_count_ = has_more ? undrained_byte_count_ - byte_count : 0;
  datagram_count_ += datagrams.size();
  message_count_ += last_message_count_;
  // A hypervisor may still send for a deleted port of another tenant.
  const bool may_mix_tenants = account == kSharedAccount || !context.directory->is_tunnel;
  if (may_mix_tenants) {
    for (const Run& run : context.runs) tenant_backlogs_[run.tenant] += run.unit_count;
  }
  if (backlog_ >= (has_more ? kBacklogPerOverflowCheck : kMinBacklog) || now >= overflow_check_time_) {
    backlog_ = std::min(backlog_, kMinBacklog);  // So that the end of the backlog is checked too.
    overflow_check_time_ = now + kOverflowCheckInterval;
    // The start of a backlog is too small a sample of whose datagrams were dropped.
    if (!has_more || backlog_ == kMinBacklog) ReportOverflow(context);
  }
  if (has_more) return;
  backlog_ = 0;
  tenant_backlogs_.clear();
  min_buffer_usage_ = 1;
}

void ReceiveQueue::ControlOverload(Instant now, const ReadContext& context, std::vector<Datagram>& datagrams,
                                   size_t first_index, bool has_more) {
  Duration delay{};
  if (has_more) {
    if (has_timestamps_) delay = WallClock::now() - context.receiver.arrival_time();
    if (delay < kMinMeasuredDelay) delay = {};
    if (has_timestamps_ && now >= drop_sample_time_) {
      drop_sample_time_ = now + kDropSampleInterval;
      sampled_drop_count_ = GetReceiveDropCount(socket);
    }
    overload_.RecordBacklog(now, delay, sampled_drop_count_ + shed_count_);
  } else {
    overload_.RecordEmptyQueue(now);
  }
  if (!has_timestamps_ && !overload_.needs_timestamps()) [[likely]]
    return;
  ConfigureSocket();
  const bool is_shared = account == kSharedAccount;
  if (!is_shared || !has_timestamps_) shares_.reset();
  if (is_shared && has_timestamps_ && !shares_) shares_ = std::make_unique<TenantShares>();
  if (shares_ && has_more) shares_->StartBatch(now, delay);
  if (shares_ || overload_.IsBatchStale(OverloadControl::kMaxLimitedDelay))
    DiscardStaleDatagrams(context, datagrams, first_index);
}

void ReceiveQueue::ConfigureSocket() {
  if (std::exchange(has_timestamps_, overload_.needs_timestamps()) != overload_.needs_timestamps())
    SetTimestampReports(socket, has_timestamps_ || reports_arrival_times_);
  const double buffer_share = account == kSharedAccount ? 1 : overload_.buffer_share();
  if (std::exchange(buffer_share_, buffer_share) == buffer_share) return;
  LimitReceiveBuffer(
      socket, static_cast<size_t>(std::max(buffer_share * static_cast<double>(full_buffer_size_), kMinBufferSize)));
}

void ReceiveQueue::RestoreBufferIfIdle(Instant now) {
  overload_.ExpireIfIdle(now);
  ConfigureSocket();
}

void ReceiveQueue::DiscardStaleDatagrams(const ReadContext& context, std::vector<Datagram>& datagrams,
                                         size_t first_index) {
  const bool is_stale = overload_.IsBatchStale(OverloadControl::kMaxDelay);
  absl::flat_hash_map<TenantId, uint64_t> discard_counts;
  Datagram* kept_end = datagrams.data() + first_index;
  for (Datagram* next = kept_end; const Run& run : context.runs) {
    if (shares_ && shares_->AdmitPackets(run.tenant, run.unit_count, is_stale)) {
      kept_end = kept_end == next ? next + run.count : std::copy_n(next, run.count, kept_end);
    } else {
      discard_counts[run.tenant] += run.count;
    }
    next += run.count;
  }
  datagrams.resize(kept_end - datagrams.data());
  for (const auto& [tenant, count] : discard_counts) context.on_overflow(tenant, count);
}

void ReceiveQueue::ReportFloods(Instant now, const ReadContext& context, std::span<const Datagram> datagrams) {
  if (datagrams.size() > last_message_count_ && HasMixedMessage(*context.directory, datagrams)) {
    has_mixed_messages = true;
    return context.on_flood(index, kUnknownTenant);
  }
  if (now < flood_report_time_ || account != kSharedAccount) return;
  for (const auto& [tenant, backlog] : tenant_backlogs_) {
    if (backlog < kMinFloodBacklog || tenant == kUnknownTenant) continue;
    flood_report_time_ = now + kFloodReportInterval;
    context.on_flood(index, tenant);
  }
}

// Reading a datagram costs far less than forwarding it. A queue that only shrinks, as after a pause, needs no drops, so
// they start once it has grown by three quarters of the free space that it had.
void ReceiveQueue::ShedFloods(const ReadContext& context, std::vector<Datagram>& datagrams, size_t first_index) {
  uint64_t max_backlog = 0;
  // A light tenant's first datagram may still be far back in the queue.
  uint64_t min_backlog =
      tenant_backlogs_.size() - tenant_backlogs_.count(kUnknownTenant) < tenant_count ? 0 : UINT64_MAX;
  for (const auto& [tenant, backlog] : tenant_backlogs_) {
    min_backlog = std::min(min_backlog, backlog);
    max_backlog = std::max(max_backlog, backlog);
  }
  if (max_backlog < kMinFloodBacklog || max_backlog / kFloodRatio < min_backlog) return;
  const double usage = GetReceiveBufferUsage(socket);
  min_buffer_usage_ = std::min(min_buffer_usage_, usage);
  if (usage < (3 + min_buffer_usage_) / 4) return;
  for (const auto& flood : tenant_backlogs_) {
    if (flood.second <= max_backlog / 2) continue;
    const auto is_shed = [&](const Datagram& each) { return context.directory->FindTenant(each.bytes) == flood.first; };
    const auto end = std::remove_if(datagrams.begin() + static_cast<ptrdiff_t>(first_index), datagrams.end(), is_shed);
    shed_count_ += datagrams.end() - end;
    if (end != datagrams.end()) context.on_overflow(flood.first, datagrams.end() - end);
    datagrams.erase(end, datagrams.end());
  }
}

void ReceiveQueue::ReportOverflow(const ReadContext& context) {
  if (message_count_ > 0) {
    mean_batch_size_ =
        static_cast<double>(std::exchange(datagram_count_, 0)) / static_cast<double>(std::exchange(message_count_, 0));
  }
  const uint32_t message_count = GetReceiveDropCount(socket) - reported_overflow_count;
  if (message_count == 0) return;
  reported_overflow_count += message_count;
  overflow_count += message_count;
  if (context.has_overflowed != nullptr) *context.has_overflowed = true;
  min_buffer_usage_ = 0;  // A flooder loses datagrams anyway, so it may lose more to free space.
  const uint64_t packet_count = std::llround(message_count * mean_batch_size_);
  if (!Apportion(packet_count, tenant_backlogs_, context.on_overflow))
    context.on_overflow(account == kSharedAccount ? kUnknownTenant : TenantId(account), packet_count);
}

}  // namespace epochwall::vswitch
