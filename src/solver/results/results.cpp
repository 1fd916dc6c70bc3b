#include "solver/results/results.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "grid/stored/packed_numbers.hpp"
#include "solver/island.hpp"
#include "solver/results/state_groups.hpp"
#include "solver/results/warnings.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using google::protobuf::internal::WireFormatLite;

google::protobuf::io::CodedInputStream reader_of(std::string_view bytes) {
  return google::protobuf::io::CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
}

/// The key is the first field of both kinds, and absent if it is 0.
std::uint64_t key_of(std::string_view item) {
  static_assert(center::OutageState::kKeyFieldNumber == 1 && center::OutageFindings::kKeyFieldNumber == 1);
  auto reader = reader_of(item);
  std::uint64_t key = 0;
  return WireFormatLite::GetTagFieldNumber(reader.ReadTag()) == 1 && reader.ReadLittleEndian64(&key) ? key : 0;
}

/// Calls `visit(field number, item)` for each field of a Detail or an OutageStates, which all have a length.
/// False if it is malformed.
template <typename Visit>
bool for_each_item(std::string_view message, Visit visit) {
  auto reader = reader_of(message);
  while (const int field = WireFormatLite::GetTagFieldNumber(reader.ReadTag())) {
    int size = 0;
    if (!reader.ReadVarintSizeAsInt(&size) || !reader.Skip(size)) {
      return false;
    }
    const std::string_view bytes = message.substr(reader.CurrentPosition() - size, size);
    visit(field, SerialisedItem{key_of(bytes), bytes});
  }
  return true;
}

template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  require(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a detail can be read");
  return message;
}

using Keys = std::vector<std::uint64_t>;

/// What one center's details say of the outages that rest on them.
class Picked {
 public:
  explicit Picked(std::span<const peer::Manifest* const> manifests) : warnings_(manifests) {
    // A group of fewer does not pay for its predictor.
    constexpr int fewest_for_a_group = 64;
    std::map<std::uint32_t, int> counts;
    for (const peer::Manifest* manifest : manifests) {
      for (const peer::OutageResult& outage : manifest->outages()) {
        owners_.emplace_back(outage.key(), outage.center());
        ++counts[outage.center()];
      }
    }
    std::ranges::sort(owners_);
    for (auto& [key, owner] : owners_) {
      owner = counts[owner] < fewest_for_a_group ? 0 : owner;
    }
  }

  /// Adds the states and findings of each answer's detail that have one of its keys.
  void add(std::vector<std::pair<AnswerId, Keys>> wanted, const FindDetail& find) {
    std::vector<std::string_view> details(wanted.size());
    std::ranges::transform(wanted, details.begin(), [&](const auto& each) { return find(each.first); });
    std::vector<Found> found(wanted.size());
    for_each_block(static_cast<int>(wanted.size()), details_per_task, [&](int first, int count) {
      for (int index = first; index < first + count; ++index) {
        sort_unique(wanted[index].second);
        found[index] = pick(details[index], wanted[index].second);
      }
    });
    for (Found& each : found) {
      saved_states_.insert(saved_states_.end(), each.saved_states.begin(), each.saved_states.end());
      findings_.insert(findings_.end(), each.findings.begin(), each.findings.end());
      for (auto& [owner_and_island, by_grid] : each.groups) {
        auto& writers = groups_[owner_and_island];
        writers.merge(by_grid);
        for (auto& [exponents, writer] : by_grid) {
          writers.at(exponents).append(std::move(writer));
        }
      }
    }
  }

  AreaRecord finish() && {
    std::ranges::stable_sort(saved_states_, {}, &SerialisedItem::key);
    std::ranges::stable_sort(findings_, {}, &SerialisedItem::key);
    AreaRecord record;
    center::OutageStates saved;
    for (const SerialisedItem& item : saved_states_) {
      *saved.add_states() = parse<center::OutageState>(item.bytes);
    }
    saved.AppendToString(&record.states);
    pack_groups().AppendToString(&record.states);
    std::vector<std::string> findings(findings_.size());
    for_each_block(static_cast<int>(findings.size()), findings_per_task, [&](int first, int count) {
      HighestWarnings::Block block = warnings_.block();
      for (int index = first; index < first + count; ++index) {
        center::OutageFindings each = parse_findings(findings_[index].bytes);
        block.take_from(each, index);
        findings[index] = says_anything(each) ? each.SerializeAsString() : "";
      }
      warnings_.add(block);
    });
    // Messages that follow each other are merged when they are parsed.
    for (const auto& [index, highest] : warnings_.by_place()) {
      highest.AppendToString(&findings[index]);
    }
    for (std::string& each : findings) {
      if (!each.empty()) {
        record.results.add_findings(std::move(each));
      }
    }
    return record;
  }

