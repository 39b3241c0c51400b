// The writer's thread, with its files and searches.
#include "switch/flow_log/log_writer.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include <boost/json.hpp>
#include <fstream>
#include <numeric>
#include <regex>
#include <thread>

namespace epochwall::flow_log {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using datapath::FlowEvent;
using datapath::FlowLogQueue;
using datapath::FlowLogRecord;
using datapath::OmissionCause;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr WallTime kTime{1'800'000'000s + 123'456us};

class LogWriterTest : public ::testing::Test {
 protected:
  LogWriterTest() {
    std::string path = fs::temp_directory_path() / "epochwall-flow-log-XXXXXX";
    root = mkdtemp(path.data());
    options = {root / "flows", "host \"0\""};
    RestartWriter();
  }
  ~LogWriterTest() override {
    writer.reset();
    fs::remove_all(root);
  }

  void RestartWriter() {
    writer.reset();
    queue = std::make_shared<FlowLogQueue>();
    writer.emplace(options, queue);
  }
  // `number` is its source port.
  FlowLogRecord MakeRecord(uint16_t number, const std::string& project_id = "a") {
    return {.account = &queue->GetAccount(project_id),
            .event = FlowEvent::kOpen,
            .time = kTime,
            .start_time = kTime - 2s,
            .last_packet_time = kTime - 1s,
            .initiator_port = PortId{11},
            .responder_port = PortId{12},
            .tuple = {.source = IpAddress::Parse("10.0.0.1").value(),
                      .destination = IpAddress::Parse("10.0.1.2").value(),
                      .protocol = IPPROTO_TCP,
                      .ports = {number, 80}},
            .admission = {true, 5, RuleId{21}, RuleId{22}},
            .verdict = {true, 5, RuleId{21}, RuleId{22}}};
  }
  void PushRecords(std::vector<FlowLogRecord> records) {
    for (datapath::FlowLogBatch batch{std::move(records)}; !batch.IsEmpty();) queue->TryPush(batch);
  }
  void PushRange(uint16_t first, uint16_t end, const std::string& project_id = "a") {
    std::vector<FlowLogRecord> records;
    for (uint16_t number = first; number < end; ++number) records.push_back(MakeRecord(number, project_id));
    PushRecords(std::move(records));
  }
  static proto::FlowQuery MakeQuery(const std::string& project_id = "a", uint32_t limit = 1000) {
    proto::FlowQuery query;
    query.set_project_id(project_id);
    query.set_limit(limit);
    return query;
  }
  proto::FlowAnswer RunSearch(const proto::FlowQuery& query) {
    std::promise<proto::FlowAnswer> answer;
    writer->StartSearch(query, [&](proto::FlowAnswer result) { answer.set_value(std::move(result)); });
    return answer.get_future().get();
  }
  // The first search may have been in the writer's hands before the records.
  proto::FlowAnswer SearchAfterWrites(const proto::FlowQuery& query = MakeQuery()) {
    RunSearch(query);
    return RunSearch(query);
  }
  static std::vector<int> ListNumbers(const proto::FlowAnswer& answer) {
    std::vector<int> numbers;
    for (const std::string& line : answer.lines())
      numbers.push_back(json::parse(line).at("source_l4_port").to_number<int>());
    return numbers;
  }
  std::vector<int> ReadAllPages(proto::FlowQuery query) {
    query.set_reads_forward(true);
    std::vector<int> numbers;
    for (bool has_more = true; has_more;) {
      const proto::FlowAnswer answer = SearchAfterWrites(query);
      std::ranges::copy(ListNumbers(answer), std::back_inserter(numbers));
      (*query.mutable_cursors())[options.host_id] = answer.next_cursor();
      has_more = answer.has_more();
    }
    return numbers;
  }
  void WaitUntil(const std::function<bool()>& condition) {
    while (!condition()) std::this_thread::sleep_for(10ms);
  }
  std::vector<fs::path> ListFiles() const {
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(options.directory)) {
      if (entry.is_regular_file()) paths.push_back(entry.path());
    }
    return paths;
  }

  fs::path root;
  LogWriter::Options options;
  std::shared_ptr<FlowLogQueue> queue;
  std::optional<LogWriter> writer;
};

