#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "grid/model/model.hpp"

namespace tieline::privacy {

/// All that the size of a message may depend on.
struct PublicSizes {
  std::size_t centers = 0;
  std::size_t replicas = 0;  ///< In one center.
  std::size_t ties = 0;
  std::size_t halves = 0;    ///< Of the center with the most.
  std::size_t outages = 0;   ///< Likewise.
  std::size_t dc_lines = 0;  ///< Between centers, counted at both ends.
  std::size_t stages = 1;

  static PublicSizes of(const std::map<CenterId, grid::Model>& models, std::size_t replicas);
};

/// The most entries in each repeated field, by `Message.field`. With the lengths of `bytes` fields, which the audit
/// fixes by decoding them, these bound every message.
std::map<std::string, std::size_t> list_bounds(const PublicSizes& sizes);

}  // namespace tieline::privacy
