#include "round/sealer.hpp"

#include <algorithm>

#include "round/manifest_relay.hpp"
#include "round/regions.hpp"

namespace tieline::round {

void Sealer::serve(const Duty& duty) {
  const peer::WantSeal& wanted = duty->common().seal();
  std::string digests;
  for (const peer::ManifestName& name : wanted.manifests()) {
    digests += name.digest();
  }
  Job& job = jobs_[digests];
  job.duties.push_back(duty);
  if (job.sealed && job.sealed->after_slot() < site_.ledger.recovered_slot(solve_.host.self.center)) {
    job.sealed.reset();
  }
  if (job.sealed) {
    respond(job);
  } else if (job.duties.size() == 1) {
    request_manifests(job, wanted);
  }
}

void Sealer::request_manifests(Job& job, const peer::WantSeal& wanted) {
  const SolveHost& host = solve_.host;
  job.manifests.clear();
  job.relayed = wanted.manifests().empty() && host.liveness.siblings_far();
  const bool has_delegate = delegate_of(host.self.center, *solve_.base).has_value();
  std::vector<Calls::Call> calls;
  // Each of the large ones comes by itself, as soon as it is ready. The members' come together, but across a wide
  // area region by region, or all their bytes would follow the last outage.
  const auto part_of = [&](CenterId owner) -> std::optional<CenterId> {
    const std::optional<CenterId> delegate = delegate_of(owner, *solve_.base);
    return delegate && !host.peers.reaches_far() ? std::nullopt : std::optional(delegate.value_or(owner));
  };
  std::map<std::optional<CenterId>, peer::WantManifests> from_delegate;
  for (int position = 0; const Center& center : host.membership.centers) {
    const bool is_named = position < wanted.manifests_size();
    const peer::ManifestName& name = is_named ? wanted.manifests(position++) : peer::ManifestName::default_instance();
    if (has_delegate && center.id != host.self.center) {
      auto& part = from_delegate[part_of(center.id)];
      part.add_owners(raw(center.id));
      *part.add_names() = name;
      continue;
    }
    Calls::Call& call = calls.emplace_back(call_for_manifest(
        solve_, center.id, name, false, [this, &job, id = center.id](auto named) { take(job, id, std::move(named)); }));
    if (center.id == host.self.center && !is_named) {
      call.preferred = host.self.index;
    }
  }
  for (auto& [owner, part] : from_delegate) {
    calls.push_back(call_to_delegate(job, std::move(part)));
  }
  solve_.gather(std::move(calls));
}

Calls::Call Sealer::call_to_delegate(Job& job, peer::WantManifests wanted) {
  Calls::Call call{.center = delegate_of(solve_.host.self.center, *solve_.base).value(), .preferred = members_answerer};
  call.done = [this, &job, owners = wanted.owners()](const Result& result) {
    const auto& manifests = result->common().manifests().each();
    if (manifests.size() != owners.size()) {
      solve_.refusing("a delegate's manifests")("some are missing");
      return;
    }
    for (int index = 0; index < owners.size(); ++index) {
      take(job, CenterId{owners[index]}, result.keep(manifests[index]));
    }
  };
  *call.request.mutable_common()->mutable_manifests() = std::move(wanted);
  return call;
}

void Sealer::take(Job& job, CenterId owner, std::shared_ptr<const peer::NamedManifest> manifest) {
  SolveHost& host = solve_.host;
  if (job.relayed) {
    center::IntraCenterMessage message;
    message.set_snapshot(raw(solve_.snapshot()));
    *message.mutable_relayed()->mutable_stamp() = solve_.stamp();
    message.mutable_relayed()->set_owner(raw(owner));
    *message.mutable_relayed()->mutable_manifest() = *manifest;
    host.outbox.tell(host.outbox.siblings(), std::move(message));
  }
  job.manifests[owner] = std::move(manifest);
  if (job.manifests.size() == host.membership.centers.size()) {
    solve_.reached("manifests");
    whole_.fetch([this, &job](const auto&) { pack(job); });
  }
}

void Sealer::pack(Job& job) {
  make_bundle(
      site_, solve_, equivalents_, job.manifests, [this, &job](store::Bundle bundle) { store(job, std::move(bundle)); },
      [this](std::vector<solver::AnswerId> missing) {
        // An isolated replica cannot tell what its siblings hold.
        if (solve_.host.liveness.isolated() ||
            std::ranges::find_first_of(missing, solve_.base_answers()) != missing.end()) {
          Task(solve_.lost)();
        } else {
          solve_.reopen(std::move(missing));
        }
      });
}

void Sealer::store(Job& job, store::Bundle bundle) {
  if (solve_.host.runtime.now() >= solve_.deadline) {
    respond(job);
    return;
  }
  peer::Sealed sealed;
  sealed.set_seal(bundle.seal.digest.bytes());
  sealed.set_assessment(bundle.kept.front().digest.bytes());
  for (const auto& [center, named] : job.manifests) {
    sealed.add_manifests(named->digest());
  }
  sealed.set_after_slot(site_.ledger.position());
  bundle.rebuilt = job.relayed;
  bundle.submission = solve_.area.submission();
  site_.store.seal(solve_.snapshot(), std::move(bundle), solve_.scope.guard([this, &job, sealed](store::Saved saved) {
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
      solve_.host.outbox.respond(duty, std::move(response));
    } else {
      solve_.host.outbox.decline(duty.received(), peer::DECLINE_REASON_BUSY);
    }
  }
  solve_.host.discard(std::exchange(job.manifests, {}));
}

}  // namespace tieline::round
