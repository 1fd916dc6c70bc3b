#include "node/runtime/sleepers.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace tieline::node {

void Sleepers::sleep(std::unique_lock<std::mutex>& lock) {
  sem_t woken;
  sem_init(&woken, 0, 0);
  asleep_.push_back(&woken);
  lock.unlock();
  while (sem_wait(&woken) != 0) {  // A signal's handler has run.
  }
  sem_destroy(&woken);
  lock.lock();
}

void Sleepers::wake(int most, std::unique_lock<std::mutex>& lock) {
  const auto first = asleep_.end() - std::clamp(most, 0, count());
  const boost::container::small_vector<sem_t*, 1> chosen(first, asleep_.end());
  asleep_.erase(first, asleep_.end());
  lock.unlock();
  std::ranges::for_each(chosen, sem_post);
}

}  // namespace tieline::node
