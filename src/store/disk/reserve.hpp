#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <shared_mutex>

namespace tieline::store {

/// Room that a file keeps free for the rows. On a full disk a replica must still note what has been read, what has been
/// refused and what has expired, or it could neither serve nor erase anything. Any thread may call it.
class Reserve {
 public:
  explicit Reserve(std::filesystem::path file);

  /// Takes the room again if it has been given up. False while there is too little, which must then go to no blob.
  /// The rows may have used it up for good. So once some room has been made, it makes do with half of that.
  bool keep();
  /// It is not given up while the result lives, so that a blob which is being written cannot take its room.
  [[nodiscard]] std::shared_lock<std::shared_mutex> hold() { return std::shared_lock(holders_); }
  /// Waits for those who hold it. False if it has been given up already.
  bool give_up();
  [[nodiscard]] bool given_up() const { return !kept_; }
  /// Whether the disk has so many bytes free beside it.
  bool leaves_free(std::uintmax_t bytes);
  /// Whether the disk says that it has no room for so many bytes and for the reserves. It takes none.
  [[nodiscard]] bool is_short_of(std::uintmax_t bytes) const;
  /// Frees all but `kept_share` of the room while `work` runs, and then takes back what is left of it.
  void lend(double kept_share, const std::function<void()>& work);
  /// Makes it whole again if it is kept but short, and the disk has plenty of room.
  void top_up();
  /// Nobody holds it while the result lives.
  [[nodiscard]] std::unique_lock<std::shared_mutex> keep_holders_out() { return std::unique_lock(holders_); }

 private:
  /// Takes back as much of what was lent as there is room for.
  void refill();
  [[nodiscard]] std::uintmax_t held_bytes() const;

  std::filesystem::path file_;
  std::shared_mutex holders_;
  std::mutex mutex_;
  std::atomic<bool> kept_ = false;
  std::atomic<bool> may_be_short_ = true;
  std::uintmax_t least_free_ = UINTMAX_MAX;  ///< Since it was given up.
};

}  // namespace tieline::store
