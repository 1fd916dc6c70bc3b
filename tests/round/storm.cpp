#include "round/storm.hpp"

#include <algorithm>
#include <array>

#include "round/federation.hpp"
#include "round/strays.hpp"
#include "round/study_desk.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using simulation::Random;
using Image = simulation::SimulatedDisk::Image;

Federation::Shape draw_shape(std::uint64_t seed, Twist twist) {
  Random random(~seed);
  Federation::Shape shape{.centers = random.pick(std::array{2, 3, 3, 4}), .buses = 100, .outages = 12, .deadline = 4s};
  if (twist == Twist::studies) {
    shape.hubs = random.pick(std::array{0, 1, 1, 2});
    shape.centers += *shape.hubs > 0 ? 1 : 0;
  }
  if (twist == Twist::lost_routes) {
    shape.hubs = random.pick(std::array{0, 0, 1, 2});
    ++shape.centers;
  }
  if (twist == Twist::regions) {
    shape = {.centers = 33, .buses = 400, .outages = 40, .ties_per_center = 2, .deadline = 4s};
  }
  const bool mixed = twist == Twist::regions || random.chance(0.4);
  for (int center = 0; center < shape.centers; ++center) {
    shape.sizes.push_back(mixed || center == 0 ? random.pick(std::array{1U, 3U, 3U, 5U}) : shape.sizes.front());
  }
  if (twist == Twist::growth) {
    shape.sizes.front() = 3;
  }
  return shape;
}

class Storm {
 public:
  Storm(std::uint64_t seed, Twist twist) : federation_(seed, draw_shape(seed, twist)), twist_(twist) {
    if (twist == Twist::strays) {
      for (const Stray stray : {Stray::foreign, Stray::passed_over}) {
        stray_disks_[stray] = stray_disks(stray, seed, draw_shape(seed, twist), random_.pick(std::array{1, 4, 16}));
      }
      leave_the_common_history(federation_);
      faults_.insert(faults_.end(), 6, &Storm::stray_disk);
    }
    if (twist == Twist::studies) {
      desk_.emplace(federation_);
      faults_ = {&Storm::jump_clocks_of_center, &Storm::part_center};
    }
    if (twist == Twist::lost_routes) {
      desk_.emplace(federation_);
      faults_.insert(faults_.end(), 10, &Storm::lose_route);
    }
  }

  simulation::Counters run() {
    draw_conditions();
    world_.run_for(schedule());
    while (faults_under_way_ > 0) {
      world_.run_for(1s);
    }
    world_.run_for(2 * solve_);
    world_.conditions() = {};
    if (twist_ == Twist::strays) {
      empty_the_strays();
    }
    check_recovery();
    if (desk_ && !::testing::Test::HasFailure()) {
      desk_->check_at_rest(snapshots + 1);
    }
    check_without_minorities();
    return world_.counters();
  }

 private:
  /// Strikes at or around a replica, and gives what undoes that.
  using Fault = Task (Storm::*)(ReplicaId);

  static constexpr int snapshots = 6;
  static constexpr Duration long_fault = 7s;
  /// Far past the grace, and every other timer of a start.
  static constexpr Duration longest_silence = 40s;

  void draw_conditions() {
    const Duration farthest = twist_ == Twist::regions ? 4ms : random_.pick(std::array<Duration, 3>{2ms, 10ms, 30ms});
    world_.conditions() = {.loss = random_.pick(std::array{0.0, 0.01, 0.05}),
                           .duplication = random_.pick(std::array{0.0, 0.05}),
                           .late = random_.pick(std::array{0.0, 0.01}),
                           .between_centers = {farthest / 10, farthest},
                           .sync = {100us, random_.pick(std::array<Duration, 2>{3ms, 30ms})}};
    world_.conditions().detours = twist_ == Twist::lost_routes;
    if (twist_ == Twist::regions) {
      world_.conditions().load = random_.pick(std::array{0.0, 1.0});
    }
    solve_ = 20 * farthest + 4 * world_.conditions().sync.most;
    if (twist_ == Twist::far_siblings || (twist_ == Twist::regions && random_.chance(0.3))) {
      world_.conditions().within_center = {6ms, 15ms};
      solve_ += 20 * world_.conditions().within_center.most;
    }
    // Each seed favours some faults and lacks others, which reaches further than an even mix.
    for (const Fault fault :
         {&Storm::crash, &Storm::crash_between_writes, &Storm::pause, &Storm::isolate, &Storm::cut_one_way,
          &Storm::crash_center, &Storm::pause_center, &Storm::cut_center, &Storm::cut_power,
          &Storm::cut_power_at_outcome, &Storm::fill_disk, &Storm::empty_disk, &Storm::old_disk, &Storm::damage_blobs,
          &Storm::jump_clock, &Storm::old_disks_beside_silence}) {
      faults_.insert(faults_.end(), random_.below(3), fault);
    }
  }

