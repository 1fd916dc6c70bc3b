#pragma once

#include <cstdlib>
#include <functional>

#include "store/center.hpp"

namespace tieline::store {

inline std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoull(text);
}

/// Any fault at any time, but the replicas that have lost their disks and not yet caught up stay a minority.
class Faults {
 public:
  Faults(SimulatedCenter& center, bool long_silences, bool long_history)
      : center_(center),
        random_(center.world.random()),
        long_silences_(long_silences),
        long_history_(long_history),
        images_(center.size()) {}

  void strike() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    simulation::Machine& machine = center_.machine(at);
    const Duration span = random_.between(0ms, random_.chance(0.8) ? 300ms : 4s);
    if (long_silences_ && random_.chance(0.4)) {
      strike_for_long(at);
      return;
    }
    switch (random_.below(12)) {
      case 0:
        machine.crash();
        break;
      case 1:
        machine.disk().crash_after_writes(1 + random_.below(4));
        break;
      case 2:
        machine.pause();
        center_.world.after(span, [&machine] { machine.resume(); });
        break;
      case 3:
        center_.isolate(at);
        center_.world.after(span, [this] { center_.world.heal(); });
        break;
      case 4:
      case 5:
        center_.world.cut(center_.id(at), center_.id(random_.below(center_.size())));
        center_.world.after(span, [this] { center_.world.heal(); });
        break;
      case 6:
        machine.disk().set_full(true);
        center_.world.after(span, [&machine] { machine.disk().set_full(false); });
        break;
      case 7:
        machine.jump_wall_clock(random_.between(0h, 2000h) - 1000h);
        images_[at].push_back(machine.disk().image());
        break;
      case 8:
        for (std::uint32_t index = 0; index < center_.size() && span < 100ms; ++index) {
          center_.machine(index).crash();
        }
        break;
      default:
        lose_disk(at);
    }
  }

  /// Reads of blobs fail for a while, at one replica or at all. Or files vanish, as with an archive, or where a backup
  /// was not whole.
  void strike_files() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    if (random_.chance(0.5)) {
      const bool everywhere = random_.chance(0.3);
      for (std::uint32_t index = 0; index < center_.size(); ++index) {
        if (everywhere || index == at) {
          center_.disk(index).set_unreadable(true);
          center_.world.after(random_.between(0ms, 2s), [this, index] { center_.disk(index).set_unreadable(false); });
        }
      }
    } else if (count_as_lost(at)) {
      center_.machine(at).crash();
      for (const auto& [digest, content] : center_.disk(at).image().blobs) {
        if (random_.chance(0.1)) {
          center_.disk(at).mislay(digest);
        }
      }
      center_.machine(at).start();
    }
  }

  /// A machine is replaced by another, with the same disk or an empty one.
  void replace_machine() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    center_.move(at);
    random_.chance(0.5) ? center_.machine(at).restart() : lose_disk(at);
  }

  /// Notes who has caught up, and starts some who are down.
  void tend() {
    std::erase_if(lost_, [this](std::uint32_t index) { return center_.healthy(index); });
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      if (random_.chance(0.1) && index != dead_) {
        center_.machine(index).start();
      }
    }
  }

  /// The newcomers count as lost disks until they have caught up.
  void grow_to(std::uint32_t replicas) {
    const std::uint32_t old_size = center_.size();
    center_.grow_to(replicas);
    images_.resize(replicas);
    for (std::uint32_t index = 0; index < replicas; ++index) {
      if (index >= old_size) {
        lost_.insert(index);
        continue;
      }
      // Each learns of the change in its own time, some long after the others.
      center_.world.after(random_.between(0ms, random_.chance(0.5) ? 200ms : 6s), [this, index] {
        center_.adopt_size(index);
        center_.machine(index).restart();
      });
    }
  }

  void end() {
    center_.world.conditions() = {};
    center_.world.heal();
    center_.ledger.cut_off.clear();
    revive();
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      center_.disk(index).crash_after_writes(0);
    }
  }

  /// Hears of each stopped replica whose disk has been emptied or put back.
  std::function<void(std::uint32_t, bool is_empty)> disk_replaced = [](std::uint32_t, bool) {};

 private:
  /// One replica at a time is dead or paused until the next such fault, however long that takes. Often another comes
  /// back in that moment with the disk that it had when the last one began.
  void strike_for_long(std::uint32_t at) {
    revive();
    if (random_.chance(0.2)) {
      center_.ledger.cut_off = random_.chance(0.5) ? Indices{at} : Indices{0, 1, 2, 3, 4};
    }
    dead_ = at;
    random_.chance(0.5) ? center_.machine(at).crash() : center_.machine(at).pause();
    const auto other = static_cast<std::uint32_t>((at + 1 + random_.below(center_.size() - 1)) % center_.size());
    if (random_.chance(0.5)) {
      lose_disk(other);
    } else if (random_.chance(0.5)) {
      center_.machine(other).restart();
    }
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      images_[index].push_back(center_.disk(index).image());
    }
  }

  void revive() {
    center_.ledger.cut_off.clear();
    if (const auto dead = std::exchange(dead_, std::nullopt)) {
      center_.machine(*dead).resume();
    }
  }

  /// False if no more disks can be spared.
  bool count_as_lost(std::uint32_t at) {
    if (!lost_.contains(at) && 2 * (lost_.size() + 1) >= center_.size()) {
      return false;
    }
    lost_.insert(at);
    return true;
  }

  void lose_disk(std::uint32_t at) {
    if (!count_as_lost(at)) {
      return;
    }
    center_.machine(at).crash();
    simulation::SimulatedDisk& disk = center_.disk(at);
    const std::uint64_t kind = random_.below(3);
    if (kind == 0) {
      disk.restore({});
      disk_replaced(at, true);
    } else if (kind == 1 && !images_[at].empty()) {
      disk.restore(random_.chance(0.5) ? images_[at].back() : random_.pick(images_[at]));
      disk_replaced(at, false);
    } else {
      for (const auto& [digest, content] : disk.image().blobs) {
        // Damage in an old blob counts as a lost disk until the daily check, which no trial lasts for.
        if (random_.chance(0.3)) {
          long_history_ ? disk.mislay(digest) : disk.corrupt(digest);
        }
      }
    }
    center_.machine(at).start();
  }

  SimulatedCenter& center_;
  simulation::Random& random_;
  bool long_silences_;
  bool long_history_;
  std::vector<std::vector<simulation::SimulatedDisk::Image>> images_;
  std::set<std::uint32_t> lost_;
  std::optional<std::uint32_t> dead_;
};

}  // namespace tieline::store