TEST_F(LogWriterTest, WritesTheDocumentedLine) {
  FlowLogRecord record = MakeRecord(40000);
  record.event = FlowEvent::kCut;
  record.reason = "ingress_deny_rule";
  record.public_end = {IpAddress::Parse("203.0.113.1").value(), 1024};
  record.original = {1, 2};
  record.reply = {3, 4};
  record.verdict = {false, 9, RuleId{21}, RuleId{23}};
  record.first_epoch = 8;
  PushRecords({record});
  writer.reset();
  const std::string text = ReadFile(options.directory / "a/1800000000123456.jsonl");
  json::object line = json::parse(text).as_object();
  EXPECT_EQ(std::stoul(line.at("checksum").as_string().c_str(), nullptr, 16),
            crc32_z(0, reinterpret_cast<const Bytef*>(text.data()), text.find(R"(,"checksum")")));
  line.erase("checksum");
  EXPECT_EQ(json::value(line), json::parse(R"({
      "sequence": 1800000000123456, "time": "2027-01-15T08:00:00.123456Z", "event": "cut",
      "reason": "ingress_deny_rule", "protocol": 6, "source_address": "10.0.0.1", "destination_address": "10.0.1.2",
      "source_l4_port": 40000, "destination_l4_port": 80, "source_port_number": 11, "destination_port_number": 12,
      "public_address": "203.0.113.1", "public_l4_port": 1024, "start_time": "2027-01-15T07:59:58.123456Z",
      "last_packet_time": "2027-01-15T07:59:59.123456Z", "packets": 1, "bytes": 2, "reply_packets": 3,
      "reply_bytes": 4, "allowed": false, "epoch": 9, "egress_rule_number": 21, "ingress_rule_number": 23,
      "first_epoch": 8, "admission_epoch": 5, "admission_egress_rule_number": 21, "admission_ingress_rule_number": 22,
      "project_id": "a", "host_id": "host \"0\""})"));
}

TEST_F(LogWriterTest, ProjectSeesOnlyItsOwnRecordsAndCursor) {
  PushRange(1, 3);
  const proto::FlowAnswer before = SearchAfterWrites();
  PushRange(3, 4, "b");
  const proto::FlowAnswer after = SearchAfterWrites();
  EXPECT_THAT(ListNumbers(after), ElementsAre(1, 2));
  EXPECT_EQ(after.next_cursor(), before.next_cursor());
  EXPECT_THAT(ListNumbers(RunSearch(MakeQuery("b"))), ElementsAre(3));
  EXPECT_THAT(ListNumbers(RunSearch(MakeQuery("../flows/b"))), IsEmpty());
  EXPECT_THAT(ListNumbers(RunSearch(MakeQuery(""))), ElementsAre(1, 2, 3));
}

TEST_F(LogWriterTest, EachFilterSelectsItsRecords) {
  std::vector<FlowLogRecord> records;
  for (uint16_t number = 1000; number < 1008; ++number) records.push_back(MakeRecord(number));
  records[1].event = FlowEvent::kCut;
  records[1].first_epoch = 7;
  records[1].verdict.epoch = 9;
  records[2].responder_port = PortId{120};
  records[3].verdict.ingress_rule = RuleId{2};
  records[4].tuple.protocol = IPPROTO_UDP;
  records[5].tuple.ports.dst_port = 8;
  records[6].tuple.destination = IpAddress::Parse("10.9.0.1").value();
  records[7].time += 1min;
  PushRecords(records);
  const auto find = [&](const std::function<void(proto::FlowQuery&)>& set_filter) {
    proto::FlowQuery query = MakeQuery();
    set_filter(query);
    return ListNumbers(SearchAfterWrites(query));
  };
  EXPECT_THAT(find([](auto& query) { query.add_events("cut"); }), ElementsAre(1001));
  for (const Epoch epoch : {5, 6, 7, 8, 9, 10})
    EXPECT_EQ(find([&](auto& query) { query.set_epoch(epoch); }).size(), epoch >= 7 && epoch <= 9 ? 1 : 0);
  EXPECT_THAT(find([](auto& query) { query.mutable_filter()->set_port(120); }), ElementsAre(1002));
  EXPECT_THAT(find([](auto& query) { query.mutable_filter()->set_rule(2); }), ElementsAre(1003));
  EXPECT_THAT(find([](auto& query) { query.mutable_filter()->set_protocol(IPPROTO_UDP); }), ElementsAre(1004));
  EXPECT_THAT(find([](auto& query) { query.mutable_filter()->set_l4_port(8); }), ElementsAre(1005));
  EXPECT_THAT(find([](auto& query) { query.mutable_filter()->set_prefix(IpPrefix::Parse("10.9.0.0/16")->Encode()); }),
              ElementsAre(1006));
  const int64_t time = ToUnixMicroseconds(kTime + 1s);
  EXPECT_THAT(find([&](auto& query) { query.set_since_unix_microseconds(time); }), ElementsAre(1007));
  EXPECT_EQ(find([&](auto& query) { query.set_until_unix_microseconds(time); }).size(), 7);

  proto::FlowQuery query = MakeQuery();
  query.mutable_filter()->set_prefix("x");
  EXPECT_THAT(RunSearch(query).error(), HasSubstr("filter.prefix"));
}

