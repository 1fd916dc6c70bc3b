#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "study/context.hpp"

namespace tieline::study {

/// Values that a center sets for its studies, at each of its replicas. A write reaches a majority, and a read
/// takes the highest version among all that answer.
class Notes {
 public:
  /// A forecast's time in microseconds, or `advisory_key`.
  using Key = std::int64_t;
  static constexpr Key advisory_key = -1;

  using Note = std::shared_ptr<const center::StudyNote>;
  /// Hears of each note that this replica takes, and says whether it could keep it.
  using Taken = std::function<void(const center::StudyNote&, const Disk::Synced& done)>;

  Notes(round::SolveHost& host, Taken taken) : host_(host), taken_(std::move(taken)) {}

  /// Gives false without a majority. The value may take effect even so.
  void write(Key key, std::string value, std::function<void(bool)> done);
  /// The note is null if there is none. It may be out of date unless a majority has answered.
  void read(Key key, std::function<void(Note, bool by_majority)> done);

  void serve(const Duty& duty);
  /// False if it has a later one.
  bool keep(Note note);
  [[nodiscard]] Note local(Key key) const;
  [[nodiscard]] const std::map<Key, Note>& all() const { return notes_; }
  /// Both ends stay.
  void forget_between(Key low, Key high) {
    std::erase_if(notes_, [&](const auto& each) { return low < each.first && each.first < high; });
  }

 private:
  [[nodiscard]] bool is_majority(const std::vector<Result>& siblings) const {
    return siblings.size() + 1 >= host_.center().majority();
  }
  void spread(const Note& note, std::function<void(bool)> done);

  round::SolveHost& host_;
  Taken taken_;
  std::map<Key, Note> notes_;
  Scope scope_{host_.runtime};
};

}  // namespace tieline::study
