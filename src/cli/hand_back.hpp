#pragma once

// The earlier program's half of an upgrade. See docs/internals/changes.md.

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "node/node.hpp"

namespace tieline::cli {

/// The next release's program, which has handed this process over.
struct Successor {
  std::filesystem::path program;
  std::optional<ledger::Protocol> offers;  ///< Nothing if the settings hold it back.

  /// As NAME=VALUE, for the previous release's program.
  [[nodiscard]] std::string variable() const;
  static bool is_in_environment();
  static std::optional<Successor> take_from_environment();
};

/// For a run that offers its successor's protocol version. The offer stands only once a trial of the successor has
/// passed in this run, and the last one too. It also finds out if the federation has activated that version without
/// this replica.
class HandBack {
 public:
  /// `missed_activation` may be called more than once.
  HandBack(node::Node& node, std::filesystem::path successor, Task missed_activation);
  HandBack(const HandBack&) = delete;
  HandBack& operator=(const HandBack&) = delete;
  ~HandBack() { abandon_trial(); }

  /// Why this replica withholds its offer, if it does.
  [[nodiscard]] const std::optional<std::string>& warning() const { return warning_; }
  /// Before an exec, which would leave it behind.
  void abandon_trial();

 private:
  /// When each file last changed, in its content or its mode.
  using Stamps = std::map<std::filesystem::path, std::pair<time_t, long>>;

  /// A run of the successor that only reads the settings and keys.
  struct Trial {
    pid_t pid = 0;
    int output = -1;
  };

  [[nodiscard]] bool is_stranded() const;
  [[nodiscard]] Stamps stamps() const;
  void watch();
  void begin_trial();
  void look_at_trial();
  void judge(const std::optional<std::string>& failure);

  node::Node& node_;
  std::filesystem::path successor_;
  Instant began_at_ = node_.runtime().now();
  Instant tried_at_ = began_at_;
  Stamps tried_;
  std::optional<Trial> trial_;
  bool has_passed_ = false;
  std::optional<std::string> warning_;
};

}  // namespace tieline::cli
