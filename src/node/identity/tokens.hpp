#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "base/digest.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

/// The tokens that a replica takes. Any thread may ask.
///
/// They are those in its token files. One that has been replaced lasts while `outgoing.token` beside them has its
/// digest, so that programs can change over one by one, and never outlasts the process.
class Tokens {
 public:
  /// Follows the config's token files, if it names any, on a thread of its own: a disk may hang.
  /// `inherited` are the `digests` of the program before this one in the same process.
  explicit Tokens(const NodeConfig& config, const std::string& inherited = {});

  /// The time that it takes tells nothing of a token's length or letters.
  [[nodiscard]] std::optional<Role> role_of(std::string_view offered) const;
  [[nodiscard]] std::vector<std::string> warnings() const;
  /// Of those that it takes, each after its role.
  [[nodiscard]] std::string digests() const;

 private:
  using Grant = std::pair<Role, Digest>;

  void follow(const std::stop_token& stop);
  void read_files();

  std::map<Role, std::filesystem::path> files_;
  std::map<Role, Digest> present_;
  std::set<Grant> ever_taken_;
  mutable std::mutex mutex_;  ///< For the next three.
  std::set<Grant> taken_;
  bool has_outgoing_ = false;
  std::string failure_;
  std::jthread follower_;
};

}  // namespace tieline::node
