#include "round/manifest_server.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "round/manifests.hpp"
#include "round/regions.hpp"

namespace tieline::round {
namespace {

/// Their copies for a dozen centers take a link of 100 Mbit/s about as long as asking again does.
constexpr int least_outages_of_a_part = 1024;

std::string checked_digest(const peer::Manifest& whole, const solver::AreaSolver& solver) {
  std::vector<solver::OutageKey> listed(solver.keys().begin(), solver.keys().end());
  std::vector<solver::OutageKey> covered;
  for (const peer::OutageResult& outage : whole.outages()) {
    require(CenterId{outage.center()} == solver.center(), "a manifest lists its owner's outages");
    if (!outage.has_settles()) {
      covered.push_back(solver::OutageKey{outage.key()});
    }
  }
  std::ranges::sort(listed);
  std::ranges::sort(covered);
  require(listed == covered, "the batches cover every outage exactly once");
  return Digest::of(whole.SerializeAsString()).bytes();
}

}  // namespace

void ManifestServer::serve(const Duty& duty) {
  const peer::WantManifest& wanted = duty->common().manifest();
  const auto is_known = [&](const Part& part) { return std::ranges::count(wanted.known_parts(), part.id) > 0; };
  const auto is_for_asker = [&](CenterId center) {
    return duty.from().center == (wanted.for_region() ? delegate_of(center, *solve_.base) : center);
  };
  center::Response response;
  peer::NamedManifest& named = *response.mutable_common()->mutable_manifest();
  if (!joined_) {
    const auto next = std::ranges::find_if_not(parts_, is_known);
    if (next == parts_.end() || !wanted.digest().empty()) {
      waiting_.push_back(duty);
      return;
    }
    named = side_of({}, *next->manifest, is_for_asker);
    named.set_part(next->id);
  } else if (!wanted.digest().empty() && wanted.digest() != joined_->digest) {
    solve_.host.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
    return;
  } else {
    named = side_of(joined_->digest, joined_->rest, is_for_asker);
    for (const Part& part : parts_) {
      is_known(part) ? named.add_after(part.id)
                     : solver::merge(*named.mutable_manifest(), side_of({}, *part.manifest, is_for_asker).manifest());
    }
  }
  solve_.host.outbox.respond(duty, std::move(response));
}

void ManifestServer::serve_waiting() {
  for (const Duty& duty : std::exchange(waiting_, {})) {
    serve(duty);
  }
}

void ManifestServer::follow(Batches batches, const std::shared_ptr<const solver::AreaSolver>& solver) {
  is_in_a_part_.resize(batches.size());
  Batches rest;
  int outages = 0;
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    if (batches[batch] && !is_in_a_part_[batch]) {
      outages += rest.emplace_back(batches[batch])->outages_size();
    }
  }
  if (std::ranges::count(batches, nullptr) == 0) {
    solve_.scope.compute(
        Urgency::critical,
        [batches = std::move(batches), rest = std::move(rest), solver] {
          peer::Manifest whole = merged(batches);
          std::string digest = checked_digest(whole, *solver);
          return share(Joined{std::move(digest), rest.size() == batches.size() ? std::move(whole) : merged(rest)});
        },
        [this](auto joined) {
          solve_.reached("outages");
          solve_.outages_finished();
          joined_ = std::move(joined);
          serve_waiting();
        },
        solve_.refusing("a batch's manifest"));
  } else if (outages >= least_outages_of_a_part && solve_.host.peers.reaches_far()) {
    parts_.push_back({solve_.host.runtime.random(), share(merged(rest))});
    std::transform(batches.begin(), batches.end(), is_in_a_part_.begin(),
                   [](const auto& batch) { return batch != nullptr; });
    serve_waiting();
  }
}

}  // namespace tieline::round
