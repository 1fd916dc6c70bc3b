#include "solver/results/results.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/malformed.hpp"
#include "solver/island.hpp"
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

/// What the picked states refer to.
struct Shared {
  std::deque<std::string> rooms;
  center::OutageStates exponents;
};

/// Adds those of `bare` that have one of the `keys`.
void pick_bare(const center::BareStates& bare, const std::vector<std::uint64_t>& keys, Shared& shared,
               std::vector<SerialisedItem>& states) {
  constexpr std::size_t most_framing_bytes = 48;
  char* next = shared.rooms.emplace_back(bare.boundaries().size() + bare.keys_size() * most_framing_bytes, '\0').data();
  auto& known = *shared.exponents.mutable_exponents();
  const auto position = std::find(known.begin(), known.end(), bare.exponents()) - known.begin();
  if (position == known.size()) {
    *known.Add() = bare.exponents();
  }
  center::OutageState state;
  state.set_island(bare.island());
  state.mutable_batch()->set_shared_exponents(position);
  std::size_t start = 0;
  for (int index = 0; index < bare.keys_size(); start += bare.sizes().at(index++)) {
    if (std::ranges::binary_search(keys, bare.keys(index))) {
      state.set_key(bare.keys(index));
      state.mutable_batch()->mutable_boundary()->assign(bare.boundaries(), start, bare.sizes().at(index));
      states.push_back({state.key(), {next, state.ByteSizeLong()}});
      next = reinterpret_cast<char*>(state.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(next)));
    }
  }
}

/// Adds the states and findings of `detail` that have one of the `keys`.
void pick(std::string_view detail, const std::vector<std::uint64_t>& keys, Shared& shared,
          std::vector<SerialisedItem>& states, std::vector<SerialisedItem>& findings) {
  const auto earlier = std::ssize(states);
  const bool is_whole = for_each_item(detail, [&](int field, const SerialisedItem& item) {
    if (field == center::Detail::kBareStatesFieldNumber) {
      pick_bare(parse<center::BareStates>(item.bytes), keys, shared, states);
    } else if ((field == center::Detail::kStatesFieldNumber || field == center::Detail::kFindingsFieldNumber) &&
               std::ranges::binary_search(keys, item.key)) {
      (field == center::Detail::kStatesFieldNumber ? states : findings).push_back(item);
    }
  });
  require(is_whole, "a detail can be read");
  std::vector<std::uint64_t> found(states.size() - earlier);
  std::transform(states.begin() + earlier, states.end(), found.begin(), std::mem_fn(&SerialisedItem::key));
  sort_unique(found);
  require(found == keys, "an answer has a state for every outage that rests on it");
}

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

std::string join_states(std::span<const SerialisedItem> states, std::string joined) {
  constexpr std::size_t most_framing_bytes = 6;
  std::size_t size = 0;
  for (const SerialisedItem& state : states) {
    size += most_framing_bytes + state.bytes.size() + sizeof(double);  // Packing appends the rotations.
  }
  joined.reserve(joined.size() + size);
  {
    google::protobuf::io::StringOutputStream sink(&joined);
    google::protobuf::io::CodedOutputStream stream(&sink);
    for (const auto& [key, bytes] : states) {
      WireFormatLite::WriteTag(center::OutageStates::kStatesFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED,
                               &stream);
      stream.WriteVarint64(bytes.size());
      stream.WriteRaw(bytes.data(), static_cast<int>(bytes.size()));
    }
  }
  return joined;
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

  Shared shared;
  std::vector<SerialisedItem> states;
  std::vector<SerialisedItem> findings;
  for (auto& [answer, keys] : wanted) {
    sort_unique(keys);
    pick(find(answer), keys, shared, states, findings);
  }
  std::ranges::stable_sort(states, {}, &SerialisedItem::key);
  std::ranges::stable_sort(findings, {}, &SerialisedItem::key);

  AreaRecord record{.states = join_states(states, shared.exponents.SerializeAsString())};
  record.results.set_base_result(stable_bytes(base));
  record.results.set_negative_load_generates(true);
  record.results.mutable_islands()->Swap(base_detail(center, base, find).mutable_islands());
  for (const SerialisedItem& item : findings) {
    *record.results.add_findings() = parse<center::OutageFindings>(item.bytes);
  }
  return record;
}

StateIndex::StateIndex(std::shared_ptr<const std::string> states)
    : states_(std::move(states)), is_whole_(for_each_item(*states_, [this](int field, const SerialisedItem& item) {
        if (field == center::OutageStates::kRotationsRadFieldNumber) {
          rotations_ = item.bytes;
        } else if (field == center::OutageStates::kExponentsFieldNumber) {
          exponents_.emplace_back(item.bytes);
        } else {
          items_.push_back(item);
        }
      })) {}

peer::OutageResult StateIndex::with_rotation(const peer::Assessment& assessment, int position) const {
  peer::OutageResult outage = assessment.outages(position);
  auto reader = reader_of(rotations_);
  if (std::uint64_t bits = 0; reader.Skip(position * int{sizeof bits}) && reader.ReadLittleEndian64(&bits)) {
    outage.set_rotation_rad(WireFormatLite::DecodeDouble(bits));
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
  return is_whole_ ? std::optional(std::move(found)) : std::nullopt;
}

}  // namespace tieline::solver
