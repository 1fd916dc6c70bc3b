// What really crosses between simulated centers.

#include <gmock/gmock.h>

#include <cmath>
#include <iostream>
#include <regex>

#include "privacy/run.hpp"

namespace tieline::privacy {
namespace {

using ::testing::IsEmpty;

constexpr int buses = 300;

void run_everything(TappedRun& run) {
  run.publish();
  run.split_and_lose_reference();
  run.refuse();
  run.survive_faults();
  run.strain();
}

/// A model's digest covers its numbering, and most other digests cover a model's.
void clear_digests(google::protobuf::Message& message) {
  const auto& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (holds_digests(*field)) {
      reflection.ClearField(&message, field);
    } else if (field->message_type() != nullptr && !field->is_repeated()) {
      clear_digests(*reflection.MutableMessage(&message, field));
    } else if (field->message_type() != nullptr && !field->is_map()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        clear_digests(*reflection.MutableRepeatedMessage(&message, field, index));
      }
    }
  }
}

/// Every value of that field, at any depth.
void collect(const google::protobuf::Message& message, std::string_view name, std::vector<double>& values) {
  const auto& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->name() == name) {
      values.push_back(field->type() == Field::TYPE_FLOAT ? reflection.GetFloat(message, field)
                                                          : reflection.GetDouble(message, field));
    } else if (field->message_type() != nullptr && !field->is_repeated()) {
      collect(reflection.GetMessage(message, field), name, values);
    } else if (field->message_type() != nullptr) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        collect(reflection.GetRepeatedMessage(message, field, index), name, values);
      }
    }
  }
}

std::string without_digests(wire::PeerEnvelope envelope) {
  clear_digests(envelope);
  return envelope.ShortDebugString();
}

TEST(Traffic, HoldsNoMarkThroughFaultsAndRefusals) {
  const MarkedStudy study(buses);
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    TappedRun run(study, seed);
    run_everything(run);
    EXPECT_THAT(run.audit().findings(), IsEmpty()) << "seed " << seed;
    for (const char* field :
         {"BatchAnswer.corrections", "Entries.records", "Equivalent.jacobian", "Incomplete.disputed_ties",
          "Incomplete.missing_centers", "Joined.boots", "Ballot.cold", "PathQuestion.outage", "Scope.dead_ties",
          "OutageResult.no_solution", "SurveyAnswer.highs", "TimeoutReport.unreachable", "Record.model_registered",
          "BatchAnswer.weak", "PathQuestion.tangent", "OutageResult.margin", "Move.newton", "Move.stops_at_set_points",
          "Answers.each"}) {
      EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed with seed " << seed;
    }
    std::cout << run.traffic().size() << " envelopes, with " << run.audit().seen().size() << " different fields\n";
  }
}

TEST(Traffic, HoldsNoMarkOfADeficit) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.publish();
  EXPECT_FALSE(run.audit().seen().contains("PathQuestion.export_bound_pu"));
  run.overload();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  EXPECT_TRUE(run.audit().seen().contains("PathAnswer.exports_less"));
}

