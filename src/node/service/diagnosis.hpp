#pragma once

#include <memory>

#include "node/service/answers.hpp"
#include "node/service/client_service.hpp"

namespace tieline::node {

/// Tells this center where to look when a refusal suspects its data. It works from the submissions that the ledger
/// names and the center has stored, so every replica says the same, at any later time.
class Diagnoses {
 public:
  using Done = std::function<void(std::shared_ptr<const Diagnosis>)>;

  explicit Diagnoses(const ClientService::Context& context) : context_(context), recent_(context.runtime, 2) {}

  /// Gives null if the refusal does not suspect this center.
  void of(const peer::Incomplete& refusal, Done done);

 private:
  using Shared = std::shared_ptr<const Diagnosis>;
  using SharedGrid = std::shared_ptr<const grid::Grid>;

  /// A submission with the model that it names.
  struct Input {
    SharedGrid registered;
    SharedGrid model;  ///< As buses and branches, like the next.
    SharedGrid grid;
  };

  void load(const peer::SealedArea& area, const Answered<Input>& done);
  void examine(const peer::Incomplete& refusal, const Input& input, const Answered<Shared>& done);

  const ClientService::Context& context_;
  AnswerCache<SnapshotId, Diagnosis> recent_;
};

}  // namespace tieline::node
