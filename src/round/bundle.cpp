#include "round/bundle.hpp"

#include <array>

#include "base/spare_threads.hpp"
#include "round/base_summary.hpp"
#include "round/salt.hpp"
#include "solver/results/packed_results.hpp"
#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

/// Either of the two.
struct Bundled {
  store::Bundle bundle;
  std::vector<solver::AnswerId> misread;
};

Bundled bundle_of(CenterId center, std::string_view center_key, Physics physics, const peer::Stamp& stamp,
                  const peer::BaseResult& base, std::span<const peer::Manifest* const> manifests,
                  const Details::Held& details, const KeptEquivalents& kept) {
  const SnapshotId snapshot{stamp.snapshot()};
  require(digest_of(base) == stamp.base(), "the base case is the one that the stamp names");
  const auto find = [&](solver::AnswerId answer) -> std::string_view { return *details.at(answer); };
  if (std::vector<solver::AnswerId> misread = solver::misread_answers(center, manifests, find); !misread.empty()) {
    return {.misread = std::move(misread)};
  }
  solver::AreaRecord record;
  Blob results;
  solver::PublicBlobs published;
  std::string rotations;
  const std::array<Task, 2> parts{[&] {
                                    record = solver::collect(center, base, manifests, find);
                                    record.results.set_warning_percent(physics.warning_percent);
                                    results = solver::pack(std::move(record.results));
                                  },
                                  [&] {
                                    peer::Assessment whole = solver::assess(snapshot, base, manifests);
                                    whole.set_is_settled(physics.settles);
                                    published = solver::pack(std::move(whole), rotations);
                                  }};
  for_each_index(parts.size(), [&](int part) { parts.at(part)(); });
  const auto& [assessment, roster] = published;
  append_equivalents(kept, record.states += rotations);
  const Blob states = Blob::of(std::move(record.states));
  center::Seal seal;
  seal.set_pin(stamp.pin());
  seal.set_assessment(assessment.digest.bytes());
  seal.set_results(results.digest.bytes());
  seal.set_outage_states(states.digest.bytes());
  seal.set_slack_at_reference(physics.slack == SlackRule::reference);
  seal.set_without_q_limits(!physics.q_limits);
  seal.set_rules(raw(physics.rules));
  seal.set_settles(physics.settles);
  return {{.seal = salted(center_key, std::move(seal)), .kept = {assessment, roster, results}, .expiring = {states}}};
}

void make_bundle_with(const Site& site, const Solve& solve, KeptEquivalents kept, Manifests manifests,
                      std::function<void(store::Bundle)> done, Details::Lost lost) {
  std::vector<solver::AnswerId> answers = solve.base_answers();
  for (const auto& [owner, named] : manifests) {
    for (const peer::UsedAnswer& used : named->manifest().used()) {
      answers.push_back(solver::AnswerId{used.answer()});
    }
  }
  auto pack = [&site, &solve, kept = std::move(kept), named = std::move(manifests), done = std::move(done),
               lost](Details::Held details) {
    solve.scope.compute(
        Urgency::critical,
        [center = solve.host.self.center, key = site.center_key, physics = site.settings.physics, stamp = solve.stamp(),
         base = solve.whole.get(), named, kept, details = std::move(details)] {
          std::vector<const peer::Manifest*> manifests;
          manifests.reserve(named.size());
          for (const auto& [owner, each] : named) {
            manifests.push_back(&each->manifest());
          }
          return bundle_of(center, key, physics, stamp, *base, manifests, details, kept);
        },
        [&solve, done, lost](Bundled bundled) {
          if (bundled.misread.empty()) {
            done(std::move(bundled.bundle));
          } else {
            solve.host.outbox.count("answer_misread");
            lost(std::move(bundled.misread));
          }
        },
        solve.refusing("a manifest or a detail"));
  };
  solve.details.gather(solve.scope, pin_stamp(solve.stamp()), std::move(answers), std::move(pack), std::move(lost));
}

}  // namespace

void make_bundle(const Site& site, const Solve& solve, Equivalents& equivalents, Manifests manifests,
                 std::function<void(store::Bundle)> done, Details::Lost lost) {
  equivalents.gather_kept([&site, &solve, named = std::move(manifests), done = std::move(done),
                           lost = std::move(lost)](KeptEquivalents kept) {
    make_bundle_with(site, solve, std::move(kept), named, done, lost);
  });
}

}  // namespace tieline::round
