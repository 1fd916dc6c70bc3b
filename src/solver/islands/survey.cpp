#include "solver/islands/survey.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

namespace tieline::solver {
namespace {

using Question = peer::SurveyQuestion;

constexpr double unlimited = std::numeric_limits<double>::infinity();
/// At the coarsest, all loads below this look the same.
constexpr double least_load_w = 1 << 20;
constexpr Question::Precision finest = Question::ONE_IN_64;

struct Bounds {
  double low = -unlimited;
  double high = unlimited;
  int precision = -1;
};

/// The step of the precision's scale that holds `size`, which is positive.
Bounds step_around(double size, Question::Precision precision) {
  const int exponent = std::ilogb(size);
  if (precision == Question::FACTOR_16) {
    const double low = std::ldexp(1, 4 * static_cast<int>(std::floor(exponent / 4.0)));
    return {low, std::nextafter(16 * low, 0)};
  }
  const double width = std::ldexp(1, precision == Question::FACTOR_2 ? exponent : exponent - 6);
  const double low = std::floor(size / width) * width;
  return {low, std::nextafter(low + width, 0)};
}

/// Ranks are public, and so exact.
Bounds bounds_of(double value, Question::Quantity quantity, Question::Precision precision) {
  if (quantity == Question::LOAD && precision == Question::FACTOR_16 && value < least_load_w) {
    return {0, least_load_w - 1};
  }
  if (quantity == Question::REFERENCE_RANK || !std::isnormal(value)) {
    return {value, value};
  }
  const Bounds step = step_around(std::abs(value), precision);
  return value > 0 ? step : Bounds{-step.high, -step.low};
}

/// One quantity of several rivals, as far as it is known.
class Comparison {
 public:
  Comparison(const std::vector<PieceNames>& rivals, std::vector<std::size_t>& open, Question::Quantity quantity)
      : rivals_(rivals), open_(open), quantity_(quantity), known_(rivals.size()) {
    for (const std::size_t rival : open_) {
      for (const auto& [center, pieces] : rivals_[rival]) {
        known_[rival][center].low = quantity == Question::LOAD ? 0 : -unlimited;
      }
    }
  }

  /// The driver's own values count no more finely than a peer's, so that it does not matter who conducts.
  void know(CenterId center, const Pieces& pieces) {
    for (const std::size_t rival : open_) {
      if (const auto found = rivals_[rival].find(center); found != rivals_[rival].end()) {
        const double value = pieces.measure(quantity_, found->second);
        Bounds& bounds = known_[rival][center] = bounds_of(value, quantity_, finest);
        bounds.precision = finest;
      }
    }
  }

  void recall(const Survey::UnitBounds& told) {
    for (const std::size_t rival : open_) {
      for (auto& [center, bounds] : known_[rival]) {
        if (const auto found = told.find(center); found != told.end()) {
          bounds = {found->second.first, found->second.second, finest};
        }
      }
    }
  }

  [[nodiscard]] Survey::UnitBounds by_center() const {
    Survey::UnitBounds told;
    for (const auto& [center, bounds] : known_ | std::views::join) {
      told[center] = {bounds.low, bounds.high};
    }
    return told;
  }

  /// Drops the rivals that are surely less than another.
  void narrow() {
    double surest = -unlimited;
    for (const std::size_t rival : open_) {
      surest = std::max(surest, total(rival).low);
    }
    std::erase_if(open_, [&](std::size_t rival) { return total(rival).high < surest; });
  }

  /// Of the rival with the most areas, only `most_of_widest` are asked: a small part is usually outweighed by one area
  /// of the rest.
  Task<bool> refine(Channel& channel, Question::Precision precision, std::size_t most_of_widest) {
    const std::size_t widest = std::ranges::max(
        open_, {}, [this](std::size_t rival) { return std::pair(rivals_[rival].size(), total(rival).low); });
    PerCenter<std::vector<Bounds*>> asked;
    for (const std::size_t rival : open_) {
      for (auto& [center, bounds] : known_[rival]) {
        if (bounds.precision >= precision || (rival == widest && most_of_widest == 0)) {
          continue;
        }
        most_of_widest -= rival == widest ? 1 : 0;
        Question& question = *channel.questions[center].mutable_survey();
        question.set_quantity(quantity_);
        question.set_precision(precision);
        const std::vector<std::uint32_t>& pieces = rivals_[rival].at(center);
        question.add_groups()->mutable_pieces()->Assign(pieces.begin(), pieces.end());
        asked[center].push_back(&bounds);
      }
    }
    co_await channel.exchange();
    for (const auto& [center, list] : asked) {
      const peer::SurveyAnswer& answer = channel.answers->at(center).survey();
      for (int place = 0; place < std::ssize(list); ++place) {
        const double low = answer.lows().at(place);
        const double high = answer.highs().at(place);
        *list[place] = {low, high, low == high ? finest : precision};
      }
    }
    narrow();
    co_return true;
  }

  /// A present center would have told more by now.
  [[nodiscard]] bool has_vague_rival() const {
    return std::ranges::any_of(open_, [this](std::size_t rival) {
      return std::ranges::any_of(known_[rival] | std::views::values, [this](const Bounds& bounds) {
        return bounds.high > bounds_of(bounds.low, quantity_, finest).high;
      });
    });
  }

