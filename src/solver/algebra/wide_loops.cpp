#include "solver/algebra/wide_loops.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/wide_loops.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace tieline::solver::HWY_NAMESPACE {

int vector_bytes() {
  return hwy::HWY_NAMESPACE::MaxLanes(hwy::HWY_NAMESPACE::ScalableTag<std::uint8_t>{});
}

}  // namespace tieline::solver::HWY_NAMESPACE

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(vector_bytes);

int widest_vector_bytes() {
  return HWY_DYNAMIC_DISPATCH(vector_bytes)();
}

}  // namespace tieline::solver
#endif
