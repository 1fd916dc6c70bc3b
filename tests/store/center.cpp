#include "store/center.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace tieline::store {

SimulatedCenter::SimulatedCenter(const Options& options) : world(options.seed), options_(options) {
  grow_to(options.replicas);
}

void SimulatedCenter::grow_to(std::uint32_t replicas) {
  for (std::uint32_t index = size(); index < replicas; ++index) {
    lives_.emplace_back();
    known_sizes_.push_back(replicas);
    own_retention_.push_back(options_.retention);
    machine(index).install([this, index] { return boot(index); });
  }
}

std::shared_ptr<SimulatedCenter::Replica> SimulatedCenter::boot(std::uint32_t index) {
  auto life = std::make_shared<Replica>();
  Replica* told = life.get();
  ReplicatedStore::Events events{.ready = [] {},
                                 .confirmed =
                                     [this, told](SnapshotId snapshot, const Digest& submission) {
                                       told->confirmed[snapshot] = submission;
                                       ever_confirmed[snapshot].insert(submission);
                                     },
                                 .unconfirmed = [](SnapshotId) {},
                                 .model = [told](const Digest& model) { told->models.insert(model); },
                                 .counted = [this](std::string_view what) { world.count(what); }};
  life->witness =
      std::make_unique<SimulatedLedger::View>(ledger, index, machine(index), [told] { told->store->witnessed(); });
  life->store = ReplicatedStore::create(id(index), {CenterId{1}, "area-1", known_sizes_[index]}, own_retention_[index],
                                        *life->witness, machine(index), disk(index), network.link(id(index)),
                                        std::move(events), hosts_[index]);
  network.listen(id(index), [told](ReplicaId from, const auto& message) { told->store->receive(from, message); });
  lives_[index] = life;
  life->user = start_user ? start_user(index, *life->store) : nullptr;
  return life;
}

bool SimulatedCenter::start_all(Duration limit) {
  const auto all = std::views::iota(0U, size());
  std::ranges::for_each(all, [this](std::uint32_t index) { machine(index).start(); });
  return world.run_until(
      [&] {
        return std::ranges::all_of(all,
                                   [this](auto index) { return healthy(index) && replica(index).witness->enrolled(); });
      },
      limit);
}

bool SimulatedCenter::await_healthy(std::uint32_t index, Duration limit) {
  return world.run_until([&] { return healthy(index); }, limit);
}

void SimulatedCenter::restart_with(std::uint32_t index, simulation::SimulatedDisk::Image image) {
  machine(index).crash();
  disk(index).restore(std::move(image));
  machine(index).start();
}

void SimulatedCenter::isolate(std::uint32_t index) {
  for (std::uint32_t other = 0; other < size(); ++other) {
    world.cut(id(index), id(other));
    world.cut(id(other), id(index));
  }
}

std::uint32_t SimulatedCenter::holders(const Blob& blob) {
  return std::ranges::count_if(std::views::iota(0U, size()), [&](auto at) { return disk(at).holds(blob.digest); });
}

Saved SimulatedCenter::submit(std::uint32_t at, std::uint64_t snapshot, const Blob& submission) {
  return await<Saved>([&](const auto& done) { store(at).submit(SnapshotId{snapshot}, submission, done); });
}

Saved SimulatedCenter::seal(std::uint32_t at, std::uint64_t snapshot, const Bundle& bundle) {
  return await<Saved>([&](const auto& done) { store(at).seal(SnapshotId{snapshot}, bundle, done); });
}

Saved SimulatedCenter::refuse(std::uint32_t at, std::uint64_t snapshot) {
  return await<Saved>([&](const auto& done) { store(at).refuse(SnapshotId{snapshot}, done); });
}

Saved SimulatedCenter::add_model(std::uint32_t at, const Blob& model) {
  const auto ranked = await<std::optional<RankedModels>>([&](const auto& done) { store(at).rank_models(done); });
  const Placing placing{.rank = ranked ? ranked->next_rank : 0};
  return await<Saved>([&](const auto& done) { store(at).add_model(model, placing, done); });
}

std::optional<std::vector<Digest>> SimulatedCenter::list_models(std::uint32_t at) {
  return await<std::optional<std::vector<Digest>>>([&](const auto& done) { store(at).list_models(done); });
}

ReplicatedStore::Fetched SimulatedCenter::fetch(std::uint32_t at, const Blob& blob) {
  return await<ReplicatedStore::Fetched>([&](const auto& done) { store(at).fetch(blob.digest, done); });
}

std::optional<std::uint64_t> SimulatedCenter::read_position(std::uint32_t at, std::uint64_t known) {
  ledger.allow_read_position(known);
  return await<std::optional<std::uint64_t>>([&](const auto& done) { store(at).read_position(known, done); });
}

void SimulatedCenter::publish(std::uint64_t snapshot) {
  ASSERT_EQ(submit(0, snapshot, submission_of(snapshot)), Saved::yes);
  ASSERT_EQ(seal(0, snapshot, bundle_of(snapshot)), Saved::yes);
  ledger.publish({SnapshotId{snapshot}, submission_of(snapshot).digest, bundle_of(snapshot).seal.digest});
  settle(snapshot, bundle_of(snapshot).seal.digest);
}

void SimulatedCenter::settle(std::uint64_t snapshot, std::optional<Digest> seal) {
  for (std::uint32_t index = 0; index < size(); ++index) {
    machine(index).run([=, this] { store(index).settle(SnapshotId{snapshot}, seal); });
  }
}

Blob blob_of(std::string_view kind, std::uint64_t snapshot, std::uint64_t variant) {
  return Blob::of(fmt::format("{:60}{:20}{:20}", kind, snapshot, variant));
}

Blob submission_of(std::uint64_t snapshot, std::uint64_t variant) {
  return blob_of("submission", snapshot, variant);
}

Bundle bundle_of(std::uint64_t snapshot, std::uint64_t attempt) {
  return {.seal = blob_of("seal", snapshot, attempt),
          .kept = {blob_of("results", snapshot, attempt), blob_of("assessment", snapshot)},
          .expiring = {blob_of("states", snapshot, attempt)}};
}

std::vector<Blob> blobs_in(const Bundle& bundle) {
  std::vector<Blob> blobs = bundle.kept;
  blobs.push_back(bundle.seal);
  blobs.insert(blobs.end(), bundle.expiring.begin(), bundle.expiring.end());
  return blobs;
}

}  // namespace tieline::store
