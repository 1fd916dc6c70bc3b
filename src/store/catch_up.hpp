#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "store/finder.hpp"
#include "store/follower.hpp"

namespace tieline::store {

/// Brings a starting replica, whose disk may be old or empty, to where it may vote.
///
/// It polls every sibling twice. The first poll voids the acknowledgements of earlier boots in unfinished writes, and
/// the second finds every finished one. It then copies each blob that is undecided or that fewer than a majority hold.
/// If any sibling restarts meanwhile it begins again, since it might otherwise read each holder while that was empty.
class CatchUp {
 public:
  struct Parts {
    Rows& rows;
    Shelf& shelf;
    Catalog& catalog;
    Calls& calls;
    Finder& finder;
    std::deque<Follower>& followers;
  };

  CatchUp(const Context& context, Parts parts, Task done);

  void start();
  /// Takes the next step if the poll under way has ended.
  void advance();

 private:
  enum class Stage { idle, first_poll, second_poll, copying };
  /// The boot of each sibling that is not silent past the grace.
  using Witnesses = std::map<std::uint32_t, std::uint64_t>;
  using Wants = std::vector<Want>;

  void watch();
  void poll(Stage stage);
  void begin_again();
  [[nodiscard]] bool heard_lately(std::uint32_t sibling) const;
  [[nodiscard]] Witnesses witnesses() const;
  [[nodiscard]] bool suffice(const Witnesses& witnesses) const;
  void survey(const std::string& after);
  [[nodiscard]] Wants scarce(const Wants& wants, const Replies& replies) const;
  void copy(Wants wants, const std::string& survey_after);
  void finish();

  const Context& context_;
  Parts parts_;
  Task done_;
  bool began_bare_;
  std::vector<Duration> silence_;  ///< By replica.
  Instant watched_at_;
  Stage stage_ = Stage::idle;
  Witnesses witnesses_;
  bool warned_ = false;
};

}  // namespace tieline::store
