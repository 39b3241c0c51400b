#include "switch/flow_log/line_format.h"

#include <fmt/compile.h>
#include <zlib.h>

#include <boost/json.hpp>
#include <charconv>
#include <cstring>

namespace epochwall::flow_log {
namespace {

namespace json = boost::json;
using datapath::FlowEvent;

constexpr std::string_view kLinePrefix = R"({"sequence":)";
constexpr std::string_view kOmissionText = R"("event":"omitted")";
constexpr std::string_view kChecksumPrefix = R"(,"checksum":")";
constexpr size_t kChecksumFieldSize = kChecksumPrefix.size() + std::string_view(R"(01234567"})").size();
// The sequence, the time and the event are within this.
constexpr size_t kLineHeadSize = 96;

// The fields of bounded size. Formatting is most of a record's cost, so nothing here allocates.
class LineBuffer {
 public:
  std::string_view GetText() const { return {bytes_.data(), end_}; }

  void Append(std::string_view text) { end_ = std::copy_n(text.data(), text.size(), end_); }
  void Append(uint64_t number) { end_ = std::to_chars(end_, end_ + kMaxDigitCount, number).ptr; }
  void Append(const IpAddress& address) {
    if (address.family != IpFamily::kV4) return Append(address.ToString());
    // inet_ntop takes as long as the rest of the line.
    const auto get_byte = [&](int shift) { return static_cast<unsigned>(address.low >> shift & UINT8_MAX); };
    end_ = fmt::format_to(end_, FMT_COMPILE("{}.{}.{}.{}"), get_byte(24), get_byte(16), get_byte(8), get_byte(0));
  }
  // RFC 3339, with a fixed width, so that times compare as text.
  void Append(std::chrono::sys_time<std::chrono::microseconds> time) {
    const auto day = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date(day);
    const std::chrono::hh_mm_ss clock(time - day);
    AppendDigits(static_cast<int>(date.year()), 4, '-');
    AppendDigits(static_cast<unsigned>(date.month()), 2, '-');
    AppendDigits(static_cast<unsigned>(date.day()), 2, 'T');
    AppendDigits(clock.hours().count(), 2, ':');
    AppendDigits(clock.minutes().count(), 2, ':');
    AppendDigits(clock.seconds().count(), 2, '.');
    AppendDigits(clock.subseconds().count(), 6, 'Z');
  }
  void Append(WallTime time) { Append(std::chrono::floor<std::chrono::microseconds>(time)); }

 private:
  static constexpr int kMaxDigitCount = 20;

  void AppendDigits(uint32_t number, int width, char separator) {
    for (int index = width - 1; index >= 0; --index, number /= 10) end_[index] = static_cast<char>('0' + number % 10);
    end_ += width;
    *end_++ = separator;
  }

  std::array<char, 2048> bytes_;  // A line has under 30 fields, of at most 60 bytes on average.
  char* end_ = bytes_.data();
};

std::string FormatTime(int64_t unix_microseconds) {
  LineBuffer text;
  text.Append(std::chrono::sys_time<std::chrono::microseconds>(std::chrono::microseconds(unix_microseconds)));
  return std::string(text.GetText());
}

void AppendName(std::string_view name, LineBuffer& line) {
  line.Append(",\"");
  line.Append(name);
  line.Append("\":");
}

// `value` needs no escaping.
void AppendText(std::string_view name, const auto& value, LineBuffer& line) {
  AppendName(name, line);
  line.Append("\"");
  line.Append(value);
  line.Append("\"");
}

void AppendNumber(std::string_view name, uint64_t number, LineBuffer& line) {
  AppendName(name, line);
  line.Append(number);
}

template <typename Id>
void AppendId(std::string_view name, Id id, LineBuffer& line) {
  if (id != Id{}) AppendNumber(name, ToNumber(id), line);
}

// The end of a line that starts with `text`.
std::array<char, kChecksumFieldSize> FormatChecksumField(std::string_view text) {
  std::array<char, kChecksumFieldSize> field;
  fmt::format_to(field.data(), FMT_COMPILE(R"({}{:08x}"}})"), kChecksumPrefix,
                 crc32_z(0, reinterpret_cast<const Bytef*>(text.data()), text.size()));
  return field;
}

void AppendLine(const LineBuffer& line, const std::string& project_id, const std::string& quoted_host_id,
                std::string& lines) {
  const size_t start = lines.size();
  lines.append(line.GetText()).append(R"(,"project_id":")").append(project_id);
  lines.append(R"(","host_id":)").append(quoted_host_id);
  const auto checksum = FormatChecksumField(std::string_view(lines).substr(start));
  lines.append(checksum.data(), checksum.size()).push_back('\n');
}

