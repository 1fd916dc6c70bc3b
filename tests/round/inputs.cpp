#include "round/inputs.hpp"

#include <fmt/format.h>

#include <tuple>

#include "grid/split/split.hpp"

namespace tieline::round::testing {

std::string center_key(CenterId center) {
  return fmt::format("the key of center {}", raw(center));
}

const Inputs& Inputs::of(int centers, int buses, int outages, int ties_per_center, bool has_devices) {
  static std::map<std::tuple<int, int, int, int, bool>, Inputs> made;
  const std::tuple size(centers, buses, outages, ties_per_center, has_devices);
  if (!made.contains(size)) {
    made.emplace(size, Inputs({.areas = centers,
                               .buses = buses,
                               .ties = ties_per_center * centers,
                               .contingencies = outages,
                               .steps = has_devices,
                               .schemes = has_devices}));
  }
  return made.at(size);
}

Inputs::Inputs(const synth::Options& options)
    : options_(options), study_(synth::make_study(options)), models_(grid::split(study_.grid, study_.outages)) {}

grid::Snapshot Inputs::readings(CenterId center, int number) const {
  return grid::split_snapshot(study_.grid, synth::make_snapshot(study_, options_, number), models_.at(center).grid);
}

peer::BaseResult Inputs::reference(const std::map<CenterId, Sent>& sent) {
  solver::PerCenter<std::shared_ptr<const solver::AreaSolver>> solvers;
  solver::PerCenter<std::shared_ptr<const solver::AreaCase>> cases;
  solver::PerCenter<peer::Outline> outlines;
  for (const auto& [center, own] : sent) {
    solvers[center] = solver::AreaSolver::create(center, {.grid = own.model->grid}, {}, {});
    cases[center] = solvers[center]->open(own.readings);
    outlines[center] = cases[center]->outline();
  }
  const auto driver = solver::conduct_base(outlines, {});
  std::uint64_t ids = 0;
  solver::Step step = driver->advance({}, solver::AnswerId{++ids});
  while (!step.questions.empty()) {
    solver::PerCenter<peer::Answer> answers;
    for (const auto& [center, question] : step.questions) {
      answers[center] = cases.at(center)->answer(question, solver::AnswerId{++ids}).answer;
    }
    step = driver->advance(answers, solver::AnswerId{++ids});
  }
  return *step.base;
}

}  // namespace tieline::round::testing
