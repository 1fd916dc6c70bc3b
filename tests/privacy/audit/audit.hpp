#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "privacy/audit/bounds.hpp"
#include "privacy/audit/changes.hpp"
#include "privacy/audit/marks.hpp"
#include "proto/envelope.pb.h"

namespace tieline::privacy {

using Field = google::protobuf::FieldDescriptor;

/// Such as `Half.base_kv`.
std::string name_of(const Field& field);
/// A `bytes` field is a digest, unless it is one of the codes that the audit unpacks.
bool holds_digests(const Field& field);

/// Decodes messages down to the last bit. It reports marks, lists past their bounds, and bytes that it cannot explain.
class Audit {
 public:
  Audit(const Marks& marks, const PublicSizes& sizes)
      : marks_(marks), halves_(sizes.halves), bounds_(list_bounds(sizes)) {}

  /// A request must be inspected before its response.
  void inspect(const wire::PeerEnvelope& envelope);

  [[nodiscard]] const std::set<std::string>& findings() const { return findings_; }
  /// How many messages had each field.
  [[nodiscard]] const std::map<std::string, std::size_t>& seen() const { return seen_; }
  /// The largest envelope that had each field.
  [[nodiscard]] const std::map<std::string, std::size_t>& largest_bytes() const { return largest_bytes_; }

 private:
  using Message = google::protobuf::Message;

  void walk(const Message& message, std::size_t envelope_bytes);
  void inspect_list(const Message& message, const Field& field);
  void inspect_scalar(const Message& message, const Field& field, int index);
  void inspect_digest(const std::string& field, std::string_view bytes);
  void inspect_rounded(const std::string& bytes);
  void inspect_counts(const Field& field, const peer::Rounded& rounded);

  void inspect_equivalent(const peer::Equivalent& equivalent);
  /// Those that pass through a delegate.
  void inspect_serialised(const peer::RoundMessage& message);
  /// It must be written again to as many bytes, or something else rides in them.
  template <typename Inner>
  Inner unpack(const std::string& bytes, std::string_view field, std::size_t joints = 0);
  void inspect_question(const peer::Question& question);
  void inspect_answer(const peer::Question& question, const peer::Answer& answer, std::uint64_t id);
  void inspect_moves(const peer::PathQuestion& question);
  void inspect_path_flows(const peer::PathQuestion& question, const peer::PathAnswer& answer);
  void inspect_corrections(const peer::BatchQuestion& question, const peer::BatchAnswer& answer, std::uint64_t id);
  /// These three give the counts that they have read.
  Changes::Lists inspect_boundaries(const peer::BatchQuestion& question);
  std::vector<Changes::Values> inspect_flows(const std::string& bytes, int outages, std::size_t x_nodes,
                                             const std::string& field);
  Changes::Lists inspect_sums(std::optional<Changes::Lists> whole, const std::string& field);

  void expect_no_integer(std::span<const double> counts, const std::string& field);
  void expect_no_mark(std::span<const double> values, int exponent, const std::string& field);
  /// Each end is a power of two, but for the one that was asked for. That is 0 if none was.
  void expect_coarse(const peer::SlackRange& range, double asked_end, const std::string& field);
  void expect(bool holds, std::string_view field, std::string_view problem);

  const Marks& marks_;
  std::size_t halves_;
  std::map<std::string, std::size_t> bounds_;
  std::map<std::uint64_t, peer::Question> questions_;                ///< By nonce.
  std::map<std::uint64_t, std::vector<peer::Question>> serialised_;  ///< Likewise.
  Changes changes_;
  std::set<std::string, std::less<>> digests_;
  std::set<std::string> findings_;
  std::map<std::string, std::size_t> seen_;
  std::map<std::string, std::size_t> largest_bytes_;
};

}  // namespace tieline::privacy
