#pragma once

// The stored form of models and snapshots. Equal values give equal bytes. Decoding throws std::runtime_error on bytes
// of another form.

#include <cstdint>
#include <string>
#include <string_view>

#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

std::string encode(const Model& model);
Model decode_model(std::string_view bytes);

enum class SnapshotFormat : std::uint8_t {
  doubles = 1,  ///< Up to 0.4.0.
  packed = 2,
};

std::string encode(const Snapshot& snapshot, SnapshotFormat format = SnapshotFormat::packed);
Snapshot decode_snapshot(std::string_view bytes);

}  // namespace tieline::grid
