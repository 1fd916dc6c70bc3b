// delay_packets NANOSECONDS DESCRIPTOR...: writes each packet of a tunnel's queues back to its queue, so much later.
//
// Writing a packet does the work of the router and of the receiver's TCP. Beside busy replicas, one thread cannot do
// that for a whole federation, and its backlog adds seconds. So each queue has a thread.

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::nanoseconds;

constexpr std::size_t longest_packet = 1 << 16;
constexpr int packets_per_turn = 64;

struct Packet {
  Clock::time_point due;
  std::string bytes;
};

[[noreturn]] void fail(const char* call) {
  std::perror(call);
  std::_Exit(EXIT_FAILURE);
}

/// Until a packet has come, or the first one held is due. Gives whether one has come.
bool await(int queue, const std::deque<Packet>& held) {
  pollfd watched{.fd = queue, .events = POLLIN};
  const auto left_ns = held.empty() ? 0 : std::max(nanoseconds(held.front().due - Clock::now()), {}).count();
  const timespec limit{.tv_sec = left_ns / std::nano::den, .tv_nsec = left_ns % std::nano::den};
  return ppoll(&watched, 1, held.empty() ? nullptr : &limit, nullptr) > 0;
}

void take(int queue, nanoseconds delay, std::vector<char>& buffer, std::deque<Packet>& held) {
  for (int count = 0; count < packets_per_turn; ++count) {
    const ssize_t size = read(queue, buffer.data(), buffer.size());
    if (size < 0) {
      if (errno != EAGAIN) {
        fail("the delay cannot read");
      }
      return;
    }
    held.push_back({.due = Clock::now() + delay, .bytes = std::string(buffer.data(), size)});
  }
}

[[noreturn]] void hold_back(int queue, nanoseconds delay) {
  std::vector<char> buffer(longest_packet);
  std::deque<Packet> held;
  for (;;) {
    if (await(queue, held)) {
      take(queue, delay, buffer, held);
    }
    for (; !held.empty() && held.front().due <= Clock::now(); held.pop_front()) {
      if (write(queue, held.front().bytes.data(), held.front().bytes.size()) < 0) {
        fail("the delay cannot write");
      }
    }
  }
}

}  // namespace

int main(int count, char** words) {
  const nanoseconds delay(std::stoll(words[1]));
  std::vector<std::jthread> threads;
  for (int index = 2; index < count; ++index) {
    threads.emplace_back(hold_back, std::stoi(words[index]), delay);
  }
}
