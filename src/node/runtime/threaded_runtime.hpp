#pragma once

#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "base/ports.hpp"
#include "base/spare_threads.hpp"
#include "node/runtime/agreed_clock.hpp"
#include "node/runtime/mailbox.hpp"
#include "node/runtime/scheduling.hpp"
#include "node/runtime/sleepers.hpp"

namespace tieline::node {

/// The real Runtime: the thread that calls `run` is the protocol thread, and a fixed pool does the computing.
class ThreadedRuntime final : public Runtime, private SpareThreads {
 public:
  /// No more workers help with a loop than there are idle cores: one that lost its core would hold the loop up.
  /// The `reserved` ones come on top, so that what is more urgent than a batch need not wait for one to end.
  /// So does one for the intake. The `further` ones are started at need, and solve only while the machine has idle
  /// cores: replicas that share it differ tenfold in their work, and the busiest sets the latency.
  explicit ThreadedRuntime(unsigned workers, std::function<CoreUse()> core_use = node::core_use, unsigned reserved = 0,
                           unsigned further = 0);
  ~ThreadedRuntime() override { join_workers(); }

  [[nodiscard]] Instant now() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] Duration since_boot() const override;
  [[nodiscard]] WallTime wall_time() const override { return clock_.now({}); }
  [[nodiscard]] WallTime surely_past() const override { return clock_.surely_past({}); }
  std::uint64_t random() override;
  [[nodiscard]] double load() const override;
  void after(Duration delay, Task task) override;
  void compute(Urgency urgency, Task work, Task done) override;

  /// Runs `task` on the protocol thread. Any thread may call it.
  void post(Task task);
  [[nodiscard]] std::function<void(Task)> poster() {
    return [this](Task task) { post(std::move(task)); };
  }
  /// Runs tasks until `stop`. When it returns no work is running, and no task ever runs again.
  void run();
  /// Any thread may call it.
  void stop() { context_.stop(); }
  [[nodiscard]] boost::asio::io_context& context() { return context_; }
  [[nodiscard]] AgreedClock& clock() { return clock_; }

 private:
  struct Job {
    Urgency urgency{};
    Task work;
    Task done;
    Instant queued_at;
  };

  /// Protocol code has no locks, so a call from another thread would tear what clients are shown.
  void check_thread() const;
  void lend(int most, const Task& help) override;
  void work();
  [[nodiscard]] bool may_start(Urgency urgency) const;
  [[nodiscard]] bool batch_is_overdue() const;
  [[nodiscard]] std::optional<Urgency> next_urgency() const;
  /// `last` is of the worker's last job, which ends with this.
  std::optional<Job> next_job(std::optional<Urgency> last);
  /// Adds so many to the workers that have such a job.
  void count(Urgency urgency, int workers);
  void join_workers();

  boost::asio::io_context context_{1};
  Mailbox mailbox_{context_};
  std::atomic<std::thread::id> protocol_thread_;  ///< Nobody's, before and after `run`.
  std::mt19937_64 random_;
  AgreedClock clock_;
  std::function<CoreUse()> core_use_;

  std::mutex mutex_;
  Sleepers idle_;
  std::array<std::deque<Job>, 6> waiting_;  ///< By urgency.
  int reading_ = 0;                         ///< Workers that have a read or background work.
  /// While fewer have, a read goes before the batches: a long list of outages leaves no gap for seconds on end.
  int reading_first_;
  int most_reading_;   ///< The rest stay free for the next snapshot.
  int unhurried_ = 0;  ///< Workers that have a batch, or something less urgent.
  int most_unhurried_;
  int computing_ = 0;  ///< Workers that have anything but intake.
  int most_computing_;
  int most_with_idle_cores_;
  bool stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace tieline::node
