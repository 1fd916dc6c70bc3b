#pragma once

#include <deque>
#include <vector>

namespace tieline::solver {

/// Anderson's acceleration of the iteration x = g(x).
class Anderson {
 public:
  /// Replaces `x` with the mix of `g` and the last few values of g whose residuals cancel best.
  void advance(std::vector<double>& x, std::vector<double> g);

 private:
  struct Point {
    std::vector<double> g;
    std::vector<double> residual;
  };

  std::deque<Point> points_;
};

}  // namespace tieline::solver
