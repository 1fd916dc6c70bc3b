#pragma once

// A center's public card, `card.toml`: who it is, where its replicas listen, and its ends of the ties and DC
// lines.

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "grid/model/model.hpp"
#include "node/settings/config.hpp"

namespace tieline::cli {

/// What the two owners of a tie must agree on. It names no bus.
struct TieEnd {
  TieId id{};
  CenterId peer{};
  bool from_end = true;
  bool in_service = true;
  double base_mva = 0;
  double base_kv = 0;
  double r_pu = 0;
  double x_pu = 0;
  double b_pu = 0;
  bool own_half = false;  ///< The last three are then of this center's half, and are not compared.
};

/// Of a DC line between two centers. Its flow is a reading, and stays off the card.
struct DcLineEnd {
  std::int32_t line = 0;
  CenterId peer{};
  bool from_end = true;
  bool in_service = true;
};

/// A center's end of a tie that it knows only by the X-node's public name.
struct BoundaryEnd {
  std::string name;
  double base_kv = 0;
  bool has_tap_changer = false;  ///< Told only of a RAW file's transformer, whose first end the charter must keep.
};

struct PublicCard {
  Center center;
  node::Card card;
  std::vector<TieEnd> ties;
  std::optional<std::vector<DcLineEnd>> dc_lines;  ///< A card of 0.4.0 or earlier does not say.
  std::vector<BoundaryEnd> boundaries;
};

inline std::filesystem::path card_file(const std::filesystem::path& center) {
  return center / "card.toml";
}

/// The numbered ones.
std::vector<TieEnd> tie_ends(const grid::Grid& grid);
std::vector<BoundaryEnd> boundary_ends(const grid::Grid& grid);
std::vector<DcLineEnd> dc_line_ends(const grid::Grid& grid);
/// Throws InputError.
PublicCard read_card(const std::filesystem::path& file);
void write_card(const std::filesystem::path& file, const PublicCard& card);

struct TieReview {
  std::size_t matched = 0;
  std::vector<std::string> faults;
  std::vector<std::string> remarks;           ///< On ties that lack a partner but are open, and so do no harm.
  std::vector<Boundary> boundaries;           ///< Those that two cards name. `matched` counts them.
  std::vector<std::string> outer_boundaries;  ///< Those that one card names, in words.
  std::vector<std::string> turned;            ///< Those that one owner has from the other end, in words.
};

/// And the DC lines, which `matched` does not count. A boundary that is among `present` keeps its tie's number.
TieReview review_ties(std::span<const PublicCard> cards, std::span<const Boundary> present = {});

}  // namespace tieline::cli
