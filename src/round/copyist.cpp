#include "round/copyist.hpp"

namespace tieline::round {

void Copyist::take(center::RelayedManifest relayed) {
  manifests_.emplace(CenterId{relayed.owner()}, share(std::move(*relayed.mutable_manifest())));
  if (!complete() || !bundle_.claim()) {
    return;
  }
  whole_.fetch([this](const auto&) {
    make_bundle(
        site_, solve_, equivalents_, manifests_,
        [this](store::Bundle bundle) {
          solve_.host.outbox.count("seal_rebuilt");
          bundle_.set(share(share(std::move(bundle))));
        },
        [this](const auto&) { bundle_.set(share(std::shared_ptr<const store::Bundle>())); });
  });
}

void Copyist::rebuild(store::Rebuilt done) {
  // The store's request may overtake the last manifest, which left just before it.
  constexpr Duration patience = std::chrono::milliseconds(5);
  const auto answer = [this, done = std::move(done)] {
    complete() ? bundle_.when([done](const auto& bundle) { done(*bundle); }) : done(nullptr);
  };
  complete() ? answer() : solve_.scope.after(patience, answer);
}

}  // namespace tieline::round
