// An LD_PRELOAD library that stops the process just before it first sends a message containing "STOP-BEFORE-SEND":
// after every check that the switch can make, and before the system call.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>

int sendmmsg(int socket, struct mmsghdr* messages, unsigned int count, int flags) {
  static const char marker[] = "STOP-BEFORE-SEND";
  static int has_stopped;
  for (unsigned int index = 0; index < count && !has_stopped; ++index) {
    const struct iovec* buffer = messages[index].msg_hdr.msg_iov;
    has_stopped = buffer->iov_base && memmem(buffer->iov_base, buffer->iov_len, marker, sizeof marker - 1);
    if (has_stopped) raise(SIGSTOP);
  }
  int (*const send_messages)(int, struct mmsghdr*, unsigned int, int) = dlsym(RTLD_NEXT, "sendmmsg");
  return send_messages(socket, messages, count, flags);
}
