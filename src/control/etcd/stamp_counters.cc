#include "control/etcd/stamp_counters.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kKeyPrefix = "disk-stamp/";
constexpr char kKeyRangeEnd[] = "disk-stamp0";  // '0' follows '/'.
constexpr char kBaseName[] = "@base";
constexpr uint64_t kMinBaseStep = uint64_t{1} << 30;

uint64_t ParseCounter(const std::string& text) {
  uint64_t counter = 0;
  return absl::SimpleAtoi(text, &counter) ? counter : 0;
}

}  // namespace

StampCounters StampCounters::Parse(std::string_view text) {
  StampCounters counters;
  for (const absl::string_view field : absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    const std::pair<std::string, std::string> name_and_counter = absl::StrSplit(field, ':');
    counters.RaiseCounter(name_and_counter.first, ParseCounter(name_and_counter.second));
  }
  return counters;
}

std::string StampCounters::Format() const { return absl::StrJoin(counters_, ",", absl::PairFormatter(":")); }

uint64_t StampCounters::GetCounter(const std::string& member_name) const {
  const auto found = counters_.find(member_name);
  return found == counters_.end() ? 0 : found->second;
}

void StampCounters::RaiseCounter(const std::string& member_name, uint64_t counter) {
  if (counter > GetCounter(member_name)) counters_[member_name] = counter;
}

uint64_t StampCounters::GetBase() const { return GetCounter(kBaseName); }

void StampCounters::RaiseBase(WallTime now) {
  uint64_t base = now.time_since_epoch() / 1ns;
  for (const auto& [member_name, counter] : counters_) base = std::max(base, counter + kMinBaseStep);
  RaiseCounter(kBaseName, base);
}

void StampCounters::Merge(const StampCounters& other) {
  for (const auto& [member_name, counter] : other.counters_) RaiseCounter(member_name, counter);
}

bool StampCounters::Includes(const StampCounters& other) const {
  return std::ranges::all_of(other.counters_,
                             [this](const auto& entry) { return GetCounter(entry.first) >= entry.second; });
}

rpc::PutRequest MakePublishRequest(const std::string& member_name, uint64_t counter) {
  rpc::PutRequest request;
  request.set_key(std::string(kKeyPrefix) + member_name);
  request.set_value(std::to_string(counter));
  return request;
}

rpc::PutRequest MakePublishBaseRequest(uint64_t base) { return MakePublishRequest(kBaseName, base); }

std::optional<StampCounters> FetchStampCounters(Client& client, int member_index, Duration timeout) {
  rpc::RangeRequest request;
  request.set_key(std::string(kKeyPrefix));
  request.set_range_end(kKeyRangeEnd);
  request.set_serializable(true);
  const auto response = client.CallAndWait(member_index, kRange, request, timeout);
  if (!response) return std::nullopt;
  StampCounters counters;
  for (const rpc::KeyValue& entry : response->kvs()) {
    counters.RaiseCounter(entry.key().substr(kKeyPrefix.size()), ParseCounter(entry.value()));
  }
  return counters;
}

}  // namespace epochwall::etcd