  /// Gives the time after which no fault begins.
  Duration schedule() {
    std::array<int, snapshots> order{1, 2, 3, 4, 5, 6};
    if (random_.chance(0.3)) {
      std::swap(order[random_.below(snapshots)], order[random_.below(snapshots)]);
    }
    const int grows_at = twist_ == Twist::growth ? random_.pick(order) : 0;
    Duration at{};
    for (const int snapshot : order) {
      at += random_.chance(0.3) ? random_.between(0s, solve_) : random_.between(solve_, 3s);
      if (snapshot == grows_at) {
        world_.after(at + random_.between(0s, solve_) - std::min(at, solve_ / 2), [this] { grow(); });
      }
      for (const Center& center : federation_.membership().centers) {
        world_.after(at + random_.between(0s, solve_ / 4), [this, snapshot, &center] { submit(snapshot, center.id); });
      }
      world_.after(at + random_.between(0s, solve_), [this] { back_up(); });
      if (random_.chance(0.2)) {
        world_.after(at + random_.between(0s, solve_), [this] { change_model(random_.pick(all_)); });
      }
      if (desk_) {
        schedule_studies(at, snapshot);
      }
      for (std::uint64_t faults = faults_.empty() ? 0 : random_.below(twist_ == Twist::regions ? 12 : 5); faults > 0;
           --faults) {
        world_.after(at + random_.between(0s, 2 * solve_), [this] { strike(); });
      }
    }
    return at + 2 * solve_;
  }

  /// They wait for the snapshot in hand, and so need faults of their own.
  void schedule_studies(Duration at, int snapshot) {
    world_.after(at + random_.between(0s, 2 * solve_), [this] { desk_->forecast(random_.pick(all_)); });
    for (const int studied : {std::max(snapshot - 1, 1), snapshot}) {
      const Duration ordered_at = at + random_.between(0s, 3 * solve_);
      world_.after(ordered_at,
                   [this, studied] { desk_->order(random_.pick(all_), studied, random_.chance(0.3) ? 2s : 1min); });
      if (random_.chance(0.3)) {
        // It may come after all others, and the storm is not over before it.
        undo_after(ordered_at + random_.between(0s, solve_), [this] { strike(); });
      }
    }
  }

  void submit(int snapshot, CenterId center) {
    federation_.submit(snapshot, center);
    if (random_.chance(0.05)) {
      federation_.submit_rival(snapshot, center, federation_.inputs().readings(center, snapshot + 2 * snapshots));
    }
  }

  void change_model(ReplicaId at) {
    grid::Model model = federation_.inputs().models().at(at.center);
    const double scale = 0.99 - 0.01 * static_cast<double>(random_.below(8));
    for (grid::Branch& branch : model.grid.branches) {
      branch.circuit.x_pu *= scale;
    }
    if (federation_.serves(at)) {
      federation_.offer_model(at, model);
    }
  }

  /// The newcomers count as lost disks, so the center can spare no other.
  void grow() {
    const ReplicaId first = all_.front();
    if (std::ranges::none_of(siblings_of(first), [this](ReplicaId id) { return federation_.has_amnesia(id); })) {
      federation_.grow(first.center);
      all_ = federation_.membership().replicas();
    }
  }

  void back_up() {
    for (const ReplicaId id : all_) {
      if (random_.chance(0.5) && !federation_.has_amnesia(id)) {
        backups_[id].push_back(machine(id).disk().image());
      }
    }
  }

  void strike() {
    const Duration span = random_.chance(0.15) ? long_span() : random_.between(1ms, 2 * solve_);
    const Fault fault = random_.pick(faults_);
    undo_after(span, (this->*fault)(random_.pick(all_)));
  }

  Duration long_span() { return random_.between(3s, random_.chance(0.3) ? longest_silence : long_fault); }

  void undo_after(Duration span, Task undo) {
    ++faults_under_way_;
    world_.after(span, [this, undo = std::move(undo)] {
      undo();
      --faults_under_way_;
    });
  }

