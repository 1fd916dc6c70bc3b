#pragma once

#include <string>
#include <vector>

#include "node/service/client_service.hpp"

namespace tieline::node {

/// The version of `model` if `what` was saved, or else the refusal.
Answer<std::string> receipt(store::Saved saved, std::string_view what, const Digest& model);
Refusal no_majority();

/// Checks a client's snapshots, and stores them only if they are right.
class Intake {
 public:
  explicit Intake(const ClientService::Context& context) : context_(context) {}

  void submit(SnapshotFile file, Answered<std::string> done);

 private:
  /// How releases have stored the same file, the latest first. A repeat is known by its digest, which outlasts it.
  enum class Form : std::uint8_t { present, without_following_limits, in_doubles };

  void choose_model(const std::optional<std::string>& version, Answered<Digest> done);
  void store_snapshot(std::shared_ptr<const SnapshotFile> file, const Digest& model, Form form,
                      Answered<std::string> done);
  /// Gives `refusal`, unless `submission` may have been taken under earlier settings, which read other limits.
  void admit_repeat(SnapshotId snapshot, const Blob& submission, Refusal refusal, Answered<Blob> done);

  const ClientService::Context& context_;
  std::vector<Digest> confirmed_models_;
};

}  // namespace tieline::node
