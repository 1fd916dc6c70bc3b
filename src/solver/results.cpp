#include "solver/results.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <tuple>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

using google::protobuf::internal::WireFormatLite;

/// A serialised OutageState or OutageFindings. Most are only copied, and parsing them would take far longer.
struct Item {
  std::uint64_t key = 0;
  std::string_view bytes;
};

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

/// Adds the states and findings of `detail` that have one of the `keys`. Each of its fields is a message.
void pick(std::string_view detail, const std::vector<std::uint64_t>& keys, std::vector<Item>& states,
          std::vector<Item>& findings) {
  auto reader = reader_of(detail);
  while (const int field = WireFormatLite::GetTagFieldNumber(reader.ReadTag())) {
    int size = 0;
    check(reader.ReadVarintSizeAsInt(&size) && reader.Skip(size), "a detail can be read");
    const std::string_view bytes = detail.substr(reader.CurrentPosition() - size, size);
    const Item item{key_of(bytes), bytes};
    if (field != center::Detail::kBaseFieldNumber && std::ranges::binary_search(keys, item.key)) {
      (field == center::Detail::kStatesFieldNumber ? states : findings).push_back(item);
    }
  }
}

std::string join_states(std::span<const Item> states) {
  constexpr std::size_t most_framing_bytes = 6;
  std::size_t size = 0;
  for (const Item& state : states) {
    size += most_framing_bytes + state.bytes.size();
  }
  std::string joined;
  joined.reserve(size);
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

template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  check(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a detail can be read");
  return message;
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
                   const std::function<std::string_view(AnswerId)>& find) {
  std::map<AnswerId, std::vector<std::uint64_t>> wanted;
  int solved = 0;
  for (const peer::Manifest& manifest : manifests) {
    solved +=
        static_cast<int>(std::ranges::count(manifest.outages(), peer::REASON_NONE, &peer::OutageResult::no_solution));
    for (const peer::UsedAnswer& used : manifest.used()) {
      if (CenterId{used.center()} == center) {
        auto& keys = wanted[AnswerId{used.answer()}];
        for (const std::uint32_t position : used.outages()) {
          keys.push_back(manifest.outages().at(static_cast<int>(position)).key());
        }
      }
    }
  }

  std::vector<Item> states;
  std::vector<Item> findings;
  for (auto& [answer, keys] : wanted) {
    std::ranges::sort(keys);
    pick(find(answer), keys, states, findings);
  }
  check(std::ssize(states) == solved, "the area has evaluated every solved outage, once");
  std::ranges::sort(states, {}, &Item::key);
  std::ranges::sort(findings, {}, &Item::key);

  AreaRecord record{.states = join_states(states)};
  record.results.set_base_result(stable_bytes(base));
  *record.results.mutable_base() = parse<center::Detail>(find(AnswerId{base.answers().at(raw(center))})).base();
  for (const Item& item : findings) {
    *record.results.add_findings() = parse<center::OutageFindings>(item.bytes);
  }
  return record;
}

}  // namespace tieline::solver
