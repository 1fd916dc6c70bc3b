#pragma once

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
class Hosts {
 public:
  Hosts(const Context& context, Rows& rows);

  /// Takes note of where a sibling's message comes from. False if that process has been fenced.
  [[nodiscard]] bool admit(std::uint32_t sibling, const center::VaultMessage& message);
  void add_to(Reply& page) const;
  /// For a start: this replica's boots that may still run on other hosts, with 0 for those that the page's sender has
  /// not heard. It also learns where the others may run, since its own disk may have forgotten.
  [[nodiscard]] std::set<std::uint64_t> learn(const Reply& page);

 private:
  /// By replica.
  using Known = std::map<std::uint32_t, std::set<std::uint64_t>>;

  void keep(Known known);

  const Context& context_;
  Rows& rows_;
  Known known_;
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t> last_boots_;  ///< By replica and host.
  std::set<std::uint64_t> fenced_boots_;
};

}  // namespace tieline::store