  Task crash(ReplicaId id) {
    machine(id).crash();
    return [this, id] { machine(id).start(); };
  }

  Task crash_between_writes(ReplicaId id) {
    machine(id).disk().crash_after_writes(1 + random_.below(6));
    return [this, id] {
      machine(id).disk().crash_after_writes(0);
      machine(id).start();
    };
  }

  Task pause(ReplicaId id) {
    machine(id).pause();
    return [this, id] { machine(id).resume(); };
  }

  Task isolate(ReplicaId id) {
    world_.partition(std::span(&id, 1), random_.chance(0.5) ? all_ : siblings_of(id));
    return [this] { world_.heal(); };
  }

  Task cut_one_way(ReplicaId id) {
    world_.count("one-way cut");
    const bool deaf = random_.chance(0.5);
    for (const ReplicaId one : random_.chance(0.5) ? std::vector{id} : siblings_of(id)) {
      for (const ReplicaId other : all_) {
        if (other != one && random_.chance(0.7)) {
          deaf ? world_.cut(other, one) : world_.cut(one, other);
        }
      }
    }
    return [this] { world_.heal(); };
  }

  Task crash_center(ReplicaId id) {
    federation_.each_replica_of(id.center, &Machine::crash);
    return [this, id] { federation_.each_replica_of(id.center, &Machine::start); };
  }

  Task pause_center(ReplicaId id) {
    federation_.each_replica_of(id.center, &Machine::pause);
    return [this, id] { federation_.each_replica_of(id.center, &Machine::resume); };
  }

  Task cut_center(ReplicaId id) {
    federation_.cut_off(id.center);
    return [this] { world_.heal(); };
  }

  Task lose_route(ReplicaId id) {
    if (const ReplicaId other = random_.pick(all_); other.center != id.center) {
      world_.partition(siblings_of(id), siblings_of(other));
    }
    return [this] { world_.heal(); };
  }

  Task part_center(ReplicaId id) {
    federation_.part(id.center);
    return [this] { world_.heal(); };
  }

  Task cut_power(ReplicaId victim) {
    world_.count("power cut everywhere");
    for (const ReplicaId id : all_) {
      world_.after(random_.between(0s, 2 * solve_), crash(id));
    }
    return old_disk(victim);
  }

  /// The moment at which a missing sync does harm.
  Task cut_power_at_outcome(ReplicaId victim) {
    federation_.on_next_outcome([this, victim] {
      world_.count("power cut at an outcome");
      world_.after(solve_, cut_power(victim));
    });
    return [this] { federation_.on_next_outcome(nullptr); };
  }

  Task fill_disk(ReplicaId id) {
    const std::vector<ReplicaId> victims = random_.chance(0.7) ? std::vector{id} : siblings_of(id);
    const auto set_full = [this, victims](bool full) {
      for (const ReplicaId victim : victims) {
        machine(victim).disk().set_full(full);
      }
    };
    set_full(true);
    return [set_full] { set_full(false); };
  }

  Task empty_disk(ReplicaId id) { return swap_disk(id, {}); }

  Task old_disk(ReplicaId id) { return swap_disk(id, backups_[id].empty() ? Image() : random_.pick(backups_[id])); }

  /// It stays until another fault replaces it, or the storm is over.
  Task stray_disk(ReplicaId id) {
    const Stray stray = random_.chance(0.5) ? Stray::foreign : Stray::passed_over;
    Task start = swap_disk(id, stray_disks_.at(stray).at(id));
    if (federation_.has_amnesia(id)) {
      world_.count(stray == Stray::foreign ? "foreign disk" : "passed-over disk");
      had_stray_disk_.insert(id);
    }
    return start;
  }

  /// As the operator's guide says. Only those that were given such a disk may have stopped.
  void empty_the_strays() {
    world_.run_for(20s);
    for (const ReplicaId id : all_) {
      if (federation_.replica(id)->ledger().forked()) {
        EXPECT_TRUE(had_stray_disk_.contains(id)) << "a stray disk stopped another replica";
        empty_disk(id)();
      }
    }
    ASSERT_TRUE(federation_.await_ready(20s)) << "P6: a replica did not recover";
    for (const Center& center : federation_.membership().centers) {
      world_.run_for(1s);
      expect_read_position(federation_, {center.id, 0});
    }
  }