TEST_F(LogWriterTest, PagesCoverEveryRecordOnceAcrossFilesAndRestarts) {
  options.max_byte_count = 4 << 20;
  for (uint16_t first = 1; first < 1500; first += 500) {
    RestartWriter();
    PushRange(first, first + 500);
    SearchAfterWrites();
  }
  EXPECT_GT(ListFiles().size(), 6);
  std::vector<int> expected(1500);
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(ReadAllPages(MakeQuery("a", 70)), expected);
  const proto::FlowAnswer newest = RunSearch(MakeQuery("a", 2));
  EXPECT_THAT(ListNumbers(newest), ElementsAre(1499, 1500));
  EXPECT_TRUE(newest.has_more());
}

TEST_F(LogWriterTest, FloodEvictsOnlyItsOwnOldestFiles) {
  options.max_byte_count = 1 << 20;
  RestartWriter();
  PushRange(1, 3, "b");
  PushRange(1, 8001);
  const std::vector<int> numbers = ReadAllPages(MakeQuery());
  ASSERT_GT(numbers.size(), 1000);
  EXPECT_EQ(numbers.back(), 8000);
  EXPECT_EQ(numbers.front(), 8001 - std::ssize(numbers));
  EXPECT_THAT(ListNumbers(RunSearch(MakeQuery("b"))), ElementsAre(1, 2));
  uint64_t byte_count = 0;
  for (const fs::path& path : ListFiles()) byte_count += fs::file_size(path);
  EXPECT_LE(byte_count, options.max_byte_count);
}

TEST_F(LogWriterTest, DamagedAndRemovedFilesLoseNoOtherRecord) {
  PushRange(1, 3);
  SearchAfterWrites();
  writer.reset();
  std::ofstream(ListFiles().at(0), std::ios::app) << "no JSON\n" << std::string(100, '\0') << "\n{\"sequence\":18";
  RestartWriter();
  PushRange(3, 4);
  EXPECT_THAT(ListNumbers(SearchAfterWrites()), ElementsAre(1, 2, 3));
  fs::remove_all(options.directory);
  PushRange(4, 5);
  EXPECT_THAT(ListNumbers(SearchAfterWrites()), ElementsAre(4));
}

TEST_F(LogWriterTest, EveryDamagedByteIsCountedAndChangesNoRecord) {
  PushRange(1, 4);
  const proto::FlowAnswer intact = SearchAfterWrites();
  const fs::path path = ListFiles().at(0);
  const std::string contents = ReadFile(path);
  proto::FlowQuery forward_query = MakeQuery();
  forward_query.set_reads_forward(true);
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    for (const char byte : {static_cast<char>(contents[offset] ^ 1), '\n'}) {
      if (byte == contents[offset]) continue;
      std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put(byte);
      const proto::FlowAnswer answer = RunSearch(offset % 2 == 0 ? MakeQuery() : forward_query);
      ASSERT_EQ(answer.lines_size() + answer.omitted_count(), 3) << offset;
      ASSERT_THAT(answer.lines(), ::testing::IsSubsetOf(intact.lines())) << offset;
    }
    std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put(contents[offset]);
  }
}

TEST_F(LogWriterTest, ReadsTheFilesOfThePreviousRelease) {
  PushRange(1, 3);
  writer.reset();
  const fs::path path = ListFiles().at(0);
  const std::string contents = std::regex_replace(ReadFile(path), std::regex(R"(,"checksum":"\w+")"), "");
  std::ofstream(path) << contents;
  RestartWriter();
  PushRange(3, 4);
  const proto::FlowAnswer answer = SearchAfterWrites();
  EXPECT_THAT(ListNumbers(answer), ElementsAre(1, 2, 3));
  EXPECT_EQ(answer.omitted_count(), 0);
}

TEST_F(LogWriterTest, BackwardSearchContinuesWhereItEnded) {
  PushRange(1, 6);
  proto::FlowQuery query = MakeQuery("a", 3);
  const proto::FlowAnswer newer = SearchAfterWrites(query);
  EXPECT_THAT(ListNumbers(newer), ElementsAre(3, 4, 5));
  (*query.mutable_end_sequences())[options.host_id] = newer.first_covered_sequence();
  const proto::FlowAnswer older = RunSearch(query);
  EXPECT_THAT(ListNumbers(older), ElementsAre(1, 2));
  EXPECT_FALSE(older.has_more());
}

