#pragma once

// The solver as the rest of Tieline sees it: computation only, with no threads, clocks or I/O.
//
// Whoever combines a case, a SolveDriver, asks the areas questions until every tie mismatch closes. A question says
// everything, so any replica of the area can answer it, in any order, any number of times. Every const method here
// may be called from several threads at once.
//
//   AreaSolver    one model version
//   AreaCase      ... at one snapshot: answers questions about the base case
//   AreaBase      ... at the base solution: answers questions about any center's outages
//   OutageOwner   ... with every other area's equivalent: conducts this center's own outages

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"
#include "proto/results.pb.h"
#include "proto/solve.pb.h"
#include "solver/cancellation.hpp"

namespace tieline::solver {

/// Drawn at random by the caller. Two answers to one question may differ, so results name the answers they used.
enum class AnswerId : std::uint64_t {};

/// An outage's public name.
enum class OutageKey : std::uint64_t {};

template <typename Value>
using PerCenter = std::map<CenterId, Value>;

struct Reply {
  peer::Answer answer;
  /// Stays in the center, to be sealed if the answer is used. Absent where the answer cannot be a final one.
  std::optional<center::Detail> detail;
};

class SolveDriver;

/// What a driver wants next. It has finished when there are no questions.
struct Step {
  /// To be sent at once. They may include one for the driver's own center.
  PerCenter<peer::Question> questions;
  /// Set by the last step of a base case.
  std::optional<peer::BaseResult> base;
  /// Outages that this step finished. They may rest on any answer that this same driver has been given.
  peer::Manifest finished;
  /// The owner's own side of those outages, which `finished` names by the ID given to `advance`.
  std::optional<center::Detail> detail;
  /// Hard outages that go on by themselves. A batch is done when its driver and all its hard-outage tasks are.
  std::vector<std::shared_ptr<SolveDriver>> hard_tasks;
};

/// Drives one base case, or some outages, to the end in a bounded number of steps. One thread at a time.
class SolveDriver {
 public:
  virtual ~SolveDriver() = default;
  /// `answers` is empty at first, then has an answer to each question of the last step.
  virtual Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) = 0;
  /// Of a task that a batch has handed on: it is no hard outage, but the rest of the batch or its share of an island.
  [[nodiscard]] virtual bool is_fast_path() const { return false; }
  /// Whether it can do without the answers to its last step.
  [[nodiscard]] virtual bool can_give_up() const { return false; }
  /// The next step then takes no answers, and leaves the outages that wanted them undetermined.
  virtual void give_up() {}
};

class OutageOwner {
 public:
  virtual ~OutageOwner() = default;
  /// The batches cover the outage list once. Their number and content depend on the model alone, so siblings agree.
  [[nodiscard]] virtual std::shared_ptr<SolveDriver> conduct(std::size_t batch) const = 0;
};

class AreaBase {
 public:
  virtual ~AreaBase() = default;
  /// Goes to every other center. Siblings' copies agree to rounding, and any of them will do.
  [[nodiscard]] virtual const peer::Equivalent& equivalent() const = 0;
  [[nodiscard]] virtual Reply answer(const peer::Question& question, AnswerId id) const = 0;
  /// `others` has the equivalent of every other center.
  [[nodiscard]] virtual std::shared_ptr<const OutageOwner> own(const PerCenter<peer::Equivalent>& others,
                                                               SharedCancellation cancellation) const = 0;
};

class AreaCase {
 public:
  virtual ~AreaCase() = default;
  /// Goes to the combiner.
  [[nodiscard]] virtual const peer::Outline& outline() const = 0;
  /// Fastest at the replica that answered the driver's last question.
  [[nodiscard]] virtual Reply answer(const peer::Question& question, AnswerId id) const = 0;
  /// `detail` is from `base_detail`. A sibling may have given its answers. Of the ties, `base` need only have the
  /// limits of this area's.
  [[nodiscard]] virtual std::shared_ptr<const AreaBase> settle(const peer::BaseResult& base,
                                                               const center::Detail& detail) const = 0;
};

class AreaSolver {
 public:
  /// `keys` has one entry for each of the model's outages.
  static std::shared_ptr<const AreaSolver> create(CenterId center, grid::Model model, std::vector<OutageKey> keys,
                                                  Physics physics);

  virtual ~AreaSolver() = default;
  [[nodiscard]] virtual CenterId center() const = 0;
  [[nodiscard]] virtual Physics physics() const = 0;
  [[nodiscard]] virtual const grid::Model& model() const = 0;
  [[nodiscard]] virtual std::span<const OutageKey> keys() const = 0;
  [[nodiscard]] virtual std::size_t batch_count() const = 0;
  [[nodiscard]] virtual std::shared_ptr<const AreaCase> open(const grid::Snapshot& snapshot) const = 0;
};

/// Takes up a batch whose fast path has ended at a sibling. The outages that it has not `finished` are all hard ones.
std::shared_ptr<SolveDriver> resume_batch(const OutageOwner& owner, std::size_t batch, const peer::Manifest& finished);

/// A study's user chooses its inputs at will, so the areas are asked less in one.
enum class Occasion : std::uint8_t { study, live_snapshot };

/// As `conduct`, but those of its outages that are `likely_hard` take the general path at once, in that order. The step
/// has only tasks. If both the fast path and another task finish an outage, only the fast path's result may be used.
Step begin_batch(const OutageOwner& owner, std::size_t batch, std::span<const OutageKey> likely_hard);

/// The combiner's side of a base case. It needs no model.
std::shared_ptr<SolveDriver> conduct_base(PerCenter<peer::Outline> outlines, Physics physics,
                                          SharedCancellation cancellation = {}, std::vector<CenterId> precedence = {},
                                          Occasion occasion = Occasion::study);

}  // namespace tieline::solver
