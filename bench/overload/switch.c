// Carries IPv4 packets between tunnels, whose descriptors are its arguments. The last two bytes of an address count
// the tunnels from 1. The first is the client's, which has no delay and no limit. What the others send to each other
// leaves at their link's rate, behind a buffer that overflows, and then takes half a round trip. Where some
// links are narrow, each packet then crosses its receiver's link in the same way.

#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>

#include "controls.h"

enum { most_hosts = 1024 };
enum { longest_packet = 1 << 16, packets_per_turn = 64, destination_at = 18 };
static const int64_t buffer_ns = NS_PER_S / 10;
static const int narrow_times_slower = 10;
static const int64_t longest_lag_ns = NS_PER_S / 2;

struct Packet {
  struct Packet* next;
  int64_t due_ns;
  int to;
  size_t size;
  unsigned char bytes[];
};

struct Queue {
  int64_t free_at_ns;
  struct Packet* first;
  struct Packet* last;
};

static struct Host {
  int tunnel;
  struct Queue out;
  struct Queue in;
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

// It crosses the link of `host` from its due time on, unless the buffer is full, and then takes `delay_ns`.
static void carry(int host, struct Queue* queue, struct Packet* packet, int64_t delay_ns) {
  if (queue->free_at_ns > packet->due_ns + buffer_ns) {
    free(packet);
    return;
  }
  const double bytes_per_s = controls->link_bytes_per_s / (is_narrow(controls, host) ? narrow_times_slower : 1);
  const int64_t crossing_ns = (int64_t)((double)packet->size * NS_PER_S / bytes_per_s);
  queue->free_at_ns = (queue->free_at_ns > packet->due_ns ? queue->free_at_ns : packet->due_ns) + crossing_ns;
  packet->due_ns = queue->free_at_ns + delay_ns + (is_narrow(controls, host) ? narrow_delay_ns : 0);
  packet->next = NULL;
  *(queue->first ? &queue->last->next : &queue->first) = packet;
  queue->last = packet;
}

static void send_from(int from, int to, const unsigned char* bytes, size_t size) {
  struct Packet* packet = malloc(sizeof *packet + size);
  *packet = (struct Packet){.due_ns = now_ns(), .to = to, .size = size};
  memcpy(packet->bytes, bytes, size);
  carry(from, &hosts[from].out, packet, controls->round_trip_ns / 2);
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
      send_from(from, to, bytes, size);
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

static void pass_on_due(struct Queue* queue, int64_t now, int has_arrived) {
  while (queue->first && queue->first->due_ns <= now) {
    struct Packet* packet = queue->first;
    queue->first = packet->next;
    if (has_arrived) {
      deliver(packet->to, packet->bytes, packet->size);
      free(packet);
    } else {
      carry(packet->to, &hosts[packet->to].in, packet, 0);
    }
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
      pass_on_due(&hosts[host].out, now, controls->narrow_every == 0);
      pass_on_due(&hosts[host].in, now, 1);
    }
    usleep(500);  // Waking for every packet would take a core from the replicas.
  }
}
