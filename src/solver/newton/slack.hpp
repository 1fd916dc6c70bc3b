#pragma once

#include <utility>

namespace tieline::solver {

/// Steers the slack scalar, in which generation is piecewise linear and flattens as units reach their limits.
///
/// When no unit has headroom, further steps go to an excess that ignores the limits. Newton's method may pass through
/// there, but a solution that stays there is a shortfall.
class Slack {
 public:
  Slack() = default;
  explicit Slack(double value) : value_(value) {}

  [[nodiscard]] double value() const { return value_; }
  [[nodiscard]] double excess() const { return excess_; }
  /// Steps move the excess, not the value.
  [[nodiscard]] bool is_spreading() const { return spreading_; }

  /// Until further notice, or with `only_while_spent` until the excess is given back.
  void spread(bool only_while_spent) {
    spreading_ = true;
    returns_ = only_while_spent;
  }

  void stop_spreading(double excess) {
    spreading_ = false;
    excess_ = excess;
  }

  void step(double change) {
    if (spreading_) {
      excess_ += change;
      if (returns_ && excess_ * value_ < 0) {
        // The value may be far past the last limit, where nothing tells the way back.
        // A frozen area can be wrong about its headroom, so one value is returned to only once.
        const bool may_return = last_with_headroom_ * value_ > 0 && !std::exchange(has_returned_, true);
        value_ = may_return ? last_with_headroom_ : 0;
        stop_spreading(0);
      }
      return;
    }
    last_with_headroom_ = value_;
    // Steps away from zero fall short and so converge. Steps toward it can leap back and forth.
    const bool crosses = value_ * (value_ + change) < 0;
    value_ = crosses && has_crossed_ ? 0 : value_ + change;
    has_crossed_ = has_crossed_ != crosses;
  }

 private:
  double value_ = 0;
  double excess_ = 0;
  double last_with_headroom_ = 0;
  bool spreading_ = false;
  bool returns_ = false;
  bool has_returned_ = false;
  bool has_crossed_ = false;
};

}  // namespace tieline::solver
