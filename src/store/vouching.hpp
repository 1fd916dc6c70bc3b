#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"

namespace tieline::store {

Request::Survey survey_of(const std::vector<Want>& wants);

/// Answers a starting sibling's survey. That goes without a copy on this replica's word, and the rows do not know what
/// has become of a file, so each blob is read first.
class Vouching {
 public:
  Vouching(const Context& context, BlobIndex& blob_index, const Catalog& catalog)
      : context_(context), blob_index_(blob_index), catalog_(catalog) {}

  /// A blob that is not read in time counts as lacking, and the asker copies it.
  void answer(const Request::Survey& survey, const Respond& respond);

 private:
  struct Reading;

  void read_next(const std::shared_ptr<Reading>& reading);
  void finish(Reading& reading);

  const Context& context_;
  BlobIndex& blob_index_;
  const Catalog& catalog_;
  /// By the survey's bytes, so that a repeat joins the reading that is under way.
  std::map<std::string, std::shared_ptr<Reading>> readings_;
};

}  // namespace tieline::store
