// What the rig may change while it runs. Every process maps the same file, which `controls.py` writes.

#pragma once

#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_S 1000000000

// In a preloaded function, for the one that it replaces.
#define ORIGINAL(name)                 \
  static __typeof__(name)* original;   \
  if (!original) {                     \
    original = dlsym(RTLD_NEXT, #name); \
  }

enum { client = 1, first_center = 2 };     // Hosts, as in the last two bytes of their addresses.
enum { narrow_delay_ns = 55 * 1000 * 1000 };  // Each way.

// From `real_ns` on, the slowed clock runs on from `slowed_ns`.
struct Pace {
  int64_t real_ns;
  int64_t slowed_ns;
  double slowdown;
};

// Durations and rates are by the slowed clock.
struct Controls {
  int64_t wall_minus_monotonic_ns;
  int64_t round_trip_ns;
  double link_bytes_per_s;
  double loss;  // The share of the first center's packets, each way.
  int64_t narrow_every;  // Every so-many-th center has a narrow and distant link. None if it is 0.
  _Atomic int64_t latest;
  struct Pace paces[];
};

static inline const struct Controls* map_controls(void) {
  const int file = open(getenv("TIELINE_RIG_CONTROLS"), O_RDONLY | O_CLOEXEC);
  const void* mapped = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) {
    abort();
  }
  close(file);
  return mapped;
}

static inline int is_narrow(const struct Controls* controls, int host) {
  return controls->narrow_every > 0 && host != client && (host - client) % controls->narrow_every == 0;
}

// A new pace is written ahead of its time, so that no clock jumps.
static inline const struct Pace* pace_at(const struct Controls* controls, int64_t real_ns) {
  const struct Pace* pace = &controls->paces[controls->latest];
  return pace->real_ns > real_ns ? pace - 1 : pace;
}

static inline int64_t slowed(const struct Controls* controls, int64_t real_ns) {
  const struct Pace* pace = pace_at(controls, real_ns);
  return pace->slowed_ns + (int64_t)((double)(real_ns - pace->real_ns) / pace->slowdown);
}

static inline int64_t to_ns(struct timespec time) {
  return time.tv_sec * NS_PER_S + time.tv_nsec;
}

static inline struct timespec from_ns(int64_t ns) {
  return (struct timespec){ns / NS_PER_S, ns % NS_PER_S};
}