  /// In one center or in all: one replica may miss what comes next. Then another comes back with the disk that it has
  /// now, while a third falls silent for long.
  Task old_disks_beside_silence(ReplicaId any) {
    const bool everywhere = random_.chance(0.5);
    const bool one_misses_it = random_.chance(0.6);
    const Duration meanwhile = random_.between(0s, random_.chance(0.5) ? 2 * solve_ : 3s);
    const Duration silence = random_.between(3s, longest_silence / 2);
    for (const Center& center : federation_.membership().centers) {
      std::vector<ReplicaId> replicas = federation_.membership().replicas_of(center.id);
      if (replicas.size() < 3 || (!everywhere && center.id != any.center)) {
        continue;
      }
      std::ranges::rotate(replicas, replicas.begin() + random_.below(replicas.size()));
      const Task back = one_misses_it ? crash(replicas[2]) : [this, id = replicas[2]] { machine(id).restart(); };
      undo_after(meanwhile, [=, this, image = machine(replicas[0]).disk().image()] {
        world_.count("old disk beside a silence");
        undo_after(silence, random_.chance(0.5) ? pause(replicas[1]) : crash(replicas[1]));
        swap_disk(replicas[0], image)();
        back();
      });
    }
    return [] {};
  }

  Task damage_blobs(ReplicaId id) {
    Image image = machine(id).disk().image();
    for (auto& [digest, content] : image.blobs) {
      content = random_.chance(0.5) ? nullptr : content;
    }
    return swap_disk(id, std::move(image));
  }

  /// Merely a crash, where the center cannot spare the disk.
  Task swap_disk(ReplicaId id, Image image) {
    const auto sound = std::ranges::count_if(
        siblings_of(id), [&](ReplicaId sibling) { return sibling != id && !federation_.has_amnesia(sibling); });
    if (sound >= federation_.membership().at(id.center).majority()) {
      federation_.lose_disk(id, std::move(image));
    }
    return crash(id);
  }

  Task jump_clock(ReplicaId id) { return jump_clocks({id}); }

  Task jump_clocks_of_center(ReplicaId id) { return jump_clocks(siblings_of(random_.chance(0.7) ? all_.front() : id)); }

  Task jump_clocks(const std::vector<ReplicaId>& victims) {
    world_.count("clock jump");
    const Duration jump = random_.between(-1000h, 1000h);
    for (const ReplicaId id : victims) {
      machine(id).jump_wall_clock(jump);
      wrong_clocks_.insert(id);
    }
    if (desk_ && 2 * wrong_clocks_.size() > all_.size()) {
      desk_->allow_lost_forecasts();
    }
    return [] {};
  }

  void check_recovery() {
    ASSERT_TRUE(federation_.await_ready(20s)) << "P6: a replica did not recover";
    for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
      const peer::Record record = federation_.outcome(snapshot, 20s);
      ASSERT_NE(record.kind_case(), peer::Record::KIND_NOT_SET) << "P4: snapshot " << snapshot << " has no outcome";
      if (record.has_published()) {
        published_.push_back(snapshot);
        federation_.audit(snapshot);
      }
    }
    federation_.publish(snapshots + 1);
    published_.push_back(snapshots + 1);
  }

  void check_without_minorities() {
    for (const Center& center : federation_.membership().centers) {
      const auto first = static_cast<std::uint32_t>(random_.below(center.replicas));
      for (std::uint32_t step = 1; step < center.majority(); ++step) {
        machine({center.id, (first + step) % center.replicas}).crash();
      }
    }
    for (const int snapshot : published_) {
      federation_.audit(snapshot);
    }
    federation_.publish(snapshots + 2);
  }

  Machine& machine(ReplicaId id) { return federation_.machine(id); }
  /// Itself among them.
  std::vector<ReplicaId> siblings_of(ReplicaId id) { return federation_.membership().replicas_of(id.center); }

  Federation federation_;
  Twist twist_;
  simulation::World& world_ = federation_.world();
  Random& random_ = world_.random();
  std::vector<ReplicaId> all_ = federation_.membership().replicas();
  Duration solve_{};  ///< About what a snapshot takes.
  std::vector<Fault> faults_;
  int faults_under_way_ = 0;
  std::map<ReplicaId, std::vector<Image>> backups_;
  std::map<Stray, Disks> stray_disks_;
  std::set<ReplicaId> had_stray_disk_;
  std::set<ReplicaId> wrong_clocks_;
  std::vector<int> published_;
  std::optional<StudyDesk> desk_;
};

}  // namespace

simulation::Counters run_storm(std::uint64_t seed, Twist twist) {
  return Storm(seed, twist).run();
}

}  // namespace tieline::round::testing
