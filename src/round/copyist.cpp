#include "round/copyist.hpp"

namespace tieline::round {

void Copyist::take(center::RelayedManifest relayed) {
  manifests_.emplace(CenterId{relayed.owner()}, share(std::move(*relayed.mutable_manifest())));
  if (!complete() || !bundle_.claim()) {
    return;
  }
  whole_.fetch([this](const auto&) {
    make_bundle(
        solve_, manifests_,
        [this](store::Bundle bundle) {
          solve_.site.post.count("seal_rebuilt");
          bundle_.set(share(share(std::move(bundle))));
        },
        [this](const auto&) { bundle_.set(share(std::shared_ptr<const store::Bundle>())); });
  });
}

void Copyist::rebuild(store::Rebuilt done) {
  if (complete()) {
    bundle_.when([done = std::move(done)](const auto& bundle) { done(*bundle); });
  } else {
    done(nullptr);
  }
}

}  // namespace tieline::round
