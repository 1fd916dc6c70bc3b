#include "round/manifests.hpp"

#include <map>

#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

std::uint64_t listed_key(const peer::OutageResult& result) {
  return result.has_settles() ? result.settles() : result.key();
}

}  // namespace

peer::Manifest merged(const std::vector<std::shared_ptr<const peer::Manifest>>& parts) {
  peer::Manifest whole;
  for (const auto& part : parts) {
    solver::merge(whole, *part);
  }
  return whole;
}

peer::NamedManifest side_of(const std::string& digest, const peer::Manifest& manifest,
                            const std::function<bool(CenterId)>& is_wanted) {
  peer::NamedManifest named;
  named.set_digest(digest);
  *named.mutable_manifest()->mutable_outages() = manifest.outages();
  for (const peer::UsedAnswer& used : manifest.used()) {
    if (is_wanted(CenterId{used.center()})) {
      *named.mutable_manifest()->add_used() = used;
    }
  }
  return named;
}

std::set<std::uint64_t> outages_resting_on(const peer::Manifest& manifest, const std::set<std::uint64_t>& answers) {
  std::set<std::uint64_t> keys;
  for (const peer::UsedAnswer& used : manifest.used()) {
    if (answers.contains(used.answer())) {
      for (const std::uint32_t position : used.outages()) {
        keys.insert(listed_key(manifest.outages().at(static_cast<int>(position))));
      }
    }
  }
  return keys;
}

peer::Manifest without(const peer::Manifest& manifest, const std::set<std::uint64_t>& keys) {
  peer::Manifest rest;
  std::map<std::uint32_t, std::uint32_t> new_positions;
  for (int position = 0; position < manifest.outages_size(); ++position) {
    if (!keys.contains(listed_key(manifest.outages(position)))) {
      new_positions[position] = rest.outages_size();
      *rest.add_outages() = manifest.outages(position);
    }
  }
  for (const peer::UsedAnswer& used : manifest.used()) {
    peer::UsedAnswer kept = used;
    kept.clear_outages();
    for (const std::uint32_t position : used.outages()) {
      if (const auto found = new_positions.find(position); found != new_positions.end()) {
        kept.add_outages(found->second);
      }
    }
    if (kept.outages_size() > 0) {
      *rest.add_used() = std::move(kept);
    }
  }
  return rest;
}

}  // namespace tieline::round
