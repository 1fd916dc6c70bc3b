#include "privacy/audit/audit.hpp"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/reflection.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/digest.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/codec/path_code.hpp"

namespace tieline::privacy {
namespace {

constexpr double rounding = 1e-14;
/// Among millions of 32-bit words one matches a mark by chance. Two in one list or digest do not.
constexpr int telling_matches = 2;
constexpr std::string_view unknown_origin = "changes from something that has not crossed";
constexpr std::string_view title = "SharedStudy.title";
constexpr std::size_t longest_title_bytes = 200;
constexpr std::string_view too_exact = "more bits than the solver needs";

/// For an end of the slack's range.
bool is_close(double end) {
  int exponent = 0;
  const double steps = std::ldexp(std::frexp(end, &exponent), 28);
  return steps == std::trunc(steps);
}

template <typename Word>
Word word_at(std::string_view bytes, std::size_t at, bool reversed) {
  std::array<char, sizeof(Word)> word{};
  bytes.copy(word.data(), word.size(), at);
  if (reversed) {
    std::ranges::reverse(word);
  }
  return std::bit_cast<Word>(word);
}

bool is_marked_word(const Marks& marks, std::uint64_t word) {
  return marks.has_integer(static_cast<std::int64_t>(word)) || marks.has_value(std::bit_cast<double>(word), rounding);
}

/// In decimal, with at least six characters, or as a varint.
bool begins_with_mark(const Marks& marks, std::string_view bytes) {
  double value = 0;
  const auto length = std::from_chars(bytes.data(), bytes.data() + bytes.size(), value).ptr - bytes.data();
  std::uint64_t varint = 0;
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  return bytes.starts_with(marked_name) || (length >= 6 && marks.has_value(value, 1e-4)) ||
         (stream.ReadVarint64(&varint) && marks.has_integer(static_cast<std::int64_t>(varint)));
}

/// At any offset and in either byte order.
bool holds_mark(const Marks& marks, std::string_view bytes) {
  int short_matches = 0;
  for (std::size_t at = 0; at + 4 <= bytes.size(); ++at) {
    for (const bool reversed : {false, true}) {
      if (at + 8 <= bytes.size() && is_marked_word(marks, word_at<std::uint64_t>(bytes, at, reversed))) {
        return true;
      }
      short_matches += static_cast<int>(marks.has_integer(word_at<std::int32_t>(bytes, at, reversed)) ||
                                        marks.has_value(word_at<float>(bytes, at, reversed), 0));
    }
    if (begins_with_mark(marks, bytes.substr(at))) {
      return true;
    }
  }
  return short_matches >= telling_matches;
}

/// A delegate gets the answers of its whole region.
std::size_t most_of_one_center(const peer::Manifest& manifest) {
  std::map<std::uint32_t, std::size_t> counts;
  std::size_t most = 0;
  for (const peer::UsedAnswer& used : manifest.used()) {
    most = std::max(most, ++counts[used.center()]);
  }
  return most;
}

}  // namespace

std::string name_of(const Field& field) {
  return fmt::format("{}.{}", field.containing_type()->name(), field.name());
}

bool holds_digests(const Field& field) {
  static const std::set<std::string> codes{
      "BatchQuestion.boundaries",  "BatchQuestion.exponents",   "BatchQuestion.flow_bits",
      "BatchAnswer.corrections",   "Jacobian.rounded",          "Rounded.counts",
      "Corrections.flows",         "RegionQuestions.questions", "RegionQuestions.common",
      "MergedQuestions.questions", "SerialisedAnswers.each"};
  return field.cpp_type() == Field::CPPTYPE_STRING && !codes.contains(name_of(field)) && name_of(field) != title;
}

void Audit::inspect(const wire::PeerEnvelope& envelope) {
  walk(envelope, envelope.ByteSizeLong());
  const peer::Request& request = envelope.round().request();
  for (const peer::Repeat& repeat : request.repeats()) {
    inspect_question(repeat.question());
  }
  for (const peer::Question* question :
       {&request.question(), &request.study().question(), &request.study().outage_question()}) {
    if (question != &peer::Question::default_instance()) {
      inspect_question(*question);
      questions_[request.nonce()] = *question;
    }
  }
  const peer::Response& response = envelope.round().response();
  for (const peer::Equivalent* equivalent :
       {&response.equivalent(), &response.study().equivalent(), &response.study().last_equivalent().equivalent()}) {
    inspect_equivalent(*equivalent);
  }
  for (const peer::Equivalent& equivalent : response.members_equivalents().each()) {
    inspect_equivalent(equivalent);
  }
  inspect_serialised(envelope.round());
  if (response.has_answer() || response.study().has_answer()) {
    const peer::Answer& answer = response.has_answer() ? response.answer() : response.study().answer();
    const auto question = questions_.find(response.nonce());
    inspect_answer(question == questions_.end() ? peer::Question::default_instance() : question->second, answer,
                   answer.id());
  }
}

void Audit::inspect_equivalent(const peer::Equivalent& equivalent) {
  expect_coarse(equivalent.slack_range(), {}, "Equivalent.slack_range");
  for (const peer::Equivalent& other : equivalent.other_islands()) {
    inspect_equivalent(other);
  }
}

template <typename Inner>
Inner Audit::unpack(const std::string& bytes, std::string_view field, std::size_t joints) {
  constexpr std::size_t most_header_bytes = 4;
  Inner inner;
  expect(inner.ParseFromString(bytes) && bytes.size() <= inner.ByteSizeLong() + joints * most_header_bytes, field,
         "bytes that are no such message");
  walk(inner, bytes.size());
  return inner;
}

void Audit::inspect_serialised(const peer::RoundMessage& message) {
  const peer::Request& request = message.request();
  std::vector<peer::Question> questions;
  for (const std::string& own : request.region_questions().questions()) {
    questions.push_back(
        unpack<peer::Question>(request.region_questions().common() + own, "RegionQuestions.questions", 1));
  }
  for (const std::string& whole : request.merged_questions().questions()) {
    questions.push_back(unpack<peer::Question>(whole, "MergedQuestions.questions", 1));
  }
  for (const peer::Question& question : questions) {
    inspect_question(question);
    serialised_[request.nonce()].push_back(question);
  }
  const peer::Response& response = message.response();
  const auto& answers = (response.has_region_answers() ? response.region_answers() : response.merged_answers()).each();
  for (std::size_t index = 0; const std::string& bytes : answers) {
    const std::vector<peer::Question>& asked = serialised_[response.nonce()];
    const auto answer = unpack<peer::Answer>(bytes, "SerialisedAnswers.each");
    inspect_answer(index < asked.size() ? asked[index++] : peer::Question::default_instance(), answer, answer.id());
  }
}

void Audit::inspect_question(const peer::Question& question) {
  for (const peer::Question& each : question.several().each()) {
    inspect_question(each);
  }
  if (question.has_batch()) {
    inspect_boundaries(question.batch());
    for (const peer::Corrections& assumed : question.batch().assumed()) {
      inspect_flows(assumed.flows(), 1, question.batch().exponents().size(), "Corrections.flows");
    }
  } else if (question.has_path()) {
    inspect_moves(question.path().link().from());
    inspect_moves(question.path());
    int exponent = 0;
    const double steps = std::ldexp(std::frexp(question.path().export_bound_pu(), &exponent), 6);
    expect(steps == std::floor(steps), "PathQuestion.export_bound_pu", too_exact);
  }
}

void Audit::inspect_answer(const peer::Question& question, const peer::Answer& answer, std::uint64_t id) {
  for (int index = 0; index < answer.several().each_size(); ++index) {
    const bool was_asked = index < question.several().each_size();
    inspect_answer(was_asked ? question.several().each(index) : peer::Question::default_instance(),
                   answer.several().each(index), id);
  }
  if (answer.has_batch()) {
    expect(question.has_batch(), "Answer.batch", "an answer to no question");
    inspect_corrections(question.batch(), answer.batch(), id);
  } else if (answer.has_path()) {
    inspect_path_flows(question.path(), answer.path());
    expect_coarse(answer.path().slack_range(), question.path().slack_end(), "PathAnswer.slack_range");
  }
}

void Audit::walk(const Message& message, std::size_t envelope_bytes) {
  const auto& reflection = *message.GetReflection();
  expect(reflection.GetUnknownFields(message).empty(), message.GetTypeName(), "a field outside the schema");
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    const std::string name = name_of(*field);
    ++seen_[name];
    largest_bytes_[name] = std::max(largest_bytes_[name], envelope_bytes);
    if (field->is_repeated()) {
      inspect_list(message, *field);
    } else if (field->message_type() == peer::Rounded::descriptor()) {
      inspect_counts(*field, dynamic_cast<const peer::Rounded&>(reflection.GetMessage(message, field)));
    }
    for (int index = 0; index < (field->is_repeated() ? reflection.FieldSize(message, field) : 1); ++index) {
      if (field->cpp_type() != Field::CPPTYPE_MESSAGE) {
        inspect_scalar(message, *field, index);
      } else if (field->is_repeated()) {
        walk(reflection.GetRepeatedMessage(message, field, index), envelope_bytes);
      } else {
        walk(reflection.GetMessage(message, field), envelope_bytes);
      }
    }
  }
}

