#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>

#include "base/ports.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

/// Starts reads in order of arrival, a few at a time, and drops those whose clients have left before their turn. It
/// belongs to the protocol thread, and other tasks there run between one read's end and the next one's start.
class ReadQueue : public std::enable_shared_from_this<ReadQueue> {
 public:
  /// It calls `finished` once, at any time.
  using Read = std::function<void(Task finished)>;

  ReadQueue(Runtime& runtime, std::size_t places) : runtime_(runtime), places_(places) {}

  /// One that takes more `places` than there are runs alone.
  void add(node::Wanted wanted, Read read, std::size_t places = 1);
  [[nodiscard]] bool has_waiting() const { return !waiting_.empty(); }

 private:
  struct Entry {
    node::Wanted wanted;
    Read read;
    std::size_t places = 0;
  };

  void start_next();

  Runtime& runtime_;
  std::size_t places_;
  std::size_t taken_ = 0;
  std::deque<Entry> waiting_;
};

}  // namespace tieline::api
