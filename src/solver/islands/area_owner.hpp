#pragma once

#include <map>
#include <memory>
#include <vector>

#include "solver/islands/island_map.hpp"
#include "solver/islands/settling_driver.hpp"

namespace tieline::solver {

/// Deals each batch of an area's outages out to the lanes of the islands that they are in.
class AreaOwner final : public OutageOwner, public std::enable_shared_from_this<AreaOwner> {
 public:
  AreaOwner(std::shared_ptr<const IslandMap> map, SharedCancellation cancellation);

  [[nodiscard]] std::shared_ptr<SolveDriver> conduct(std::size_t batch) const override;
  [[nodiscard]] Step begin(std::size_t batch, std::span<const OutageKey> likely_hard) const;
  [[nodiscard]] std::shared_ptr<SolveDriver> resume(std::size_t batch, const peer::Manifest& finished) const;
  /// By the general path, whatever the outage.
  [[nodiscard]] std::shared_ptr<SolveDriver> conduct_alone(int outage) const;

  /// See IslandMap.
  void recall(Recollection recollection) const { map_->recollection = std::move(recollection); }

 private:
  struct Batch {
    std::vector<std::pair<std::uint32_t, std::size_t>> in_lanes;  ///< An island, and one of its own batches.
    std::vector<int> alone;
    peer::Manifest without_solve;
  };

  /// As `GeneralPath::local_change`, after any moves.
  using ChangeWith = std::function<std::optional<OwnersChange>(int, Moves)>;
  /// By island.
  using Memories = std::map<std::uint32_t, std::shared_ptr<OutageMemory>>;

  [[nodiscard]] std::shared_ptr<SolveDriver> conduct(const std::vector<OutageRound>& rounds, Memories& memories) const;
  [[nodiscard]] std::shared_ptr<SolveDriver> fast_path_of(std::size_t batch) const;
  /// Takes in the hard outages, and the rounds in which devices settle.
  [[nodiscard]] std::shared_ptr<SolveDriver> to_the_end(std::shared_ptr<SolveDriver> whole) const;
  [[nodiscard]] std::shared_ptr<SolveDriver> grouped(std::shared_ptr<SolveDriver> batch) const;
  /// The outage's position in the island's model, if that has all its live elements.
  [[nodiscard]] std::optional<int> place_in(std::uint32_t number, int outage) const;
  [[nodiscard]] std::shared_ptr<const OutageOwner> lanes_of(const SettledArea::OwnIsland& island,
                                                            std::vector<std::vector<int>> batches);

  std::shared_ptr<const IslandMap> map_;
  SharedCancellation cancellation_;
  std::vector<Batch> batches_;
  std::map<std::uint32_t, std::shared_ptr<const OutageOwner>> lanes_;  ///< By island, like the next two.
  std::map<std::uint32_t, ChangeWith> changes_;
  std::map<std::uint32_t, GeneralPath> general_paths_;
};

}  // namespace tieline::solver
