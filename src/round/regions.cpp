#include "round/regions.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/malformed.hpp"

namespace tieline::round {
namespace {

/// With more, a center's questions cost more than their messages, and its equivalent would fill a delegate's link.
constexpr int most_ties_of_a_member = 16;
/// Fewer do not repay the further hop, which across a wide area is a round trip in each exchange.
constexpr std::size_t least_near_members = 32;
constexpr std::size_t least_far_members = 96;
constexpr std::size_t least_questions_for_a_delegate = 3;
/// Near members reach a new delegate through a hub, until they have exchanged enough to connect with it.
constexpr std::uint64_t snapshots_per_near_term = 256;

/// Those that hang on the same center stand together, so that an exchange with an owner's neighbours meets few regions.
std::vector<CenterId> members_in_the_grids_order(const solver::PerCenter<const peer::Outline*>& outlines) {
  const auto ties = [&](CenterId center) { return outlines.contains(center) ? outlines.at(center)->halves_size() : 0; };
  std::vector<std::pair<CenterId, CenterId>> by_parent;
  for (const auto& [center, outline] : outlines) {
    CenterId parent = center;
    for (const peer::Half& half : outline->halves()) {
      parent = ties(CenterId{half.peer()}) > ties(parent) ? CenterId{half.peer()} : parent;
    }
    if (ties(center) <= most_ties_of_a_member) {
      by_parent.emplace_back(parent, center);
    }
  }
  std::ranges::sort(by_parent);
  std::vector<CenterId> members(by_parent.size());
  std::ranges::transform(by_parent, members.begin(), &std::pair<CenterId, CenterId>::second);
  return members;
}

peer::RegionQuestions pack(std::span<const CenterId> centers, solver::PerCenter<peer::Question>& questions) {
  peer::Question common;
  *common.mutable_batch()->mutable_keys() = questions.at(centers.front()).batch().keys();
  const bool share_keys = !common.batch().keys().empty() && std::ranges::all_of(centers, [&](CenterId center) {
    return std::ranges::equal(questions.at(center).batch().keys(), common.batch().keys());
  });
  peer::RegionQuestions packed;
  packed.set_common(share_keys ? common.SerializeAsString() : "");
  for (const CenterId center : centers) {
    peer::Question question = std::move(questions.extract(center).mapped());
    if (share_keys) {
      question.mutable_batch()->clear_keys();
    }
    packed.add_centers(raw(center));
    packed.add_questions(question.SerializeAsString());
    packed.set_wants_proposals(packed.wants_proposals() || !question.batch().assumed().empty());
  }
  return packed;
}

}  // namespace

void plan_regions(const solver::PerCenter<const peer::Outline*>& outlines,
                  const std::function<Duration(CenterId)>& latency, bool are_far, SnapshotId snapshot,
                  peer::Base& base) {
  std::vector<CenterId> members = members_in_the_grids_order(outlines);
  if (members.size() < (are_far ? least_far_members : least_near_members)) {
    return;
  }
  const auto count = static_cast<std::size_t>(std::sqrt(members.size()));
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t first = index * members.size() / count;
    const std::span region(&members[first], (index + 1) * members.size() / count - first);
    if (are_far) {
      std::ranges::stable_sort(region, {}, latency);
    }
    const CenterId delegate = region[raw(snapshot) / (are_far ? 1 : snapshots_per_near_term) % (region.size() / 2)];
    for (const CenterId member : region) {
      (*base.mutable_delegates())[raw(member)] = raw(delegate);
    }
  }
}

std::optional<CenterId> delegate_of(CenterId center, const peer::Base& base) {
  const auto found = base.delegates().find(raw(center));
  return found == base.delegates().end() ? std::nullopt : std::optional(CenterId{found->second});
}

std::vector<CenterId> members_of(const peer::Base& base) {
  std::vector<CenterId> members;
  for (const auto& [member, delegate] : base.delegates()) {
    members.push_back(CenterId{member});
  }
  std::ranges::sort(members);
  return members;
}

solver::PerCenter<peer::RegionQuestions> take_for_regions(solver::PerCenter<peer::Question>& questions, CenterId asker,
                                                          const peer::Base& base) {
  solver::PerCenter<std::vector<CenterId>> asked;
  for (const auto& [center, question] : questions) {
    if (const auto delegate = delegate_of(center, base); delegate && center != asker) {
      asked[*delegate].push_back(center);
    }
  }
  solver::PerCenter<peer::RegionQuestions> taken;
  for (const auto& [delegate, centers] : asked) {
    if (centers.size() >= least_questions_for_a_delegate) {
      taken[delegate] = pack(centers, questions);
    }
  }
  return taken;
}

void read_answers(const google::protobuf::RepeatedField<std::uint32_t>& centers, const peer::SerialisedAnswers& given,
                  solver::PerCenter<peer::Answer>& answers) {
  require(given.each_size() == centers.size(), "a region answers each question");
  for (int index = 0; index < centers.size(); ++index) {
    require(answers[CenterId{centers[index]}].ParseFromString(given.each(index)), "an answer can be read");
  }
}

}  // namespace tieline::round
