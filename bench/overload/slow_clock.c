// Preloaded into a replica. It slows every clock, timer and TCP limit that the replica uses, so a core does more in
// each of the replica's seconds.

#define _GNU_SOURCE

#include <dlfcn.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include "controls.h"

static const struct Controls* controls(void) {
  static const struct Controls* mapped;
  return mapped ? mapped : (mapped = map_controls());
}

static int read_real_clock(clockid_t clock, struct timespec* time) {
  ORIGINAL(clock_gettime)
  return original(clock, time);
}

static int64_t real_ns(void) {
  struct timespec time;
  read_real_clock(CLOCK_MONOTONIC, &time);
  return to_ns(time);
}

static double slowdown(void) {
  return pace_at(controls(), real_ns())->slowdown;
}

static int64_t slowed_ns(clockid_t clock) {
  return slowed(controls(), real_ns()) + (clock == CLOCK_REALTIME ? controls()->wall_minus_monotonic_ns : 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME) {
    return read_real_clock(clock, time);
  }
  *time = from_ns(slowed_ns(clock));
  return 0;
}

// Asio's only absolute time is one that has long passed.
int timerfd_settime(int timer, int flags, const struct itimerspec* value, struct itimerspec* old_value) {
  ORIGINAL(timerfd_settime)
  struct itimerspec stretched = *value;
  if (!(flags & TFD_TIMER_ABSTIME)) {
    stretched.it_value = from_ns((int64_t)((double)to_ns(value->it_value) * slowdown()));
  }
  return original(timer, flags, &stretched, old_value);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* until) {
  ORIGINAL(pthread_cond_clockwait)
  const double left_ns = (double)(to_ns(*until) - slowed_ns(clock)) * slowdown();
  const struct timespec real_until = from_ns(real_ns() + (int64_t)left_ns);
  return original(condition, mutex, CLOCK_MONOTONIC, &real_until);
}

enum { rto_max_ms_option = 44, longest_rto_max_ms = 120000, timed_option_count = 4, most_sockets = 1 << 14 };
static const int timed_options[timed_option_count] = {TCP_USER_TIMEOUT, TCP_KEEPIDLE, TCP_KEEPINTVL, rto_max_ms_option};

// As the replica set them, to be set again at another pace.
static struct Limits {
  int values[timed_option_count];
  double slowdown;
  int64_t round_trip_ns;
} limits[most_sockets];

// A listener's socket has IPv6 addresses, which end in the IPv4 ones.
static int64_t round_trip_of(int socket) {
  union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
  } own = {0}, peer = {0};
  getsockname(socket, &own.any, &(socklen_t){sizeof own});
  getpeername(socket, &peer.any, &(socklen_t){sizeof peer});
  const int is_v4 = own.any.sa_family == AF_INET;
  const int from = (uint16_t)ntohl(is_v4 ? own.v4.sin_addr.s_addr : own.v6.sin6_addr.s6_addr32[3]);
  const int to = (uint16_t)ntohl(is_v4 ? peer.v4.sin_addr.s_addr : peer.v6.sin6_addr.s6_addr32[3]);
  const int narrow_ends = is_narrow(controls(), from) + is_narrow(controls(), to);
  return from == to ? 0 : controls()->round_trip_ns + 2 * narrow_ends * narrow_delay_ns;
}

static int set_real_option(int socket, int level, int option, const void* value, socklen_t size) {
  ORIGINAL(setsockopt)
  return original(socket, level, option, value, size);
}

static int stretch_limit(int socket, int index) {
  int value = (int)(limits[socket].values[index] * slowdown() + 0.5);
  if (timed_options[index] == rto_max_ms_option && value > longest_rto_max_ms) {
    value = longest_rto_max_ms;
  }
  return set_real_option(socket, IPPROTO_TCP, timed_options[index], &value, sizeof value);
}

int setsockopt(int socket, int level, int option, const void* value, socklen_t size) {
  if (level == SOL_SOCKET && option == SO_MAX_PACING_RATE && size == sizeof(uint64_t)) {
    const uint64_t rate = (uint64_t)((double)*(const uint64_t*)value / slowdown());
    return set_real_option(socket, level, option, &rate, size);
  }
  if (level == IPPROTO_TCP && socket >= 0 && socket < most_sockets) {
    if (option == TCP_NODELAY) {  // The first that a new connection sets.
      limits[socket] = (struct Limits){.slowdown = slowdown(), .round_trip_ns = round_trip_of(socket)};
    }
    for (int index = 0; index < timed_option_count; ++index) {
      if (option == timed_options[index]) {
        limits[socket].values[index] = *(const int*)value;
        return stretch_limit(socket, index);
      }
    }
  }
  return set_real_option(socket, level, option, value, size);
}

// A replica asks this of each connection every second.
int getsockopt(int socket, int level, int option, void* value, socklen_t* size) {
  ORIGINAL(getsockopt)
  const int failed = original(socket, level, option, value, size);
  if (failed || level != IPPROTO_TCP || option != TCP_INFO || socket >= most_sockets) {
    return failed;
  }
  const double factor = slowdown();
  struct tcp_info* info = value;
  // The kernel's least may be from another pace.
  info->tcpi_min_rtt = limits[socket].round_trip_ns / 1000;
  info->tcpi_rtt /= factor;
  info->tcpi_last_data_recv /= factor;
  info->tcpi_last_ack_recv /= factor;
  for (int index = 0; index < timed_option_count && limits[socket].slowdown != factor; ++index) {
    if (limits[socket].values[index] != 0) {
      stretch_limit(socket, index);
    }
  }
  limits[socket].slowdown = factor;
  return 0;
}
