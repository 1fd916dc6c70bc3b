#include "round/manifest_relay.hpp"

#include <algorithm>

#include "round/manifests.hpp"

namespace tieline::round {
namespace {

using Named = std::shared_ptr<const peer::NamedManifest>;

struct Fetch {
  const Solve& solve;
  CenterId owner;
  peer::WantManifest wanted;
  std::function<void(Named)> done;
  std::map<std::uint64_t, Named> parts;
};

void conclude(const Fetch& fetch, const Named& last) {
  if (last->after().empty()) {
    fetch.done(last);
    return;
  }
  peer::NamedManifest whole;
  whole.set_digest(last->digest());
  auto unused = fetch.parts;
  for (const std::uint64_t id : last->after()) {
    const auto part = unused.extract(id);
    if (!part) {
      fetch.solve.refusing("a manifest")("it builds only on parts that were named, each once");
      return;
    }
    solver::merge(*whole.mutable_manifest(), part.mapped()->manifest());
  }
  solver::merge(*whole.mutable_manifest(), last->manifest());
  fetch.done(share(std::move(whole)));
}

Calls::Call next_call(const std::shared_ptr<Fetch>& fetch, std::uint32_t replica) {
  Calls::Call call{.center = fetch->owner, .preferred = replica};
  *call.request.mutable_common()->mutable_manifest() = fetch->wanted;
  call.done = [fetch](const Result& result) {
    const Named named = result.keep(result->common().manifest());
    if (!named->has_part()) {
      conclude(*fetch, named);
    } else if (fetch->parts.emplace(named->part(), named).second) {
      fetch->solve.host.outbox.count("manifest_part");
      fetch->wanted.add_known_parts(named->part());
      fetch->solve.call(next_call(fetch, result.from().index));
    } else {
      fetch->solve.refusing("a manifest")("a part that is known comes again");
    }
  };
  return call;
}

}  // namespace

Calls::Call call_for_manifest(const Solve& solve, CenterId owner, const peer::ManifestName& name, bool for_region,
                              std::function<void(Named)> done) {
  const auto fetch = std::make_shared<Fetch>(solve, owner, peer::WantManifest(), std::move(done));
  fetch->wanted.set_digest(name.digest());
  fetch->wanted.set_for_region(for_region);
  return next_call(fetch, name.digest().empty() ? solve.lead_of(owner) : name.holder());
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
    calls.push_back(call_for_manifest(solve_, owner, name, true, [this, owner, &fetched](const Named& named) {
      fetched_[{owner, named->digest()}].set(named);
      fetched.set(named);
    }));
  }
  return fetched;
}

}  // namespace tieline::round