void AppendHead(uint64_t sequence, WallTime time, std::string_view event, std::string_view reason, LineBuffer& line) {
  line.Append(kLinePrefix);
  line.Append(sequence);
  AppendText("time", time, line);
  AppendText("event", event, line);
  if (!reason.empty()) AppendText("reason", reason, line);
}

void AppendEnds(const datapath::FlowLogRecord& record, LineBuffer& line) {
  const packet::Tuple& tuple = record.tuple;
  AppendNumber("protocol", tuple.protocol, line);
  AppendText("source_address", tuple.source, line);
  AppendText("destination_address", tuple.destination, line);
  if (tuple.IsIcmp()) {
    AppendNumber("icmp_type", tuple.ports.dst_port >> 8, line);
    AppendNumber("icmp_code", tuple.ports.dst_port & UINT8_MAX, line);
    AppendNumber("icmp_id", tuple.ports.src_port, line);
  } else if (tuple.ports.src_port != 0 || tuple.ports.dst_port != 0) {
    AppendNumber("source_l4_port", tuple.ports.src_port, line);
    AppendNumber("destination_l4_port", tuple.ports.dst_port, line);
  }
  AppendId("source_port_number", record.initiator_port, line);
  AppendId("destination_port_number", record.responder_port, line);
  if (!record.public_end) return;
  AppendText("public_address", record.public_end->address, line);
  if (record.public_end->l4_port != 0) AppendNumber("public_l4_port", record.public_end->l4_port, line);
}

std::optional<json::object> ParseLine(std::string_view line) {
  boost::system::error_code error;
  json::value value = json::parse(line, error);
  return value.is_object() ? std::optional(std::move(value.get_object())) : std::nullopt;
}

std::optional<uint64_t> FindNumber(const json::object& line, std::string_view name) {
  const json::value* const value = line.if_contains(name);
  return value != nullptr && value->is_int64() ? std::optional<uint64_t>(value->get_int64()) : std::nullopt;
}

std::string_view GetText(const json::object& line, std::string_view name) {
  const json::value* const value = line.if_contains(name);
  return value != nullptr && value->is_string() ? value->get_string().subview() : "";
}

bool Contains(std::string_view line, std::string_view text) {
  return memmem(line.data(), line.size(), text.data(), text.size()) != nullptr;
}

bool IsOmission(std::string_view line) { return Contains(line.substr(0, kLineHeadSize), kOmissionText); }

std::string MakeEventText(std::string_view event) { return fmt::format(R"("event":"{}")", event); }

}  // namespace

LineFormatter::LineFormatter(const std::string& host_id) : quoted_host_id_(json::serialize(json::string(host_id))) {}

// Every number is followed by a comma, on which LineFilter relies.
[[gnu::flatten]] void LineFormatter::AppendRecord(uint64_t sequence, const datapath::FlowLogRecord& record,
                                                  std::string& lines) const {
  LineBuffer line;
  AppendHead(sequence, record.time, datapath::kFlowEventNames[static_cast<size_t>(record.event)], record.reason, line);
  AppendEnds(record, line);
  AppendText("start_time", record.start_time, line);
  AppendText("last_packet_time", record.last_packet_time, line);
  AppendNumber("packets", record.original.packet_count, line);
  AppendNumber("bytes", record.original.byte_count, line);
  AppendNumber("reply_packets", record.reply.packet_count, line);
  AppendNumber("reply_bytes", record.reply.byte_count, line);
  line.Append(record.verdict.allowed ? R"(,"allowed":true)" : R"(,"allowed":false)");
  AppendNumber("epoch", record.verdict.epoch, line);
  AppendId("egress_rule_number", record.verdict.egress_rule, line);
  AppendId("ingress_rule_number", record.verdict.ingress_rule, line);
  if (record.event == FlowEvent::kCut || record.event == FlowEvent::kResume)
    AppendNumber("first_epoch", record.first_epoch, line);
  if (record.admission.allowed) {
    AppendNumber("admission_epoch", record.admission.epoch, line);
    AppendId("admission_egress_rule_number", record.admission.egress_rule, line);
    AppendId("admission_ingress_rule_number", record.admission.ingress_rule, line);
  }
  AppendLine(line, record.account->project_id, quoted_host_id_, lines);
}

