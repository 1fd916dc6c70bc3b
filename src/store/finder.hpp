#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>

#include "store/calls.hpp"
#include "store/shelf.hpp"
#include "store/vault.hpp"

namespace tieline::store {

/// Looks for a blob on this disk, and then at one sibling after another.
class Finder {
 public:
  struct Found : Vault::Fetched {
    std::set<std::uint32_t> lacking;  ///< The siblings that said they do not have it.
  };
  using Done = std::function<void(const Found&)>;

  Finder(const Context& context, Shelf& shelf, Calls& calls)
      : context_(context), shelf_(shelf), calls_(calls), order_(context.siblings) {}

  void find(const Digest& digest, Done done);
  /// Finds the blob and syncs it here, unless the want is met or void already. If it is found but the disk refuses
  /// it, nobody is reported as lacking it.
  void copy(const Want& want, std::function<void(bool met, const std::set<std::uint32_t>& lacking)> done);

 private:
  struct Search;

  void ask_next(const std::shared_ptr<Search>& search);
  void take(Search& search, std::uint32_t sibling, Reply& reply);

  const Context& context_;
  Shelf& shelf_;
  Calls& calls_;
  /// The sibling that last gave a blob is first, so a paused one delays only one search.
  std::vector<std::uint32_t> order_;
};

}  // namespace tieline::store
