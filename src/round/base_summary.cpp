#include "round/base_summary.hpp"

#include <algorithm>
#include <map>

#include "base/digest.hpp"
#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

peer::TieFlow limits_of(const auto& tie) {
  peer::TieFlow limits;
  limits.set_id(tie.id());
  limits.set_base_limit_mva(tie.base_limit_mva());
  limits.set_outage_limit_mva(tie.outage_limit_mva());
  return limits;
}

}  // namespace

std::string digest_of(const peer::BaseResult& result) {
  return Digest::of(solver::stable_bytes(result)).bytes();
}

peer::Base summary(const peer::BaseResult& result, std::span<const peer::Outline* const> outlines) {
  std::multimap<std::uint32_t, const peer::Half*> halves;
  for (const peer::Outline* outline : outlines) {
    for (const peer::Half& half : outline->halves()) {
      halves.emplace(half.id(), &half);
    }
  }
  peer::Base base;
  *base.mutable_result() = result;
  base.mutable_result()->clear_ties();
  for (const peer::TieFlow& tie : result.ties()) {
    const auto [first, end] = halves.equal_range(tie.id());
    if (std::any_of(first, end, [&](const auto& half) {
          return half.second->base_limit_mva() != tie.base_limit_mva() ||
                 half.second->outage_limit_mva() != tie.outage_limit_mva();
        })) {
      *base.mutable_result()->add_ties() = limits_of(tie);
    }
  }
  return base;
}

peer::BaseResult expand(const peer::Base& summary, const peer::Outline& own) {
  std::map<std::uint32_t, peer::TieFlow> ties;
  for (const peer::Half& half : own.halves()) {
    ties[half.id()] = limits_of(half);
  }
  for (const peer::TieFlow& agreed : summary.result().ties()) {
    ties[agreed.id()] = agreed;
  }
  peer::BaseResult result = summary.result();
  result.clear_ties();
  for (auto& [id, tie] : ties) {
    *result.add_ties() = std::move(tie);
  }
  return result;
}

}  // namespace tieline::round
