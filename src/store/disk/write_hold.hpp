#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ports.hpp"

namespace tieline::store {

/// Keeps a disk's writes waiting, in order, until it is lifted. To their owners the disk is merely slow. It belongs to
/// the protocol thread.
class WriteHold {
 public:
  /// Rows whose keys begin with `exempt` are written all the same.
  explicit WriteHold(std::string exempt) : exempt_(std::move(exempt)) {}

  /// A blob has no key.
  [[nodiscard]] bool holds(std::string_view key) const { return is_on_ && !key.starts_with(exempt_); }
  void once_lifted(Task write) { waiting_.push_back(std::move(write)); }
  void lift() {
    is_on_ = false;
    for (const Task& write : std::exchange(waiting_, {})) {
      write();
    }
  }

 private:
  std::string exempt_;
  bool is_on_ = true;
  std::vector<Task> waiting_;
};

}  // namespace tieline::store
