#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "solver/continuation/owner_view.hpp"
#include "solver/islands/dc_lines.hpp"
#include "solver/islands/recollection.hpp"
#include "solver/islands/settled_area.hpp"

namespace tieline::solver {

/// What an owner knows of all the solved islands: which has each tie and DC terminal, and its equivalents.
class IslandMap {
 public:
  struct FarEnd {
    CenterId center{};
    std::optional<std::uint32_t> island;  ///< Absent for one with no tie.
  };

  /// Where one of the owner's outages takes effect.
  struct Reach {
    std::set<std::uint32_t> islands;
    peer::OutageResult::Unstudied unstudied{};
  };

  IslandMap(std::shared_ptr<const SettledArea> area, const PerCenter<peer::Equivalent>& others);

  [[nodiscard]] const SettledArea& area() const { return *area_; }
  /// In an island where the owner has no part, it stands as one dark bus.
  [[nodiscard]] std::shared_ptr<const OwnerView> view_of(std::uint32_t island) const;
  [[nodiscard]] Reach reach_of(int outage) const;
  /// The live ones of all islands.
  [[nodiscard]] std::size_t tie_count() const { return island_of_tie_.size(); }
  /// Of a live tie.
  [[nodiscard]] std::optional<std::uint32_t> island_of(TieId tie) const;
  /// The live ends that other areas have of a line.
  [[nodiscard]] std::span<const FarEnd> far_ends(const DcLineId& line) const;

  /// For an advisory study, and set before any outage is conducted.
  mutable Recollection recollection;

 private:
  void note(CenterId center, const peer::Equivalent& equivalent);

  std::shared_ptr<const SettledArea> area_;
  std::map<std::uint32_t, std::shared_ptr<const OwnerView>> views_;
  std::map<std::uint32_t, PerCenter<peer::Equivalent>> foreign_;
  std::map<TieId, std::uint32_t> island_of_tie_;
  std::map<DcLineId, std::vector<FarEnd>> far_ends_;
};

}  // namespace tieline::solver