void Audit::inspect_list(const Message& message, const Field& field) {
  const std::string name = name_of(field);
  const auto bound = bounds_.find(name);
  const auto* manifest = name == "Manifest.used" ? dynamic_cast<const peer::Manifest*>(&message) : nullptr;
  const std::size_t size =
      manifest != nullptr ? most_of_one_center(*manifest) : message.GetReflection()->FieldSize(message, &field);
  expect(bound != bounds_.end() && size <= bound->second, name, "more entries than ties and outages explain");
  if (field.cpp_type() == Field::CPPTYPE_FLOAT) {
    std::set<float> matches;
    for (const float value : message.GetReflection()->GetRepeatedFieldRef<float>(message, &field)) {
      if (marks_.has_value(value, 0)) {
        matches.insert(std::abs(value));
      }
    }
    expect(matches.size() < telling_matches, name, "a marked value");
  }
}

void Audit::inspect_scalar(const Message& message, const Field& field, int index) {
  using Reflection = google::protobuf::Reflection;
  const auto get = [&](auto single, auto repeated) {
    const Reflection& reflection = *message.GetReflection();
    return field.is_repeated() ? (reflection.*repeated)(message, &field, index) : (reflection.*single)(message, &field);
  };
  const std::string name = name_of(field);
  bool marked = false;
  switch (field.cpp_type()) {
    case Field::CPPTYPE_INT32:
      marked = marks_.has_integer(get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32));
      break;
    case Field::CPPTYPE_UINT32:
      marked = marks_.has_integer(get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32));
      break;
    case Field::CPPTYPE_ENUM:
      marked = marks_.has_integer(get(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue));
      break;
    case Field::CPPTYPE_INT64:
      // These are times, and a clock passes through every integer.
      marked =
          !name.ends_with("_us") && is_marked_word(marks_, get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64));
      break;
    case Field::CPPTYPE_UINT64: {
      const std::uint64_t word = get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
      const auto bytes = std::bit_cast<std::array<char, 8>>(word);
      std::string text(bytes.begin(), bytes.end());
      text.append(bytes.rbegin(), bytes.rend());
      marked = is_marked_word(marks_, word) || text.find(marked_name) != std::string::npos;
      break;
    }
    case Field::CPPTYPE_DOUBLE:
      // A survey that ends in a tie gives a unit's PMAX exactly.
      marked = field.containing_type() != peer::SurveyAnswer::descriptor() &&
               marks_.has_value(get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble), rounding);
      break;
    case Field::CPPTYPE_FLOAT:
      marked = !field.is_repeated() && marks_.has_value(message.GetReflection()->GetFloat(message, &field), 0);
      break;
    case Field::CPPTYPE_STRING:
      if (holds_digests(field)) {
        inspect_digest(name, get(&Reflection::GetString, &Reflection::GetRepeatedString));
      } else if (name == title) {
        const std::string text = get(&Reflection::GetString, &Reflection::GetRepeatedString);
        expect(text.size() <= longest_title_bytes, name, "more than a title");
        marked = holds_mark(marks_, text);
      } else if (name == "Jacobian.rounded") {
        inspect_rounded(get(&Reflection::GetString, &Reflection::GetRepeatedString));
      }
      break;
    default:
      break;
  }
  expect(!marked, name, "a marked value");
}

