#pragma once

// A Newton question names every move so far, so that any replica can answer it. Sent whole each time, a hard outage's
// questions would grow with the square of its exchanges. So the replica that answered the last one gets only the new
// moves. If it no longer has the others it ignores the question, and the caller's next probe has it sent whole.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/peer.pb.h"

namespace tieline::round {

/// The asker's side, for one conductor and one center.
class SentPath {
 public:
  /// Notes `question`, and gives a short form of it for whoever gave the last answer, if that is worth it.
  std::optional<peer::Question> abridge(peer::Question question);
  void answered(std::uint64_t answer) { answer_ = answer; }

 private:
  std::vector<std::vector<std::string>> moves_;  ///< By draw.
  bool is_kept_ = false;                         ///< The answerer keeps the last question.
  std::uint64_t answer_ = 0;
};

/// The answerer's side, for one snapshot. It keeps the last question of each conductor.
class HeardPaths {
 public:
  /// The whole of a question that will get `answer`. Null if it continues one that is not here.
  std::shared_ptr<const peer::Question> complete(const peer::Question& question, std::uint64_t answer);

 private:
  using Path = google::protobuf::RepeatedPtrField<peer::Move>;

  std::map<std::uint64_t, std::vector<Path>> by_answer_;
};

}  // namespace tieline::round
