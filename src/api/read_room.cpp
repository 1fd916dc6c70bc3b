#include "api/read_room.hpp"

namespace tieline::api {
namespace {

/// Other reads may share this one's answer, or a place in another queue may wait for it.
bool always_wanted() {
  return true;
}

}  // namespace

ReadRoom::ReadRoom(node::ClientService& service, Runtime& runtime, std::size_t most_sized, std::size_t most_bytes)
    : service_(service),
      sizing_(std::make_shared<ReadQueue>(runtime, most_sized)),
      by_bytes_(std::make_shared<ReadQueue>(runtime, most_bytes)) {}

void ReadRoom::reserve(std::size_t bytes, ReadQueue::Read read) {
  by_bytes_->add(always_wanted, std::move(read), bytes);
}

void ReadRoom::find_size(SnapshotId solution, node::Answered<std::size_t> done) {
  sizing_->add(always_wanted, [&service = service_, solution, done = std::move(done)](const Task& finished) {
    service.bytes_to_read(solution, [done, finished](node::Answer<std::size_t> answer) {
      done(std::move(answer));
      finished();
    });
  });
}

}  // namespace tieline::api
