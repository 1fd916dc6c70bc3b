#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "node/replica.hpp"

namespace tieline::node {

/// Keeps `federation.toml` at the charter that the ledger has adopted. Use it on the protocol thread.
///
/// Other replicas and commands read that file, and it outlasts the data folder. So it is written only once other
/// replicas have shown that this disk is no stray, and tried again until that succeeds.
class CharterFile {
 public:
  CharterFile(std::filesystem::path file, Replica& replica);

  /// Tries once, unless the ledger's history is in doubt.
  void save(const peer::Amendment& amendment);
  [[nodiscard]] const std::optional<std::string>& warning() const { return warning_; }

 private:
  void save_own_charter();
  void persist();

  std::filesystem::path file_;
  Replica& replica_;
  bool saved_ = false;
  std::optional<std::string> warning_;
};

}  // namespace tieline::node
