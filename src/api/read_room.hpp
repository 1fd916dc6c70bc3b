#pragma once

// A read of a long list of violations builds hundreds of MB before its answer can be counted. So it first reserves what
// the stored results let one expect, and waits while the reads under way leave no room for that.

#include <cstddef>
#include <functional>
#include <memory>
#include <utility>

#include "api/read_queue.hpp"
#include "node/service/answers.hpp"

namespace tieline::api {

/// It belongs to the protocol thread. One read always runs, and no read may wait here for another.
class ReadRoom : public std::enable_shared_from_this<ReadRoom> {
 public:
  template <typename Value>
  using Compute = std::function<void(node::Answered<Value>)>;

  /// To find a solution's size takes its stored results, of which `most_sized` are loaded at a time.
  ReadRoom(node::ClientService& service, Runtime& runtime, std::size_t most_sized, std::size_t most_bytes);

  /// Calls `compute` once so many bytes are free, and frees them with its answer.
  template <typename Value>
  void admit(std::size_t bytes, node::Answered<Value> done, Compute<Value> compute) {
    reserve(bytes, [done = std::move(done), compute = std::move(compute)](const Task& finished) {
      compute([done, finished](node::Answer<Value> answer) {
        done(std::move(answer));
        finished();
      });
    });
  }

  /// The same for a read of this center's part of that solution.
  template <typename Value>
  void admit(SnapshotId solution, const node::Answered<Value>& done, const Compute<Value>& compute) {
    find_size(solution, node::then<std::size_t>(done, [room = weak_from_this(), done, compute](std::size_t bytes) {
                if (const auto self = room.lock()) {
                  self->admit<Value>(bytes, done, compute);
                }
              }));
  }

  /// Some read waits for the others' memory.
  [[nodiscard]] bool is_full() const { return by_bytes_->has_waiting(); }

 private:
  void reserve(std::size_t bytes, ReadQueue::Read read);
  void find_size(SnapshotId solution, node::Answered<std::size_t> done);

  node::ClientService& service_;
  std::shared_ptr<ReadQueue> sizing_;
  std::shared_ptr<ReadQueue> by_bytes_;
};

/// `size` is as in `ReadRoom::admit`. The read is dropped if the room has gone.
template <typename Value>
void within_memory(const std::weak_ptr<ReadRoom>& room, auto size, const node::Answered<Value>& done,
                   const ReadRoom::Compute<Value>& compute) {
  if (const auto held = room.lock()) {
    held->admit<Value>(size, done, compute);
  }
}

}  // namespace tieline::api
