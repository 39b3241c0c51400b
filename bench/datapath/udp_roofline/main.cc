// The bound for a UDP forwarder's core: one send and one receive for each packet on loopback, with no processing,
// wake-ups or other cores. Prints millions of packets for each second of CPU time.
#include <netinet/udp.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>

#include "switch/io/udp_socket.h"

int main(int argc, char** argv) {
  using namespace epochwall;
  CLI::App application("Measures the CPU time of sending and receiving UDP datagrams.");
  int packet_size = 0;
  size_t batch_size = 0;
  size_t segment_count = 0;
  application.add_option("packet-size", packet_size)->required()->check(CLI::Range(1, 1472));
  application.add_option("batch-size", batch_size, "Messages for each call")->required()->check(CLI::Range(1, 64));
  application.add_option("segment-count", segment_count, "Packets in a message")->required()->check(CLI::Range(1, 44));
  CLI11_PARSE(application, argc, argv);

  const FileDescriptor sender = vswitch::OpenUdpSocket({INADDR_LOOPBACK, 0});
  const FileDescriptor receiver = vswitch::OpenUdpSocket({INADDR_LOOPBACK, 0});
  sockaddr_in address = vswitch::GetLocalEndpoint(receiver).ToSocketAddress();
  if (segment_count > 1) setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &packet_size, sizeof packet_size);

  const size_t message_size = packet_size * segment_count;
  std::vector<char> storage(message_size * batch_size);
  std::vector<iovec> buffers(batch_size);
  std::vector<mmsghdr> outgoing(batch_size);
  std::vector<mmsghdr> incoming(batch_size);
  for (size_t index = 0; index < batch_size; ++index) {
    buffers[index] = {&storage[index * message_size], message_size};
    outgoing[index].msg_hdr = {&address, sizeof address, &buffers[index], 1};
    incoming[index].msg_hdr = {nullptr, 0, &buffers[index], 1};
  }

  uint64_t packet_count = 0;
  const std::clock_t start_time = std::clock();
  while (std::clock() - start_time < CLOCKS_PER_SEC) {
    for (int round = 0; round < 64; ++round) {
      sendmmsg(sender.get(), outgoing.data(), batch_size, 0);
      const int count = recvmmsg(receiver.get(), incoming.data(), batch_size, 0, nullptr);
      for (int index = 0; index < count; ++index) packet_count += incoming[index].msg_len / packet_size;
    }
  }
  std::cout << packet_count / 1e6 * CLOCKS_PER_SEC / (std::clock() - start_time) << '\n';
}
