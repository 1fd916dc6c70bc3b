#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "store/context.hpp"
#include "store/record.hpp"
#include "store/rows.hpp"

namespace tieline::store {

/// Where each sibling may have a process running.
///
/// One host runs one process of a replica at a time, so a start there shows that the last has ended. A start on another
/// host shows nothing: the old process may only be cut off, and still be a majority with the siblings on its side. So
/// such a start has every sibling fence the old one before it takes part in a majority of its own.
///
/// An old disk may still list a host that has been left in this way. So each stay on a host has a name, its tenure, and
/// a move ends the earlier ones for good. A return to the same host begins another.
class Hosts {
 public:
  Hosts(const Context& context, Rows& rows);

  /// Takes note of where a sibling's message comes from. False if that process has been fenced.
  [[nodiscard]] bool admit(std::uint32_t sibling, const center::StoreMessage& message);
  void add_to(Reply& page, const Request::Pull& pull) const;
  /// For a start: this replica's boots that may still run on other hosts, with 0 for those that the page's sender has
  /// not heard. It also learns where the others may run, since its own disk may have forgotten.
  [[nodiscard]] std::set<std::uint64_t> learn(const Reply& page);
  /// Once this replica has caught up.
  void begin_tenure(bool all_siblings_answered);
  /// 0 until then.
  [[nodiscard]] std::uint64_t tenure() const { return tenure_; }

 private:
  struct Stay {
    std::uint64_t host = 0;
    std::uint64_t tenure = 0;  ///< Nothing ends 0.

    auto operator<=>(const Stay&) const = default;
  };

  struct Known {
    std::map<std::uint32_t, std::set<Stay>> stays;  ///< By sibling.
    std::set<std::uint64_t> ended_tenures;

    bool operator==(const Known&) const = default;
  };

  void keep(Known known);
  [[nodiscard]] center::KnownHosts listing() const;

  const Context& context_;
  Rows& rows_;
  Known known_;
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t> last_boots_;  ///< By replica and host.
  std::set<std::uint64_t> fenced_boots_;
  std::set<Stay> own_stays_;  ///< As the siblings listed them during the start.
  std::uint64_t tenure_ = 0;
};

}  // namespace tieline::store
