#include "round/equivalents.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "round/regions.hpp"
#include "round/relay_tree.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::round {
namespace {

int x_count_of(const peer::Equivalent& equivalent) {
  return equivalent.voltages_size() / 2;
}

}  // namespace

void Equivalents::await(const std::vector<CenterId>& authors, const std::function<void(All)>& done) {
  if (authors.empty()) {
    done({});
    return;
  }
  const auto all = std::make_shared<All>();
  for (const CenterId author : authors) {
    known_[author].when([all, wanted = authors.size(), done, author](const auto& forms) {
      all->emplace(author, forms->whole);
      if (all->size() == wanted) {
        done(std::move(*all));
      }
    });
  }
}

void Equivalents::request(CenterId author, std::vector<Calls::Call>& calls) {
  const ReplicaId self = solve_.host.self;
  if (known_[author].get()) {
    return;
  }
  if (const std::uint32_t fetcher = fetcher_at(self.center, fetchers_, author); fetcher != self.index) {
    calls.push_back(call_to({self.center, fetcher}, author));
  } else if (known_[author].claim()) {
    calls.push_back(call_to_source(author));
  }
}

void Equivalents::gather(const std::function<void(All)>& done) {
  const SolveHost& host = solve_.host;
  has_requested_kept_ = true;
  std::vector<CenterId> authors;
  std::vector<Calls::Call> calls;
  const std::optional<CenterId> delegate = delegate_of(host.self.center, *solve_.base);
  if (delegate) {
    calls.push_back(call_to_delegate(*delegate));
  }
  for (const Center& center : host.membership.centers) {
    if (center.id != host.self.center) {
      authors.push_back(center.id);
      if (!delegate || !delegate_of(center.id, *solve_.base)) {
        request(center.id, calls);
      }
    }
  }
  await(authors, done);
  solve_.gather(std::move(calls));
}

void Equivalents::gather_kept(const std::function<void(KeptEquivalents)>& done) {
  const std::vector<CenterId> authors = kept_by(solve_.host.self.center, solve_.host.membership);
  if (!std::exchange(has_requested_kept_, true)) {
    std::vector<Calls::Call> calls;
    for (const CenterId author : authors) {
      request(author, calls);
    }
    solve_.gather(std::move(calls));
  }
  await(authors, done);
}

void Equivalents::inherit_kept(const Equivalents& earlier) {
  for (const CenterId author : kept_by(solve_.host.self.center, solve_.host.membership)) {
    if (const auto found = earlier.known_.find(author); found != earlier.known_.end() && found->second.get()) {
      known_[author].set(found->second.get());
    }
  }
}

std::shared_ptr<const peer::Equivalent> Equivalents::earlier(CenterId author) const {
  const auto found = earlier_.find(author);
  return found == earlier_.end() || found->second->jacobian().rounded().empty() ? nullptr : found->second;
}

void Equivalents::keep(CenterId author, Forms forms) {
  if (!known_[author].get()) {
    solve_.host.last_equivalents[author] = forms.whole;
    known_[author].set(share(std::move(forms)));
  }
}

void Equivalents::offer(peer::Equivalent own) {
  const CenterId self = solve_.host.self.center;
  const auto whole = share(std::move(own));
  const auto last = earlier(self);
  if (!solve_.host.peers.reaches_far() || !last || whole->jacobian().rounded().empty() ||
      x_count_of(*last) != x_count_of(*whole)) {
    keep(self, {whole});
    return;
  }
  solve_.scope.compute(
      Urgency::critical,
      [whole, last] {
        peer::Equivalent change = *whole;
        *change.mutable_jacobian() = solver::change_from(last->jacobian(), whole->jacobian(), x_count_of(change));
        return change.ByteSizeLong() < whole->ByteSizeLong() ? share(std::move(change)) : nullptr;
      },
      [this, self, whole](auto change) { keep(self, {whole, std::move(change)}); },
      solve_.refusing("an earlier equivalent"));
}

