#pragma once

// A whole federation on one thread, in virtual time. All that happens follows from the seed.
//
//   World world(seed);
//   Network<peer::LedgerMessage> network(world);
//   Machine& machine = world.machine(id);
//   machine.install([&] {
//     auto program = std::make_shared<Program>(machine, machine.disk(), network.link(id));
//     network.listen(id, [raw = program.get()](ReplicaId from, const auto& message) { raw->receive(from, message); });
//     return program;
//   });
//   machine.start();
//   world.run_until([&] { return finished; }, 10s);

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ports.hpp"
#include "simulation/machine.hpp"
#include "simulation/random.hpp"

namespace tieline::simulation {

/// How the network, disks and processors behave. It may change at any moment. The defaults lose nothing.
struct Conditions {
  double loss = 0;
  double duplication = 0;
  double load = 0;  ///< What every machine says of itself.
  /// The share of messages held for `lateness` more. Unequal delays reorder messages even without it.
  double late = 0;
  Delay lateness{std::chrono::milliseconds(10), std::chrono::seconds(3)};
  Delay within_center{std::chrono::microseconds(50), std::chrono::microseconds(500)};
  Delay between_centers{std::chrono::microseconds(200), std::chrono::milliseconds(2)};
  /// What the link from one replica to another adds to those. Unset, nothing.
  std::function<Duration(ReplicaId from, ReplicaId to)> extra_delay;
  Delay sync{std::chrono::microseconds(100), std::chrono::milliseconds(3)};
  Delay compute{std::chrono::microseconds(10), std::chrono::milliseconds(2)};
  /// What each machine has. Messages, timers and computations then queue for it. Unset, nothing ever does.
  std::optional<double> cores;
  /// Of the link on which all of a center's messages to other centers leave, one after the other.
  std::optional<double> link_bytes_per_s;
  bool detours = false;  ///< Whether connections go round cuts.
};

/// How often each named path ran.
using Counters = std::map<std::string, std::uint64_t, std::less<>>;

class World {
 public:
  explicit World(std::uint64_t seed);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  Random& random() { return random_; }
  Conditions& conditions() { return conditions_; }
  /// Created, stopped and with an empty disk, on first use.
  Machine& machine(ReplicaId id);

  /// Time since the world began.
  [[nodiscard]] Duration elapsed() const { return elapsed_; }
  /// Runs `task` whatever happens to the machines.
  void after(Duration delay, Task task);
  void run_for(Duration span);
  /// Asks `done` after every event. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  /// Loses what `from` sends to `to`, and not the reverse.
  void cut(ReplicaId from, ReplicaId to) { cuts_.emplace(from, to); }
  /// Cuts both ways between two sides.
  void partition(std::span<const ReplicaId> left, std::span<const ReplicaId> right);
  void heal() { cuts_.clear(); }
  [[nodiscard]] bool is_cut(ReplicaId from, ReplicaId to) const { return cuts_.contains({from, to}); }
  /// The delay of each copy of one message that arrives: none if it is lost, two if it is doubled.
  std::vector<Duration> route(ReplicaId from, ReplicaId to);
  /// Puts a message on the center's link after `delay`, and gives the time from now until it has left.
  Duration queue_on_link(CenterId center, Duration delay, std::int64_t bytes);
  [[nodiscard]] Duration link_backlog(CenterId center) const;

  void count(std::string_view what);
  [[nodiscard]] std::uint64_t counted(std::string_view what) const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  struct Event {
    Duration at{};
    std::uint64_t sequence = 0;
    Task task;

    bool operator>(const Event& other) const { return std::pair(at, sequence) > std::pair(other.at, other.sequence); }
  };

  Random random_;
  Conditions conditions_;
  Counters counters_;
  Duration elapsed_{};
  std::uint64_t scheduled_ = 0;
  std::set<std::pair<ReplicaId, ReplicaId>> cuts_;
  std::map<CenterId, Duration> link_free_at_;
  std::map<ReplicaId, std::unique_ptr<Machine>> machines_;
  std::vector<Event> events_;  ///< A heap, earliest first.
};

}  // namespace tieline::simulation
