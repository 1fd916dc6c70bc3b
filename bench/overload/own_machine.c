// Preloaded into a replica, before `slow_clock.c`. Under a slowed clock one thread would compute many times faster
// than on any real machine. So workers are put to sleep until each has run at the speed of one real core, or at its
// share if more are awake than the replica's machine has cores. The replica sees only that machine's load.

#define _GNU_SOURCE

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include "controls.h"

// By the real clock. A worker that was kept from the cores may make up for so many slices.
enum { slice_ns = 1000 * 1000, most_slices_behind = 4 };

static const struct Controls* controls;
static int cores;
static int load_file = -1;
static _Atomic int awake;

static __thread __attribute__((tls_model("initial-exec"))) struct {
  int is_worker;
  timer_t timer;
  int64_t cpu_ns;
  int64_t due_ns;
} own;

static int64_t read_ns(clockid_t clock) {
  struct timespec time;
  syscall(SYS_clock_gettime, clock, &time);
  return to_ns(time);
}

static void interrupt_after(int64_t ns) {
  timer_settime(own.timer, 0, &(struct itimerspec){.it_value = from_ns(ns)}, NULL);
}

static void sleep_until_due(void) {
  const int64_t now_ns = read_ns(CLOCK_MONOTONIC), cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  const double slowdown = pace_at(controls, now_ns)->slowdown;
  const int sharing = awake;
  const double stretch = slowdown * (sharing > cores ? (double)sharing / cores : 1);
  const int64_t earliest_ns = now_ns - (int64_t)(most_slices_behind * slice_ns * slowdown);
  own.due_ns += (int64_t)((double)(cpu_ns - own.cpu_ns) * stretch);
  own.due_ns = own.due_ns > earliest_ns ? own.due_ns : earliest_ns;
  if (own.due_ns > now_ns) {
    const struct timespec due = from_ns(own.due_ns);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
  }
  own.cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
}

static void end_slice(int signal) {
  (void)signal;
  const int error = errno;
  sleep_until_due();
  interrupt_after(slice_ns);
  errno = error;
}

static void wake(void) {
  ++awake;
  own.cpu_ns = read_ns(CLOCK_THREAD_CPUTIME_ID);
  own.due_ns = read_ns(CLOCK_MONOTONIC);
  interrupt_after(slice_ns);
}

__attribute__((constructor)) static void set_up(void) {
  controls = map_controls();
  cores = atoi(getenv("TIELINE_RIG_CORES"));
  sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = end_slice, .sa_flags = SA_RESTART}, NULL);
}

// A worker names itself.
int pthread_setname_np(pthread_t thread, const char* name) {
  ORIGINAL(pthread_setname_np)
  if (strcmp(name, "worker") == 0) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, ._sigev_un._tid = gettid()};
    timer_create(CLOCK_MONOTONIC, &event, &own.timer);
    own.is_worker = 1;
    wake();
  }
  return original(thread, name);
}

// There it waits for a job.
int sem_wait(sem_t* semaphore) {
  ORIGINAL(sem_wait)
  if (!own.is_worker) {
    return original(semaphore);
  }
  interrupt_after(0);
  --awake;
  const int failed = original(semaphore);
  wake();
  return failed;
}

// So it tells of a job's end.
int eventfd_write(int file, eventfd_t value) {
  ORIGINAL(eventfd_write)
  if (own.is_worker) {
    interrupt_after(0);
    end_slice(SIGRTMIN);
  }
  return original(file, value);
}

long sysconf(int name) {
  ORIGINAL(sysconf)
  return name == _SC_NPROCESSORS_ONLN && cores > 0 ? cores : original(name);
}

static int is_load_file(int file) {
  char link[32], path[32] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strcmp(path, "/proc/loadavg") == 0;
}

ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  ORIGINAL(pread)
  if (file != load_file && (load_file >= 0 || !is_load_file(file))) {
    return original(file, bytes, size, offset);
  }
  load_file = file;
  return snprintf(bytes, size, "0 0 0 %d/0 0", awake + !own.is_worker);
}
