#include "solver/results.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <tuple>
#include <unordered_set>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

template <typename Item>
void move_wanted(google::protobuf::RepeatedPtrField<Item>& from, const std::unordered_set<std::uint64_t>& keys,
                 google::protobuf::RepeatedPtrField<Item>& to) {
  for (Item& item : from) {
    if (keys.contains(item.key())) {
      to.Add(std::move(item));
    }
  }
}

template <typename Item>
void sort_by_key(google::protobuf::RepeatedPtrField<Item>& items) {
  std::sort(items.pointer_begin(), items.pointer_end(),
            [](const Item* a, const Item* b) { return a->key() < b->key(); });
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

peer::Assessment assess(SnapshotId snapshot, const peer::BaseResult& base, std::span<const peer::Manifest> manifests) {
  peer::Assessment assessment;
  assessment.set_snapshot(raw(snapshot));
  assessment.set_max_tie_mismatch_pu(base.max_tie_mismatch_pu());
  *assessment.mutable_ties() = base.ties();
  auto& outages = *assessment.mutable_outages();
  for (const peer::Manifest& manifest : manifests) {
    outages.MergeFrom(manifest.outages());
  }
  std::sort(outages.pointer_begin(), outages.pointer_end(), [](const auto* a, const auto* b) {
    return std::pair(a->center(), a->key()) < std::pair(b->center(), b->key());
  });
  return assessment;
}

AreaRecord collect(CenterId center, const peer::BaseResult& base, std::span<const peer::Manifest> manifests,
                   const std::function<center::Detail(AnswerId)>& find) {
  std::map<AnswerId, std::unordered_set<std::uint64_t>> wanted;
  int solved = 0;
  for (const peer::Manifest& manifest : manifests) {
    solved +=
        static_cast<int>(std::ranges::count(manifest.outages(), peer::REASON_NONE, &peer::OutageResult::no_solution));
    for (const peer::UsedAnswer& used : manifest.used()) {
      if (CenterId{used.center()} == center) {
        auto& keys = wanted[AnswerId{used.answer()}];
        for (const std::uint32_t position : used.outages()) {
          keys.insert(manifest.outages().at(static_cast<int>(position)).key());
        }
      }
    }
  }

  AreaRecord record;
  record.results.set_base_result(stable_bytes(base));
  *record.results.mutable_base() = find(AnswerId{base.answers().at(raw(center))}).base();
  for (const auto& [answer, keys] : wanted) {
    center::Detail detail = find(answer);
    move_wanted(*detail.mutable_states(), keys, *record.states.mutable_states());
    move_wanted(*detail.mutable_findings(), keys, *record.results.mutable_findings());
  }
  check(record.states.states_size() == solved, "the area has evaluated every solved outage, once");
  sort_by_key(*record.states.mutable_states());
  sort_by_key(*record.results.mutable_findings());
  return record;
}

}  // namespace tieline::solver