void Audit::inspect_digest(const std::string& field, std::string_view bytes) {
  if (digests_.emplace(bytes).second) {
    expect(Digest::from_bytes(bytes).has_value(), field, "bytes that are no digest");
    expect(!holds_mark(marks_, bytes), field, "a marked value");
  }
}

// A code that packs again to the same bytes has no spare bit in which something else could ride.
Changes::Lists Audit::inspect_boundaries(const peer::BatchQuestion& question) {
  const std::string& exponents = question.exponents();
  const auto is_precision = [](char bits) { return bits >= 10 && bits <= 46; };
  expect(exponents.size() <= halves_ && std::ranges::all_of(exponents, is_precision), "BatchQuestion.exponents",
         "bytes that are not one precision for each X-node");
  const auto is_weight = [](char bits) { return bits >= 0 && bits <= 8; };
  expect(question.flow_bits().size() <= exponents.size() && std::ranges::all_of(question.flow_bits(), is_weight),
         "BatchQuestion.flow_bits", "bytes that are not one weight for each X-node");
  const solver::BoundaryGrid grid(exponents);
  std::string_view rest = question.boundaries();
  expect(std::reduce(question.sizes().begin(), question.sizes().end(), std::size_t{0}) == rest.size() &&
             question.sizes_size() <= question.keys_size(),
         "BatchQuestion.boundaries", "bytes that belong to no outage");
  Changes::Lists sent;
  for (int place = 0; place < std::min(question.sizes_size(), question.keys_size()); ++place) {
    const std::string_view bytes = rest.substr(0, question.sizes(place));
    rest.remove_prefix(bytes.size());
    const std::vector<double> boundary = grid.unpack(bytes);
    expect(grid.pack(boundary) == bytes, "BatchQuestion.boundaries", "bytes that are not X-node voltages");
    std::vector<double> counts;
    for (std::size_t row = 0; row + 1 < boundary.size(); ++row) {
      counts.push_back(std::ldexp(boundary[row], exponents[row / 2]));
    }
    expect_no_integer(counts, "BatchQuestion.boundaries");
    sent[question.keys(place)] = std::move(counts);
  }
  return inspect_sums(changes_.whole_boundaries(question, std::move(sent)), "BatchQuestion.boundaries");
}

