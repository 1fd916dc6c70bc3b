// Carries IPv4 packets between tunnels, whose descriptors are its arguments. The last two bytes of an address count
// the tunnels from 1. The first is the client's, which has no delay and no limit. What the others send to each other
// leaves at their link's rate, behind a buffer that overflows, and then takes half a round trip.

#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>

#include "controls.h"

enum { most_hosts = 1024, client = 1, first_center = 2 };
enum { longest_packet = 1 << 16, packets_per_turn = 64, destination_at = 18 };
static const int64_t buffer_ns = NS_PER_S / 10;
static const int64_t longest_lag_ns = NS_PER_S / 2;

struct Packet {
  struct Packet* next;
  int64_t due_ns;
  int to;
  size_t size;
  unsigned char bytes[];
};

static struct Host {
  int tunnel;
  int64_t free_at_ns;
  struct Packet* first;
  struct Packet* last;
} hosts[most_hosts];
static int host_count;
static const struct Controls* controls;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return slowed(controls, to_ns(time));
}

// A tunnel that is full loses the packet, as a network would.
static void deliver(int to, const unsigned char* bytes, size_t size) {
  (void)!write(hosts[to].tunnel, bytes, size);
}

static void carry(struct Host* from, int to, const unsigned char* bytes, size_t size) {
  const int64_t now = now_ns();
  if (from->free_at_ns > now + buffer_ns) {
    return;
  }
  const int64_t crossing_ns = (int64_t)((double)size * NS_PER_S / controls->link_bytes_per_s);
  from->free_at_ns = (from->free_at_ns > now ? from->free_at_ns : now) + crossing_ns;
  struct Packet* packet = malloc(sizeof *packet + size);
  *packet = (struct Packet){.due_ns = from->free_at_ns + controls->round_trip_ns / 2, .to = to, .size = size};
  memcpy(packet->bytes, bytes, size);
  *(from->first ? &from->last->next : &from->first) = packet;
  from->last = packet;
}

// Whether that was all that the tunnel had.
static int take_from(int from) {
  static unsigned char bytes[longest_packet];
  ssize_t size = 0;
  for (int turn = 0; turn < packets_per_turn && (size = read(hosts[from].tunnel, bytes, sizeof bytes)) > 0; ++turn) {
    const int to = bytes[destination_at] << 8 | bytes[destination_at + 1];
    if (bytes[0] >> 4 != 4 || to < client || to > host_count) {
      continue;
    }
    if (from == client || to == client) {
      deliver(to, bytes, size);
    } else if ((from != first_center && to != first_center) || drand48() >= controls->loss) {
      carry(&hosts[from], to, bytes, size);
    }
  }
  return size <= 0;
}

// A switch that lacks CPU delays packets as no link of that speed would, and the step's figures are then its own.
static void note_caught_up(int64_t now) {
  static int64_t last_ns;
  if (last_ns != 0 && now - last_ns > longest_lag_ns) {
    fprintf(stderr, "the switch was behind for %.1f s\n", (double)(now - last_ns) / NS_PER_S);
  }
  last_ns = now;
}

static void deliver_due(struct Host* from, int64_t now) {
  while (from->first && from->first->due_ns <= now) {
    struct Packet* packet = from->first;
    from->first = packet->next;
    deliver(packet->to, packet->bytes, packet->size);
    free(packet);
  }
}

int main(int count, char** words) {
  controls = map_controls();
  const int poller = epoll_create1(0);
  for (int host = client; host < count && host < most_hosts; host_count = host++) {
    hosts[host].tunnel = atoi(words[host]);
    epoll_ctl(poller, EPOLL_CTL_ADD, hosts[host].tunnel, &(struct epoll_event){EPOLLIN, {.u32 = host}});
  }
  for (;;) {
    struct epoll_event ready[most_hosts];
    const int ready_count = epoll_wait(poller, ready, most_hosts, 0);
    int caught_up = 1;
    for (int index = 0; index < ready_count; ++index) {
      caught_up &= take_from((int)ready[index].data.u32);
    }
    const int64_t now = now_ns();
    if (caught_up) {
      note_caught_up(now);
    }
    for (int host = client; host <= host_count; ++host) {
      deliver_due(&hosts[host], now);
    }
    usleep(500);  // Waking for every packet would take a core from the replicas.
  }
}
