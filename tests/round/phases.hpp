#pragma once

#include <array>
#include <ostream>
#include <string_view>

#include "round/federation.hpp"

namespace tieline::round::testing {

/// A moment in a snapshot's life, known by the first message of its kind between centers.
struct Phase {
  std::string_view name;
  bool (*begins)(const peer::RoundMessage&);

  [[nodiscard]] Federation::Match match() const {
    return [begins = begins](ReplicaId, ReplicaId, const peer::RoundMessage& message) { return begins(message); };
  }
  friend std::ostream& operator<<(std::ostream& out, const Phase& phase) { return out << phase.name; }
};

inline constexpr Phase announcing{"announcing", [](const peer::RoundMessage& sent) { return sent.has_announcement(); }};
inline constexpr Phase base_case{"base_case",
                                 [](const peer::RoundMessage& sent) { return sent.response().has_answer(); }};
inline constexpr Phase base_solved{"base_solved", [](const peer::RoundMessage& sent) { return sent.has_base(); }};
inline constexpr Phase equivalents{"equivalents",
                                   [](const peer::RoundMessage& sent) { return sent.response().has_equivalent(); }};
inline constexpr Phase outages{"outages",
                               [](const peer::RoundMessage& sent) { return sent.response().answer().has_batch(); }};
inline constexpr Phase manifests{"manifests",
                                 [](const peer::RoundMessage& sent) { return sent.response().has_manifest(); }};
inline constexpr Phase sealed{"sealed", [](const peer::RoundMessage& sent) { return sent.response().has_sealed(); }};

inline constexpr std::array all_phases{announcing, base_case, base_solved, equivalents, outages, manifests, sealed};

/// With several batches in each center.
inline constexpr Federation::Shape busy{.buses = 480, .outages = 700};

inline double ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

/// 40 ms there and back between centers.
inline void spread_out(Federation& federation) {
  federation.world().conditions().between_centers = {20ms, 20ms + 200us};
}

}  // namespace tieline::round::testing
