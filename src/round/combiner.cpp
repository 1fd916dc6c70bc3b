#include "round/combiner.hpp"

#include <algorithm>

#include "round/base_summary.hpp"
#include "round/regions.hpp"
#include "round/relay_tree.hpp"
#include "round/suspects.hpp"

namespace tieline::round {
namespace {

constexpr auto pause_per_generation = std::chrono::milliseconds(50);
constexpr auto pause_while_isolated = std::chrono::milliseconds(100);

peer::SealedArea inputs_of(CenterId center, const peer::Announcement& announcement) {
  peer::SealedArea area;
  area.set_center(raw(center));
  area.set_model(announcement.model());
  area.set_submission(announcement.submission());
  area.set_measured_at_us(announcement.measured_at_us());
  area.set_partial(announcement.partial());
  return area;
}

}  // namespace

Combiner::Combiner(SolveHost& host, const Settings& settings, ledger::Ledger& ledger,
                   const AnnouncementSet& announcements, Details& details, std::uint32_t rank, Instant deadline,
                   solver::SharedCancellation cancellation, Solved solved)
    : host_(host),
      settings_(settings),
      ledger_(ledger),
      announcements_(announcements),
      details_(details),
      rank_(rank),
      deadline_(deadline),
      cancellation_(std::move(cancellation)),
      solved_(std::move(solved)) {}

void Combiner::next_stage() {
  scope_ = std::make_unique<Scope>(host_.runtime);
  awaiting_outlines_ = false;
}

void Combiner::solve_base(solver::PerCenter<Offer> offers) {
  next_stage();
  if (const auto apart = measured_apart(announcements_.announcements(), settings_.cycle); !apart.empty()) {
    peer::Incomplete incomplete;
    incomplete.set_reason(peer::REASON_MEASUREMENTS_APART);
    refuse(std::move(incomplete), apart);
    return;
  }
  offers_ = std::move(offers);
  awaiting_outlines_ = true;
  for (const Center& center : host_.membership.centers) {
    if (!offers_.contains(center.id)) {
      Calls::Call call{.center = center.id,
                       .done =
                           [this](const Result& result) {
                             offer(result.from().center,
                                   {result.from().index, result.keep(result->common().outline())});
                           },
                       .lost = [this] { start_over(); }};
      call.request.mutable_common()->mutable_outline();
      host_.calls.start(*scope_, *announcements_.pin(), std::move(call));
    }
  }
  if (offers_.size() == host_.membership.centers.size()) {
    conduct();
  }
}

void Combiner::offer(CenterId center, Offer offer) {
  offers_.emplace(center, std::move(offer));
  if (awaiting_outlines_ && offers_.size() == host_.membership.centers.size()) {
    conduct();
  }
}

void Combiner::conduct() {
  next_stage();
  Exchange exchange{.stamp = *announcements_.pin(),
                    .spare = standby_,
                    .stepped =
                        [this](solver::Step& step, const Answerers& answerers) {
                          if (step.base && standby_) {
                            scope_->after(
                                host_.liveness.patience(host_.self.center) / 2,
                                [this, base = std::move(*step.base), answerers] { conclude(base, answerers); });
                          } else if (step.base) {
                            conclude(std::move(*step.base), answerers);
                          }
                        },
                    .lost = [this] { start_over(); }};
  for (const auto& [center, offered] : offers_) {
    std::uint32_t replica = offered.replica + (standby_ ? 1 : 0);
    // An answer's detail can be restored only if its asker outlasts its answerer. A far sibling answers as soon as the
    // other centers do.
    if (host_.liveness.siblings_far() && host_.self == ReplicaId{center, replica % host_.center().replicas}) {
      ++replica;
    }
    exchange.answerers[center] = replica;
  }
  scope_->compute(
      Urgency::critical,
      [offers = offers_, settings = settings_, cancellation = cancellation_] {
        solver::PerCenter<peer::Outline> outlines;
        for (const auto& [center, offered] : offers) {
          outlines[center] = *offered.outline;
        }
        return solver::conduct_base(std::move(outlines), settings.physics, cancellation, settings.precedence,
                                    solver::Occasion::live_snapshot);
      },
      [this, exchange = std::move(exchange)](auto driver) mutable {
        exchange.driver = std::move(driver);
        run(host_, *scope_, details_, std::move(exchange));
      },
      host_.refusing("an outline", [this] { start_over(); }));
}

void Combiner::conclude(peer::BaseResult result, const Answerers& answerers) {
  if (result.refusal() != peer::REASON_NONE) {
    peer::Incomplete incomplete;
    incomplete.set_reason(result.refusal());
    *incomplete.mutable_disputed_ties() = result.disputed_ties();
    *incomplete.mutable_disputed_dc_lines() = result.disputed_dc_lines();
    std::set<CenterId> suspects;
    for (const auto& [center, offered] : offers_) {
      suspects.merge(parties_to(result, center, *offered.outline));
    }
    for (const std::uint32_t center : result.suspect_centers()) {
      suspects.insert(CenterId{center});
    }
    refuse(std::move(incomplete), suspects);
    return;
  }
  std::vector<const peer::Outline*> outlines;
  solver::PerCenter<const peer::Outline*> by_center;
  solver::PerCenter<int> ties;
  for (const auto& [center, offered] : offers_) {
    outlines.push_back(by_center[center] = offered.outline.get());
    ties[center] = offered.outline->halves_size();
  }
  peer::Base base = summary(result, outlines);
  plan_relays(ties, base);
  const auto latency = [this](CenterId center) { return host_.calls.usual_latency(center, CallKind::newton); };
  if (!base.fan_outs().empty() && host_.peers.reaches_far()) {
    solver::PerCenter<Duration> latencies;
    for (const auto& [center, offered] : offers_) {
      latencies[center] = latency(center);
    }
    note_the_distant(latencies, base);
  }
  plan_regions(by_center, latency, host_.peers.reaches_far(), SnapshotId{announcements_.pin()->snapshot()}, base);
  *base.mutable_stamp() = *announcements_.pin();
  base.mutable_stamp()->set_attempt(next_attempt(followed_, rank_));
  base.mutable_stamp()->set_base(digest_of(result));
  base.set_author(raw(host_.self.center));
  for (const auto& [center, replica] : answerers) {
    (*base.mutable_leads())[raw(center)] = replica;
  }
  solved_(std::move(base), std::move(result));
}

void Combiner::follow(const peer::Base& base) {
  next_stage();
  followed_ = base.stamp();
  seals_.clear();
  for (const Center& center : host_.membership.centers) {
    request_seal(center.id, base.leads().at(raw(center.id)), {});
  }
  if (!host_.liveness.isolated()) {
    ledger_.prepare();
  }
}

void Combiner::request_seal(CenterId center, std::uint32_t replica, const peer::WantSeal& wanted) {
  Calls::Call call{.center = center,
                   .preferred = replica,
                   .done =
                       [this](const Result& result) {
                         seals_.emplace(result.from().center, result);
                         if (has_all_seals()) {
                           compare_seals();
                         }
                       },
                   .lost = [this] { start_over(); }};
  *call.request.mutable_common()->mutable_seal() = wanted;
  host_.calls.start(*scope_, followed_, std::move(call));
}

// A center that had two leads may have given out two manifests. The one that it sealed itself counts, and those who
// sealed the other seal again.
void Combiner::compare_seals() {
  peer::WantSeal wanted;
  for (const auto& [center, seal] : seals_) {
    const std::string& digest = seal->common().sealed().manifests().at(wanted.manifests_size());
    peer::ManifestName& name = *wanted.add_manifests();
    name.set_digest(digest);
    name.set_holder(seal.from().index);
  }
  std::erase_if(seals_, [&](const auto& entry) {
    const Result& seal = entry.second;
    if (std::ranges::equal(seal->common().sealed().manifests(), wanted.manifests(), {}, {},
                           &peer::ManifestName::digest)) {
      return false;
    }
    host_.outbox.count("sealed_again");
    request_seal(entry.first, seal.from().index, wanted);
    return true;
  });
  if (has_all_seals()) {
    publish();
  }
}

void Combiner::publish() {
  peer::Record record;
  peer::Published& published = *record.mutable_published();
  published.set_snapshot(followed_.snapshot());
  published.set_pin(followed_.pin());
  published.set_assessment(seals_.begin()->second->common().sealed().assessment());
  published.set_combiner_center(raw(host_.self.center));
  published.set_combiner_replica(host_.self.index);
  for (const auto& [center, announcement] : announcements_.announcements()) {
    const peer::Sealed& sealed = seals_.at(center)->common().sealed();
    if (sealed.assessment() != published.assessment()) {
      host_.outbox.count("assessments_differ");
      start_over();
      return;
    }
    peer::SealedArea& area = *published.add_areas() = inputs_of(center, announcement);
    area.set_seal(sealed.seal());
    area.set_sealed_after_slot(sealed.after_slot());
  }
  propose(record);
}

// A ballot that reaches no quorum still outranks those of a combiner that could finish.
void Combiner::propose(const peer::Record& record) {
  if (host_.liveness.isolated()) {
    scope_->after(pause_while_isolated, [this, record] { propose(record); });
  } else if (record.has_published()) {
    ledger_.propose(record, deadline_);
    watch_seals();
  } else {
    ledger_.propose(record);
  }
}

// A center that recovers without a replica voids its seals, and must seal again.
void Combiner::watch_seals() {
  std::erase_if(seals_, [this](const auto& entry) {
    const auto& [center, seal] = entry;
    if (seal->common().sealed().after_slot() >= ledger_.recovered_slot(center)) {
      return false;
    }
    host_.outbox.count("seal_voided");
    request_seal(center, seal.from().index, {});
    return true;
  });
  if (has_all_seals()) {
    scope_->after(pause_while_isolated, [this] { watch_seals(); });
  }
}

void Combiner::refuse(peer::Incomplete incomplete, const std::set<CenterId>& suspects) {
  peer::Record record;
  incomplete.set_snapshot(announcements_.pin()->snapshot());
  for (const auto& [center, announcement] : announcements_.announcements()) {
    *incomplete.add_areas() = inputs_of(center, announcement);
    if (suspects.contains(center)) {
      incomplete.add_suspect_centers(raw(center));
    }
  }
  if (const auto latest = ledger_.latest_published()) {
    incomplete.set_last_published(latest->record.published().snapshot());
  }
  *record.mutable_incomplete() = std::move(incomplete);
  propose(record);
}

// Nothing ever stands in for an answer that is gone: the snapshot is solved again, until its deadline.
void Combiner::start_over() {
  host_.outbox.count("fresh_attempt");
  next_stage();
  scope_->after(generation(followed_) * pause_per_generation, [this] { solve_base({}); });
}

}  // namespace tieline::round
