#include "protocol/replication/link_repeater.h"

#include <sys/socket.h>

#include <array>

#include "common/priority.h"

namespace epochwall::replication {
namespace {

constexpr char kExporterLabel[] = "EXPORTER-epochwall-link-datagrams";
// 8,000 a second. If many links are late together, the cause is congestion, which more repetitions would prolong.
constexpr size_t kMaxDatagramsPerTick = 200;
constexpr int kMaxDatagramsPerRead = 256;
constexpr int kReceiveBufferBytes = 1 << 20;

}  // namespace

struct LinkRepeater::Socket {
  Socket(LinkRepeater& repeater, Endpoint endpoint)
      : descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    sockaddr_in address = endpoint.ToSocketAddress();
    socklen_t size = sizeof address;
    if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0 ||
        getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
      ThrowSystemError("bind a UDP socket to " + endpoint.ToString());
    }
    port = Endpoint::FromSocketAddress(address).port;
    setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
    SetSocketPriority(descriptor, /*is_high=*/true);
    watcher.emplace(repeater.loop_, descriptor.get(), EPOLLIN | EPOLLPRI,
                    [this, &repeater](uint32_t) { repeater.ReadDatagrams(*this); });
  }

  FileDescriptor descriptor;
  uint16_t port = 0;
  std::optional<DescriptorWatcher> watcher;
};

LinkRepeater::LinkRepeater(EventLoop& loop, uint32_t local_address, MessageHandler handle_message)
    : loop_(loop),
      handle_message_(std::move(handle_message)),
      connecting_socket_(std::make_unique<Socket>(*this, Endpoint{local_address, 0})),
      timer_(loop) {}

LinkRepeater::~LinkRepeater() = default;

void LinkRepeater::Listen(Endpoint address) { accepting_socket_ = std::make_unique<Socket>(*this, address); }

void LinkRepeater::AddLink(LinkId link, MessageLink& stream, bool is_connecting_end) {
  stream.TrackAcknowledgements();
  links_[link] = std::make_unique<Link>(Link{&stream, is_connecting_end});
}

void LinkRepeater::OpenLink(LinkId link) {
  Link* const state = FindLink(link);
  if (state == nullptr) return;
  state->cipher.emplace(state->tcp->ExportSecret(kExporterLabel, DatagramCipher::kSecretBytes),
                        state->is_connecting_end);
  links_by_tag_[state->cipher->link_tag()] = link;
  state->peer = state->tcp->GetPeerEndpoint();
  if (!state->is_connecting_end) state->peer.port = 0;
  EnqueueLink(link, *state, kRepetitionDelay);
}

void LinkRepeater::RemoveLink(LinkId link) {
  const auto entry = links_.extract(link);
  if (entry && entry.mapped()->cipher) links_by_tag_.erase(entry.mapped()->cipher->link_tag());
}

std::string_view LinkRepeater::AddMessage(LinkId link, std::string_view message) {
  Link* const state = FindLink(link);
  if (state == nullptr) return message;
  if (state->is_connecting_end && !std::exchange(state->has_offer, true)) {
    proto::DatagramOffer offer;
    offer.set_udp_port(connecting_socket_->port);
    offer.AppendToString(&first_message_.assign(message));
    message = first_message_;
  }
  const Instant now = BootClock::now();
  state->stream.AddMessage(now, message);
  // Only towards the switches, where an edit waits for it.
  if (!state->is_connecting_end && sent_datagram_count_ < tick_datagram_count_ + kMaxDatagramsPerTick)
    SendToPeer(*state, state->stream.TakeEarlyCopies(now));
  EnqueueLink(link, *state, kRepetitionDelay);
  return message;
}

void LinkRepeater::HandleTcpMessage(LinkId link, std::string_view message) {
  Link* const state = FindLink(link);
  if (state == nullptr) return handle_message_(link, message);
  // A grant acknowledges its request, so an idle switch need not wake for the timer.
  if (queue_.size() == 1 && queue_.front() == link) {
    state->stream.AcknowledgeBytes(state->tcp->GetAcknowledgedByteCount());
    if (state->is_queued = state->stream.HasWork(); !state->is_queued) {
      queue_.clear();
      timer_.Cancel();
    }
  }
  if (state->stream.AcceptTcpMessage(message)) DeliverMessage(link, *state, message);
  DeliverRepeatedMessages(link);
}

