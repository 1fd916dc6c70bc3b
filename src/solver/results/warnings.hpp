#pragma once

#include <map>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "proto/results.pb.h"
#include "proto/solve.pb.h"

namespace tieline::solver {

/// Finds the highest warning of each limit, which is all that is stored of them. A view may be of one stage, so the
/// instant and the settled states of the outages that move devices each have their own.
class HighestWarnings {
 public:
  /// Of one thread's share of the findings.
  class Block {
   public:
    /// Removes their warnings. `place` is theirs among all findings.
    void take_from(center::OutageFindings& findings, int place);

   private:
    friend HighestWarnings;

    /// The island, the violation's index, and the stages in which the state counts.
    using Limit = std::tuple<std::uint32_t, std::uint32_t, int>;
    struct Highest {
      double value_pu = 0;
      int place = 0;
      std::uint64_t key = 0;
    };

    explicit Block(const HighestWarnings& all) : all_(all) {}
    void note(const Limit& limit, const Highest& found);

    const HighestWarnings& all_;
    std::map<Limit, Highest> highest_;
  };

  explicit HighestWarnings(std::span<const peer::Manifest* const> manifests);

  [[nodiscard]] Block block() const { return Block(*this); }
  /// Any thread may call it, and the order makes no difference.
  void add(const Block& block);
  /// Findings with a key, an island and warnings, and nothing else.
  [[nodiscard]] std::map<int, center::OutageFindings> by_place() const;

 private:
  std::vector<std::uint64_t> instant_only_;  ///< Keys, in order, like the next.
  std::vector<std::uint64_t> settled_only_;
  std::mutex mutex_;
  Block joined_{*this};
};

/// More than whose they are.
bool says_anything(const center::OutageFindings& findings);

}  // namespace tieline::solver
