// Times an area's buses and branches as JSON: through a document tree, and straight into a string.

#include <fmt/format.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <random>

#include "api/json_writer.hpp"
#include "solver/results/report.hpp"

namespace {

using tieline::solver::AreaReport;

AreaReport make_area(int buses) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  const auto power = [&] { return std::complex{100 * normal(random), 20 * normal(random)}; };
  AreaReport area;
  for (int bus = 0; bus < buses; ++bus) {
    area.buses.push_back({bus, true, 1 + 0.02 * normal(random), 30 * normal(random)});
  }
  for (int branch = 0; branch < buses * 7 / 5; ++branch) {
    area.branches.push_back({branch, power(), power()});
  }
  return area;
}

std::string through_tree(const AreaReport& area) {
  nlohmann::json json;
  nlohmann::json& buses = json["buses"];
  for (const auto& bus : area.buses) {
    nlohmann::json& item = buses.emplace_back();
    item["bus"] = bus.bus;
    item["vm_pu"] = bus.vm_pu;
    item["va_deg"] = bus.va_deg;
  }
  nlohmann::json& branches = json["branches"];
  for (const auto& branch : area.branches) {
    nlohmann::json& item = branches.emplace_back();
    item["element"] = branch.element;
    item["p_from_mw"] = branch.from_mva.real();
    item["q_from_mvar"] = branch.from_mva.imag();
    item["p_to_mw"] = branch.to_mva.real();
    item["q_to_mvar"] = branch.to_mva.imag();
  }
  return json.dump();
}

std::string straight(const AreaReport& area) {
  tieline::api::JsonWriter json;
  json.object([&] {
    json.objects("buses", area.buses, [&](const auto& bus) {
      json.field("bus", bus.bus).field("vm_pu", bus.vm_pu).field("va_deg", bus.va_deg);
    });
    json.objects("branches", area.branches, [&](const auto& branch) {
      json.field("element", branch.element)
          .field("p_from_mw", branch.from_mva.real())
          .field("q_from_mvar", branch.from_mva.imag())
          .field("p_to_mw", branch.to_mva.real())
          .field("q_to_mvar", branch.to_mva.imag());
    });
  });
  return json.take();
}

std::pair<double, std::string> timed_ms(std::string (*render)(const AreaReport&), const AreaReport& area) {
  const auto start = std::chrono::steady_clock::now();
  std::string text = render(area);
  return {std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count(), std::move(text)};
}

}  // namespace

int main() try {
  for (const int buses : {10'000, 100'000}) {
    const AreaReport area = make_area(buses);
    for (int run = 0; run < 5; ++run) {
      const auto [tree_ms, tree_text] = timed_ms(through_tree, area);
      const auto [straight_ms, straight_text] = timed_ms(straight, area);
      if (nlohmann::json::parse(tree_text) != nlohmann::json::parse(straight_text)) {
        throw std::runtime_error("the two texts differ");
      }
      fmt::print("{} buses, {} bytes: tree {:.1f} ms, straight {:.1f} ms\n", buses, straight_text.size(), tree_ms,
                 straight_ms);
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
