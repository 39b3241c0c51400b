#include "switch/io/delivery_guard.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "switch/io/udp_sender.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr Duration kLeaseLength = 300ms;
constexpr char kSkipReason[] = "needs ptrace, and a build without a sanitizer's thousands of further instructions";

size_t DrainSocket(const FileDescriptor& socket) {
  size_t count = 0;
  for (char byte = 0; recv(socket.get(), &byte, 1, MSG_DONTWAIT) >= 0;) ++count;
  return count;
}

// Stops under ptrace just before a guarded send. The earlier send resolves the dynamic symbols.
[[noreturn]] void RunTracedSender(Endpoint destination, bool ignores_signal) {
  const FileDescriptor socket = OpenUdpSocket(kLoopback);
  DeliveryGuard guard;
  if (ignores_signal) std::signal(SIGRTMIN, SIG_IGN);
  UdpSender sender(1472, &guard, [](SendResult, size_t) {});
  sender.SetSocket(socket);
  uint8_t payload[8] = {};
  const std::span<uint8_t> packets[] = {payload};
  sender.Add(GetLocalEndpoint(socket), packets, sizeof payload);
  sender.Flush();

  sender.SetDeadline(BootClock::now() + kLeaseLength);
  sender.Add(destination, packets, sizeof payload);
  if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(1);
  kill(getpid(), SIGSTOP);
  sender.Flush();
  _exit(0);
}

// Returns false if the process exited first.
bool RunInstructions(pid_t process, size_t instruction_count) {
  int status = 0;
  waitpid(process, &status, 0);
  for (size_t index = 0; index < instruction_count && WIFSTOPPED(status); ++index) {
    ptrace(PTRACE_SINGLESTEP, process, nullptr, WSTOPSIG(status) == SIGRTMIN ? SIGRTMIN : 0);
    waitpid(process, &status, 0);
  }
  return WIFSTOPPED(status);
}

struct PauseResult {
  size_t paused_process_count = 0;
  size_t late_packet_count = 0;
};

// Pauses one sender at each instruction, lets every lease expire, and resumes them all.
PauseResult PauseAtEveryInstruction(bool ignores_signal) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return {};
#endif
  const FileDescriptor receiver = OpenUdpSocket(kLoopback);
  // Stepping is many times faster without wake-ups across CPUs.
  cpu_set_t cpus{};
  CPU_SET(sched_getcpu(), &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
  std::vector<pid_t> processes;
  for (size_t instruction_count = 0;; ++instruction_count) {
    const pid_t process = fork();
    if (process == 0) RunTracedSender(GetLocalEndpoint(receiver), ignores_signal);
    if (!RunInstructions(process, instruction_count)) break;
    processes.push_back(process);
  }
  std::this_thread::sleep_for(kLeaseLength + 50ms);
  DrainSocket(receiver);
  for (const pid_t process : processes) {
    siginfo_t stop{};
    ptrace(PTRACE_GETSIGINFO, process, nullptr, &stop);
    ptrace(PTRACE_DETACH, process, nullptr, stop.si_signo == SIGRTMIN ? SIGRTMIN : 0);
    waitpid(process, nullptr, 0);
  }
  return {processes.size(), DrainSocket(receiver)};
}

TEST(DeliveryGuardTest, NoPauseDeliversAfterTheDeadline) {
  const PauseResult result = PauseAtEveryInstruction(/*ignores_signal=*/false);
  if (result.paused_process_count == 0) GTEST_SKIP() << kSkipReason;
  EXPECT_EQ(result.late_packet_count, 0) << "of " << result.paused_process_count << " pauses";
}

TEST(DeliveryGuardTest, ClockCheckAloneDeliversAfterTheDeadline) {
  const PauseResult result = PauseAtEveryInstruction(/*ignores_signal=*/true);
  if (result.paused_process_count == 0) GTEST_SKIP() << kSkipReason;
  RecordProperty("pauses", std::to_string(result.paused_process_count));
  RecordProperty("late_packets", std::to_string(result.late_packet_count));
  EXPECT_GT(result.late_packet_count, 0);
}

TEST(DeliveryGuardTest, PauseAfterOneMessageVoidsTheRestOfABatchNearItsDeadline) {
  const FileDescriptor socket = OpenUdpSocket(kLoopback);
  const Instant deadline = BootClock::now() + 100ms;
  DeliveryGuard guard;
  UdpSender sender(100, &guard, [&](SendResult, size_t) { std::this_thread::sleep_for(deadline - BootClock::now()); });
  sender.SetSocket(socket);
  sender.SetDeadline(deadline);
  std::array<uint8_t, 8> bytes{};
  for (int count = 0; count < 3; ++count)
    sender.Add(GetLocalEndpoint(socket), std::array{std::span<uint8_t>(bytes)}, bytes.size());
  sender.Flush();
  EXPECT_LE(DrainSocket(socket), 1);
}

TEST(DeliveryGuardTest, ExpiryOfAnEarlierDeadlineDoesNotVoidALaterBatch) {
  DeliveryGuard guard;
  char byte = 0;
  iovec buffer{&byte, 1};
  guard.RunGuarded({&buffer, 1}, BootClock::now() + 10ms, [] {});
  buffer.iov_base = &byte;
  guard.RunGuarded({&buffer, 1}, BootClock::now() + 1h, [] { std::this_thread::sleep_for(30ms); });
  EXPECT_EQ(buffer.iov_base, &byte);
}

}  // namespace
}  // namespace epochwall::vswitch
