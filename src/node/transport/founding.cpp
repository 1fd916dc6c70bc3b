#include "node/transport/founding.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "node/settings/charter.hpp"

namespace tieline::node {

std::map<std::string, std::string> names_by_difference(const std::map<ReplicaId, std::string>& differences,
                                                       const FederationConfig& federation) {
  std::map<std::string, std::string> peers;
  for (const auto& [peer, difference] : differences) {
    std::string& names = peers[difference];
    names += (names.empty() ? "" : ", ") + federation.name_of(peer);
  }
  return peers;
}

Founding::Founding(const FederationConfig& federation) : federation_(federation) {
  if (federation.membership.revision == 0) {
    terms_ = terms_of(federation);
  }
}

void Founding::declare(wire::Greeting& greeting) const {
  greeting.mutable_founding_terms()->Assign(terms_.begin(), terms_.end());
}

std::optional<std::string> Founding::compare(ReplicaId peer, const wire::Greeting& greeting) {
  constexpr std::size_t longest_term = 80;
  const auto& theirs = greeting.founding_terms();
  const auto [here, there] = std::mismatch(terms_.begin(), terms_.end(), theirs.begin(), theirs.end());
  if (here == terms_.end() || there == theirs.end()) {
    differences_.erase(peer);
    return std::nullopt;
  }
  const std::string other = there->substr(0, longest_term);
  differences_[peer] = fmt::format("{} there, {} here", other, *here);
  return fmt::format("the two have another federation.toml: {} has {}, not {}", federation_.name_of(peer), other,
                     *here);
}

std::vector<std::string> Founding::disputes() const {
  std::vector<std::string> found;
  for (const auto& [difference, names] : names_by_difference(differences_, federation_)) {
    found.push_back(fmt::format("federation.toml differs at {} ({}), so they cannot connect until all have the same",
                                names, difference));
  }
  return found;
}

}  // namespace tieline::node