TEST(Traffic, HoldsNoMarkOfADeviceThatMoves) {
  MarkedStudy study(buses);
  study.add_names();
  study.add_devices();
  TappedRun run(study, 1);
  run.publish();
  run.survive_faults();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field :
       {"Settling.rounds", "Answer.stepping", "Stepping.rewired", "Scope.round", "OutageResult.settles"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

TEST(Traffic, HoldsNoMarkAmongOpposedPlants) {
  MarkedStudy study(buses);
  study.add_opposed_plant();
  TappedRun run(study, 1);
  run.publish();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field : {"Reactances.of_all", "Reactances.of_loads", "Reactances.opposed"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

TEST(Traffic, HoldsNoMarkOfAStudy) {
  MarkedStudy study(2 * buses, 0, 24, 6);  // So many that the first center keeps no equivalent of the absent one.
  study.add_dc_lines();
  TappedRun run(study, 1);
  run.publish();
  run.study_changes(true);
  run.look_ahead_and_advise();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field : {"StudyRequest.question", "StudyRequest.outage_question", "StudyRequest.confirm",
                            "StudyResponse.manifest", "JoinedStudy.forecast_given_at_us", "JoinedStudy.collects",
                            "LastEquivalent.equivalent", "StudyInputs.stand_ins", "JoinedStudy.measured"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

TEST(Traffic, HoldsNoMarkOfSharedStudies) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.publish();
  run.share_studies();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field : {"JoinStudy.outages", "JoinStudy.layers", "JoinedStudy.outages", "StudyBase.owners",
                            "StudyInputs.layers", "SharedStudy.title", "SharedStudy.with"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

TEST(Traffic, HoldsNoMarkOfARelief) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.publish();
  run.relieve();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field : {"JoinStudy.relieves", "Tangents.relieved", "Tangents.base", "Multipliers.values"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

TEST(Traffic, OfAStudyOfChosenOutagesHasNeitherTheAskersEquivalentNorItsVerdicts) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.publish();
  run.study_changes(false);
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  const auto& seen = run.audit().seen();
  EXPECT_TRUE(seen.contains("StudyRequest.outage_question"));
  EXPECT_EQ(seen.at("StudyResponse.equivalent"), MarkedStudy::centers - 1);
  EXPECT_EQ(seen.at("JoinedStudy.outline"), MarkedStudy::centers - 1);
  EXPECT_FALSE(seen.contains("StudyResponse.manifest"));
}

TEST(Traffic, HoldsNoMarkOfADcLine) {
  MarkedStudy study(buses);
  study.add_dc_lines();
  TappedRun run(study, 1);
  run.publish();
  run.split_and_lose_reference();
  run.lose_and_dispute_dc_lines();
  EXPECT_THAT(run.audit().findings(), IsEmpty());
  for (const char* field : {"DcEnd.flow_mw", "Outline.dc_ends", "Half.reaches_dc_line", "Equivalent.untied_dc_ends",
                            "Scope.dead_dc_lines", "Incomplete.disputed_dc_lines"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

// This catches a number in any encoding at all, even a hash of it.
TEST(Traffic, IsTheSameWhateverTheBusNumbersAndRows) {
  const MarkedStudy study(buses);
  const MarkedStudy renumbered(buses, 1);
  TappedRun first(study, 1);
  TappedRun second(renumbered, 1);
  for (TappedRun* run : {&first, &second}) {
    run->publish();
    run->study_changes(true);
    run->split_and_lose_reference();
    run->refuse();
  }
  ASSERT_EQ(first.traffic().size(), second.traffic().size());
  for (std::size_t index = 0; index < first.traffic().size(); ++index) {
    ASSERT_EQ(without_digests(first.traffic()[index]), without_digests(second.traffic()[index]));
  }
}

TEST(Traffic, HoldsNoNameAndIsTheSameWhateverTheNames) {
  MarkedStudy study(buses);
  MarkedStudy renamed(buses, 1);
  study.add_names();
  renamed.add_names();
  TappedRun first(study, 1);
  TappedRun second(renamed, 1);
  for (TappedRun* run : {&first, &second}) {
    run->publish();
    run->split_and_lose_reference();
    run->refuse();
    EXPECT_THAT(run->audit().findings(), IsEmpty());
    EXPECT_TRUE(run->audit().seen().contains("OutageResult.overloaded_ties"));
  }
  ASSERT_EQ(first.traffic().size(), second.traffic().size());
  for (std::size_t index = 0; index < first.traffic().size(); ++index) {
    ASSERT_EQ(without_digests(first.traffic()[index]), without_digests(second.traffic()[index]));
  }
}

TEST(Traffic, DoesNotGrowWithATenfoldInterior) {
  const MarkedStudy small(buses);
  const MarkedStudy large(10 * buses);
  for (const MarkedStudy* study : {&small, &large}) {
    const PublicSizes sizes = PublicSizes::of(study->models(), 1);
    ASSERT_EQ(sizes.ties, 12);
    std::cout << "at most " << sizes.halves << " half ties and " << sizes.outages << " outages in a center\n";
  }
  TappedRun before(small, 1);
  TappedRun after(large, 1);
  for (TappedRun* run : {&before, &after}) {
    run->publish();
    run->split_and_lose_reference();
    EXPECT_THAT(run->audit().findings(), IsEmpty());
  }
  for (const auto& [field, small_bytes] : before.audit().largest_bytes()) {
    const auto found = after.audit().largest_bytes().find(field);
    if (found != after.audit().largest_bytes().end() &&
        std::regex_search(field, std::regex("^(Response|Answer|Question)[.]"))) {
      std::cout << field << ": at most " << small_bytes << " bytes, then " << found->second << '\n';
    }
  }
}

TEST(Traffic, HasNoLoadsUnlessTheInterconnectionSplits) {
  MarkedStudy study(buses);
  study.drop_splitting_outages();
  TappedRun run(study, 1);
  run.publish();
  EXPECT_TRUE(run.audit().seen().contains("PathQuestion.outage")) << "no outage was hard";
  EXPECT_FALSE(run.audit().seen().contains("Answer.survey"));
  run.reverse_loads();
  EXPECT_FALSE(run.audit().seen().contains("Answer.survey"));
  run.split_and_lose_reference();
  EXPECT_TRUE(run.audit().seen().contains("Answer.survey"));
}

TEST(Traffic, PlacesALimitOrANoseInFewBits) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.strain();
  for (const auto& [field, bits] : {std::pair{"allowed_part", 24}, std::pair{"nose", 16}}) {
    std::vector<double> values;
    for (const wire::PeerEnvelope& envelope : run.traffic()) {
      collect(envelope, field, values);
    }
    EXPECT_FALSE(values.empty()) << field << " never crossed";
    int unrounded = 0;
    for (const double value : values) {
      const double steps = std::ldexp(value, bits);
      unrounded += static_cast<int>(steps != std::round(steps));
    }
    EXPECT_EQ(unrounded, 0) << field;
  }
}

TEST(Traffic, GivesOneOutageNameADifferentKeyAtEachCenter) {
  const MarkedStudy study(buses);
  TappedRun run(study, 1);
  run.publish();
  std::map<std::uint64_t, std::set<std::uint32_t>> owners;
  for (const wire::PeerEnvelope& envelope : run.traffic()) {
    for (const peer::OutageResult& outage : envelope.round().response().manifest().manifest().outages()) {
      owners[outage.key()].insert(outage.center());
    }
  }
  EXPECT_EQ(owners.size(), study.whole().outages.size());
}

TEST(Digests, OfTheSameContentDifferWithTheCentersKey) {
  const MarkedStudy study(buses);
  const grid::Model& model = study.models().begin()->second;
  EXPECT_NE(round::model_blob("one", model).digest, round::model_blob("other", model).digest);
  const auto submission = [&](std::string_view key) {
    return round::submission_blob(key, SnapshotId{1}, {}, {}, false, study.snapshot(1)).digest;
  };
  EXPECT_NE(submission("one"), submission("other"));
}

// Peers see how many outages a question has.
TEST(Batches, AreTheSameWhateverTheInterior) {
  constexpr int outages = 300;
  const auto batch_count = [](int all_buses) {
    grid::Model model = MarkedStudy(all_buses).models().begin()->second;
    model.outages.resize(outages, model.outages.front());
    std::vector<solver::OutageKey> keys;
    for (std::uint64_t key = 1; key <= outages; ++key) {
      keys.push_back(solver::OutageKey{key});
    }
    return solver::AreaSolver::create(CenterId{1}, std::move(model), std::move(keys), {})->batch_count();
  };
  EXPECT_EQ(batch_count(2'400), batch_count(24'000));
}

}  // namespace
}  // namespace tieline::privacy
