#pragma once

#include <functional>
#include <vector>

#include "study/jobs.hpp"

namespace tieline::study {

/// Gives the center's studies as any of its replicas would, and gets from the siblings those that this one has missed.
/// It calls a study pending only if a majority has no end of it.
class Lookup {
 public:
  /// The order is null if no replica in reach has it, or too few answer to say whether it has ended.
  using Found = std::function<void(Study, bool all_answered)>;
  /// Is given nothing without a majority.
  using Listed = std::function<void(std::optional<std::vector<Study>>)>;

  Lookup(const Context& context, Jobs& jobs, EndRegister& ends) : context_(context), jobs_(jobs), ends_(ends) {}

  void find(StudyId id, const Found& done);
  void list(const Listed& done);
  /// There is a sign of a study that this replica lacks.
  void catch_up_soon();

 private:
  /// Is given the number of siblings that answered.
  using Counted = std::function<void(std::size_t)>;

  void list_confirmed(bool with_doubtful, const Listed& done);
  void catch_up_after(Duration pause);
  void catch_up(const Counted& done);
  /// The last first, and one at a time, since results are large.
  void fetch(std::vector<StudyId> ids, std::size_t answered, const Counted& done);
  /// Gives true once each of them has ended here, or is known to have been pending after this call.
  void confirm(std::vector<StudyId> ids, const std::function<void(bool)>& done);
  void await_ends(std::vector<StudyId> ids, Duration waited, const std::function<void(bool)>& done);

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Jobs& jobs_;
  EndRegister& ends_;
  bool is_catching_up_ = false;
  bool has_missed_more_ = false;  ///< Since it last asked.
  Scope scope_{host_.runtime};
};

}  // namespace tieline::study
