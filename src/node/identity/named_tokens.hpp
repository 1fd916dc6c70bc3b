#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/digest.hpp"
#include "proto/access.pb.h"

namespace tieline::node {

inline constexpr std::size_t shortest_token = 32;

/// The tokens that a center has added to its three own, by their digests. Any thread may read them.
///
/// A token is only ever added, and then withdrawn for good. So replicas merge their lists in any order, and an old
/// list brings no token back.
class NamedTokens {
 public:
  /// A file that cannot be read counts as empty, and the siblings refill it. Throws InputError for one that is
  /// open to other users.
  explicit NamedTokens(std::filesystem::path file);
  /// The one cause for which the constructor throws.
  static void require_private_list(const std::filesystem::path& file);

  /// Also one that has been withdrawn.
  [[nodiscard]] std::optional<center::NamedToken> find(std::string_view token) const;
  [[nodiscard]] center::NamedTokens all() const;
  [[nodiscard]] center::NamedTokens named(const std::string& name) const;
  /// Of the whole list.
  [[nodiscard]] const Digest& digest() const { return digest_; }
  /// Keeps only the withdrawals. Throws if the disk will not have that.
  void forget_those_in_force();
  /// It takes effect at once. Gives whether the disk has all of it.
  bool merge(const center::NamedTokens& others);
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  bool take(const center::NamedTokens& others);
  void save();

  std::filesystem::path file_;
  std::string failure_;
  Digest digest_ = Digest::of("");
  mutable std::mutex mutex_;
  std::map<std::string, center::NamedToken> by_digest_;
};

}  // namespace tieline::node
