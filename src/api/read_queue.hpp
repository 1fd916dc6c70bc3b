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

  ReadQueue(Runtime& runtime, std::size_t most_running) : runtime_(runtime), free_places_(most_running) {}

  void add(node::Wanted wanted, Read read);

 private:
  struct Entry {
    node::Wanted wanted;
    Read read;
  };

  void start_next();

  Runtime& runtime_;
  std::size_t free_places_;
  std::deque<Entry> waiting_;
};

}  // namespace tieline::api
