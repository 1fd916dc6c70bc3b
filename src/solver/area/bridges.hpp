#pragma once

// Tells what an outage darkens, if it stays within what the lanes can do: it must leave the main island, its reference
// bus and the unit that takes a reference slack in place. Each area vouches for its own buses.

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "solver/area/pieces.hpp"
#include "solver/area/settled.hpp"

namespace tieline::solver {

struct OwnersChange {
  Change change;
  std::vector<TieId> dark_ties;  ///< Any area's, whose X-nodes go dark.
  bool darkens_others = false;   ///< Some buses of another area go dark with them.
  bool needs_survey = false;     ///< No area can vouch that what stays is the main part, so loads must be compared.
  int holding_areas = 0;  ///< The others that hold a voltage and stay. Some such area fails the outage if it stops.
  std::vector<int> closed_lines;                            ///< By its moves.
  double lead_w = std::numeric_limits<double>::infinity();  ///< As Holdings::Split::lead_w.
};

/// An area's load and running units, by which it judges what an outage leaves of it.
class Holdings {
 public:
  struct Split {
    int units_left = 0;
    int units_cut_off = 0;
    /// By how much the load that stays exceeds what is cut off. Infinite if no unit could carry that.
    double lead_w = 0;

    /// What is cut off cannot be the main part, unless it has buses of another area too.
    [[nodiscard]] bool is_minor() const { return lead_w > 0; }
  };

  /// `network` must outlive this.
  explicit Holdings(const Network& network);
  [[nodiscard]] Split after(const Change& change) const;

 private:
  const Network& network_;
  std::multimap<Node, int> units_;  ///< The running generators.
  int carriers_ = 0;                ///< How many of them can carry an island.
  double load_w_ = 0;
};

/// A depth-first tree over the owner's buses, the X-nodes and the other areas' pieces. A line is a bridge when nothing
/// below it has another way up, and then what it cuts off is one run of the tree's order.
class Bridges {
 public:
  /// `equivalents` has every area's, the owner's too.
  Bridges(std::shared_ptr<const Settled> area, const PerCenter<peer::Equivalent>& equivalents);

  /// Nothing for an outage that the lanes cannot take, such as one that moves the reference.
  [[nodiscard]] std::optional<OwnersChange> local_change(Change elements) const;

 private:
  struct Arc {
    int to = 0;
    int edge = 0;  ///< The owner's lines come first.
  };

  /// The places in the order of the vertices below a line. Empty for a line outside the tree.
  struct Run {
    int first = 0;
    int end = 0;
    bool is_bridge = false;
  };

  /// A piece of another area.
  struct FarPiece {
    CenterId center{};
    bool has_unit = false;
    bool has_dc_line = false;
  };

  struct OtherArea {
    std::vector<TieId> ties;
    bool holds_voltage = false;
  };

  void link(const PerCenter<peer::Equivalent>& equivalents);
  void search();
  [[nodiscard]] std::vector<int> cut_off(std::span<const int> lines) const;
  [[nodiscard]] bool keeps_main_part(const Change& change, Holdings::Split own,
                                     std::span<const FarPiece> cut_off) const;

  std::shared_ptr<const Settled> area_;
  std::vector<int> arc_starts_;
  std::vector<Arc> arcs_;
  int root_ = 0;
  std::vector<int> order_;
  std::vector<int> places_;  ///< In the order, by vertex.
  std::vector<Run> runs_;    ///< By line.
  int live_tie_count_ = 0;
  std::vector<std::optional<TieId>> tie_at_;  ///< By vertex from the first X-node on, and nothing for a piece.
  std::vector<OtherArea> others_;
  std::map<int, FarPiece> far_pieces_;  ///< By vertex.
  Holdings holdings_;
};

/// The same for an area that answers: a piece goes dark with the last of its ties. An owner takes all of an
/// area's ties only after a survey.
class TiedPieces {
 public:
  /// `base` must outlive this.
  explicit TiedPieces(const BaseSolution& base);

  /// Nothing if the lanes cannot take the loss of those ties.
  [[nodiscard]] std::optional<Change> without(std::span<const std::uint32_t> tie_ids) const;

 private:
  const BaseSolution& base_;
  Pieces pieces_;
  Holdings holdings_;
};

}  // namespace tieline::solver