 private:
  static constexpr int details_per_task = 8;
  static constexpr int findings_per_task = 1000;

  /// By owner and island, and then by exponents.
  using Groups = std::map<std::pair<std::uint32_t, std::uint32_t>, std::map<std::string, StateGroupWriter>>;

  /// In one detail.
  struct Found {
    Keys keys;
    Groups groups;
    std::vector<SerialisedItem> saved_states;
    std::vector<SerialisedItem> findings;
  };

  [[nodiscard]] Found pick(std::string_view detail, const Keys& keys) const {
    Found found;
    const bool is_whole = for_each_item(detail, [&](int field, const SerialisedItem& item) {
      if (field == center::Detail::kBareStatesFieldNumber) {
        add_bare(parse<center::BareStates>(item.bytes), keys, found);
      } else if (field == center::Detail::kStatesFieldNumber && std::ranges::binary_search(keys, item.key)) {
        add_state(item, found);
      } else if (field == center::Detail::kFindingsFieldNumber && std::ranges::binary_search(keys, item.key)) {
        found.findings.push_back(item);
      }
    });
    require(is_whole, "a detail can be read");
    sort_unique(found.keys);
    require(found.keys == keys, "an answer has a state for every outage that rests on it");
    return found;
  }

  void add_bare(const center::BareStates& bare, const Keys& keys, Found& found) const {
    require(bare.sizes_size() == bare.keys_size() &&
                std::accumulate(bare.sizes().begin(), bare.sizes().end(), std::size_t{0}) == bare.boundaries().size(),
            "each bare state has a boundary");
    std::string_view left = bare.boundaries();
    for (int index = 0; index < bare.keys_size(); left.remove_prefix(bare.sizes(index++))) {
      if (std::ranges::binary_search(keys, bare.keys(index))) {
        add_to(found.groups, bare.keys(index), bare.island(), bare.exponents(), left.substr(0, bare.sizes(index)), "");
        found.keys.push_back(bare.keys(index));
      }
    }
  }

  void add_state(const SerialisedItem& item, Found& found) const {
    found.keys.push_back(item.key);
    auto state = parse<center::OutageState>(item.bytes);
    if (!state.has_batch()) {
      found.saved_states.push_back(item);
      return;
    }
    const std::string exponents = std::exchange(*state.mutable_batch()->mutable_exponents(), {});
    const std::string boundary = std::exchange(*state.mutable_batch()->mutable_boundary(), {});
    add_to(found.groups, item.key, state.island(), exponents, boundary, state.batch().SerializeAsString());
  }

  void add_to(Groups& groups, std::uint64_t key, std::uint32_t island, const std::string& exponents,
              std::string_view boundary, std::string_view rest) const {
    const auto owner = std::ranges::lower_bound(owners_, std::pair(key, 0U));
    groups[{owner->second, island}]
        .try_emplace(exponents, island, exponents)
        .first->second.add(owner - owners_.begin(), boundary, rest);
  }

  center::PackedStates pack_groups() {
    center::PackedStates packed;
    std::vector<StateGroupWriter*> writers;
    for (auto& [owner_and_island, by_grid] : groups_) {
      for (auto& [exponents, writer] : by_grid) {
        writers.push_back(&writer);
        packed.add_groups();
      }
    }
    for_each_index(packed.groups_size(), [&](int group) {
      *packed.mutable_groups(group) = std::move(*writers[group]).finish();
      packed.mutable_groups(group)->set_key_count(owners_.size());
    });
    return packed;
  }

  std::vector<std::pair<std::uint64_t, std::uint32_t>> owners_;  ///< Of all keys, in order.
  HighestWarnings warnings_;
  Groups groups_;
  std::vector<SerialisedItem> saved_states_;
  std::vector<SerialisedItem> findings_;
};

bool has_flows(std::string_view detail, std::uint64_t digest) {
  bool is_found = false;
  for_each_item(detail, [&](int field, const SerialisedItem& item) {
    if (field == center::Detail::kFlowsFieldNumber) {
      auto reader = reader_of(item.bytes);
      for (std::uint64_t each = 0; !is_found && reader.ReadLittleEndian64(&each);) {
        is_found = each == digest;
      }
    }
  });
  return is_found;
}

/// All the untied islands have one answer, which stands under the first of their numbers.
std::map<std::uint32_t, AnswerId> answers_by_island(CenterId center, const peer::BaseResult& base) {
  std::map<std::uint32_t, AnswerId> answers;
  if (const auto untied = base.answers().find(raw(center)); untied != base.answers().end()) {
    answers[first_untied_island] = AnswerId{untied->second};
  }
  for (int number = 0; number < base.islands_size(); ++number) {
    for (const peer::Island::Member& member : base.islands(number).members()) {
      if (CenterId{member.center()} == center && member.has_answer()) {
        answers[number] = AnswerId{member.answer()};
      }
    }
  }
  return answers;
}