// Written again from what was read, the bytes must come out the same for some number of half ties.
void Audit::inspect_rounded(const std::string& bytes) {
  constexpr int float_bits = 32;
  bool fits = false;
  for (std::size_t halves = 1; halves <= halves_ && !fits; ++halves) {
    solver::BitReader reader(bytes);
    solver::BitWriter writer;
    std::vector<std::int64_t> counts(halves);
    for (std::size_t row = 0; row < 2 * halves; ++row) {
      writer.put(reader.get(float_bits), float_bits);
      for (int run = 0; run < 2; ++run) {
        reader.get_run(counts);
        std::ranges::transform(counts, counts.begin(), [](std::int64_t count) { return count % (1 << 24); });
        writer.put_run(counts);
      }
      writer.put(reader.get(float_bits), float_bits);
      writer.put(reader.get(float_bits), float_bits);
    }
    fits = writer.finish() == bytes;
  }
  expect(fits, "Jacobian.rounded", "bytes that are not a Jacobian");
}

void Audit::inspect_counts(const Field& field, const peer::Rounded& rounded) {
  const std::string name = name_of(field);
  const bool is_update = field.containing_type() == peer::JacobianUpdate::descriptor();
  const std::size_t rows =
      2 * halves_ + (name == "PathQuestion.rounded_tangent" || name.starts_with("LinkEnd.") ? 2 : 0);
  const std::size_t most = name == "PlantResponse.sums" ? (2 * rows + 1) * (4 * rows + 3) : rows;
  if (rounded.size() > (is_update ? 4 * halves_ * halves_ : most)) {
    expect(false, name, "more entries than ties and outages explain");
    return;
  }
  const std::vector<double> values = solver::restore(rounded, rounded.size());
  expect(solver::round_to(rounded.exponent(), values).counts() == rounded.counts(), name, "bytes that are not counts");
  expect_no_mark(values, rounded.exponent(), name);
}

void Audit::inspect_moves(const peer::PathQuestion& question) {
  for (const peer::Move& move : question.moves()) {
    expect(is_close(move.slack_range().least()) && is_close(move.slack_range().most()), "Move.slack_range", too_exact);
  }
  const auto moves = changes_.whole_moves(question);
  expect(moves.has_value(), "Move.rounded_voltages", unknown_origin);
  for (int index = 0; moves && index < question.moves_size(); ++index) {
    const peer::Rounded& sent = question.moves(index).rounded_voltages();
    expect_no_mark({(*moves)[index].boundary().data(), sent.size()}, sent.exponent(), "Move.rounded_voltages");
  }
}

