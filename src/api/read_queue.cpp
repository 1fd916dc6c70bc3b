#include "api/read_queue.hpp"

#include <utility>

#include "api/connection_table.hpp"

namespace tieline::api {

void ReadQueue::add(node::Wanted wanted, Read read, std::size_t places) {
  if (waiting_.size() >= most_connections) {  // Clients that come and go could otherwise fill it without end.
    std::erase_if(waiting_, [](const Entry& entry) { return !entry.wanted(); });
  }
  waiting_.push_back({std::move(wanted), std::move(read), places});
  start_next();
}

void ReadQueue::start_next() {
  while (!waiting_.empty() && (taken_ == 0 || taken_ + waiting_.front().places <= places_)) {
    const Entry next = std::move(waiting_.front());
    waiting_.pop_front();
    if (next.wanted()) {
      taken_ += next.places;
      next.read([self = shared_from_this(), places = next.places] {
        self->runtime_.after(Duration::zero(), [self, places] {
          self->taken_ -= places;
          self->start_next();
        });
      });
    }
  }
}

}  // namespace tieline::api
