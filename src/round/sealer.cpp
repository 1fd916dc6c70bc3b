#include "round/sealer.hpp"

#include "round/salt.hpp"
#include "solver/results.hpp"

namespace tieline::round {
namespace {

/// The assessment comes first among the kept blobs.
store::Bundle bundle_of(CenterId center, std::string_view center_key, Physics physics, const peer::Base& base,
                        std::span<const peer::Manifest> manifests, const Details::Held& details) {
  const SnapshotId snapshot{base.stamp().snapshot()};
  const solver::AreaRecord record = solver::collect(
      center, base.result(), manifests, [&](solver::AnswerId answer) { return Details::unpack(details, answer); });
  const Blob assessment = Blob::of(solver::assess(snapshot, base.result(), manifests).SerializeAsString());
  const Blob results = Blob::of(record.results.SerializeAsString());
  const Blob states = Blob::of(record.states.SerializeAsString());
  center::Seal seal;
  seal.set_pin(base.stamp().pin());
  seal.set_assessment(assessment.digest.bytes());
  seal.set_results(results.digest.bytes());
  seal.set_outage_states(states.digest.bytes());
  seal.set_slack_at_reference(physics.slack == SlackRule::reference);
  seal.set_without_q_limits(!physics.q_limits);
  return {.seal = salted(center_key, std::move(seal)), .kept = {assessment, results}, .expiring = {states}};
}

}  // namespace

void Sealer::serve(const Duty& duty) {
  const peer::WantSeal& wanted = duty->common().seal();
  std::string digests;
  for (const peer::ManifestName& name : wanted.manifests()) {
    digests += name.digest();
  }
  Job& job = jobs_[digests];
  job.duties.push_back(duty);
  if (job.sealed) {
    respond(job);
  } else if (job.duties.size() == 1) {
    request_manifests(job, wanted);
  }
}

void Sealer::request_manifests(Job& job, const peer::WantSeal& wanted) {
  const Site& site = solve_.site;
  job.manifests.clear();
  int position = 0;
  for (const Center& center : site.membership.centers) {
    Calls::Call call{.center = center.id,
                     .preferred = center.id == site.self.center ? site.self.index : solve_.lead_of(center.id),
                     .done = [this, &job](const Result& result) {
                       job.manifests[result.from().center] = result.keep(result->common().manifest());
                       if (job.manifests.size() == solve_.site.membership.centers.size()) {
                         gather_details(job);
                       }
                     }};
    peer::WantManifest& manifest = *call.request.mutable_common()->mutable_manifest();
    if (position < wanted.manifests_size()) {
      const peer::ManifestName& name = wanted.manifests(position++);
      manifest.set_digest(name.digest());
      call.preferred = name.holder();
    }
    solve_.call(std::move(call));
  }
}

void Sealer::gather_details(Job& job) {
  solve_.reached("manifests");
  const std::uint32_t home = raw(solve_.site.self.center);
  std::vector<solver::AnswerId> answers{solver::AnswerId{solve_.base->result().answers().at(home)}};
  for (const auto& [center, named] : job.manifests) {
    for (const peer::UsedAnswer& used : named->manifest().used()) {
      answers.push_back(solver::AnswerId{used.answer()});
    }
  }
  solve_.details.gather(
      solve_.scope, pin_stamp(solve_.stamp()), std::move(answers),
      [this, &job](Details::Held details) { pack(job, std::move(details)); }, solve_.lost);
}

void Sealer::pack(Job& job, Details::Held details) {
  solve_.scope.compute(
      Urgency::critical,
      [center = solve_.site.self.center, key = solve_.site.center_key, physics = solve_.site.settings.physics,
       base = solve_.base, named = job.manifests, details = std::move(details)] {
        std::vector<peer::Manifest> manifests;
        manifests.reserve(named.size());
        for (const auto& [owner, each] : named) {
          manifests.push_back(each->manifest());
        }
        return bundle_of(center, key, physics, *base, manifests, details);
      },
      [this, &job](store::Bundle bundle) { store(job, std::move(bundle)); });
}

void Sealer::store(Job& job, store::Bundle bundle) {
  if (solve_.site.runtime.now() >= solve_.deadline) {
    respond(job);
    return;
  }
  peer::Sealed sealed;
  sealed.set_seal(bundle.seal.digest.bytes());
  sealed.set_assessment(bundle.kept.front().digest.bytes());
  for (const auto& [center, named] : job.manifests) {
    sealed.add_manifests(named->digest());
  }
  solve_.site.vault.seal(solve_.snapshot(), std::move(bundle),
                         solve_.scope.guard([this, &job, sealed](store::Saved saved) {
                           if (saved == store::Saved::yes) {
                             solve_.reached("sealed");
                             job.sealed = sealed;
                           }
                           solve_.stored(saved);
                           respond(job);
                         }));
}

// Without a seal the job is left idle, and the next request starts it again.
void Sealer::respond(Job& job) {
  for (const Duty& duty : std::exchange(job.duties, {})) {
    if (job.sealed) {
      center::Response response;
      *response.mutable_common()->mutable_sealed() = *job.sealed;
      solve_.site.post.respond(duty, std::move(response));
    } else {
      solve_.site.post.decline(duty.received(), peer::EXCUSE_BUSY);
    }
  }
  solve_.site.discard(std::exchange(job.manifests, {}));
}

}  // namespace tieline::round