void Audit::inspect_path_flows(const peer::PathQuestion& question, const peer::PathAnswer& answer) {
  const peer::RoundedFlows& sent = answer.rounded_flows();
  const std::size_t rows = sent.flows().size();
  if (sent.balancing().size() != rows || sent.by_slack().size() != rows ||
      (sent.has_by_share() && sent.by_share().size() != rows)) {
    expect(false, "PathAnswer.rounded_flows", "lists of unlike lengths");
    return;
  }
  const auto whole = changes_.whole_answer(question, answer);
  expect(whole.has_value(), "PathAnswer.rounded_flows", unknown_origin);
  if (whole && answer.has_rounded_flows()) {
    const auto inspect = [this](const auto& list, const peer::Rounded& rounded, const std::string& name) {
      expect_no_mark(std::vector<double>(list.begin(), list.end()), rounded.exponent(), name);
    };
    inspect(whole->flows(), sent.flows(), "RoundedFlows.flows");
    inspect(whole->balanced_flows(), sent.balancing(), "RoundedFlows.balancing");
    inspect(whole->by_slack(), sent.by_slack(), "RoundedFlows.by_slack");
    inspect(whole->by_share(), sent.by_share(), "RoundedFlows.by_share");
  }
}

void Audit::inspect_corrections(const peer::BatchQuestion& question, const peer::BatchAnswer& answer,
                                std::uint64_t id) {
  const std::size_t x_nodes = question.exponents().size();
  for (const peer::Corrections& proposed : answer.proposed()) {
    inspect_flows(proposed.flows(), 1, x_nodes, "Corrections.flows");
  }
  if (answer.lacks_earlier()) {
    expect(answer.corrections().empty(), "BatchAnswer.corrections", "flows for an unknown boundary");
    return;
  }
  const auto flows = inspect_flows(answer.corrections(), question.keys_size(), x_nodes, "BatchAnswer.corrections");
  Changes::Lists sent;
  for (int place = 0; place < question.keys_size(); ++place) {
    sent[question.keys(place)] = flows[place];
  }
  inspect_sums(changes_.whole_corrections(question, inspect_boundaries(question), id, std::move(sent)),
               "BatchAnswer.corrections");
}

std::vector<Changes::Values> Audit::inspect_flows(const std::string& bytes, int outages, std::size_t x_nodes,
                                                  const std::string& field) {
  solver::BitReader reader(bytes);
  solver::BitWriter writer;
  std::vector<std::int64_t> flows(2 * x_nodes);
  std::vector<Changes::Values> all;
  for (int outage = 0; outage < outages; ++outage) {
    reader.get_run(flows);
    writer.put_run(flows);
    expect_no_integer(all.emplace_back(flows.begin(), flows.end()), field);
  }
  expect(writer.finish() == bytes, field, "bytes that are not tie flows");
  return all;
}

Changes::Lists Audit::inspect_sums(std::optional<Changes::Lists> whole, const std::string& field) {
  expect(whole.has_value(), field, unknown_origin);
  Changes::Lists lists = std::move(whole).value_or(Changes::Lists{});
  for (const auto& [key, counts] : lists) {
    expect_no_integer(counts, field);
  }
  return lists;
}

void Audit::expect_no_integer(std::span<const double> counts, const std::string& field) {
  expect(std::ranges::none_of(counts, [this](double count) { return marks_.has_integer(std::llrint(count)); }), field,
         "a marked value");
}

void Audit::expect_no_mark(std::span<const double> values, int exponent, const std::string& field) {
  // Only a fine unit leaves enough of a mark to tell it from chance.
  constexpr double finest_match = 1e-8;
  const double unit = std::ldexp(1, exponent);
  const auto is_marked = [&](double value) {
    return marks_.has_integer(std::llrint(value / unit)) ||
           (unit < finest_match * std::abs(value) && marks_.has_value(value, unit / std::abs(value)));
  };
  expect(std::ranges::count_if(values, is_marked) < telling_matches, field, "a marked value");
}

void Audit::expect_coarse(const peer::SlackRange& range, double asked_end, const std::string& field) {
  for (const double end : {range.least(), range.most()}) {
    int exponent = 0;
    const bool was_asked = end / asked_end >= 1 && end / asked_end < 2;
    const bool is_coarse = !std::isnormal(end) || std::abs(std::frexp(end, &exponent)) == 0.5;
    expect(was_asked ? is_close(end) : is_coarse, field, too_exact);
  }
}

void Audit::expect(bool holds, std::string_view field, std::string_view problem) {
  if (!holds) {
    findings_.insert(fmt::format("{}: {}", field, problem));
  }
}

}  // namespace tieline::privacy
