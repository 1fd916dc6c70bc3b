#include "round/equivalents.hpp"

#include <algorithm>

#include "round/relay_tree.hpp"

namespace tieline::round {

void Equivalents::gather(const std::function<void(All)>& done) {
  const Site& site = solve_.site;
  const std::size_t wanted = site.membership.centers.size() - 1;
  if (wanted == 0) {
    done({});
    return;
  }
  const auto all = std::make_shared<All>();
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
    if (const std::uint32_t fetcher = fetcher_at(site.self.center, center.id); fetcher == site.self.index) {
      fetch(center.id);
    } else {
      ask({site.self.center, fetcher}, center.id);
    }
  }
}

void Equivalents::serve(const Duty& duty) {
  const CenterId author{duty->common().equivalent().center()};
  fetch(author);
  known_[author].when([this, duty](const auto& equivalent) { respond(duty, *equivalent); });
}

void Equivalents::respond(const Duty& duty, const peer::Equivalent& equivalent) const {
  center::Response response;
  *response.mutable_common()->mutable_equivalent() = equivalent;
  solve_.site.post.respond(duty, std::move(response));
}

std::uint32_t Equivalents::fetcher_at(CenterId center, CenterId author) const {
  const Membership& membership = solve_.site.membership;
  const auto turn = std::ranges::count_if(membership.centers,
                                          [&](const Center& each) { return each.id < author && each.id != center; });
  return static_cast<std::uint32_t>(turn) % membership.at(center).replicas;
}

// Centers ask different replicas of the author, which spreads the sending over their links.
void Equivalents::fetch(CenterId author) {
  if (known_[author].claim()) {
    const CenterId self = solve_.site.self.center;
    const CenterId source = source_of(author, self, *solve_.base, solve_.site.membership);
    ask({source, source == author ? raw(self) : fetcher_at(source, author)}, author);
  }
}

void Equivalents::ask(ReplicaId holder, CenterId author) {
  Calls::Call call{.center = holder.center, .preferred = holder.index, .done = [this, author](const Result& result) {
                     known_[author].set(result.keep(result->common().equivalent()));
                   }};
  call.request.mutable_common()->mutable_equivalent()->set_center(raw(author));
  solve_.call(std::move(call));
}

}  // namespace tieline::round
