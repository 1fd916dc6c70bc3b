#pragma once

#include <google/protobuf/message.h>

#include <map>
#include <string>

#include "simulation/random.hpp"

namespace tieline::malformed {

/// Spoils one field of a real message: a list or a string gets another length, a part goes missing, a whole number
/// leaves its range, or a quantity becomes NaN.
class Mutator {
 public:
  explicit Mutator(std::uint64_t seed) : random_(seed) {}

  /// Notes the fields that `message` has.
  void study(google::protobuf::Message& message);
  /// Leaves out all other fields that were seen.
  void keep_to(const std::string& field) {
    std::erase_if(appearances_, [&](const auto& each) { return each.first != field; });
  }
  /// Picks one of the fields that were seen, each kind as likely as another however rare, and one of its appearances.
  void aim();
  /// Spoils `message` if it has that appearance. It does so once for each aim.
  bool strike(google::protobuf::Message& message);
  /// What the last strike did.
  [[nodiscard]] const std::string& damage() const { return damage_; }

 private:
  void spoil(google::protobuf::Message& message, const google::protobuf::FieldDescriptor& field);
  void spoil_value(google::protobuf::Message& message, const google::protobuf::FieldDescriptor& field);

  simulation::Random random_;
  std::map<std::string, int> appearances_;
  std::string target_;
  int to_pass_ = -1;
  std::string damage_;
};

/// How many seeds a test tries, from which on. TIELINE_MUTATIONS=FIRST,COUNT overrides that, for a long run.
std::pair<int, int> seeds(int count);

}  // namespace tieline::malformed