void Equivalents::take(CenterId author, std::shared_ptr<const peer::Equivalent> given) {
  if (!given->jacobian().has_changed_from()) {
    keep(author, {std::move(given)});
    return;
  }
  solve_.host.outbox.count("equivalent_as_change");
  solve_.scope.compute(
      Urgency::critical,
      [given, last = earlier(author)] {
        require(last != nullptr, "a change goes only to a replica that has named what it holds");
        peer::Equivalent whole = *given;
        *whole.mutable_jacobian() = solver::with_change(last->jacobian(), given->jacobian(), x_count_of(whole));
        return share(std::move(whole));
      },
      [this, author, given](auto whole) { keep(author, {std::move(whole), given}); }, solve_.refusing("an equivalent"));
}

void Equivalents::serve(const Duty& duty) {
  const CenterId author{duty->common().equivalent().center()};
  if (author != solve_.host.self.center && known_[author].claim()) {
    solve_.call(call_to_source(author));
  }
  known_[author].when([this, duty](const auto& forms) {
    const peer::WantEquivalent& wanted = duty->common().equivalent();
    const bool knows = forms->change && wanted.has_known_jacobian() &&
                       wanted.known_jacobian() == forms->change->jacobian().changed_from();
    center::Response response;
    *response.mutable_common()->mutable_equivalent() = knows ? *forms->change : *forms->whole;
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

void Equivalents::serve_members(const Duty& duty) {
  std::vector<Later<Forms>*> all;
  std::vector<Calls::Call> calls;
  for (const CenterId author : members_of(*solve_.base)) {
    all.push_back(&known_[author]);
    if (author != solve_.host.self.center && known_[author].claim()) {
      calls.push_back(call_to_source(author));
    }
  }
  solve_.gather(std::move(calls));
  when_all<Forms>(std::move(all), [this, duty](const auto& known) {
    center::Response response;
    for (const auto& forms : known) {
      *response.mutable_common()->mutable_members_equivalents()->add_each() = *forms->whole;
    }
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

Calls::Call Equivalents::call_to_delegate(CenterId delegate) {
  Calls::Call call{.center = delegate, .preferred = members_answerer, .done = [this](const Result& result) {
                     const auto& given = result->common().members_equivalents().each();
                     const std::vector<CenterId> authors = members_of(*solve_.base);
                     if (given.size() != std::ssize(authors)) {
                       solve_.refusing("a delegate's equivalents")("some are missing");
                       return;
                     }
                     for (int index = 0; index < given.size(); ++index) {
                       if (authors[index] != solve_.host.self.center) {
                         keep(authors[index], {result.keep(given[index])});
                       }
                     }
                   }};
  call.is_due_soon = solve_.host.peers.reaches_far();
  call.request.mutable_common()->mutable_members_equivalents();
  return call;
}

std::uint32_t Equivalents::fetcher_at(CenterId center, std::uint32_t fetchers, CenterId author) const {
  const std::vector<Center>& centers = solve_.host.membership.centers;
  const auto place = std::ranges::lower_bound(centers, author, {}, &Center::id) - centers.begin();
  return static_cast<std::uint32_t>(place - (center < author ? 1 : 0)) % fetchers;
}

// Centers ask different replicas of the author, which spreads the sending over their links.
Calls::Call Equivalents::call_to_source(CenterId author) {
  const Membership& membership = solve_.host.membership;
  const CenterId self = solve_.host.self.center;
  if (delegate_of(author, *solve_.base)) {
    return call_to({author, members_answerer}, author);
  }
  const CenterId source = source_of(author, self, *solve_.base, membership);
  const std::uint32_t first_hand = solve_.host.has_one_worker(author) ? solve_.lead_of(author) : raw(self);
  return call_to({source, source == author ? first_hand : fetcher_at(source, membership.at(source).replicas, author)},
                 author);
}

Calls::Call Equivalents::call_to(ReplicaId holder, CenterId author) {
  Calls::Call call{.center = holder.center, .preferred = holder.index, .done = [this, author](const Result& result) {
                     take(author, result.keep(result->common().equivalent()));
                   }};
  call.request.mutable_common()->mutable_equivalent()->set_center(raw(author));
  const SolveHost& host = solve_.host;
  const bool is_far = holder.center == host.self.center ? host.liveness.siblings_far() : host.peers.reaches_far();
  // All equivalents come at once, so some connection loses several packets in a row, and then stalls for seconds.
  call.is_due_soon = is_far;
  if (const auto last = earlier(author); last && is_far) {
    call.request.mutable_common()->mutable_equivalent()->set_known_jacobian(last->jacobian().id());
  }
  return call;
}

}  // namespace tieline::round
