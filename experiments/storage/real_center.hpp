#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <future>
#include <random>
#include <shared_mutex>

#include "store/disk/file_disk.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

using WrapDisk = std::function<std::unique_ptr<Disk>(std::unique_ptr<Disk>)>;

/// Three stores on real disks, each on a thread of its own. Messages pass in memory.
class RealCenter {
 public:
  static constexpr std::uint32_t replicas = 3;

  RealCenter(std::filesystem::path folder, WrapDisk wrap) : folder_(std::move(folder)), wrap_(std::move(wrap)) {
    for (std::uint32_t index = 0; index < replicas; ++index) {
      start(index);
    }
  }
  ~RealCenter() {
    for (std::uint32_t index = 0; index < replicas; ++index) {
      stop(index);
    }
  }

  [[nodiscard]] std::filesystem::path folder(std::uint32_t index) const { return folder_ / std::to_string(index); }
  void start(std::uint32_t index) {
    auto replica = std::make_unique<Replica>(*this, index);
    const std::unique_lock guard(mutex_);
    replicas_[index] = std::move(replica);
  }
  void stop(std::uint32_t index) {
    std::unique_lock guard(mutex_);
    const auto stopped = std::move(replicas_[index]);
    guard.unlock();
  }
  void await_healthy(std::uint32_t index) { replicas_[index]->healthy.get_future().wait(); }
  void run(std::uint32_t index, std::function<void(ReplicatedStore&)> task) {
    const std::shared_lock guard(mutex_);
    if (Replica* replica = replicas_[index].get()) {
      boost::asio::post(replica->thread, [replica, task = std::move(task)] { task(*replica->store); });
    }
  }

 private:
  /// A ledger that is out of reach, and is not needed while all replicas run.
  struct NoLedger final : Witness {
    [[nodiscard]] bool enrolled() const override { return false; }
    [[nodiscard]] std::uint64_t position() const override { return 0; }
    [[nodiscard]] std::uint64_t published_slot() const override { return 0; }
    [[nodiscard]] std::uint64_t recovered_slot() const override { return 0; }
    [[nodiscard]] Declaration declared(std::uint32_t /*replica*/) const override { return {}; }
    [[nodiscard]] bool caught_up_once(std::uint32_t /*replica*/) const override { return false; }
    [[nodiscard]] std::uint64_t ousted_slot(std::uint32_t /*replica*/) const override { return 0; }
    [[nodiscard]] std::optional<Declaration> declaring() const override { return std::nullopt; }
    [[nodiscard]] bool published_without(SnapshotId /*snapshot*/, const Digest& /*submission*/) const override {
      return false;
    }
    [[nodiscard]] bool has_decided(SnapshotId /*snapshot*/) const override { return false; }
    [[nodiscard]] Holdings holdings(std::uint64_t /*after*/) const override { return {}; }
    void declare(const Declaration& /*declaration*/) override {}
  };

  struct Replica final : Runtime, Link<center::StoreMessage> {
    Replica(RealCenter& center, std::uint32_t index) : center(center), self{CenterId{1}, index} {
      disk = center.wrap_(open_disk(center.folder(index), [this](Task task) { after({}, std::move(task)); }));
      after({}, [this] {
        store = ReplicatedStore::create(self, {self.center, "", replicas}, {}, witness, *this, *disk, *this,
                                        {.ready = [this] { healthy.set_value(); },
                                         .confirmed = [](SnapshotId, const Digest&) {},
                                         .unconfirmed = [](SnapshotId) {},
                                         .model = [](const Digest&) {}},
                                        self.index);
      });
    }
    ~Replica() override {
      thread.stop();
      thread.join();
    }

    [[nodiscard]] Instant now() const override { return std::chrono::steady_clock::now(); }
    [[nodiscard]] WallTime wall_time() const override { return std::chrono::system_clock::now(); }
    [[nodiscard]] double load() const override { return 0; }
    std::uint64_t random() override { return engine(); }
    void after(Duration delay, Task task) override {
      if (delay == Duration()) {
        boost::asio::post(thread, std::move(task));
        return;
      }
      const auto timer = std::make_shared<boost::asio::steady_timer>(thread, delay);
      timer->async_wait([timer, task = std::move(task)](auto) { task(); });
    }
    void compute(Urgency, Task work, Task done) override {
      after({}, std::move(work));
      after({}, std::move(done));
    }
    void send(std::span<const ReplicaId> to, center::StoreMessage message) override {
      const auto shared = std::make_shared<const center::StoreMessage>(std::move(message));
      for (const ReplicaId target : to) {
        center.run(target.index, [from = self, shared](ReplicatedStore& other) { other.receive(from, *shared); });
      }
    }
    [[nodiscard]] bool connected(ReplicaId) const override { return true; }
    [[nodiscard]] bool reaches_far() const override { return false; }

    RealCenter& center;
    ReplicaId self;
    std::mt19937_64 engine{std::random_device()()};
    std::promise<void> healthy;
    boost::asio::thread_pool thread{1};
    std::unique_ptr<Disk> disk;
    NoLedger witness;
    std::unique_ptr<ReplicatedStore> store;
  };

  std::filesystem::path folder_;
  WrapDisk wrap_;
  std::shared_mutex mutex_;
  std::array<std::unique_ptr<Replica>, replicas> replicas_;
};

}  // namespace tieline::store
