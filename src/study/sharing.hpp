#pragma once

// In a shared study every delegate collects its own center's results, and holds them. Once the attempt is done,
// each becomes a pending study of that center, with the asker's ID and none of its changes. An attempt may still be
// lost after that, and the next may have other forecasts. So a center shows its results only once the asker has chosen
// that attempt as the end.
//
// A study `with` a shared one names the studies whose changes lie beneath its own. Each center finds its own among
// them in its list, so changes never cross.

#include <functional>
#include <vector>

#include "study/context.hpp"

namespace tieline::study {

/// This center's orders among the layers of `join`, the earliest first.
struct OwnLayers {
  enum class Lack : std::uint8_t { none, gone, out_of_reach };

  std::vector<Order> orders;
  Lack lack = Lack::none;
};
void find_own_layers(const Context& context, const Scope& scope, const peer::JoinStudy& join,
                     const std::function<void(OwnLayers)>& done);

/// Under which a center keeps its `results` of another's study.
center::StudyOrder received_order(CenterId asker, const peer::JoinStudy& join, const peer::SharedStudy& shared,
                                  const center::StudyOutcome& results);

/// What the others are told of a study that has ended, or that its asker does not know.
peer::StudyEnd end_of(const Study& study);
center::StudyOutcome failure_in(const peer::StudyEnd& end);

}  // namespace tieline::study