bool was_solved_in(const std::map<std::uint32_t, AnswerId>& islands, const peer::OutageResult& outage) {
  const auto is_among = [&](std::uint32_t island) { return islands.contains(island); };
  return outage.no_solution() == peer::REASON_NONE &&
         (outage.has_reach() ? std::ranges::any_of(outage.reach().islands(), is_among) : is_among(0));
}

}  // namespace

std::string stable_bytes(const peer::BaseResult& base) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);
    base.SerializeToCodedStream(&stream);
  }
  return bytes;
}

void merge(peer::Manifest& manifest, const peer::Manifest& more) {
  const auto offset = static_cast<std::uint32_t>(manifest.outages_size());
  manifest.mutable_outages()->MergeFrom(more.outages());
  for (const peer::UsedAnswer& used : more.used()) {
    peer::UsedAnswer& moved = *manifest.add_used() = used;
    for (std::uint32_t& position : *moved.mutable_outages()) {
      position += offset;
    }
  }
}

peer::Assessment assess(SnapshotId snapshot, const peer::BaseResult& base,
                        std::span<const peer::Manifest* const> manifests) {
  peer::Assessment assessment;
  assessment.set_snapshot(raw(snapshot));
  assessment.set_max_tie_mismatch_pu(base.max_tie_mismatch_pu());
  *assessment.mutable_ties() = base.ties();
  for (peer::Island& island : *assessment.mutable_islands() = base.islands()) {
    island.clear_rotation_rad();
    for (peer::Island::Member& member : *island.mutable_members()) {
      member.clear_pieces();
      member.clear_answer();
    }
  }
  auto& outages = *assessment.mutable_outages();
  for (const peer::Manifest* manifest : manifests) {
    outages.MergeFrom(manifest->outages());
  }
  std::ranges::for_each(outages, &peer::OutageResult::clear_reach);
  const auto place_of = [](const peer::OutageResult* each) {
    return std::tuple(each->has_settles(), each->center(), each->has_settles() ? each->settles() : each->key());
  };
  std::sort(outages.pointer_begin(), outages.pointer_end(),
            [&](const auto* a, const auto* b) { return place_of(a) < place_of(b); });
  for (; !outages.empty() && outages.rbegin()->has_settles(); outages.RemoveLast()) {
    peer::OutageResult& settled = *outages.rbegin();
    const auto place = std::tuple(false, settled.center(), settled.settles());
    const auto instant = std::partition_point(outages.pointer_begin(), outages.pointer_end(),
                                              [&](const auto* each) { return place_of(each) < place; });
    require(place_of(*instant) == place && !(*instant)->has_settled(), "a settled state is its outage's only one");
    settled.clear_settles();
    *(*instant)->mutable_settled() = std::move(settled);
  }
  return assessment;
}

std::vector<AnswerId> base_answers(CenterId center, const peer::BaseResult& base) {
  std::vector<AnswerId> answers;
  for (const auto& [island, answer] : answers_by_island(center, base)) {
    answers.push_back(answer);
  }
  sort_unique(answers);
  return answers;
}

center::Detail base_detail(CenterId center, const peer::BaseResult& base, const FindDetail& find) {
  const std::map<std::uint32_t, AnswerId> named = answers_by_island(center, base);
  center::Detail joined;
  for (const AnswerId answer : base_answers(center, base)) {
    auto detail = parse<center::Detail>(find(answer));
    for (center::IslandState& state : *detail.mutable_islands()) {
      if (const auto found = named.find(std::min(state.island(), first_untied_island));
          found != named.end() && found->second == answer) {
        *joined.add_islands() = std::move(state);
      }
    }
  }
  auto& islands = *joined.mutable_islands();
  for (const auto& [island, answer] : named) {
    require(island == first_untied_island || std::ranges::count(islands, island, &center::IslandState::island) == 1,
            "the answer that a base case names for an island has that island's state");
  }
  std::sort(islands.pointer_begin(), islands.pointer_end(),
            [](const auto* a, const auto* b) { return a->island() < b->island(); });
  return joined;
}

std::vector<AnswerId> misread_answers(CenterId center, std::span<const peer::Manifest* const> manifests,
                                      const FindDetail& find) {
  std::vector<AnswerId> misread;
  for (const peer::Manifest* manifest : manifests) {
    for (const peer::UsedAnswer& used : manifest->used()) {
      const AnswerId answer{used.answer()};
      if (CenterId{used.center()} == center && used.has_flows() && !has_flows(find(answer), used.flows())) {
        misread.push_back(answer);
      }
    }
  }
  sort_unique(misread);
  return misread;
}