bool LinkRepeater::HasOverdueBytes(LinkId link) {
  Link* const state = FindLink(link);
  const Instant now = BootClock::now();
  if (state == nullptr || !state->cipher || !state->stream.HasOverdueBytes(now)) return false;
  state->stream.AcknowledgeBytes(state->tcp->GetAcknowledgedByteCount());
  return state->stream.HasOverdueBytes(now);
}

void LinkRepeater::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("link_datagrams_total", "Datagrams sent beside control links that are slow or lose packets.",
                    static_cast<double>(sent_datagram_count_));
  writer.AddCounter("link_repeated_messages_total", "Control messages that arrived in datagrams before TCP had them.",
                    static_cast<double>(repeated_message_count_));
}

LinkRepeater::Link* LinkRepeater::FindLink(LinkId link) {
  const auto found = links_.find(link);
  return found == links_.end() ? nullptr : found->second.get();
}

void LinkRepeater::ReadDatagrams(const Socket& socket) {
  std::array<char, 1500> buffer;
  for (int count = 0; count < kMaxDatagramsPerRead; ++count) {
    const ssize_t size = recv(socket.descriptor.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    const std::string_view bytes(buffer.data(), size);
    const std::optional<uint64_t> tag = DatagramCipher::ReadLinkTag(bytes);
    const auto found = tag ? links_by_tag_.find(*tag) : links_by_tag_.end();
    if (found == links_by_tag_.end()) continue;
    const LinkId link = found->second;
    Link& state = *links_.at(link);
    const std::optional<RedundantStream::Datagram> datagram = state.cipher->Decrypt(bytes);
    if (!datagram) continue;
    state.stream.HandleDatagram(*datagram);
    EnqueueLink(link, state, kRepetitionInterval);
    DeliverRepeatedMessages(link);
  }
}

// May remove the link.
void LinkRepeater::DeliverMessage(LinkId link, Link& state, std::string_view message) {
  if (!state.is_connecting_end && !std::exchange(state.has_offer, true)) {
    proto::DatagramOffer offer;
    if (offer.ParseFromArray(message.data(), static_cast<int>(message.size())))
      state.peer.port = static_cast<uint16_t>(offer.udp_port());
  }
  handle_message_(link, message);
}

void LinkRepeater::DeliverRepeatedMessages(LinkId link) {
  while (Link* const state = FindLink(link)) {
    const std::optional<std::string> message = state->stream.TakeMessage();
    if (!message) return;
    ++repeated_message_count_;
    DeliverMessage(link, *state, *message);
  }
}

void LinkRepeater::EnqueueLink(LinkId link, Link& state, Duration delay) {
  if (!state.cipher || !state.stream.HasWork() || std::exchange(state.is_queued, true)) return;
  if (queue_.empty()) timer_.StartAfter(delay, [this] { SendDatagrams(); });
  queue_.push_back(link);
}

// The links that exceed the limit are the first at the next tick.
void LinkRepeater::SendDatagrams() {
  const Instant now = BootClock::now();
  const uint64_t max_datagram_count = sent_datagram_count_ + kMaxDatagramsPerTick;
  for (size_t count = queue_.size(); count > 0 && sent_datagram_count_ < max_datagram_count; --count) {
    const LinkId link = queue_.front();
    queue_.pop_front();
    Link* const state = FindLink(link);
    if (state == nullptr) continue;
    if (state->stream.HasOverdueBytes(now)) state->stream.AcknowledgeBytes(state->tcp->GetAcknowledgedByteCount());
    if (state->is_connecting_end && primary_link_ != LinkId::kNone && link != primary_link_) {
      state->stream.DiscardAnswer();
    } else if (state->peer.port != 0) {
      SendToPeer(*state, state->stream.TakeDatagrams(now));
    }
    state->is_queued = state->stream.HasWork();
    if (state->is_queued) queue_.push_back(link);
  }
  tick_datagram_count_ = sent_datagram_count_;
  if (!queue_.empty()) timer_.StartAt(now + kRepetitionInterval, [this] { SendDatagrams(); });
}

void LinkRepeater::SendToPeer(const Link& state, const std::vector<RedundantStream::Datagram>& datagrams) {
  for (const RedundantStream::Datagram& datagram : datagrams) {
    const Socket& socket = state.is_connecting_end ? *connecting_socket_ : *accepting_socket_;
    const sockaddr_in address = state.peer.ToSocketAddress();
    const std::string bytes = state.cipher->Encrypt(datagram);
    // A failure counts as a loss.
    sendto(socket.descriptor.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
    ++sent_datagram_count_;
  }
}

}  // namespace epochwall::replication
