#include "common/epoch_trace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <span>

#include "common/files.h"

namespace epochwall {
namespace {

struct Record {
  uint64_t stage;
  uint64_t epoch;
  int64_t time_ns;
};

constexpr size_t kMaxRecordCount = 4'000'000;

std::span<Record> records;
std::atomic<size_t> next_index;

}  // namespace

void OpenEpochTrace(const std::string& node_name) {
  const char* const directory = std::getenv("EPOCHWALL_TRACE_DIRECTORY");
  if (directory == nullptr) return;
  const std::filesystem::path path = std::filesystem::path(directory) / fmt::format("{}.{}", node_name, getpid());
  const FileDescriptor file = OpenFile(path, O_RDWR | O_CREAT | O_TRUNC);
  constexpr size_t kSize = kMaxRecordCount * sizeof(Record);
  if (ftruncate(file.get(), kSize) != 0) ThrowSystemError("cannot resize " + path.string());
  void* const memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) ThrowSystemError("cannot map " + path.string());
  records = {static_cast<Record*>(memory), kMaxRecordCount};
}

void TraceEpoch(EpochStage stage, uint64_t epoch, Instant time) {
  if (records.empty()) return;
  const size_t index = next_index.fetch_add(1, std::memory_order_relaxed);
  if (index >= records.size()) return;
  if (time == Instant::min()) time = BootClock::now();
  records[index] = {static_cast<uint64_t>(stage), epoch, time.time_since_epoch().count()};
}

}  // namespace epochwall
