// An LD_PRELOAD library that stops the process just before it first sends a message containing "STOP-BEFORE-SEND":
// after every check that the switch can make, and before the system call.
//
// If PAUSED_THREAD is set, only the thread of that name pauses. It creates PAUSE_FILE, and waits until that is deleted.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

static void pause_once(void) {
  static atomic_flag has_paused = ATOMIC_FLAG_INIT;
  const char* const paused_thread = getenv("PAUSED_THREAD");
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  if ((paused_thread && strcmp(name, paused_thread) != 0) || atomic_flag_test_and_set(&has_paused)) return;
  if (!paused_thread) {
    raise(SIGSTOP);
    return;
  }
  close(creat(getenv("PAUSE_FILE"), 0600));
  while (access(getenv("PAUSE_FILE"), F_OK) == 0) usleep(10000);
}

static void pause_at_marker(const struct iovec* buffer) {
  static const char marker[] = "STOP-BEFORE-SEND";
  if (buffer->iov_base && memmem(buffer->iov_base, buffer->iov_len, marker, sizeof marker - 1)) pause_once();
}

ssize_t writev(int descriptor, const struct iovec* buffers, int count) {
  for (int index = 0; index < count; ++index) pause_at_marker(&buffers[index]);
  ssize_t (*const write_buffers)(int, const struct iovec*, int) = dlsym(RTLD_NEXT, "writev");
  return write_buffers(descriptor, buffers, count);
}

int sendmmsg(int socket, struct mmsghdr* messages, unsigned int count, int flags) {
  for (unsigned int index = 0; index < count; ++index) pause_at_marker(messages[index].msg_hdr.msg_iov);
  int (*const send_messages)(int, struct mmsghdr*, unsigned int, int) = dlsym(RTLD_NEXT, "sendmmsg");
  return send_messages(socket, messages, count, flags);
}
