#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/finder.hpp"
#include "store/follower.hpp"
#include "store/proof.hpp"

namespace tieline::store {

/// Brings a starting replica, whose disk may be old or empty, to where it may vote.
///
/// It polls its siblings twice. The first poll voids the acknowledgements of earlier boots in unfinished writes, and
/// the second finds every finished one. It then copies each blob that is undecided or that fewer than a majority hold.
/// If any sibling restarts meanwhile it begins again, since it might otherwise read each holder while that was empty.
///
/// A center that has grown may have its whole history on too few, and no majority without its newcomers. Such a replica
/// first leaves out what is decided, and then goes through all this again while it votes.
///
/// Silence only decides whom it polls. Whether those are enough is for the Proof to say.
class CatchUp {
 public:
  struct Parts {
    Rows& rows;
    BlobIndex& blob_index;
    Catalog& catalog;
    Calls& calls;
    Finder& finder;
    std::deque<Follower>& followers;
  };

  /// If it `owes_history`, a second call follows.
  using Done = std::function<void(bool owes_history)>;

  CatchUp(const Context& context, Parts parts, Done done);

  void start();
  /// Takes the next step if the poll under way has ended.
  void advance();
  [[nodiscard]] Wait wait() const;
  void override_wait() { proof_.override_wait(); }
  [[nodiscard]] bool rests_on_all_replicas() const { return proof_.rests_on_all_replicas(); }
  [[nodiscard]] bool rests_on_override() const { return proof_.rests_on_override(); }

 private:
  enum class Stage { idle, first_poll, second_poll, copying };
  /// The boot of each sibling that has answered lately.
  using Present = std::map<std::uint32_t, std::uint64_t>;
  using Wants = std::vector<Want>;

  void watch();
  void poll(Stage stage);
  void begin_again(Duration delay);
  [[nodiscard]] bool heard_lately(std::uint32_t sibling) const;
  [[nodiscard]] Present present() const;
  [[nodiscard]] bool a_sibling_has_returned() const;
  [[nodiscard]] Proof::Polled polled() const;
  void check_holdings();
  void survey(const std::string& after);
  [[nodiscard]] Wants scarce(const Wants& wants, const Replies& replies) const;
  [[nodiscard]] bool is_history(const Want& want) const;
  [[nodiscard]] bool is_newcomer() const;
  void copy(Wants wants, const std::string& survey_after);
  [[nodiscard]] bool can_go_without(const Want& want, const Finder::Found& found);
  void finish();

  const Context& context_;
  Parts parts_;
  Done done_;
  Proof proof_;
  std::vector<Duration> silence_;  ///< By replica.
  Instant watched_at_;
  Duration waited_for_logs_{};
  Stage stage_ = Stage::idle;
  Present present_;
  bool defers_history_ = false;
  bool awaits_spared_ = false;  ///< This pass went without an expired blob that a sibling may have.
  bool lacks_room_ = false;
  bool told_of_reach_ = false;
};

}  // namespace tieline::store