void LineFormatter::AppendOmission(uint64_t sequence, WallTime time, const std::string& project_id,
                                   datapath::OmissionCause cause, uint64_t count, std::string& lines) const {
  LineBuffer line;
  AppendHead(sequence, time, "omitted", datapath::kOmissionCauseNames[static_cast<size_t>(cause)], line);
  AppendNumber("count", count, line);
  AppendLine(line, project_id, quoted_host_id_, lines);
}

bool HasChecksum(std::string_view line) {
  return line.size() >= kChecksumFieldSize &&
         line.substr(line.size() - kChecksumFieldSize).starts_with(kChecksumPrefix);
}

std::optional<uint64_t> ParseSequence(std::string_view line) {
  uint64_t sequence = 0;
  if (!line.starts_with(kLinePrefix) || !line.ends_with('}') ||
      std::from_chars(line.data() + kLinePrefix.size(), line.data() + line.size(), sequence).ec != std::errc())
    return std::nullopt;
  return sequence;
}

std::optional<uint64_t> ReadSequence(std::string_view line, bool requires_checksum) {
  if (!HasChecksum(line)) return requires_checksum ? std::nullopt : ParseSequence(line);
  const auto expected = FormatChecksumField(line.substr(0, line.size() - kChecksumFieldSize));
  return line.ends_with(std::string_view(expected.data(), expected.size())) ? ParseSequence(line) : std::nullopt;
}

size_t CountDamagedRecords(std::string_view damaged_text) {
  const auto count_text = [&](std::string_view text) {
    size_t count = 0;
    for (size_t offset = 0; (offset = damaged_text.find(text, offset)) != std::string_view::npos; ++offset) ++count;
    return count;
  };
  return std::max({size_t{1}, count_text(kLinePrefix), count_text(kChecksumPrefix)});
}

uint64_t ReadOmittedCount(std::string_view line) {
  const std::optional<json::object> object = IsOmission(line) ? ParseLine(line) : std::nullopt;
  return object ? FindNumber(*object, "count").value_or(0) : 0;
}

LineFilter::LineFilter(const proto::FlowQuery& query)
    : query_(query), prefix_(IpPrefix::Decode(query.filter().prefix())) {
  const proto::ConnectionFilter& filter = query.filter();
  if (!filter.prefix().empty() && !prefix_) throw std::invalid_argument("filter.prefix is not an encoded prefix");
  if (query.since_unix_microseconds() != 0) since_ = FormatTime(query.since_unix_microseconds());
  if (query.until_unix_microseconds() != 0) until_ = FormatTime(query.until_unix_microseconds());
  if (!query.events().empty())
    std::ranges::transform(query.events(), std::back_inserter(required_texts_.emplace_back()), MakeEventText);
  if (query.epoch() != 0) required_texts_.push_back({R"("first_epoch":)"});
  if (filter.port() != 0) required_texts_.push_back({fmt::format(R"(_port_number":{},)", filter.port())});
  if (filter.rule() != 0) required_texts_.push_back({fmt::format(R"(_rule_number":{},)", filter.rule())});
  if (filter.has_l4_port()) required_texts_.push_back({fmt::format(R"(_l4_port":{},)", filter.l4_port())});
}

bool LineFilter::Matches(std::string_view line) const {
  const auto has_one = [&](const auto& texts) { return std::ranges::any_of(texts, std::bind_front(Contains, line)); };
  if (IsOmission(line) || !std::ranges::all_of(required_texts_, has_one)) return false;
  const std::optional<json::object> object = ParseLine(line);
  if (!object) return false;
  const proto::ConnectionFilter& filter = query_.filter();
  const std::string_view time = GetText(*object, "time");
  if (time < since_ || (!until_.empty() && time > until_)) return false;
  if (query_.epoch() != 0 &&
      (FindNumber(*object, "first_epoch") > query_.epoch() || FindNumber(*object, "epoch") < query_.epoch()))
    return false;
  // As in a rule, `icmp` also stands for ICMPv6.
  const bool matches_icmp = filter.protocol() == IPPROTO_ICMP && object->contains("icmp_type");
  if (filter.has_protocol() && FindNumber(*object, "protocol") != filter.protocol() && !matches_icmp) return false;
  const auto matches_prefix = [&](std::string_view name) {
    const std::optional<IpAddress> address = IpAddress::Parse(GetText(*object, name));
    return address && prefix_->Contains(*address);
  };
  return !prefix_ || matches_prefix("source_address") || matches_prefix("destination_address") ||
         matches_prefix("public_address");
}

}  // namespace epochwall::flow_log
