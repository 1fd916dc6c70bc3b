#include "round/manifest_relay.hpp"

#include <algorithm>

#include "round/manifests.hpp"

namespace tieline::round {

Calls::Call call_for_manifest(const Solve& solve, CenterId owner, const peer::ManifestName& name) {
  Calls::Call call{.center = owner, .preferred = name.digest().empty() ? solve.lead_of(owner) : name.holder()};
  call.request.mutable_common()->mutable_manifest()->set_digest(name.digest());
  return call;
}

void ManifestRelay::serve(const Duty& duty) {
  const peer::WantManifests& wanted = duty->common().manifests();
  const auto is_center = [this](std::uint32_t owner) { return solve_.host.membership.find(CenterId{owner}); };
  if (wanted.owners().empty() || !std::ranges::all_of(wanted.owners(), is_center) ||
      wanted.names_size() != wanted.owners_size()) {
    solve_.details.declining(duty)("the manifests are not those of centers");
    return;
  }
  std::vector<Fetched*> all;
  all.reserve(wanted.owners_size());
  std::vector<Calls::Call> calls;
  for (int index = 0; index < wanted.owners_size(); ++index) {
    all.push_back(&fetch(CenterId{wanted.owners(index)}, wanted.names(index), calls));
  }
  solve_.gather(std::move(calls));
  when_all<peer::NamedManifest>(std::move(all), [this, duty](const auto& manifests) {
    const auto is_asker = [&](CenterId center) { return center == duty.from().center; };
    center::Response response;
    for (const auto& named : manifests) {
      *response.mutable_common()->mutable_manifests()->add_each() =
          side_of(named->digest(), named->manifest(), is_asker);
    }
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

ManifestRelay::Fetched& ManifestRelay::fetch(CenterId owner, const peer::ManifestName& name,
                                             std::vector<Calls::Call>& calls) {
  Fetched& fetched = fetched_[{owner, name.digest()}];
  if (fetched.claim()) {
    Calls::Call& call = calls.emplace_back(call_for_manifest(solve_, owner, name));
    call.request.mutable_common()->mutable_manifest()->set_for_region(true);
    call.done = [this, owner, &fetched](const Result& result) {
      const auto named = result.keep(result->common().manifest());
      fetched_[{owner, named->digest()}].set(named);
      fetched.set(named);
    };
  }
  return fetched;
}

}  // namespace tieline::round