 private:
  [[nodiscard]] Bounds total(std::size_t rival) const {
    const bool adds = quantity_ == Question::LOAD;
    Bounds sum = adds ? Bounds{0, 0} : Bounds{-unlimited, -unlimited};
    for (const auto& [center, bounds] : known_[rival]) {
      sum.low = adds ? sum.low + bounds.low : std::max(sum.low, bounds.low);
      sum.high = adds ? sum.high + bounds.high : std::max(sum.high, bounds.high);
    }
    return sum;
  }

  const std::vector<PieceNames>& rivals_;
  std::vector<std::size_t>& open_;
  Question::Quantity quantity_;
  std::vector<PerCenter<Bounds>> known_;
};

struct Stage {
  Question::Precision precision;
  std::size_t most_of_widest = std::numeric_limits<std::size_t>::max();
};

std::vector<Stage> stages_for(Question::Quantity quantity) {
  std::vector<Stage> stages{{Question::FACTOR_16}, {Question::FACTOR_2}, {finest}};
  if (quantity == Question::LOAD) {
    stages.insert(stages.begin(), {{Question::FACTOR_16, 0}, {Question::FACTOR_16, 1}});
  }
  return stages;
}

bool are_in_one_center(const std::vector<PieceNames>& rivals, const std::vector<std::size_t>& open) {
  const CenterId center = rivals[open.front()].begin()->first;
  return std::ranges::all_of(
      open, [&](std::size_t rival) { return rivals[rival].size() == 1 && rivals[rival].contains(center); });
}

}  // namespace

void add_bounds(double value, const Question& question, peer::SurveyAnswer& answer) {
  const Bounds bounds = bounds_of(value, question.quantity(), question.precision());
  answer.add_lows(bounds.low);
  answer.add_highs(bounds.high);
}

peer::SurveyAnswer answer_survey(const Pieces& pieces, const Question& question) {
  peer::SurveyAnswer answer;
  if (question.precision() == Question::CHOICE) {
    answer.set_chosen(pieces.greatest(question));
    return answer;
  }
  for (const Question::Group& group : question.groups()) {
    const std::vector<std::uint32_t> names(group.pieces().begin(), group.pieces().end());
    add_bounds(pieces.measure(question.quantity(), names), question, answer);
  }
  return answer;
}

Task<std::size_t> Survey::greatest(const std::vector<PieceNames>& rivals, Question::Quantity first) {
  // The largest unit is one area's, so from there on each area stands for its rival by itself.
  std::vector<PieceNames> entrants = rivals;
  std::vector<std::size_t> owners(rivals.size());
  std::iota(owners.begin(), owners.end(), 0);
  std::vector<std::size_t> open = owners;
  const auto is_settled = [&] { return open.size() == 1 || are_in_one_center(entrants, open); };
  Question::Quantity quantity = first;
  for (int next = first; next <= Question::LARGEST_PMAX && !is_settled(); ++next) {
    quantity = static_cast<Question::Quantity>(next);
    if (quantity == Question::LARGEST_PMAX) {
      for (const std::size_t rival : std::exchange(open, {})) {
        for (const auto& share : rivals[rival]) {
          open.push_back(entrants.size());
          entrants.push_back({share});
          owners.push_back(rival);
        }
      }
    }
    Comparison comparison(entrants, open, quantity);
    if (self_) {
      comparison.know(*self_, *own_);
    }
    if (quantity == Question::LARGEST_PMAX) {
      comparison.recall(recalled_);
    }
    comparison.narrow();
    for (const Stage stage : stages_for(quantity)) {
      if (!is_settled()) {
        co_await comparison.refine(channel_, stage.precision, stage.most_of_widest);
      }
    }
    has_guessed_ = has_guessed_ || (!is_settled() && comparison.has_vague_rival());
    if (quantity == Question::LARGEST_PMAX) {
      largest_units_ = comparison.by_center();
    }
  }
  const std::size_t winner = co_await choose(entrants, std::move(open), quantity);
  co_return owners[winner];
}

Task<std::size_t> Survey::choose(const std::vector<PieceNames>& rivals, std::vector<std::size_t> open,
                                 Question::Quantity first) {
  std::vector<CenterId> centers;
  for (const std::size_t rival : open) {
    std::ranges::transform(rivals[rival], std::back_inserter(centers), &PieceNames::value_type::first);
  }
  const CenterId chooser = std::ranges::min(centers, {}, [this](CenterId center) {
    return std::pair(std::ranges::find(precedence_, center) - precedence_.begin(), center);
  });
  std::erase_if(open, [&](std::size_t rival) { return !rivals[rival].contains(chooser); });
  if (open.size() == 1) {
    co_return open.front();
  }
  Question question;
  question.set_quantity(first);
  question.set_precision(Question::CHOICE);
  for (const std::size_t rival : open) {
    const std::vector<std::uint32_t>& pieces = rivals[rival].at(chooser);
    question.add_groups()->mutable_pieces()->Assign(pieces.begin(), pieces.end());
  }
  if (chooser == self_) {
    co_return open[own_->greatest(question)];
  }
  *channel_.questions[chooser].mutable_survey() = std::move(question);
  co_await channel_.exchange();
  co_return open.at(channel_.answers->at(chooser).survey().chosen());
}

}  // namespace tieline::solver
