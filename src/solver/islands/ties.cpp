#include "solver/islands/ties.hpp"

#include <algorithm>

#include "grid/model/agreement.hpp"
#include "solver/area/violations.hpp"
#include "solver/islands/shared_circuits.hpp"

namespace tieline::solver {
namespace {

struct Declared {
  std::uint32_t center = 0;
  const peer::Half* half = nullptr;
};

bool same_circuit(const peer::Half& a, const peer::Half& b) {
  if (a.own_half() || b.own_half()) {
    // The open from end of a tapped tie stands for itself.
    const peer::Half& from = a.from_end() ? a : b;
    return a.own_half() == b.own_half() ||
           (from.own_half() && from.breaker() != peer::Half::CLOSED && from.x_pu() == 0);
  }
  return same_values(circuit_of(a), circuit_of(b));
}

peer::Scope::OpenEnd open_end(const peer::Half& open) {
  const grid::Circuit shunts = circuit_of(open);
  const Complex charging = shunts.shunt_pu(open.own_half() || open.from_end());
  const Complex impedance = Complex(open.r_pu(), open.x_pu()) / (open.own_half() ? 1.0 : 2.0);
  const Complex admittance = charging / (1.0 + impedance * charging) + (open.own_half() ? shunts.shunt_pu(false) : 0.0);
  peer::Scope::OpenEnd end;
  end.set_tie(open.id());
  end.set_g_pu(admittance.real());
  end.set_b_pu(admittance.imag());
  return end;
}

bool same_boundary(const peer::Half& a, const peer::Half& b) {
  return a.boundary() == 0 || b.boundary() == 0 ||
         (a.boundary() == b.boundary() && grid::same_voltage_level(a.declared_kv(), b.declared_kv()));
}

bool agree(std::span<const Declared> ends) {
  if (ends.size() != 2) {
    return false;
  }
  const auto& [a, b] = std::tie(ends[0], ends[1]);
  return a.half->peer() == b.center && b.half->peer() == a.center && a.half->from_end() != b.half->from_end() &&
         a.half->base_kv() == b.half->base_kv() && same_circuit(*a.half, *b.half) && same_boundary(*a.half, *b.half);
}

peer::TieFlow tie_of(std::span<const Declared> ends) {
  peer::TieFlow tie;
  for (const auto& [center, half] : ends) {
    tie.set_id(half->id());
    tie.set_from_center(half->from_end() ? center : half->peer());
    tie.set_to_center(half->from_end() ? half->peer() : center);
    if (half->breaker() == peer::Half::CLOSED) {
      half->from_end() ? tie.set_from_closed(true) : tie.set_to_closed(true);
    }
    tie.set_base_limit_mva(lower_limit(tie.base_limit_mva(), half->base_limit_mva()));
    tie.set_outage_limit_mva(lower_limit(tie.outage_limit_mva(), half->outage_limit_mva()));
  }
  return tie;
}

}  // namespace

TieList match_halves(const PerCenter<peer::Outline>& outlines) {
  std::map<std::uint32_t, std::vector<Declared>> declared;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      declared[half.id()].push_back({raw(center), &half});
    }
  }
  TieList list;
  for (const auto& [id, ends] : declared) {
    const peer::TieFlow& tie = list.ties[id] = tie_of(ends);
    if ((tie.from_closed() || tie.to_closed()) && !agree(ends)) {
      list.disputed.insert(id);
    }
    if (std::ranges::any_of(ends, [](const Declared& end) { return end.half->breaker() == peer::Half::DEAD; })) {
      list.dead.insert(id);
    } else if (ends.size() == 2 && tie.from_closed() != tie.to_closed()) {
      const bool first_is_closed = ends[0].half->breaker() == peer::Half::CLOSED;
      list.open_ends[CenterId{ends[first_is_closed ? 0 : 1].center}].push_back(
          open_end(*ends[first_is_closed ? 1 : 0].half));
    }
  }
  return list;
}

}  // namespace tieline::solver
