#include "node/transport/founding.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "node/settings/charter.hpp"

namespace tieline::node {
namespace {

std::uint32_t fingerprint_of(const std::vector<Address>& addresses) {
  std::string text;
  for (const Address& address : addresses) {
    text += address.text() + '\n';
  }
  return boost::endian::load_big_u32(Digest::of(text).value.data());
}

}  // namespace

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
    for (const Center& center : federation.membership.centers) {
      addresses_.push_back(fingerprint_of(federation.cards.at(center.id).replicas));
    }
  }
}

void Founding::declare(wire::Greeting& greeting) const {
  greeting.mutable_founding_terms()->Assign(terms_.begin(), terms_.end());
  greeting.mutable_founding_addresses()->Assign(addresses_.begin(), addresses_.end());
}

std::optional<std::string> Founding::compare(ReplicaId peer, const wire::Greeting& greeting, const Greeter& greeter) {
  constexpr std::size_t longest_term = 80;
  const auto& theirs = greeting.founding_terms();
  const auto [here, there] = std::mismatch(terms_.begin(), terms_.end(), theirs.begin(), theirs.end());
  other_addresses_.erase(peer);
  if (here == terms_.end() || there == theirs.end()) {
    differences_.erase(peer);
    const std::string addresses = compare_addresses(greeting);
    if (addresses.empty()) {
      return std::nullopt;
    }
    if (!greeting.is_founding() || greeter.has_taken_part(peer.center)) {
      other_addresses_[peer] = addresses;
      return std::nullopt;
    }
    differences_[peer] = addresses;
    return "the two have another federation.toml: they differ in " + addresses;
  }
  const std::string other = there->substr(0, longest_term);
  differences_[peer] = fmt::format("{} there, {} here", other, *here);
  return fmt::format("the two have another federation.toml: {} has {}, not {}", federation_.name_of(peer), other,
                     *here);
}

std::string Founding::compare_addresses(const wire::Greeting& greeting) const {
  std::vector<std::string> centers;
  for (int place = 0; place < greeting.founding_addresses_size() && place < std::ssize(addresses_); ++place) {
    if (greeting.founding_addresses(place) != addresses_[place]) {
      centers.push_back(federation_.membership.centers[place].name);
    }
  }
  return centers.empty() ? "" : fmt::format("the addresses of {}", fmt::join(centers, ", "));
}

std::vector<std::string> Founding::disputes() const {
  std::vector<std::string> found;
  for (const auto& [difference, names] : names_by_difference(differences_, federation_)) {
    found.push_back(fmt::format("federation.toml differs at {} ({}), so they cannot connect until all have the same",
                                names, difference));
  }
  for (const auto& [difference, names] : names_by_difference(other_addresses_, federation_)) {
    found.push_back(fmt::format("federation.toml differs at {} ({}), so some replicas may be unable to call others",
                                names, difference));
  }
  return found;
}

}  // namespace tieline::node
