#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "round/paths.hpp"
#include "round/site.hpp"

namespace tieline::round {

/// The private sides of this center's answers for one snapshot. Each goes to a majority of the center before its
/// answer leaves, so that a seal outlasts the loss of any minority.
class Details {
 public:
  /// Serialised, by answer.
  using Held = std::map<solver::AnswerId, std::shared_ptr<const std::string>>;

  explicit Details(Site& site) : site_(site) {}
  Details(const Details&) = delete;
  Details& operator=(const Details&) = delete;
  ~Details() { site_.discard(std::move(held_)); }

  /// These two are for computing threads.
  static std::optional<std::string> pack(const std::optional<center::Detail>& detail);
  static center::Detail unpack(const Held& held, solver::AnswerId answer);

  /// From now on that majority includes `lead`, which will seal.
  void favour(std::uint32_t lead) { lead_ = lead; }
  void publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail);
  void keep(center::SharedDetail shared);
  void serve(const Duty& duty);

  /// Gives all of `answers`, asking siblings for those that are not here, or calls `lost`.
  void gather(const Scope& scope, const peer::Stamp& pin, std::vector<solver::AnswerId> answers,
              std::function<void(Held)> done, Task lost);

  /// Answers the duty's question from `area`, an AreaCase or an AreaBase.
  template <typename Area>
  void answer(const Scope& scope, const Duty& duty, std::shared_ptr<const Area> area) {
    const solver::AnswerId id{site_.runtime.random()};
    const peer::Question& asked = duty->common().question();
    auto question = asked.has_newton() ? paths_.complete(asked, raw(id)) : duty.keep(asked);
    if (!question) {
      return;
    }
    scope.compute(
        Urgency::critical,
        [area = std::move(area), question = std::move(question), id] {
          solver::Reply reply = area->answer(*question, id);
          return std::pair(std::move(reply.answer), pack(reply.detail));
        },
        [this, duty, id](auto reply) {
          publish(duty->common().stamp(), id, std::move(reply.second));
          center::Response response;
          *response.mutable_common()->mutable_answer() = std::move(reply.first);
          site_.post.respond(duty, std::move(response));
        });
  }

 private:
  [[nodiscard]] std::vector<ReplicaId> keepers(const peer::Stamp& stamp) const;

  Site& site_;
  std::uint32_t lead_ = 0;
  Held held_;
  HeardPaths paths_;
};

}  // namespace tieline::round
