#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "study/context.hpp"

namespace tieline::study {

/// Values that a center sets for its studies, at each of its replicas. A write is synced on a majority, and a read
/// takes the highest version among all that answer.
class Notes {
 public:
  /// A forecast's time in microseconds, or `advisory_key`.
  using Key = std::int64_t;
  static constexpr Key advisory_key = -1;

  using Note = std::shared_ptr<const center::StudyNote>;

  Notes(round::SolveHost& host, Disk& disk);

  /// Gives false without a majority. The value may take effect even so.
  void write(Key key, std::string value, std::function<void(bool)> done);
  /// The note is null if there is none. It may be out of date unless a majority has answered.
  void read(Key key, std::function<void(Note, bool by_majority)> done);

  void serve(const Duty& duty);
  [[nodiscard]] Note local(Key key) const;
  [[nodiscard]] const std::map<Key, Note>& all() const { return notes_; }
  /// Both ends stay.
  void forget_between(Key low, Key high);

 private:
  [[nodiscard]] bool is_majority(const std::vector<Result>& siblings) const {
    return siblings.size() + 1 >= host_.center().majority();
  }
  /// Unless it has a later one.
  void keep(const Note& note, Disk::Synced done);
  void spread(const Note& note, std::function<void(bool)> done);

  round::SolveHost& host_;
  Disk& disk_;
  std::map<Key, Note> notes_;
  Scope scope_{host_.runtime};
};

}  // namespace tieline::study