AreaRecord collect(CenterId center, const peer::BaseResult& base, std::span<const peer::Manifest* const> manifests,
                   const FindDetail& find) {
  const std::map<std::uint32_t, AnswerId> own_islands = answers_by_island(center, base);
  std::map<AnswerId, std::vector<std::uint64_t>> wanted;
  for (const peer::Manifest* manifest : manifests) {
    std::vector<bool> has_answer(manifest->outages_size());
    for (const peer::UsedAnswer& used : manifest->used()) {
      if (CenterId{used.center()} == center) {
        auto& keys = wanted[AnswerId{used.answer()}];
        for (const std::uint32_t position : used.outages()) {
          keys.push_back(manifest->outages().at(static_cast<int>(position)).key());
          has_answer[position] = true;
        }
      }
    }
    // An outage with no state would read as the base case.
    for (int position = 0; position < manifest->outages_size(); ++position) {
      require(has_answer[position] || !was_solved_in(own_islands, manifest->outages(position)),
              "a manifest names an answer of every area that a solved outage reaches");
    }
  }

  Picked picked(manifests);
  picked.add({std::move_iterator(wanted.begin()), std::move_iterator(wanted.end())}, find);
  AreaRecord record = std::move(picked).finish();
  record.results.set_base_result(stable_bytes(base));
  record.results.set_negative_load_generates(true);
  record.results.mutable_islands()->Swap(base_detail(center, base, find).mutable_islands());
  return record;
}

center::OutageFindings parse_findings(std::string_view bytes) {
  return parse<center::OutageFindings>(bytes);
}

std::vector<center::OutageFindings> findings_of(const center::AreaResults& results, std::uint64_t key) {
  std::vector<center::OutageFindings> found;
  std::ranges::transform(std::ranges::equal_range(results.findings(), key, {}, key_of), std::back_inserter(found),
                         parse_findings);
  return found;
}

StateIndex::StateIndex(std::shared_ptr<const std::string> states,
                       const google::protobuf::RepeatedPtrField<peer::OutageResult>& outages)
    : states_(std::move(states)) {
  for (const peer::OutageResult& outage : outages) {
    keys_.push_back(outage.key());
    if (outage.has_settled()) {
      keys_.push_back(outage.settled().key());
    }
  }
  std::ranges::sort(keys_);
  is_whole_ = for_each_item(*states_, [this](int field, const SerialisedItem& item) { add(field, item); });
}

void StateIndex::add(int field, const SerialisedItem& item) {
  if (field == center::PackedStates::kGroupsFieldNumber) {
    auto group = parse<center::PackedStateGroup>(item.bytes);
    require(group.key_count() == keys_.size(), "stored states are of their solution's outages");
    groups_.push_back(std::make_shared<const StateGroup>(std::move(group)));
  } else if (field == center::PackedStates::kRotationsRadFieldNumber) {
    rotations_rad_ = grid::unpack(parse<center::PackedReals>(item.bytes));
  } else if (field == center::OutageStates::kRotationsRadFieldNumber) {
    auto reader = reader_of(item.bytes);
    for (std::uint64_t bits = 0; reader.ReadLittleEndian64(&bits);) {
      rotations_rad_.push_back(WireFormatLite::DecodeDouble(bits));
    }
  } else if (field == center::OutageStates::kExponentsFieldNumber) {
    exponents_.emplace_back(item.bytes);
  } else if (field != center::PackedStates::kEquivalentsFieldNumber) {
    items_.push_back(item);
  }
}

peer::OutageResult StateIndex::with_rotation(const peer::Assessment& assessment, int position) const {
  peer::OutageResult outage = assessment.outages(position);
  if (position < std::ssize(rotations_rad_)) {
    outage.set_rotation_rad(rotations_rad_[position]);
  }
  return outage;
}

std::optional<std::vector<center::OutageState>> StateIndex::find(OutageKey outage) const {
  std::vector<center::OutageState> found;
  for (const auto& [key, bytes] : std::ranges::equal_range(items_, raw(outage), {}, &SerialisedItem::key)) {
    center::OutageState& state = found.emplace_back();
    if (!state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return std::nullopt;
    }
    if (state.batch().has_shared_exponents()) {
      state.mutable_batch()->set_exponents(exponents_.at(state.batch().shared_exponents()));
      state.mutable_batch()->clear_shared_exponents();
    }
  }
  if (const auto key = std::ranges::lower_bound(keys_, raw(outage)); key != keys_.end() && *key == raw(outage)) {
    for (const auto& group : groups_) {
      group->find(key - keys_.begin(), found);
    }
    std::ranges::for_each(found, [&](center::OutageState& state) { state.set_key(*key); });
  }
  return is_whole_ ? std::optional(std::move(found)) : std::nullopt;
}

}  // namespace tieline::solver
