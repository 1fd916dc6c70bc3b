#pragma once

#include <cstdint>
#include <span>

namespace tieline::solver {

/// Names what an answer says: these tie flows at these X-node voltages.
///
/// The area takes it from its values before they are coded, and the outage's owner from those that it has decoded and
/// used. So the two agree only if every code in between has done its job.
class FlowDigest {
 public:
  void add(std::uint64_t word);
  void add(std::span<const double> values);

  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace tieline::solver
