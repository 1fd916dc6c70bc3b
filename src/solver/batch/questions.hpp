#pragma once

// A batch's questions, one exchange after another.
//
// After the first exchange most X-nodes hardly move, so a later question gives only their changes, and its answer
// those of the corrections. The replica that answered the last one has the rest. The question names that by its
// content too, since a sibling may have given another answer under the same ID when the question was put again.

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "solver/algebra/matrix.hpp"
#include "solver/batch/rows.hpp"
#include "solver/codec/column_code.hpp"
#include "solver/codec/flow_digest.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

struct Anchor;
struct OutageIteration;
class Owner;

/// The FlowDigest of an answer to a batch. The area and the owner each fill it in from their own values.
class BatchDigest {
 public:
  /// The area's boundary is at `rows`, in a column for each outage. `prediction` is the fingerprint of the equivalent
  /// to which the flows are corrections, if they are.
  BatchDigest(const Matrix& boundaries, std::span<const int> rows, std::optional<std::uint64_t> prediction);

  /// For each outage in turn. `corrections` may be empty if all are zero.
  void add(OutageKey key, std::span<const double> corrections);
  [[nodiscard]] std::uint64_t value() const { return digest_.value(); }

 private:
  FlowDigest digest_;
};

/// By outage: an area's corrections, in their quanta. A row may be empty if they are all zero.
using FlowCounts = Rows<std::int64_t>;

/// At the owner.
class Questions {
 public:
  using Attempts = std::span<const std::unique_ptr<OutageIteration>>;

  explicit Questions(const Owner& owner) : owner_(owner) {}

  /// Asks every other area for its flows at each attempt's z, which is a column of `boundaries`. The attempts are among
  /// the last ones, in their order. `known_flows` has the digests of the last answers, as they were read.
  PerCenter<peer::Question> ask(Attempts attempts, Matrix boundaries, const PerCenter<std::uint64_t>& known_flows);
  /// Gives the questions that must be asked again, whole. That happens to a batch at most once.
  PerCenter<peer::Question> take(const PerCenter<peer::Answer>& answers, Attempts attempts);

  [[nodiscard]] const Matrix& boundaries() const { return boundaries_; }
  /// Once there is nothing to ask again.
  [[nodiscard]] const PerCenter<peer::Answer>& answers() const { return answers_; }
  /// Their corrections, whole.
  [[nodiscard]] const PerCenter<FlowCounts>& counts() const { return counts_; }

 private:
  /// Without their boundaries.
  [[nodiscard]] PerCenter<peer::Question> outline(Attempts attempts) const;

  const Owner& owner_;
  Matrix boundaries_;
  std::vector<std::uint64_t> keys_;
  PerCenter<peer::Answer> answers_;
  PerCenter<FlowCounts> counts_;
  PerCenter<FlowCounts> earlier_counts_;  ///< Of the areas that were given changes.
  std::vector<int> earlier_places_;       ///< Of the present outages, in those.
  PerCenter<bool> wanted_proposals_;
  bool sends_changes_ = true;
};

/// At an area: the latest questions and their answers. Any thread may call it.
class AnsweredQuestions {
 public:
  /// The regulators whose response the owner has been told, and how finely.
  struct Plants {
    std::vector<int> regulators;
    bool is_loose = false;

    bool operator==(const Plants&) const = default;
  };

  /// All are whole.
  struct Answered {
    PackedColumns boundaries;
    std::string corrections;
    std::vector<Plants> plants;                          ///< By outage, as are the next.
    std::vector<std::shared_ptr<const Anchor>> anchors;  ///< Any may be null.
  };

  AnsweredQuestions(int bus_count, int tie_count);

  void keep(AnswerId id, std::uint64_t digest, const peer::BatchQuestion& question, Answered answered);
  /// What `question` gives its changes from, which is then forgotten.
  std::optional<Answered> take(const peer::BatchQuestion& question);

 private:
  struct Entry {
    AnswerId id{};
    std::uint64_t digest = 0;
    std::vector<std::uint64_t> keys;
    Answered answered;
    std::size_t anchor_bytes = 0;

    [[nodiscard]] std::size_t bytes() const {
      return sizeof(Entry) + answered.boundaries.bytes.size() + answered.corrections.size() + 80 * keys.size();
    }
  };

  std::mutex mutex_;
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  std::size_t most_bytes_;
  std::size_t most_anchor_bytes_;  ///< Past that, the oldest questions lose their anchors.
  std::size_t anchor_bytes_ = 0;
};

/// Adds `sign` times the voltages of `earlier` to those of `boundaries`. The slack always travels whole.
void add_voltages(Matrix& boundaries, double sign, const Matrix& earlier);

}  // namespace tieline::solver
