#include "round/equivalents.hpp"

namespace tieline::round {

void Equivalents::gather(const std::function<void(All)>& done) {
  const Site& site = solve_.site;
  const std::size_t wanted = site.membership.centers.size() - 1;
  if (wanted == 0) {
    done({});
    return;
  }
  const auto all = std::make_shared<All>();
  std::uint32_t turn = 0;
  for (const Center& center : site.membership.centers) {
    if (center.id == site.self.center) {
      continue;
    }
    known_[center.id].when([all, wanted, done, id = center.id](const auto& equivalent) {
      all->emplace(id, equivalent);
      if (all->size() == wanted) {
        done(std::move(*all));
      }
    });
    const std::uint32_t fetcher = turn++ % site.center().replicas;
    if (fetcher == site.self.index) {
      fetch(center.id);
    } else {
      fetch_through(fetcher, center.id);
    }
  }
}

void Equivalents::serve(const Duty& duty) {
  const CenterId center{duty->equivalent_of()};
  fetch(center);
  known_[center].when([this, duty](const auto& equivalent) {
    center::Response response;
    *response.mutable_equivalent() = *equivalent;
    solve_.site.post.respond(duty, std::move(response));
  });
}

// Centers ask different replicas, which spreads the sending of a large equivalent over their links.
void Equivalents::fetch(CenterId center) {
  if (!known_[center].claim()) {
    return;
  }
  Calls::Call call{
      .center = center, .preferred = raw(solve_.site.self.center), .done = [this, center](const Result& result) {
        known_[center].set(result.keep(result->common().equivalent()));
      }};
  call.request.mutable_common()->mutable_equivalent();
  solve_.call(std::move(call));
}

void Equivalents::fetch_through(std::uint32_t sibling, CenterId center) {
  Calls::Call call{
      .center = solve_.site.self.center, .preferred = sibling, .done = [this, center](const Result& result) {
        known_[center].set(result.keep(result->equivalent()));
      }};
  call.request.set_equivalent_of(raw(center));
  solve_.call(std::move(call));
}

}  // namespace tieline::round
