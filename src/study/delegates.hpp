#pragma once

#include <functional>
#include <memory>
#include <string>

#include "study/context.hpp"

namespace tieline::study {

/// The replicas that stand for the areas in one attempt at a study, one for each. No sibling can take a delegate's
/// place, since none has its answers' details: if one fails, the attempt is lost. Nothing that was started here
/// outlives it.
class Delegates {
 public:
  using Responses = solver::PerCenter<std::shared_ptr<const peer::StudyResponse>>;
  /// Sees every step of a driver. Its detail comes serialised, and belongs to `id`.
  using Stepped = std::function<void(solver::Step& step, solver::AnswerId id, std::optional<std::string> detail)>;

  Delegates(round::SolveHost& host, Runtime& runtime, peer::Stamp stamp, Task lost)
      : host_(host), stamp_(std::move(stamp)), lost_(std::move(lost)), scope_(runtime) {}

  [[nodiscard]] const peer::Stamp& stamp() const { return stamp_; }
  [[nodiscard]] const Scope& scope() const { return scope_; }
  [[nodiscard]] const solver::PerCenter<ReplicaId>& all() const { return replicas_; }
  void appoint(CenterId area, ReplicaId replica) { replicas_[area] = replica; }

  void gather(solver::PerCenter<peer::StudyRequest> requests, std::function<void(Responses)> done);
  /// Takes a driver's questions to the areas and their answers back, until it has no more. `take_turn` is as in an
  /// Exchange.
  void drive(std::shared_ptr<solver::SolveDriver> driver, bool is_base_case, Stepped stepped,
             std::function<void(Task)> take_turn = {}) {
    advance({std::move(driver), is_base_case, std::move(stepped), std::move(take_turn)}, {});
  }

 private:
  struct Driven {
    std::shared_ptr<solver::SolveDriver> driver;
    bool is_base_case = false;
    Stepped stepped;
    std::function<void(Task)> take_turn;
  };

  void advance(Driven driven, Responses responses);

  round::SolveHost& host_;
  peer::Stamp stamp_;
  Task lost_;
  solver::PerCenter<ReplicaId> replicas_;
  Scope scope_;
};

}  // namespace tieline::study
