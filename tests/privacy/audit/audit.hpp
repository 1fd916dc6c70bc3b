#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "privacy/audit/bounds.hpp"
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
  struct BatchShape {
    int outages = 0;
    std::size_t x_nodes = 0;
  };

  void walk(const Message& message, std::size_t envelope_bytes);
  void inspect_list(const Message& message, const Field& field);
  void inspect_scalar(const Message& message, const Field& field, int index);
  void inspect_digest(const std::string& field, std::string_view bytes);
  void inspect_flows(const std::string& bytes, int outages, std::size_t x_nodes, const std::string& field);
  void inspect_boundaries(const peer::BatchQuestion& question);
  void inspect_rounded(const std::string& bytes);
  void inspect_counts(const Field& field, const peer::Rounded& rounded);
  void inspect_corrections(const peer::Response& response);
  void expect(bool holds, std::string_view field, std::string_view problem);

  const Marks& marks_;
  std::size_t halves_;
  std::map<std::string, std::size_t> bounds_;
  std::map<std::uint64_t, BatchShape> batches_;  ///< By nonce.
  std::set<std::string, std::less<>> digests_;
  std::set<std::string> findings_;
  std::map<std::string, std::size_t> seen_;
  std::map<std::string, std::size_t> largest_bytes_;
};

}  // namespace tieline::privacy
