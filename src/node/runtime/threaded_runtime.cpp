#include "node/runtime/threaded_runtime.hpp"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>

#include "base/check.hpp"

namespace tieline::node {
namespace {

constexpr std::array batches_first{Urgency::intake, Urgency::critical, Urgency::long_chain,
                                   Urgency::batch,  Urgency::read,     Urgency::background};
constexpr std::array reads_first{Urgency::intake,     Urgency::critical, Urgency::read,
                                 Urgency::long_chain, Urgency::batch,    Urgency::background};

/// A long chain passes only the batches that came this shortly before it. Held back for longer, a batch would begin its
/// own exchanges, and find its hard outages, when all else has ended.
constexpr Duration longest_lead = std::chrono::milliseconds(120);

bool can_wait(Urgency urgency) {
  return urgency >= Urgency::read;
}

std::mt19937_64 seeded() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

ThreadedRuntime::ThreadedRuntime(unsigned workers, std::function<CoreUse()> core_use, unsigned reserved,
                                 unsigned further)
    : random_(seeded()),
      core_use_(std::move(core_use)),
      reading_first_(static_cast<int>(workers / 3)),
      most_reading_(static_cast<int>((workers + 1) / 2)),
      most_unhurried_(static_cast<int>(workers)),
      most_computing_(static_cast<int>(workers + reserved)),
      most_with_idle_cores_(most_computing_ + static_cast<int>(further)) {
  // The rest start at need. Most replicas on a crowded machine never have that.
  constexpr unsigned most_at_first = 7;
  for (unsigned index = 0; index <= std::min(workers + reserved, most_at_first); ++index) {
    workers_.emplace_back([this] { work(); });
  }
}

double ThreadedRuntime::load() const {
  const CoreUse use = core_use_();
  return static_cast<double>(use.runnable_threads) / use.cores;
}

void ThreadedRuntime::check_thread() const {
  const std::thread::id owner = protocol_thread_.load(std::memory_order_relaxed);
  check(owner == std::thread::id() || owner == std::this_thread::get_id(), "protocol code runs on the protocol thread");
}

Duration ThreadedRuntime::since_boot() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::uint64_t ThreadedRuntime::random() {
  check_thread();
  return random_();
}

void ThreadedRuntime::after(Duration delay, Task task) {
  check_thread();
  if (delay <= Duration::zero()) {
    post(std::move(task));
    return;
  }
  auto timer = std::make_unique<boost::asio::steady_timer>(context_, delay);
  auto& started = *timer;
  started.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
}

void ThreadedRuntime::compute(Urgency urgency, Task work, Task done) {
  check_thread();
  std::unique_lock lock(mutex_);
  waiting_.at(raw(urgency)).push_back({urgency, std::move(work), std::move(done), now()});
  idle_.wake(1, lock);
}

void ThreadedRuntime::lend(int most, const Task& help) {
  const CoreUse use = core_use_();
  most = std::min(most, use.cores - use.runnable_threads);
  if (most <= 0) {
    return;
  }
  std::unique_lock lock(mutex_);
  auto& queue = waiting_.at(raw(Urgency::critical));
  const int lent =
      std::min(most, std::min(idle_.count(), most_with_idle_cores_ - computing_) - static_cast<int>(queue.size()));
  for (int each = 0; each < lent; ++each) {
    queue.push_back({Urgency::critical, help, nullptr, {}});
  }
  idle_.wake(lent, lock);
}

void ThreadedRuntime::post(Task task) {
  if (const std::thread::id owner = protocol_thread_;
      owner == std::thread::id() || owner == std::this_thread::get_id()) {
    boost::asio::post(context_, std::move(task));
  } else {
    mailbox_.post(std::move(task));
  }
}

void ThreadedRuntime::run() {
  const auto busy = boost::asio::make_work_guard(context_);
  protocol_thread_ = std::this_thread::get_id();
  context_.run();
  join_workers();
  protocol_thread_ = std::thread::id();
}

bool ThreadedRuntime::may_start(Urgency urgency) const {
  if (urgency != Urgency::intake && computing_ >= most_computing_) {
    return false;
  }
  if (urgency == Urgency::long_chain) {
    return !batch_is_overdue() || unhurried_ >= most_unhurried_;
  }
  return (urgency < Urgency::batch || unhurried_ < most_unhurried_) && (!can_wait(urgency) || reading_ < most_reading_);
}

bool ThreadedRuntime::batch_is_overdue() const {
  const auto& batches = waiting_.at(raw(Urgency::batch));
  const auto& chains = waiting_.at(raw(Urgency::long_chain));
  return !batches.empty() && !chains.empty() && batches.front().queued_at + longest_lead < chains.front().queued_at;
}

std::optional<Urgency> ThreadedRuntime::next_urgency() const {
  const auto waits = [this](Urgency urgency) { return !waiting_.at(raw(urgency)).empty(); };
  for (const Urgency urgency : reading_ < reading_first_ ? reads_first : batches_first) {
    if (waits(urgency) && may_start(urgency)) {
      return urgency;
    }
  }
  if (most_with_idle_cores_ > std::max(most_computing_, computing_)) {
    for (const Urgency urgency : {Urgency::critical, Urgency::long_chain, Urgency::batch}) {
      if (waits(urgency)) {
        // This thread is among those that are counted.
        return load() <= 1 ? std::optional(urgency) : std::nullopt;
      }
    }
  }
  return std::nullopt;
}

void ThreadedRuntime::count(Urgency urgency, int workers) {
  reading_ += can_wait(urgency) ? workers : 0;
  unhurried_ += urgency >= Urgency::batch ? workers : 0;
  computing_ += urgency != Urgency::intake ? workers : 0;
}

std::optional<ThreadedRuntime::Job> ThreadedRuntime::next_job(std::optional<Urgency> last) {
  std::unique_lock lock(mutex_);
  if (last) {
    count(*last, -1);
  }
  for (; !stopping_; idle_.sleep(lock)) {
    if (const std::optional<Urgency> urgency = next_urgency()) {
      auto& queue = waiting_.at(raw(*urgency));
      Job job = std::move(queue.front());
      queue.pop_front();
      count(job.urgency, 1);
      if (computing_ == std::ssize(workers_)) {
        workers_.emplace_back([this] { work(); });  // One is always left for the intake.
      }
      // This worker may have left a place to another kind of job, or more cores may have fallen idle.
      idle_.wake(last && next_urgency() ? 1 : 0, lock);
      return job;
    }
  }
  return std::nullopt;
}

void ThreadedRuntime::work() {
  pthread_setname_np(pthread_self(), "worker");
  schedule_for_arithmetic();
  serve_this_thread();
  std::optional<Urgency> last;
  while (std::optional<Job> job = next_job(last)) {
    last = job->urgency;
    job->work();
    job->work = nullptr;  // Frees its inputs here, off the protocol thread.
    if (job->done) {
      post(std::move(job->done));
    }
  }
}

void ThreadedRuntime::join_workers() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  idle_.wake(idle_.count(), lock);
  workers_.clear();
}

}  // namespace tieline::node
