#pragma once

#include <cstdint>
#include <string>

#include "store/catalog.hpp"
#include "store/shelf.hpp"

namespace tieline::store {

/// Reads held blobs back, so that damage is repaired before the other copies are needed. It reads the models and
/// the newest snapshots at the start, all of them slowly every day, and all of them at once after any damage.
class Scrub {
 public:
  Scrub(const Context& context, Rows& rows, Shelf& shelf) : context_(context), rows_(rows), shelf_(shelf) {}

  /// `checked` is called once the newest blobs are found sound, or else once all blobs have been read.
  void start(Task checked);
  void on_damage();

 private:
  void check_newest(const std::string& after, std::size_t records_left, std::int64_t bytes_left);
  void check_all(const std::string& after, bool hurried);
  void end_pass(bool hurried);
  void check(const std::vector<Digest>& digests, const std::function<void(std::size_t bytes)>& done);

  const Context& context_;
  Rows& rows_;
  Shelf& shelf_;
  Task checked_;
  bool hurrying_ = false;
};

}  // namespace tieline::store
