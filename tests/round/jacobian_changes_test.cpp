#include "round/jacobian_changes.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "solver/area/jacobian.hpp"

namespace tieline::round {
namespace {

peer::Jacobian jacobian_of(int ties, double scale) {
  solver::Matrix matrix(2 * ties, 2 * ties + 1);
  for (int row = 0; row < matrix.rows(); ++row) {
    for (int column = 0; column < matrix.columns(); ++column) {
      matrix[row][column] = scale * std::exp(3 * std::sin(row * 7 + column * column));
    }
  }
  return solver::rounded(solver::pack(matrix), ties);
}

TEST(JacobianChanges, AreShorterAndArriveToTheBit) {
  const auto known = std::make_shared<peer::Equivalent>();
  known->mutable_voltages()->Resize(2 * 40, 1);
  *known->mutable_jacobian() = jacobian_of(40, 1);
  peer::Answer whole;
  // The second has lost a tie.
  for (const int ties : {40, 39}) {
    peer::PathAnswer& path = *whole.mutable_several()->add_each()->mutable_path();
    path.mutable_flows()->Resize(2 * ties, 0);
    *path.mutable_jacobian() = jacobian_of(ties, 1.01);
  }
  peer::Answer sent = whole;
  shorten_jacobians(known, sent);
  ASSERT_TRUE(has_changed_jacobians(sent));
  EXPECT_LT(sent.several().each(0).ByteSizeLong(), whole.several().each(0).ByteSizeLong() * 2 / 3);

  peer::Answer received = sent;
  EXPECT_ANY_THROW(restore_jacobians(nullptr, received));
  restore_jacobians(known, received);
  EXPECT_EQ(received.SerializeAsString(), whole.SerializeAsString());

  // A sibling that restores a detail compares its whole answer with the one that was sent.
  keep_only_ids_of_jacobians(sent);
  keep_only_ids_of_jacobians(whole);
  EXPECT_EQ(sent.SerializeAsString(), whole.SerializeAsString());
}

}  // namespace
}  // namespace tieline::round