TEST_F(LogWriterTest, ForwardSearchReportsRecordsThatWereEvictedUnread) {
  options.max_byte_count = 1 << 20;
  RestartWriter();
  PushRange(1, 2);
  proto::FlowQuery query = MakeQuery();
  query.set_reads_forward(true);
  for (const bool is_evicted : {false, true, false}) {
    if (is_evicted) PushRange(2, 8001);
    const proto::FlowAnswer answer = SearchAfterWrites(query);
    EXPECT_EQ(answer.has_evicted_records(), is_evicted);
    (*query.mutable_cursors())[options.host_id] = answer.next_cursor();
  }
}

TEST_F(LogWriterTest, RecordsThatCannotBeWrittenAreCountedAndLaterReported) {
  std::ofstream(options.directory) << "not a directory";
  PushRange(1, 6);
  const proto::FlowAnswer failure = SearchAfterWrites();
  EXPECT_THAT(failure.error(), HasSubstr("cannot read its flow log"));
  EXPECT_EQ(failure.pending_omitted_count(), 5);
  EXPECT_EQ(RunSearch(MakeQuery("b")).pending_omitted_count(), 0);
  EXPECT_THAT(writer->DescribeProblem(), HasSubstr("flow records are omitted"));
  fs::remove(options.directory);
  WaitUntil([&] { return writer->DescribeProblem().empty(); });
  const proto::FlowAnswer answer = RunSearch(MakeQuery());
  EXPECT_EQ(std::pair(answer.omitted_count(), answer.pending_omitted_count()), std::pair(5UL, 0UL));
  EXPECT_THAT(ReadFile(ListFiles().at(0)), HasSubstr(R"("event":"omitted","reason":"write_error","count":5,)"));
}

TEST_F(LogWriterTest, OmissionsAreWrittenAtExit) {
  for (int count = 0; count < 2; ++count) {
    queue->CountOmittedRecords(queue->GetAccount("a"), OmissionCause::kRateLimit, 3);
    SearchAfterWrites();
  }
  RestartWriter();
  EXPECT_EQ(RunSearch(MakeQuery()).omitted_count(), 6);
}

TEST_F(LogWriterTest, SuccessorWaitsForItsPredecessorsFiles) {
  PushRange(1, 2);
  SearchAfterWrites();
  const std::shared_ptr<FlowLogQueue> first_queue = std::exchange(queue, std::make_shared<FlowLogQueue>());
  {
    const LogWriter successor(options, queue);
    PushRange(3, 4);
    queue = first_queue;
    PushRange(2, 3);
    writer.reset();
  }
  RestartWriter();
  WaitUntil([&] { return RunSearch(MakeQuery()).lines_size() == 3; });
  EXPECT_THAT(ListNumbers(RunSearch(MakeQuery())), ElementsAre(1, 2, 3));
}

TEST(FlowLogQueueTest, ActiveProjectsShareTheRateAndCutsHaveAReserve) {
  FlowLogQueue queue(1000);
  datapath::FlowLogAccount& flooder = queue.GetAccount("a");
  datapath::FlowLogAccount& other = queue.GetAccount("b");
  std::array<uint64_t, 2> counts{};
  Instant now(1000s);
  for (int step = 0; step < 100'000; ++step, now += 100us) {
    counts[0] += queue.TryAdmit(now, flooder, FlowEvent::kOpen, 0) ? 1 : 0;
    if (step % 25 == 0) counts[1] += queue.TryAdmit(now, other, FlowEvent::kOpen, 0) ? 1 : 0;
  }
  EXPECT_NEAR(counts[0], 6000, 10);  // Half of the rate, for 10 s and the burst.
  EXPECT_EQ(counts[1], 4000);
  EXPECT_EQ(counts[0] + flooder.omitted_counts[static_cast<size_t>(OmissionCause::kRateLimit)], 100'000);
  EXPECT_TRUE(queue.TryAdmit(now, flooder, FlowEvent::kCut, 0));
  EXPECT_FALSE(queue.TryAdmit(now, other, FlowEvent::kOpen, FlowLogQueue::kCapacity));
  EXPECT_EQ(other.omitted_counts[static_cast<size_t>(OmissionCause::kBacklog)], 1);
}

}  // namespace
}  // namespace epochwall::flow_log
