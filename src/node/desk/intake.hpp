#pragma once

#include <string>
#include <vector>

#include "node/desk/desk.hpp"

namespace tieline::node {

/// The desk's writes: it checks a client's files, and stores them only if they are right.
class Intake {
 public:
  explicit Intake(const Desk::Context& context) : context_(context) {}

  void register_model(ModelFiles files, Answered<std::string> done);
  void submit(SnapshotFile file, Answered<std::string> done);

 private:
  void choose_model(const std::optional<std::string>& version, Answered<Digest> done);
  void store_snapshot(std::shared_ptr<const SnapshotFile> file, const Digest& model, Answered<std::string> done);

  const Desk::Context& context_;
  std::vector<Digest> confirmed_models_;
};

}  // namespace tieline::node
