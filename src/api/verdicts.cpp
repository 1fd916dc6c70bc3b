#include "api/verdicts.hpp"

#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <tuple>

#include "api/names.hpp"

namespace tieline::api {

std::optional<float> margin_of(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_COLLAPSE ? std::optional(outage.margin()) : std::nullopt;
}

std::optional<bool> connected_of(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_NONE && outage.has_connected() ? std::optional(outage.connected())
                                                                             : std::nullopt;
}

std::optional<std::ptrdiff_t> unconnected_count(const peer::Assessment& assessment) {
  const auto is_untold = [](const peer::OutageResult& outage) {
    return outage.no_solution() == peer::REASON_NONE && !outage.has_connected();
  };
  return std::ranges::any_of(assessment.outages(), is_untold)
             ? std::nullopt
             : std::optional(std::ranges::count(assessment.outages(), false, connected_of));
}

std::optional<float> smallest_margin(const peer::Assessment& assessment) {
  const auto gravest =
      std::min_element(assessment.outages().pointer_begin(), assessment.outages().pointer_end(), graver);
  return assessment.outages().empty() ? std::nullopt : margin_of(**gravest);
}

std::ptrdiff_t count_with(peer::Reason reason, const peer::Assessment& assessment) {
  return std::ranges::count(assessment.outages(), reason, &peer::OutageResult::no_solution);
}

bool graver(const peer::OutageResult* first, const peer::OutageResult* second) {
  const auto rank = [](const peer::OutageResult& outage) {
    const peer::Reason reason = outage.no_solution();
    return std::tuple(reason == peer::REASON_NONE, reason != peer::REASON_COLLAPSE, reason, margin_of(outage));
  };
  return rank(*first) < rank(*second);
}

std::string render_verdict_metrics(const peer::Assessment& assessment) {
  prometheus::Registry registry;
  const auto gauges = [&](const std::string& name, const std::string& help) -> auto& {
    return prometheus::BuildGauge().Name(name).Help(help).Register(registry);
  };
  auto& counts = gauges("tieline_outages_without_solution", "In the latest solution, of all centers, by reason.");
  for (const peer::Reason reason : verdicts) {
    counts.Add({{"reason", std::string(reason_name(reason).value_or(""))}})
        .Set(static_cast<double>(count_with(reason, assessment)));
  }
  gauges("tieline_outages_unconnected", "Solved in the latest solution, but not on the curve from the base case.")
      .Add({})
      .Set(static_cast<double>(unconnected_count(assessment).value_or(0)));
  const auto is_unsettled = [](const peer::OutageResult& outage) {
    return outage.settled().no_solution() != peer::REASON_NONE;
  };
  gauges("tieline_outages_unsettled", "Solved in the latest solution, but not once their devices have moved.")
      .Add({})
      .Set(static_cast<double>(std::ranges::count_if(assessment.outages(), is_unsettled)));
  gauges("tieline_smallest_margin_ratio", "Of the latest solution's collapses; 1 if it has none.")
      .Add({})
      .Set(smallest_margin(assessment).value_or(1));
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace tieline::api
